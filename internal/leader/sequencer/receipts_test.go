package sequencer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestEachRevocationHasAReceiptThatRepeatsIt(t *testing.T) {
	now := time.Unix(1000, 0).UTC()
	token := system.Token{Name: "t", SecretHash: "hash", ReadPrefixes: []string{""}, CreatedAt: now}
	rotated, site := token, system.Site{Name: "s", Address: "127.0.0.1:1"}
	rotated.ExpiresAt, rotated.Lifetime = now.Add(time.Hour), new(token.GetLifetime())
	retired, renewed := site, site
	retired.Retired, renewed.RevokedBefore = true, now
	for name, revocation := range map[string]kv.Op{
		"deletion":             system.Tokens.Delete(token.SecretHash),
		"rotation":             system.Tokens.Put(token.SecretHash, rotated),
		"retirement":           system.Sites.Put(site.Name, retired),
		"certificates of site": system.Sites.Put(site.Name, renewed),
		"former voter":         system.Revocation{}.Extend(system.Site{Name: "v"}, now),
	} {
		t.Run(name, func(t *testing.T) {
			original, branch := newHarness(t), newHarness(t)
			for _, h := range []*harness{original, branch} {
				h.writeOps(system.Tokens.Put(token.SecretHash, token), system.Sites.Put(site.Name, site))
			}
			original.writeOps(revocation)
			receipts, err := system.RevocationReceipts.List(original.state)
			if err != nil || len(receipts) != 1 || len(receipts[0].Credentials) != 1 {
				t.Fatalf("receipts = %+v (error %v), expected one with one credential", receipts, err)
			}
			index := branch.state.Position().Index
			for range 2 {
				branch.core.RepeatRevocation(receipts[0].Credentials[0], receipts[0].Index)
				branch.runFor(time.Second)
			}
			actual, _ := branch.state.GetItem(kv.System, revocation.Key)
			if !slices.Equal(actual.Value, revocation.Value) || branch.state.Position().Index != index+1 {
				t.Errorf("record = %s at index %d, expected %s at index %d", actual.Value,
					branch.state.Position().Index, revocation.Value, index+1)
			}
		})
	}
}

func TestNarrowedScopeIsRepeatedUnlessItsEntryWasWrittenSince(t *testing.T) {
	putSite := func(prefixes ...string) kv.Op {
		return system.Sites.Put("shop", system.Site{Name: "shop", IsFollower: true, Prefixes: prefixes})
	}
	for _, wider := range []kv.Op{putSite(), putSite("routes/", "secrets/")} {
		original, branch, narrower := newHarness(t), newHarness(t), putSite("routes/")
		original.writeOps(wider)
		branch.writeOps(wider)
		original.writeOps(narrower)
		original.writeOps(wider)
		receipts, err := system.RevocationReceipts.List(original.state)
		if err != nil || len(receipts) != 2 {
			t.Fatalf("receipts = %+v (error %v), expected one for each change", receipts, err)
		}
		for h, expected := range map[*harness]kv.Op{original: wider, branch: narrower} {
			h.core.RepeatRevocation(receipts[0].Credentials[0], receipts[0].Index)
			h.runFor(time.Second)
			if actual, _ := h.state.GetItem(kv.System, expected.Key); !slices.Equal(actual.Value, expected.Value) {
				t.Errorf("record = %s, expected %s", actual.Value, expected.Value)
			}
		}
	}
}

func putFollowerSite(prefixes string) kv.Op {
	return system.Sites.Put("shop", system.Site{Name: "shop", IsFollower: true, Prefixes: strings.Split(prefixes, ",")})
}

// repeatNarrowing returns the site's prefixes after the receipt of a write that has replaced that at replacedIndex.
func (h *harness) repeatNarrowing(t *testing.T, prefixes string, replacedIndex uint64) string {
	h.core.RepeatRevocation(system.RevokedCredential{
		Name: "shop", Prefixes: strings.Split(prefixes, ","), ReplacedIndex: replacedIndex,
	}, replacedIndex+1)
	h.runFor(time.Second)
	site, _, err := system.Sites.Get(h.state, "shop")
	testutil.RequireNoError(t, err)
	return strings.Join(site.Prefixes, ",")
}

func TestOnlyALaterStatementOfPrefixesEndsTheRepetitionOfANarrowing(t *testing.T) {
	h := newHarness(t)
	index := h.writeOps(putFollowerSite("a/,b/,c/,d/")).Index
	for range 3 { // As for maintenance. The lost indexes precede those of the new history.
		h.writeOps(append(system.KeepPrefixIndex(h.state, "shop"), putFollowerSite("a/,b/,c/,d/"))...)
	}
	for _, row := range []struct {
		name, prefixes, expected string
		replacedIndex            uint64
	}{
		{"first", "a/,b/,c/", "a/,b/,c/", index},
		{"third", "a/,b/", "a/,b/", index + 2},
		{"second", "a/", "a/,b/", index + 1},
	} {
		if actual := h.repeatNarrowing(t, row.prefixes, row.replacedIndex); actual != row.expected {
			t.Errorf("prefixes after the %s narrowing = %s, expected %s", row.name, actual, row.expected)
		}
	}
	h.writeOps(putFollowerSite("a/,b/"))
	if actual := h.repeatNarrowing(t, "a/", index+3); actual != "a/,b/" {
		t.Errorf("prefixes = %s, expected those that an operator has stated since", actual)
	}
}

