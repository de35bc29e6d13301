package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// buildPublication returns the writer's request that makes app/ equal to puts.
func buildPublication(publication txn.Publication, puts ...kv.Op) txn.Request {
	publication.Prefix, publication.IsComplete = []byte("app/"), true
	ops := slices.Concat([]kv.Op{kv.DeletePrefix(kv.User, publication.Prefix)}, puts)
	return txn.Request{
		Token:       writerSecret,
		Publication: &publication,
		Ops:         append(ops, versions.BuildMarkOp(publication.Prefix)),
	}
}

func TestPublicationChangesAndChargesOnlyTheDifference(t *testing.T) {
	h, hash := newHarness(t), system.HashSecret(writerSecret)
	firstIndex := h.writeOps(buildPuts("app/", 2000, 1)...).Index
	h.writeOps(system.Tokens.Put(hash, system.Token{SecretHash: hash, WritePrefixes: []string{"app/"}, WriteRate: 100}))
	h.expectCode(buildPublication(txn.Publication{}, buildPuts("app/", 1999, 1)...), "")
	items := h.listItems("app/")
	if len(items) != 1999 ||
		slices.ContainsFunc(items, func(item kv.Item) bool { return item.ModIndex != firstIndex }) {
		t.Errorf("%d keys remain, expected 1999 with their earlier mod_index", len(items))
	}
	h.expectCode(buildPublication(txn.Publication{}, buildPuts("app/", 1999, 2)...), "")
	h.expectCode(buildPublication(txn.Publication{}, buildPuts("app/", 1999, 3)...), errcode.Overloaded)
}

func TestApplyConflictsWithAnotherPublication(t *testing.T) {
	h := newHarness(t)
	index := h.expectCode(buildPublication(txn.Publication{}, blocktest.Put("app/a", "1")), "").Index
	h.writeOps(blocktest.Put("app/b", "edit"))
	for _, expected := range []bool{false, true} {
		request := buildPublication(txn.Publication{NotPublishedSince: index}, blocktest.Put("app/a", "2"))
		if result := h.expectCode(request, ""); result.ConditionFailed != expected {
			t.Errorf("ConditionFailed = %t, expected %t", result.ConditionFailed, expected)
		}
	}
}

func TestOnlyAVerifiedRollbackPassesAGuard(t *testing.T) {
	h := newHarness(t)
	h.writeOps(system.Guards.Put("app/", system.Guard{MaxDeletePercent: new(0)}))
	good := buildPuts("app/", 2, 1)
	rollback := txn.Publication{RestoredIndex: h.expectCode(buildPublication(txn.Publication{}, good...), "").Index}
	h.expectCode(buildPublication(txn.Publication{}, buildPuts("app/", 10, 2)...), "")

	h.expectCode(buildPublication(txn.Publication{}, good...), errcode.GuardFailed)
	for _, puts := range [][]kv.Op{good[:1], buildPuts("app/", 2, 3), buildPuts("app/", 3, 1)} {
		h.expectCode(buildPublication(rollback, puts...), errcode.GuardFailed)
	}
	h.expectCode(buildPublication(txn.Publication{RestoredIndex: 1}), errcode.GuardFailed)
	h.expectCode(buildPublication(rollback, good...), errcode.GuardFailed) // The leader believes no client.
	h.expectCode(buildPreviousRollback(), "")
}

// publishKey applies one key to prefix, with the conditions of publication.
func (h *harness) publishKey(prefix string, publication txn.Publication) txn.Result {
	publication.Prefix, publication.IsComplete = []byte(prefix), true
	return h.expectCode(txn.Request{Token: writerSecret, Publication: &publication, Ops: []kv.Op{
		kv.DeletePrefix(kv.User, publication.Prefix), blocktest.Put(prefix+"a", "1"),
		versions.BuildMarkOp(publication.Prefix),
	}}, "")
}

