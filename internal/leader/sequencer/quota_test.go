package sequencer

import (
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const ownerSecret = "owner-secret"

func newOwnerHarness(t *testing.T) *harness {
	h := newHarnessWithLimit(t, 1<<30)
	hash := system.HashSecret(ownerSecret)
	h.writeOps(system.Tokens.Put(hash, system.Token{Name: "owner", SecretHash: hash, OwnedPrefixes: []string{"team/"}}))
	return h
}

func buildFreezes(prefix string, count, reasonSize int) (ops []kv.Op) {
	reason := strings.Repeat("r", reasonSize)
	for i := range count {
		frozen := fmt.Sprintf("%s%05d/", prefix, i)
		ops = append(ops, system.Freezes.Put(frozen, system.Freeze{Prefix: frozen, Reason: reason}))
	}
	return ops
}

func TestOwnerCannotExceedItsQuotaOfFreezes(t *testing.T) {
	h := newOwnerHarness(t)
	h.expectCode(txn.Request{Token: ownerSecret, Ops: buildFreezes("team/a/", 1000, 18_000)}, errcode.TooLarge)
	first := txn.Request{ID: "first", Token: ownerSecret, Ops: buildFreezes("team/a/", 10_000, 1)}
	h.expectCode(first, "")

	// Either of these fits, and both are evaluated before one commits.
	h.evaluationDuration = 50 * time.Millisecond
	second := h.submitRequest(txn.Request{Token: ownerSecret, Ops: buildFreezes("team/b/", 10_000, 1)})
	third := h.submitRequest(txn.Request{Token: ownerSecret, Ops: buildFreezes("team/c/", 10_000, 1)})
	if codes := errcode.Of(h.awaitReply(second).Err) + errcode.Of(h.awaitReply(third).Err); codes != errcode.TooLarge {
		t.Fatalf("the concurrent requests failed with %q, expected one %q", codes, errcode.TooLarge)
	}

	added := txn.Request{Token: ownerSecret, Ops: buildFreezes("team/d/", 1, 1)}
	h.expectCode(added, errcode.TooLarge)
	h.expectCode(first, "")
	h.expectCode(txn.Request{Token: ownerSecret, Ops: []kv.Op{system.Freezes.Delete("team/a/00000/")}}, "")
	h.expectCode(added, "")
	h.expectCode(txn.Request{Token: writerSecret, Ops: []kv.Op{versions.BuildMarkOp([]byte("app/"))}}, "")
	h.writeOps(buildFreezes("team/e/", 1, 1)...)
	// This deletion has more than maxListedRuleCount rules.
	h.expectCode(txn.Request{Override: true, Ops: buildPuts("team/d/00000/", 1, 1)}, "")
	h.expectCode(txn.Request{Ops: []kv.Op{kv.DeletePrefix(kv.User, []byte("team/"))}}, errcode.GuardFailed)
}

// recordCounter counts the guards and freezes that scans yield.
type recordCounter struct {
	kv.Reader
	count int
}

func (r *recordCounter) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		for item := range r.Reader.Scan(space, keys) {
			if space == kv.System && (system.Guards.Contains(item.Key) || system.Freezes.Contains(item.Key)) {
				r.count++
			}
			if !yield(item) {
				return
			}
		}
	}
}

func TestChangeOfOnePolicyReadsNoOther(t *testing.T) {
	h := newOwnerHarness(t)
	h.writeOps(buildFreezes("team/", 1000, 1)...)
	h.writeOps(buildPuts("app/", 1, 1)...)
	counter := &recordCounter{Reader: h.core.state.Base}
	h.core.state.Base, h.isStalled = counter, true
	for _, op := range []kv.Op{
		system.Freezes.Put("a/", system.Freeze{Prefix: "a/"}), system.Guards.Put("b/", system.Guard{Prefix: "b/"}),
		versions.BuildMarkOp([]byte("c/")), system.Freezes.Delete("a/"), buildPuts("app/", 1, 2)[0],
	} {
		h.submitRequest(txn.Request{Ops: []kv.Op{op}})
	}
	if counter.count > 0 {
		t.Errorf("the loop has scanned %d records, expected none", counter.count)
	}
}

func TestLeaderReportsProgressWhileItLoadsTheRules(t *testing.T) {
	const freezeCount = 100
	h := newOwnerHarness(t)
	h.writeOps(buildFreezes("team/", freezeCount, 1)...)
	h.electLeader(2)
	reportCount := 0
	h.core.preloadRules(func() { reportCount++ })
	if expected, _ := policy.Load(h.state); reportCount != freezeCount || !h.core.records.rules.Equal(expected) {
		t.Errorf("%d reports and %d rules, expected %d", reportCount, len(h.core.records.rules), freezeCount)
	}
}
