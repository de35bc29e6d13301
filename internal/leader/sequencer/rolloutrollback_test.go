package sequencer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func buildFreezingRollback(prefix, target string) txn.Request {
	request := buildRollback(target, false)
	request.Token, request.Publication.Prefix = adminSecret, []byte(prefix)
	request.Ops = append(buildRuleSetOps([]byte(prefix)), system.Freezes.Put(prefix, system.Freeze{Prefix: prefix}))
	return request
}

// The result must not depend on whether the leader has made the finished rollout a version yet.
func TestPreviousIsTheVersionBeforeAFinishedRollout(t *testing.T) {
	expiring := kv.Op{Key: []byte("app/a"), Value: []byte("2"), TTL: time.Hour}
	for name, test := range map[string]struct {
		input    []kv.Op
		expected string
	}{"new input": {parsePuts("a=3"), "a=2"}, "repeat": {[]kv.Op{expiring}, "a=1"}} {
		for _, isCompleted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", completed: ", isCompleted), func(t *testing.T) {
				h := newOverlayHarness(t, parsePuts("a=1")...)
				h.expectCode(buildApply("v2", expiring), "")
				id := h.expectCode(buildStart("v3", canaries, test.input...), "").Index
				if h.submitRequest(buildRolloutChange(txn.FinishRollout, id)); isCompleted {
					h.awaitCompletion(id)
				}
				notices := h.expectCode(buildFreezingRollback("app/", txn.PreviousVersion), "").Outcome.Notices
				h.requireSite("paris", test.expected)
				if strings.Contains(fmt.Sprint(notices), fmt.Sprint("aborted rollout ", id)) == isCompleted {
					t.Errorf("notices = %q, expected one only for an abort", notices)
				}
			})
		}
	}
}

func TestRollbackCountsTheTagAndTheEntriesOfAFinishedRollout(t *testing.T) {
	for _, isCompleted := range []bool{false, true} {
		h := newOverlayHarness(t, parsePuts("a=1")...)
		h.expectCode(buildApply("stable", parsePuts("a=2")...), "")
		h.expectCode(buildApply("empty"), "")
		id := h.expectCode(buildStart("stable", canaries, parsePuts("a=3")...), "").Index
		if h.submitRequest(buildRolloutChange(txn.FinishRollout, id)); isCompleted {
			h.awaitCompletion(id)
		}
		emptying := buildFreezingRollback("app/", txn.PreviousVersion)
		emptying.Publication.Intent.Confirmed = txn.Confirmation{}
		tagged := buildFreezingRollback("app/", "stable")
		// Both are sequenced before the completion, unless that has been awaited.
		emptyingSubmission, taggedSubmission := h.submitRequest(emptying), h.submitRequest(tagged)
		if err := h.awaitReply(emptyingSubmission).Err; !strings.Contains(fmt.Sprint(err), "delete the only key") {
			t.Errorf("error of the rollback to an empty version = %v, expected a request to confirm it", err)
		}
		if err := h.awaitReply(taggedSubmission).Err; (errcode.Of(err) == errcode.ConditionFailed) == isCompleted {
			t.Errorf("error of the rollback to the tag = %v, expected one only before the completion", err)
		}
		h.requireSite("paris", "a=3")
	}
}

func TestRollbackAbortsOnlyRolloutsThatItsTokenMayWrite(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1 plain/a=1")...)
	owner := system.Token{
		Name: "team", SecretHash: system.HashSecret("team"), OwnedPrefixes: []string{"app/plain/", "app/shop/"},
	}
	h.writeOps(system.Tokens.Put(owner.SecretHash, owner))
	for _, puts := range []string{"shop/a=1", "shop/a=2"} {
		h.expectCode(txn.Request{Ops: append(parsePuts(puts), versions.BuildMarkOp([]byte("app/shop/")))}, "")
	}
	id := h.expectCode(buildStart("v2", canaries, parsePuts("a=2 plain/a=2")...), "").Index

	edit := buildFreezingRollback("app/plain/", fmt.Sprint(id))
	nested := buildFreezingRollback("app/shop/", txn.PreviousVersion)
	edit.Token, nested.Token = "team", "team"
	h.expectCode(edit, errcode.Forbidden)
	h.expectCode(nested, "")
	h.requireSite("canary-1", "a=2 plain/a=2 shop/a=1")
	h.finishRollout(id)
	h.requireSite("", "a=2 plain/a=2 shop/a=1")
}

func TestFinishedRolloutCountsOnlyTheKeysThatItChanged(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1 b=1 c=1 same=1")...)
	id := h.expectCode(buildStart("v2", canaries, parsePuts("a=2 b=2 d=2 same=1")...), "").Index
	h.writeOps(parsePuts("a=1 c=1")...)
	h.finishRollout(id)
	applied, err := versions.ListApplied(h.state, []byte("app/"))
	expected, recorded := txn.Summary{Added: 1, Updated: 1, Unchanged: 1}, h.findRollout(id).Rollout.Summary
	if err != nil || *applied[0].Summary != expected || recorded != expected {
		t.Errorf("the version has %v, %v and the rollout %v, expected %v", applied[0].Summary, err, recorded, expected)
	}
}

func TestRetriesAndOverridesNameTheOverridesThatHideThem(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	h.expectCode(buildOverride("site=canary-1", parsePuts("a=local")...), "")
	h.expectCode(buildOverride("site=site-1", parsePuts("a=local b=local")...), "")
	for _, test := range []struct {
		name     string
		request  txn.Request
		expected string
	}{
		{"start", buildStart("v2", canaries, parsePuts("a=2")...), "&{[canary-1 site-1] [app/a]}"},
		{"label override", buildOverride(europe, parsePuts("a=eu b=eu")...), "&{[canary-1] [app/a]}"},
		{"site and label", buildOverride(europe+",site=canary-1", parsePuts("a=both")...), "<nil>"},
		{"deletion", buildOverride(europe, kv.DeletePrefix(kv.User, []byte("app/"))), "<nil>"},
	} {
		test.request.ID = test.name
		for attempt := range 2 {
			var overridden *txn.Overridden
			if outcome := h.expectCode(test.request, "").Outcome; outcome != nil {
				overridden = outcome.Overridden
			}
			if actual := fmt.Sprint(overridden); actual != test.expected {
				t.Errorf("%s, attempt %d: overridden = %s, expected %s", test.name, attempt, actual, test.expected)
			}
		}
	}
}