func TestLostChangeToOtherPrefixesEndsTheFormerOnes(t *testing.T) {
	h := newHarness(t)
	actual := h.repeatNarrowing(t, "routes/", h.writeOps(putFollowerSite("secrets/")).Index)
	if actual != system.NoKeyPrefix {
		t.Errorf("prefixes = %s, expected %s", actual, system.NoKeyPrefix)
	}
}

func TestCorrectedChangeToOtherPrefixesIsNotRepeated(t *testing.T) {
	h := newHarness(t)
	for _, prefixes := range []string{"routes/", "secrets/", "routes/"} {
		h.writeOps(putFollowerSite(prefixes))
	}
	receipts, err := system.RevocationReceipts.List(h.state)
	testutil.RequireNoError(t, err)
	kept := system.OmitSuperseded(receipts)
	if len(receipts) != 2 || len(kept) != 1 || kept[0].Credentials[0].Prefixes[0] != "routes/" {
		t.Errorf("kept %+v of the receipts %+v, expected the second of two", kept, receipts)
	}
}

func TestOnlyTheLastLostChangeOfPrefixesIsRepeated(t *testing.T) {
	everyKey := system.Sites.Put("shop", system.Site{Name: "shop", IsFollower: true})
	for _, row := range []struct {
		kept, expected string
		correction     kv.Op
	}{
		{"routes/", "routes/", putFollowerSite("limits/,routes/")},
		{"routes/,secrets/", "routes/", putFollowerSite("limits/,routes/")},
		{"routes/,secrets/", "routes/,secrets/", everyKey},
	} {
		original, branch := newHarness(t), newHarness(t)
		branch.writeOps(putFollowerSite(row.kept))
		for _, op := range []kv.Op{putFollowerSite(row.kept), putFollowerSite("limits/"), row.correction} {
			original.writeOps(op)
		}
		receipts, err := system.RevocationReceipts.List(original.state)
		testutil.RequireNoError(t, err)
		for _, receipt := range system.OmitSuperseded(receipts) {
			branch.core.RepeatRevocation(receipt.Credentials[0], receipt.Index)
		}
		branch.runFor(time.Second)
		site, _, err := system.Sites.Get(branch.state, "shop")
		if actual := strings.Join(site.Prefixes, ","); err != nil || actual != row.expected {
			t.Errorf("%s after %s = %s (error %v), expected %s", row.kept, row.correction.Value, actual, err,
				row.expected)
		}
	}
}

func TestRepeatedScopeGrantsNoPrefix(t *testing.T) {
	for lost, expected := range map[string]string{
		"secrets/": system.NoKeyPrefix, "routes/api/,secrets/": "routes/api/",
	} {
		h := newHarness(t)
		index := h.writeOps(system.Sites.Put("shop",
			system.Site{Name: "shop", IsFollower: true, Prefixes: []string{"limits/", "routes/"}})).Index
		h.core.RepeatRevocation(
			system.RevokedCredential{Name: "shop", Prefixes: strings.Split(lost, ","), ReplacedIndex: index}, index+1)
		h.runFor(time.Second)
		site, _, err := system.Sites.Get(h.state, "shop")
		if err != nil || strings.Join(site.Prefixes, ",") != expected {
			t.Errorf("prefixes after %s = %q (error %v), expected %s", lost, site.Prefixes, err, expected)
		}
	}
}

func TestRepeatedRevocationSparesALaterTokenAndTheLastAdministrator(t *testing.T) {
	h := newHarness(t)
	h.writeOps(system.Tokens.Put("hash", system.Token{Name: "t", SecretHash: "hash", CreatedAt: time.Unix(2000, 0)}))
	h.core.RepeatRevocation(system.RevokedCredential{Name: "t", SecretHash: "hash", CreatedAt: time.Unix(1000, 0)}, 1)
	tokens, err := system.Tokens.List(h.state)
	testutil.RequireNoError(t, err)
	for _, token := range tokens {
		if token.Admin {
			revoked := system.RevokedCredential{SecretHash: token.SecretHash, CreatedAt: token.CreatedAt}
			h.core.RepeatRevocation(revoked, 1)
		}
	}
	h.runFor(time.Second)
	tokens, err = system.Tokens.List(h.state)
	if _, found, _ := system.Tokens.Get(h.state, "hash"); err != nil || !found ||
		!slices.ContainsFunc(tokens, system.Token.IsPermanentAdmin) {
		t.Errorf("tokens = %+v (error %v), expected t and an administrator's", tokens, err)
	}
}

func TestLostMembershipIsRevokedUnlessTheVoterWasAddedAgain(t *testing.T) {
	h := newHarness(t)
	voter := system.Site{Name: "added", Address: "127.0.0.1:1"}
	credential := system.RevokedCredential{
		Name: voter.Name, IssuedBefore: time.Unix(1000, 0), FormerAddress: voter.Address,
	}
	h.writeOps(system.VoterSets.Put("", system.VoterSet{Voters: []system.Site{voter}}))
	if _, isNeeded, err := credential.BuildOp(h.state); isNeeded || err != nil {
		t.Errorf("isNeeded = %v, error = %v for a member, expected false and nil", isNeeded, err)
	}
	h = newHarness(t)
	h.core.RepeatRevocation(credential, 1)
	h.runFor(time.Second)
	if actual, _, err := system.Revocations.Get(h.state, voter.Name); actual.FormerAddress != voter.Address {
		t.Errorf("revocation = %+v (error %v), expected FormerAddress %s", actual, err, voter.Address)
	}
}
