// Package accesstest tests an endpoint against each kind of caller. Each protocol has a table with the
// Right that each of its requests needs, and passes it to Caller.CheckRequest.
//
// The store holds keys under "own/", which the tables use, and around them keys whose names and
// values only a caller with ReadAll may see.
package accesstest

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// Right is what a request needs. A caller has a set of them.
type Right uint16

// The rights. Read and Write are those to the prefix "own/".
const (
	Public Right = 1 << iota
	Status
	ReadAny
	Roster
	Token
	Read
	ReadAll
	Write
	WriteAll
	// WriteAny is the right to write some prefix.
	WriteAny
	// Own is the right to change the policy of "own/", and OwnAny that of some prefix.
	Own
	OwnAny
	Backup
	Admin
	// Follow is the right to follow with every key.
	Follow
)

const (
	hiddenText = "classified"
	// lastValue is put under "own/" by the last seeded transaction.
	lastValue = "end of the seeded log"
)

// Caller is one kind of client, with a node of its own.
type Caller struct {
	*servicetest.Node
	// Secret is empty if the caller sends no token.
	Secret     string
	IsLoopback bool
	Rights     Right
}

type callerKind struct {
	rights        Right
	isLoopback    bool
	anonymousRead []string
	getSecret     func(*testing.T, *servicetest.Node) string
}

func listCallerKinds() map[string]callerKind {
	const loopback, token = Public | Status, Public | Status | ReadAny | Roster | Token
	everyKey := []string{""}
	withToken := func(rights Right, granted apitypes.Token) callerKind {
		granted.Name = "caller"
		if granted.Admin || len(granted.WritePrefixes)+len(granted.OwnedPrefixes) > 0 {
			rights |= WriteAny
		}
		// The token's rights replace those of anonymous-read.
		return callerKind{token | rights, true, everyKey, func(_ *testing.T, node *servicetest.Node) string {
			return node.CreateToken(granted)
		}}
	}
	withInvalidToken := func(getSecret func(*testing.T, *servicetest.Node) string) callerKind {
		return callerKind{Public, true, everyKey, getSecret}
	}
	remoteReader := withToken(Read, apitypes.Token{ReadPrefixes: []string{"own/"}})
	remoteReader.isLoopback = false
	return map[string]callerKind{
		"no token on a public listener":    {Public, false, everyKey, nil},
		"no token and no anonymous-read":   {loopback, true, []string{}, nil},
		"anonymous-read of another prefix": {loopback | ReadAny, true, []string{"other/"}, nil},
		"anonymous-read of the prefix":     {loopback | ReadAny | Read, true, []string{"own/"}, nil},
		"anonymous-read of every key":      {loopback | ReadAny | Roster | Read | ReadAll, true, everyKey, nil},

		"unknown token": withInvalidToken(func(*testing.T, *servicetest.Node) string { return "epilog_unknown" }),
		"revoked token": withInvalidToken(createRevokedToken),
		"expired token": withInvalidToken(createExpiredToken),

		"join token":                   {Public | Follow, true, everyKey, createJoinToken(false)},
		"join token of a retired site": withInvalidToken(createJoinToken(true)),

		"writer of another prefix":    withToken(0, apitypes.Token{WritePrefixes: []string{"other/"}}),
		"writer of a narrower prefix": withToken(0, apitypes.Token{WritePrefixes: []string{"own/narrow/"}}),
		"reader":                      withToken(Read, apitypes.Token{ReadPrefixes: []string{"own/"}}),
		"reader on a public listener": remoteReader,
		"reader of every key":         withToken(Read|ReadAll, apitypes.Token{ReadPrefixes: everyKey}),
		"reader that writes another prefix": withToken(Read|ReadAll,
			apitypes.Token{ReadPrefixes: everyKey, WritePrefixes: []string{"other/"}}),
		"writer":              withToken(Read|Write, apitypes.Token{WritePrefixes: []string{"own/"}}),
		"writer of every key": withToken(Read|ReadAll|Write|WriteAll, apitypes.Token{WritePrefixes: everyKey}),
		"administrator": withToken(Read|ReadAll|Write|WriteAll|Own|OwnAny|Backup|Admin|Follow,
			apitypes.Token{Admin: true}),

		"owner": withToken(Read|Write|Own|OwnAny, apitypes.Token{OwnedPrefixes: []string{"own/"}}),
		"writer that owns a narrower prefix": withToken(Read|Write|OwnAny,
			apitypes.Token{WritePrefixes: []string{"own/"}, OwnedPrefixes: []string{"own/narrow/"}}),
		"backup token": withToken(Backup, apitypes.Token{Backup: true}),
	}
}