func TestConditionOfUnmarkedPrefixCountsEveryMarkInItsRuleSet(t *testing.T) {
	h := newHarness(t)
	outerIndex := h.publishKey("app/", txn.Publication{}).Index
	siblingIndex := h.publishKey("app/sibling/", txn.Publication{}).Index
	if !h.publishKey("app/unmarked/", txn.Publication{UnchangedSince: outerIndex}).ConditionFailed {
		t.Error("the condition holds, although a prefix in the enclosing rule set was marked after its index")
	}
	if h.publishKey("app/unmarked/", txn.Publication{UnchangedSince: siblingIndex}).ConditionFailed {
		t.Error("the condition fails, although nothing has changed since its index")
	}
}

func TestPruningConditionOutsideRuleSetsIgnoresAnExpiredNestedKey(t *testing.T) {
	h := newHarness(t)
	index := h.publishKey("app/nested/", txn.Publication{}).Index
	h.writeOps(buildExpiringPut("app/nested/block", time.Second))
	h.runFor(2 * time.Second)
	h.requireAppKeys("app/nested/a")
	result := h.publishKey("app/", txn.Publication{UnchangedSince: index, Prune: true, PermanentKeyCount: 1})
	if result.ConditionFailed {
		t.Error("the condition fails, although the keys equal those at its index")
	}
}

func TestLargeRollbackDoesNotCountAKeyThatExpiresDuringItsStaging(t *testing.T) {
	const largeValueCount, deadline = 20, 5 * time.Second
	h, expiring := newHarness(t), kv.Op{Key: []byte("app/feed"), ExpiresAt: int64(deadline)}
	puts := append(buildPuts("app/", largeValueCount, 74_000), expiring)
	h.expectCode(buildPublication(txn.Publication{}, puts...), "")
	h.expectCode(buildPublication(txn.Publication{}, buildPuts("app/", largeValueCount, 1)...), "")
	h.runFor(deadline - h.now - 20*time.Millisecond)
	summary := h.expectCode(buildPreviousRollback(), "").Outcome.Summary
	if items := h.listItems("app/feed"); len(items) > 0 {
		t.Fatalf("keys = %+v, expected the key to have expired", items)
	}
	if summary.Added != 0 || summary.Updated != largeValueCount {
		t.Errorf("summary = %v, expected only %d updated keys", summary, largeValueCount)
	}
}

func TestPruningConditionOutsideRuleSetsSeesNestedTemporaryValues(t *testing.T) {
	for _, key := range []string{"app/nested/block", "app/nested/a"} {
		h := newHarness(t)
		index := h.publishKey("app/nested/", txn.Publication{}).Index
		h.expectCode(txn.Request{Ops: []kv.Op{buildExpiringPut(key, time.Hour)}, KeepsPermanentKeys: true}, "")
		publication := txn.Publication{UnchangedSince: index, Prune: true, PermanentKeyCount: 1}
		if !h.publishKey("app/", publication).ConditionFailed {
			t.Errorf("the condition holds, although key %q has a newer temporary value", key)
		}
	}
}

func TestReplacementKeepsAKeyWithAnEqualDeadline(t *testing.T) {
	h := newHarness(t)
	puts := []kv.Op{
		{Key: []byte("app/equal"), ExpiresAt: int64(time.Hour)},
		{Key: []byte("app/later"), ExpiresAt: int64(time.Hour)},
		buildExpiringPut("app/renewed", time.Hour),
	}
	firstIndex := h.writeOps(buildReplacement("app/", puts...)...).Index
	puts[1].ExpiresAt = int64(2 * time.Hour)
	h.writeOps(buildReplacement("app/", puts...)...)
	for _, item := range h.listItems("app/") {
		if isUntouched := item.ModIndex == firstIndex; isUntouched != (string(item.Key) == "app/equal") {
			t.Errorf("key %q has ModIndex %d, and the first replacement index %d", item.Key, item.ModIndex, firstIndex)
		}
	}
}
