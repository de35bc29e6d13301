package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestLeaseIsReportedAsEndedOnlyWithItsCommit(t *testing.T) {
	h := newHarness(t)
	h.expectCode(buildLeaseRequest("", 1, txn.MinLeaseTTL), "")
	puts := attachOps(1, buildPuts("app/"+strings.Repeat("long", 500), 100, 1)...)
	h.writeOps(puts...)
	h.evaluationDuration = time.Second // The end is large, and so waits for its evaluation.
	h.runFor(txn.MinLeaseTTL + 400*time.Millisecond)
	answers, _, err := h.core.QueryLeases([]txn.LeaseQuery{{Kind: txn.DescribeLease, ID: 1, Token: adminSecret}})
	if err != nil || answers[0].TTL != txn.MinLeaseTTL || answers[0].Remaining != 0 {
		t.Fatalf("answers = %+v, %v while the end waits, expected a lease without remaining time", answers, err)
	}
	if answer := h.renewLease(adminSecret, 1); answer.TTL != txn.MinLeaseTTL {
		t.Fatalf("renewal = %+v while the end waits, expected the whole ttl", answer)
	}
	h.evaluationDuration = 0
	if h.runFor(txn.MinLeaseTTL); len(h.listItems("app/")) != len(puts) {
		t.Fatalf("%d keys remain a ttl after the renewal, expected %d", len(h.listItems("app/")), len(puts))
	}
	if h.runFor(2 * time.Second); len(h.listItems("app/")) > 0 || h.renewLease(adminSecret, 1).TTL != 0 {
		t.Error("the lease did not end after its last renewal")
	}
}

func TestRollbackLeavesLeasedKeysToTheirHolders(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		h := newHarness(t)
		h.expectCode(buildLeaseRequest("", 1, time.Hour), "")
		h.expectCode(buildLeaseRequest("", 2, time.Hour), "")
		index := h.writeOps(slices.Concat(parsePuts("taken=old weight=good"),
			attachOps(1, parsePuts("changed=old same=old")...), attachOps(2, parsePuts("ended=old")...))...).Index
		rollback := buildRollback(fmt.Sprint(index), isPruned)
		rollback.Publication.Intent.PastState = &txn.PastState{
			Items: slices.Collect(versions.ScanPastItems(h.state, kv.Range{}, new(error))),
		}
		h.writeOps(append(parsePuts("weight=bad"),
			attachOps(1, parsePuts("changed=new later=new same=old taken=new")...)...)...)
		h.expectCode(buildLeaseRequest("", 2, 0), "")

		h.expectCode(rollback, "")
		if isPruned {
			h.requireSite("", "changed=new same=old taken=old weight=good")
		} else {
			h.requireSite("", "changed=new later=new same=old taken=old weight=good")
		}
		h.expectCode(buildLeaseRequest("", 1, 0), "")
		h.requireSite("", "taken=old weight=good")
	}
}

func TestRollbackFromKeptVersionsRestoresNoLeasedValue(t *testing.T) {
	h := newHarness(t)
	h.expectCode(buildLeaseRequest("", 1, time.Hour), "")
	h.writeOps(append(parsePuts("weight=good"), attachOps(1, parsePuts("ended=old replaced=old")...)...)...)
	index := h.writeOps(versions.BuildMarkOp([]byte("app/"))).Index
	h.writeOps(parsePuts("replaced=new weight=bad")...)
	h.expectCode(buildLeaseRequest("", 1, 0), "")
	h.expectCode(buildRollback(fmt.Sprint(index), false), "")
	h.requireSite("", "weight=good")
}

func TestImportedTemporaryValueOutlastsALease(t *testing.T) {
	for _, isMarked := range []bool{false, true} {
		h := newHarness(t)
		h.expectCode(buildLeaseRequest("", 1, txn.MinLeaseTTL), "")
		h.writeOps(attachOps(1, parsePuts("block=detector other=detector")...)...)
		if isMarked {
			h.writeOps(versions.BuildMarkOp([]byte("app/")))
		}
		imported := kv.Op{Key: []byte("app/block"), Value: []byte("incident"), TTL: time.Minute}
		h.expectCode(txn.Request{Ops: []kv.Op{imported}, KeepsPermanentKeys: true}, "")
		h.runFor(txn.MinLeaseTTL + lease.ElectionGrace)
		h.requireSite("", "block=incident")
		h.skipTime(time.Minute)
		h.requireSite("", "")
	}
}

func TestFirstRolloutTakesNoLeasedKey(t *testing.T) {
	h := newHarness(t)
	h.writeOps(buildSiteOp("canary-1", "europe", "canary"))
	h.expectCode(buildLeaseRequest("", 1, time.Hour), "")
	h.writeOps(attachOps(1, parsePuts("a=leased")...)...)
	id := h.expectCode(buildStart("v1", canaries, parsePuts("a=1 b=1")...), "").Index
	for _, puts := range []string{"b=leased", "c=leased"} {
		h.expectCode(txn.Request{Ops: attachOps(1, parsePuts(puts)...)}, errcode.GuardFailed)
	}
	h.expectCode(buildLeaseRequest("", 1, 0), "")
	h.finishRollout(id)
	h.requireSite("", "a=1 b=1")
}

// The lost history may have given the holder a lock, which another program can take now.
func TestLeaseOfAnEarlierHistoryIsNotRenewed(t *testing.T) {
	const firstIndex, ttl = 100, 10 * time.Second
	h := newHarness(t)
	h.expectCode(buildLeaseRequest("", 1, ttl), "")
	index := h.writeOps(attachOps(1, parsePuts("lock=1")...)...).Index
	h.writeOps(system.PutRestore(2, system.Restore{BackupIndex: index, FirstIndex: firstIndex}))
	h.state = h.state.StartHistory(block.Position{History: 2, Sequence: h.state.Position().Sequence, Index: firstIndex})
	h.electLeader(2)
	h.expectCode(buildLeaseRequest("", 2, ttl), "")
	earlier, later := h.renewLease(adminSecret, 1), h.renewLease(adminSecret, 2)
	if earlier.TTL != 0 || later.TTL != ttl {
		t.Fatalf("renewals = %+v and %+v, expected a ttl only for the second", earlier, later)
	}
	h.runFor(ttl) // Its holder may count on a renewal from just before the restore.
	h.requireSite("", "lock=1")
	h.runFor(lease.ElectionGrace + time.Second)
	h.requireSite("", "")
}