// createRevokedToken uses the token first, so that the node has cached it.
func createRevokedToken(t *testing.T, node *servicetest.Node) string {
	secret := node.CreateToken(apitypes.Token{Name: "caller", Admin: true})
	_, err := node.Service.Authenticate(t.Context(), secret)
	testutil.RequireNoError(t, err)
	_, err = node.Service.RevokeToken(t.Context(), node.Admin, "caller")
	testutil.RequireNoError(t, err)
	return secret
}

func createJoinToken(isRetired bool) func(*testing.T, *servicetest.Node) string {
	return func(_ *testing.T, node *servicetest.Node) string {
		site := system.Site{Name: "shop", IsFollower: true}
		node.CommitOps(system.Sites.Put(site.Name, site))
		secret := node.CreateToken(apitypes.Token{Name: "caller", Join: site.Name})
		site.Retired = isRetired
		node.CommitOps(system.Sites.Put(site.Name, site))
		return secret
	}
}

func createExpiredToken(_ *testing.T, node *servicetest.Node) string {
	secret := system.GenerateSecret()
	hash := system.HashSecret(secret)
	node.CommitOps(system.Tokens.Put(hash, system.Token{
		Name: "caller", SecretHash: hash, Admin: true, ExpiresAt: time.Now().Add(-time.Hour),
	}))
	return secret
}

// RunForEachCaller runs test once for each kind of caller, in parallel.
func RunForEachCaller(t *testing.T, test func(*testing.T, *Caller)) {
	for name, kind := range listCallerKinds() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, startCaller(t, kind))
		})
	}
}

// StartAdministrator returns the caller that has every right.
func StartAdministrator(t *testing.T) *Caller {
	return startCaller(t, listCallerKinds()["administrator"])
}

func startCaller(t *testing.T, kind callerKind) *Caller {
	node := servicetest.Start(t, servicetest.Options{AnonymousRead: kind.anonymousRead, Fleet: emptyFleet{}})
	caller := &Caller{Node: node, IsLoopback: kind.isLoopback, Rights: kind.rights}
	if kind.getSecret != nil {
		caller.Secret = kind.getSecret(t, node)
	}
	seedStore(t, node)
	return caller
}

// seedStore changes keys on both sides of "own/" in the same transactions as keys under it.
func seedStore(t *testing.T, node *servicetest.Node) {
	const before, after = "a-" + hiddenText + "/", "z-" + hiddenText + "/"
	buildPuts := func(count int) (ops []kv.Op) {
		for i := range count {
			ops = append(ops, blocktest.Put(fmt.Sprint(before, i), hiddenText),
				blocktest.Put(fmt.Sprint("own/old/", i), ""), blocktest.Put(fmt.Sprint(after, i), hiddenText))
		}
		return ops
	}
	node.CommitOps(append(buildPuts(150), versions.BuildMarkOp(nil), versions.BuildMarkOp([]byte(after)))...)
	// The leader logs this as one range, from the first deleted key to the last.
	node.CommitOps(kv.Op{Kind: kv.DeleteRange, IsReplacement: true})
	node.CommitOps(append(buildPuts(2), blocktest.Put("own/key", "value"), blocktest.Put("own/10.0.0.0/8", "deny"),
		system.Guards.Put(before+"guarded/", system.Guard{Prefix: before + "guarded/", NoEmptyValues: true}),
		system.Freezes.Put(after+"frozen/", system.Freeze{Prefix: after + "frozen/", Reason: hiddenText}))...)
	node.CommitOps(blocktest.Put("own/last", lastValue), blocktest.Put(after+"last", hiddenText))
	testutil.RequireNoError(t, node.Service.RecordRenderer(node.Admin, apitypes.RendererReport{
		Output: "host:/other", Prefix: []byte(after), Failure: apitypes.RenderCheck,
	}))
}

// SeedLeases grants lease 1 to a writer of "own/", with a key there. It grants lease 3 to a writer of every key, with
// "own/lease-3" and a key elsewhere. It first ends the rule set of all keys, which would take none with a lease.
func (c *Caller) SeedLeases(t *testing.T) {
	c.CommitOps(versions.BuildUnmarkOps(nil)...)
	for id, prefix := range map[int64]string{1: "own/", 3: ""} {
		secret := c.CreateToken(apitypes.Token{Name: fmt.Sprint("holder-", id), WritePrefixes: []string{prefix}})
		for _, request := range []*txn.Request{
			{Token: secret, Lease: &txn.LeaseChange{ID: id, TTL: time.Hour}},
			{Token: secret, Ops: []kv.Op{
				{Key: fmt.Append(nil, "own/lease-", id), LeaseID: id}, {Key: []byte(prefix + "leased"), LeaseID: id},
			}},
		} {
			_, err := c.Write(t.Context(), request)
			testutil.RequireNoError(t, err)
		}
	}
}

