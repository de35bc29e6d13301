package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/model/wire"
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

// encodeAndDecode returns request as the leader gets it from another node.
func encodeAndDecode(t *testing.T, request txn.Request) txn.Request {
	reader := wire.NewReader(txn.AppendRequest(nil, &request))
	decoded := txn.ReadRequest(reader)
	testutil.RequireNoError(t, reader.Finish())
	return *decoded
}

func TestRollbackLeavesLeasedKeysToTheirHolders(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		h := newHarness(t)
		for _, id := range []int64{-1, 2, 3} {
			h.expectCode(buildLeaseRequest("", id, time.Hour), "")
		}
		index := h.writeOps(slices.Concat(parsePuts("taken=old weight=good"),
			attachOps(-1, parsePuts("changed=old deleted=old detached=old recreated=old same=old")...),
			attachOps(2, parsePuts("ended=old")...), attachOps(3, parsePuts("regranted=old")...))...).Index
		rollback := buildRollback(fmt.Sprint(index), isPruned)
		rollback.Publication.Intent.PastState = &txn.PastState{
			Items: slices.Collect(versions.ScanPastItems(h.state, kv.Range{}, new(error))),
		}
		h.writeOps(kv.DeletePrefix(kv.User, []byte("app/del")), kv.DeletePrefix(kv.User, []byte("app/rec")))
		h.writeOps(append(parsePuts("detached=new weight=bad"),
			attachOps(-1, parsePuts("changed=new later=new recreated=new same=old taken=new")...)...)...)
		h.expectCode(buildLeaseRequest("", 2, 0), "")
		h.expectCode(buildLeaseRequest("", 3, 0), "")
		h.expectCode(buildLeaseRequest("", 3, time.Hour), "")

		notices := h.expectCode(encodeAndDecode(t, rollback), "").Outcome.Notices
		for _, expected := range []string{
			`has 1 key of a lease that still lives: "app/detached".`,
			`does not restore 1 key of a lease that still lives: "app/deleted".`,
		} {
			if !strings.Contains(fmt.Sprint(notices), expected) {
				t.Errorf("notices = %q, expected one with %q", notices, expected)
			}
		}
		later := map[bool]string{false: "later=new "}[isPruned]
		h.requireSite("", "changed=new detached=old "+later+"recreated=new same=old taken=old weight=good")
		h.expectCode(buildLeaseRequest("", -1, 0), "")
		h.requireSite("", "detached=old taken=old weight=good")
	}
}

func TestRollbackFromKeptVersionsRestoresNoValueOfAnEndedLease(t *testing.T) {
	h := newHarness(t)
	h.expectCode(buildLeaseRequest("", 1, time.Hour), "")
	h.expectCode(buildLeaseRequest("", 2, time.Hour), "")
	h.writeOps(slices.Concat(parsePuts("weight=good"), attachOps(1, parsePuts("ended=old replaced=old")...),
		attachOps(2, parsePuts("living=old")...))...)
	index := h.writeOps(versions.BuildMarkOp([]byte("app/"))).Index
	h.writeOps(parsePuts("living=new replaced=new weight=bad")...)
	h.expectCode(buildLeaseRequest("", 1, 0), "")
	h.expectCode(buildRollback(fmt.Sprint(index), false), "")
	h.requireSite("", "living=old weight=good")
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

// The lost history may have given the holder of lease 2 a lock, which another program can take now.
func TestLeaseOfAnEarlierHistoryIsUsableOnlyWhileItHasAKey(t *testing.T) {
	const firstIndex, ttl = 100, 10 * time.Second
	h := newHarness(t)
	h.expectCode(buildLeaseRequest("", 1, ttl), "")
	h.expectCode(buildLeaseRequest("", 2, ttl), "")
	h.writeOps(append(attachOps(1, parsePuts("lock=1")...), attachOps(2, parsePuts("released=2")...)...)...)
	index := h.writeOps(kv.DeletePrefix(kv.User, []byte("app/released"))).Index
	h.writeOps(system.PutRestore(2, system.Restore{BackupIndex: index, FirstIndex: firstIndex}))
	h.state = h.state.StartHistory(block.Position{History: 2, Sequence: h.state.Position().Sequence, Index: firstIndex})
	h.electLeader(2)
	h.expectCode(buildLeaseRequest("", 3, ttl), "")
	h.expectCode(txn.Request{Ops: attachOps(1, parsePuts("other=1")...)}, "")
	h.expectCode(txn.Request{Ops: attachOps(2, parsePuts("released=2")...)}, errcode.NotFound)
	for range 4 {
		for id, expected := range map[int64]time.Duration{1: ttl, 2: 0, 3: ttl} {
			if answer := h.renewLease(adminSecret, id); answer.TTL != expected {
				t.Fatalf("renewal of lease %d = %+v, expected the ttl %v", id, answer, expected)
			}
		}
		h.runFor(ttl / 2)
	}
	h.requireSite("", "lock=1 other=1")
}
