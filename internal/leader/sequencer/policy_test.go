package sequencer

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestTokenRights(t *testing.T) {
	h := newHarness(t)
	expectCode := func(op kv.Op, expected errcode.Code) {
		t.Helper()
		h.expectCode(txn.Request{Token: writerSecret, Ops: []kv.Op{op}}, expected)
	}
	put, hash := blocktest.Put("app/a", "1"), system.HashSecret(writerSecret)
	expectCode(put, "")
	expectCode(versions.BuildMarkOp([]byte("app/routes/")), "")
	expectCode(versions.BuildMarkOp([]byte("other/")), errcode.Forbidden)
	expectCode(blocktest.Put("apq", "1"), errcode.Forbidden)
	expectCode(kv.DeletePrefix(kv.User, []byte("app")), errcode.Forbidden)
	expectCode(system.Freezes.Delete("app/"), errcode.Forbidden)
	h.expectCode(txn.Request{Token: writerSecret, Ops: []kv.Op{put}, Override: true}, errcode.Forbidden)
	h.expectCode(
		txn.Request{Token: writerSecret, Conditions: []txn.Condition{txn.RequireModIndex(kv.User, []byte("other"), 0)}},
		errcode.Forbidden,
	)

	h.writeOps(system.Tokens.Put(hash, system.Token{SecretHash: hash, WritePrefixes: []string{""}, WriteRate: 10}))
	h.expectCode(txn.Request{Token: writerSecret, Ops: buildPuts("app/", 20, 1)}, "")
	expectCode(put, errcode.Overloaded)
	h.runFor(2 * time.Second)
	expectCode(put, "")

	staged := h.submitRequest(txn.Request{Token: writerSecret, Ops: buildPuts("app/", 1, 2<<20)})
	h.runFor(50 * time.Millisecond)
	h.writeOps(system.Tokens.Delete(hash))
	expectCode(put, errcode.Unauthenticated)
	if err := h.awaitReply(staged).Err; errcode.Of(err) != errcode.Unauthenticated {
		t.Errorf("error of a write staged before the revocation = %v, expected unauthenticated", err)
	}
}

// A node that forwards a request may be compromised, so the leader must not rely on the checks of the service.
func TestOwnerChangesOnlyWellFormedPoliciesOfItsPrefix(t *testing.T) {
	h := newHarness(t)
	hash := system.HashSecret(writerSecret)
	h.writeOps(system.Tokens.Put(hash, system.Token{SecretHash: hash, OwnedPrefixes: []string{"app/"}}))
	unmark := versions.BuildUnmarkOps([]byte("app/"))
	malformed := kv.Op{Space: kv.System, Key: system.Guards.Key("app/"), Value: []byte("{")}
	for _, step := range []struct {
		ops      []kv.Op
		expected errcode.Code
	}{
		{[]kv.Op{system.Guards.Put("app/a/", system.Guard{Prefix: "app/a/"})}, ""},
		{[]kv.Op{system.Guards.Delete("app/a/")}, ""},
		{[]kv.Op{system.Guards.Put("app", system.Guard{Prefix: "app"})}, errcode.Forbidden},
		{[]kv.Op{system.Guards.Put("app/", system.Guard{Prefix: "other/"})}, errcode.Forbidden},
		{[]kv.Op{malformed}, errcode.Forbidden},
		{[]kv.Op{{Kind: kv.DeleteRange, Space: kv.System, Key: system.Freezes.Key("app/")}}, errcode.Forbidden},
		{[]kv.Op{versions.BuildMarkOp([]byte("app/"))}, ""},
		{unmark[:len(unmark)-1], errcode.Forbidden},
		{append(slices.Clone(unmark), system.Tokens.Delete(hash)), errcode.Forbidden},
		{versions.BuildUnmarkOps([]byte("app")), errcode.Forbidden},
		{unmark, ""},
	} {
		h.expectCode(txn.Request{Token: writerSecret, Ops: step.ops}, step.expected)
	}
	tokensUnchanged := txn.RequireModIndex(kv.System, system.Tokens.Key(hash), 0)
	h.expectCode(txn.Request{Token: writerSecret, Conditions: []txn.Condition{tokensUnchanged}}, errcode.Forbidden)
}