// SeedOverlays enrols a site with the label ring=canary, and gives it a rollout and an override outside "own/".
// The prefix of that override covers "own/" too.
func (c *Caller) SeedOverlays(t *testing.T) {
	const before, after = "a-" + hiddenText + "/", "z-" + hiddenText + "/"
	c.CommitOps(system.Sites.Put("canary", system.Site{Name: "canary", Labels: map[string]string{"ring": "canary"}}))
	staged, selectors := []byte(after+"staged/"), []string{"ring=canary"}
	for _, request := range []*txn.Request{{
		Overlay: &txn.OverlayChange{Action: txn.ChangeOverride, Selectors: selectors},
		Ops:     []kv.Op{blocktest.Put(before+"key", hiddenText), blocktest.Put(after+"key", hiddenText)},
	}, {
		Overlay:     &txn.OverlayChange{Action: txn.StartRollout, Selectors: selectors},
		Publication: &txn.Publication{Prefix: staged, IsComplete: true, Intent: &txn.Intent{}},
		Ops:         []kv.Op{kv.DeletePrefix(kv.User, staged), versions.BuildMarkOp(staged)},
	}} {
		_, err := c.Service.Write(t.Context(), c.Admin, request)
		testutil.RequireNoError(t, err)
	}
}

// Outcome classifies a response.
type Outcome string

// The outcomes. A request that fails for another reason than the caller's rights is a fault of its table.
const (
	Succeeded Outcome = "succeeded"
	Refused   Outcome = "was refused"
	Failed    Outcome = "failed"
)

// CheckRequest requires that send succeeds if c has the needed right, and is otherwise refused without
// an effect. Either way, its response must name no key that c may not read.
func (c *Caller) CheckRequest(t *testing.T, request string, needed Right, send func() (Outcome, string)) {
	t.Helper()
	expected, startIndex := Refused, c.Store.Head().Index
	if c.Rights&needed != 0 {
		expected = Succeeded
	}
	actual, response := send()
	if actual != expected {
		t.Errorf("%s %s, expected that it %s: %.300q", request, actual, expected, response)
	}
	if index := c.Store.Head().Index; expected == Refused && index != startIndex {
		t.Errorf("%s moved the index from %d to %d, expected no effect", request, startIndex, index)
	}
	isBackup := c.Rights&needed&Backup != 0
	if !isBackup && c.Rights&ReadAll == 0 && containsText(response, hiddenText) {
		t.Errorf("%s reveals a key that the caller may not read: %.1000q", request, response)
	}
}

// containsText also finds text in base64, at any alignment.
func containsText(response, text string) bool {
	for offset := range 3 {
		aligned := []byte(text[offset:][:(len(text)-offset)/3*3])
		if strings.Contains(response, base64.StdEncoding.EncodeToString(aligned)) ||
			strings.Contains(response, base64.URLEncoding.EncodeToString(aligned)) {
			return true
		}
	}
	return strings.Contains(response, text)
}

// IsWatchComplete reports whether the output of a watch has reached the last seeded transaction, or a cancellation.
func IsWatchComplete(output string) bool {
	return containsText(output, lastValue) || strings.Contains(output, `"canceled":true`)
}

// ReadResponse reads body to its end or, if isWatch is set, until IsWatchComplete.
func ReadResponse(body io.Reader, isWatch bool) string {
	var output strings.Builder
	buffer := make([]byte, 64<<10)
	for !isWatch || !strings.HasSuffix(output.String(), "\n") || !IsWatchComplete(output.String()) {
		size, err := body.Read(buffer)
		output.Write(buffer[:size])
		if err != nil {
			break
		}
	}
	return output.String()
}

// RequireRows fails for each of endpoints that is not among those that the table has requests for.
func RequireRows(t *testing.T, endpoints, covered []string) {
	t.Helper()
	for _, endpoint := range endpoints {
		if !slices.Contains(covered, endpoint) {
			t.Errorf("endpoint %s has no row in the access table", endpoint)
		}
	}
}

// emptyFleet has no other node.
type emptyFleet struct{ service.Fleet }

func (emptyFleet) GetStatus(context.Context, apitypes.StatusQuery) (apitypes.FleetStatus, error) {
	return apitypes.FleetStatus{}, nil
}

func (emptyFleet) WaitIndex(context.Context, apitypes.WaitQuery) (apitypes.WaitResult, error) {
	return apitypes.WaitResult{Complete: true}, nil
}

func (emptyFleet) VerifyState(context.Context, apitypes.SiteSelector, bool) (apitypes.VerifyResult, error) {
	return apitypes.VerifyResult{}, nil
}
