package sequencer

import (
	"slices"
	"testing"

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

func TestConditionOfUnmarkedPrefixCountsEveryMarkInItsRuleSet(t *testing.T) {
	publishAt := func(h *harness, prefix string, unchangedSince uint64) txn.Result {
		publication := txn.Publication{Prefix: []byte(prefix), IsComplete: true, UnchangedSince: unchangedSince}
		return h.expectCode(txn.Request{Token: writerSecret, Publication: &publication, Ops: []kv.Op{
			kv.DeletePrefix(kv.User, publication.Prefix), blocktest.Put(prefix+"a", "1"),
			versions.BuildMarkOp(publication.Prefix),
		}}, "")
	}
	h := newHarness(t)
	outerIndex := publishAt(h, "app/", 0).Index
	siblingIndex := publishAt(h, "app/sibling/", 0).Index
	if !publishAt(h, "app/unmarked/", outerIndex).ConditionFailed {
		t.Error("the condition holds, although a prefix in the enclosing rule set was marked after its index")
	}
	if publishAt(h, "app/unmarked/", siblingIndex).ConditionFailed {
		t.Error("the condition fails, although nothing has changed since its index")
	}
}