func TestGuardsAndFreezes(t *testing.T) {
	buildGuard := func(guard system.Guard) kv.Op { return system.Guards.Put("app/", guard) }
	schema := buildGuard(system.Guard{Schema: `{"type": "object", "required": ["origin"]}`})
	tests := []struct {
		name             string
		policy           kv.Op
		allowed, refused []kv.Op
	}{
		{"schema", schema, []kv.Op{blocktest.Put("app/a", `{"origin": 1}`)}, []kv.Op{blocktest.Put("app/a", `{}`)}},
		{"not JSON", schema, buildPuts("other", 1, 9), buildPuts("app/", 1, 9)},
		{"size", buildGuard(system.Guard{MaxValueSize: 4}), buildPuts("app/", 1, 4), buildPuts("app/", 1, 5)},
		{"empty", buildGuard(system.Guard{NoEmptyValues: true}), buildPuts("app/", 1, 1), buildPuts("app/", 1, 0)},
		{
			"additions",
			buildGuard(system.Guard{MaxAddPercent: new(10)}),
			buildPuts("app/", 2200, 1),
			buildPuts("app/", 2421, 1),
		},
		{
			"deletions",
			buildGuard(system.Guard{MaxDeletePercent: new(50)}),
			append(
				[]kv.Op{kv.DeletePrefix(kv.User, nil)},
				buildPuts("app/", 1000, 1)...),
			[]kv.Op{kv.DeletePrefix(kv.User, []byte("a"))},
		},
		{
			"freeze",
			system.Freezes.Put("app/", system.Freeze{}),
			buildPuts("other", 1, 1),
			[]kv.Op{kv.DeletePrefix(kv.User, nil)},
		},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t)
			h.writeOps(append(buildPuts("app/", 2000, 1), test.policy)...)
			index := h.writeOps(test.allowed...).Index
			h.expectCode(txn.Request{Ops: test.refused}, errcode.GuardFailed)
			if result := h.expectCode(txn.Request{Ops: test.refused, Override: true}, ""); result.Index != index+1 {
				t.Errorf("override has index %d, expected %d", result.Index, index+1)
			}
		})
	}
}

func TestExpiryDeletesOnlyKeysThatStillExpire(t *testing.T) {
	h := newHarness(t)
	ops := buildPuts("ban/", 2500, 1)
	for i := range ops {
		ops[i].TTL = time.Second
	}
	h.writeOps(ops[:1500]...)
	h.electLeader(2)
	h.writeOps(ops[1500:]...)
	h.writeOps(blocktest.Put("ban/00007", "permanent"))
	h.runFor(900 * time.Millisecond)
	if len(h.listItems("ban/")) != len(ops) {
		t.Fatal("keys expired early")
	}
	h.runFor(300 * time.Millisecond)
	if len(h.listItems("ban/")) != 1 {
		t.Fatalf("%d keys remain, expected only the overwritten one", len(h.listItems("ban/")))
	}
}

func listVersion(state kv.Reader, keys kv.Range, index uint64) (items []kv.Item, err error) {
	scan, err := versions.ScanAt(state, keys, index)
	if err == nil {
		err = scan(func(item kv.Item) bool { items = append(items, item); return true })
	}
	return items, err
}

func TestVersionsReconstructEarlierStates(t *testing.T) {
	h, random, prefix := newHarness(t), rand.New(rand.NewPCG(1, 0)), []byte("app/")
	states := map[uint64][]kv.Item{}
	for range 2 * versions.RetainedCount {
		ops := []kv.Op{
			versions.BuildMarkOp(prefix),
			kv.DeletePrefix(kv.User, fmt.Appendf(nil, "app/%d", random.IntN(4))),
		}
		index := h.writeOps(
			append(
				ops,
				buildPuts(fmt.Sprint("app/", random.IntN(4)), 1+random.IntN(150), 1+random.IntN(2000))...)...).Index
		states[index] = h.listItems("app/")
	}
	for index, expected := range states {
		items, err := listVersion(h.state, kv.PrefixRange(prefix), index)
		if index+versions.RetainedCount < h.state.Position().Index {
			if errcode.Of(err) != errcode.Compacted {
				t.Errorf("index %d: error = %v, expected compacted", index, err)
			}
			continue
		}
		if err != nil || !reflect.DeepEqual(items, expected) {
			t.Errorf("index %d: reconstructed state differs (error %v)", index, err)
		}
		// Each page of a scan starts and ends inside some undo record.
		for page := range slices.Chunk(expected, 7) {
			keys := kv.Range{Start: page[0].Key, End: kv.KeyRange(page[len(page)-1].Key).End}
			if items, err := listVersion(h.state, keys, index); err != nil || !reflect.DeepEqual(items, page) {
				t.Errorf("index %d: the page from key %q differs (error %v)", index, keys.Start, err)
			}
		}
	}
	h.writeOps(versions.BuildUnmarkOps(prefix)...)
	if remaining := slices.Collect(h.state.Scan(kv.System, kv.Range{Start: []byte("u")})); len(remaining) != 1 ||
		!versions.Unmarks.Contains(remaining[0].Key) {
		t.Errorf("%d records remain after unmarking, expected only that of the unmark", len(remaining))
	}
}

func TestJobCommitsUnderConstantConflicts(t *testing.T) {
	h := newHarness(t)
	h.writeOps(versions.BuildMarkOp([]byte("app/")))
	large := h.submitRequest(txn.Request{Ops: buildPuts("app/", 500, 2000)})
	var small []*Submission
	for ; !h.hasReply(large) && h.now < 5*time.Second; h.runFor(10 * time.Millisecond) {
		small = append(small, h.submitRequest(txn.Request{Ops: buildPuts("app/", 1, 1)}))
	}
	if !h.hasReply(large) {
		t.Fatal("the large transaction starved")
	}
	for _, submission := range append(small, large) {
		if reply := h.awaitReply(submission); !reply.Result.Modified {
			t.Fatalf("reply = %+v, expected a commit", reply)
		}
	}
}

func TestOwnerDisplacesNoOrdinaryAuditEntryWithLargeOnes(t *testing.T) {
	h := newHarnessWithLimit(t, 1<<30)
	hash := system.HashSecret(writerSecret)
	h.writeOps(system.Tokens.Put(hash, system.Token{Name: "team", SecretHash: hash, OwnedPrefixes: []string{"app/"}}))
	guard := system.Guards.Put("app/", system.Guard{Prefix: "app/"})
	h.expectCode(txn.Request{Token: writerSecret, Ops: []kv.Op{guard}}, "")
	var last txn.Result
	for round := range 100 {
		request := txn.Request{Token: writerSecret}
		for i := range 100 {
			freeze := system.Freeze{Prefix: fmt.Sprintf("app/%d/", i), Reason: strings.Repeat(fmt.Sprint(round), 500)}
			request.Ops = append(request.Ops, system.Freezes.Put(freeze.Prefix, freeze))
		}
		last = h.expectCode(request, "")
	}
	listing, err := audit.List(h.state, system.AuditFilter{})
	if err != nil || listing.CompleteSince.IsZero() {
		t.Fatalf("the audit has dropped no entry (error %v)", err)
	}
	oldest := listing.Entries[len(listing.Entries)-2:]
	if oldest[0].Changes[0].Action != "guard set" || oldest[1].Changes[0].Subject != "team" {
		t.Errorf("the oldest entries have the indexes %d and %d, expected the guard and the token", oldest[0].Index,
			oldest[1].Index)
	}
	for _, index := range []uint64{oldest[0].Index, last.Index} {
		if author := audit.FindAdministration(h.state, index).Author; author != "team" {
			t.Errorf("author of index %d = %q, expected team", index, author)
		}
	}
}
