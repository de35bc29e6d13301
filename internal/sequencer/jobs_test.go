package sequencer

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/block/blocktest"
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/txn"
	"github.com/hulvane/epilog/internal/versions"
)

const largeValueSize = 100 << 10

// startLockedJob returns a transaction on the versioned prefix app/ that has just begun
// to block writes to it. It stages previous values for about three more seconds.
func startLockedJob(h *harness) *Submission {
	h.writeOps(append(buildPuts("app/", 60, largeValueSize), versions.BuildMarkOp([]byte("app/")))...)
	large := h.submitRequest(txn.Request{Ops: buildPuts("app/", 60, 1)})
	for {
		probe := h.submitRequest(txn.Request{Ops: []kv.Op{blocktest.Put("app/probe", "1")}})
		h.runFor(50 * time.Millisecond)
		if !h.hasReply(probe) {
			return large
		}
		if h.hasReply(large) {
			h.Fatal("the transaction committed without blocking a write")
		}
	}
}

func TestLargeTransactionIsStagedOnceWhileItsPrefixIsWritten(t *testing.T) {
	const keyCount, maxWait = 50, 100 * time.Millisecond
	h := newHarness(t)
	h.writeOps(versions.BuildMarkOp([]byte("app/")))
	large := h.submitRequest(txn.Request{Ops: buildPuts("app/", keyCount, largeValueSize)})
	for !h.hasReply(large) {
		startTime := h.now
		h.writeOps(blocktest.Put("app/small", "1"))
		if wait := h.now - startTime; wait > maxWait {
			t.Fatalf("a write to the same prefix waited %v, expected at most %v", wait, maxWait)
		}
		h.runFor(10 * time.Millisecond)
	}
	if logSize, _ := h.measureLog(); h.replies[large].Err != nil || logSize > keyCount*largeValueSize*11/10 {
		t.Errorf("reply = %+v with %d bytes of log, expected one copy of the values", h.replies[large], logSize)
	}
}

func TestLockDelaysNothingOutsideItsKeys(t *testing.T) {
	h := newHarness(t)
	h.writeOps(append(buildPuts("other/", 2, largeValueSize), versions.BuildMarkOp([]byte("other/")))...)
	large := startLockedJob(h)
	h.writeOps(buildExpiringPut("ban", 100*time.Millisecond))
	unrelated := h.submitRequest(txn.Request{Ops: buildPuts("other/", 2, largeValueSize)})
	for !h.hasReply(unrelated) {
		h.writeOps(blocktest.Put("other/small", "1"))
	}
	h.runFor(200 * time.Millisecond)
	if isExpired := len(h.listItems("ban")) == 0; !isExpired || h.hasReply(large) {
		t.Errorf("expired = %t and committed = %t, expected an expiry and another job during the lock",
			isExpired, h.hasReply(large))
	}
}

func TestKeyUnderALockExpiresAfterIt(t *testing.T) {
	h := newHarness(t)
	h.writeOps(buildExpiringPut("app/ban", 5*time.Second))
	large := startLockedJob(h)
	if len(h.listItems("app/ban")) != 1 || h.awaitReply(large).Err != nil || h.now < 5*time.Second {
		t.Fatalf("the lock ended at %v, expected it to span the key's expiry", h.now)
	}
	h.runFor(100 * time.Millisecond)
	if len(h.listItems("app/ban")) > 0 {
		t.Error("the key still exists after the lock")
	}
}

func TestDeferredWritesAreBoundedAndLeaveRoomForOthers(t *testing.T) {
	for name, valueSize := range map[string]int{"small": 1, "medium": 60 << 10, "large": 4 << 20} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			large := startLockedJob(h)
			ops := buildPuts("app/", 1, valueSize)
			var deferred []*Submission
			for range 2 * maxDeferredSize / (valueSize + submissionOverhead) {
				deferred = append(deferred, h.submitRequest(txn.Request{Ops: ops}))
			}
			h.writeOps(blocktest.Put("unrelated", "1"))
			if err := h.replies[deferred[len(deferred)-1]].Err; errcode.Of(err) != errcode.Overloaded {
				t.Fatalf("error of a write beyond the limit = %v, expected overloaded", err)
			}
			for _, submission := range deferred {
				submission.Cancel()
			}
			h.runFor(2 * cancelCheckInterval)
			later := h.submitRequest(txn.Request{Ops: []kv.Op{blocktest.Put("app/later", "1")}})
			if h.hasReply(large) || h.awaitReply(later).Err != nil {
				t.Fatalf("reply = %+v, expected the cancelled writes to make room during the lock", h.replies[later])
			}
			if item, _ := h.state.GetItem(kv.User, ops[0].Key); item.ModIndex != h.replies[large].Result.Index {
				t.Error("a cancelled write was applied")
			}
		})
	}
}

func TestResumedWritesGetNoOtherWriteRefused(t *testing.T) {
	h := newHarness(t)
	startLockedJob(h)
	var last *Submission
	for _, op := range buildPuts("app/deferred", 100, 60<<10) {
		last = h.submitRequest(txn.Request{Ops: []kv.Op{op}})
	}
	for ; !h.hasReply(last); h.runFor(20 * time.Millisecond) {
		h.writeOps(blocktest.Put("unrelated", "1"))
	}
	if count := len(h.listItems("app/deferred")); count != 100 {
		t.Errorf("%d deferred writes were applied, expected 100", count)
	}
}

func TestJobEndsWithItsLastClient(t *testing.T) {
	for _, test := range []struct {
		name, id  string
		isRetried bool
	}{{"no ID", "", false}, {"no retry", "import", false}, {"retry", "import", true}} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t)
			request := txn.Request{ID: test.id, Ops: buildPuts("app/", 50, largeValueSize)}
			first := h.submitRequest(request)
			h.runFor(500 * time.Millisecond)
			first.Cancel()
			h.runFor(200 * time.Millisecond)
			if test.isRetried {
				h.submitRequest(request)
			}
			h.runFor(2 * time.Second) // Less than a staging from the start would take.
			isApplied, stagingCount := len(h.listItems("app/")) > 0, h.state.CountOpenStagings()
			if isApplied != test.isRetried || stagingCount > 0 || h.core.waitingCount > 0 {
				t.Errorf("applied = %t with %d open stagings and %d unanswered submissions, expected %t and none",
					isApplied, stagingCount, h.core.waitingCount, test.isRetried)
			}
		})
	}
}

func TestFalseConditionEndsStagingEarly(t *testing.T) {
	h := newHarness(t)
	large := h.submitRequest(txn.Request{
		Conditions: []txn.Condition{txn.RequireModIndex(kv.User, []byte("lock"), 0)},
		Ops:        buildPuts("app/", 100, largeValueSize),
	})
	h.runFor(300 * time.Millisecond)
	h.writeOps(blocktest.Put("lock", "1"))
	if reply := h.awaitReply(large); !reply.Result.ConditionFailed || h.now > time.Second {
		t.Errorf("reply = %+v at %v, expected a failed condition within a second", reply, h.now)
	}
}

// Overlapping jobs and small writes must all commit, each with the previous values that
// the state had just before it.
func TestConcurrentJobsRecordExactVersions(t *testing.T) {
	prefixes := []string{"a/", "b/", "c/"}
	for seed := range uint64(8) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		for _, prefix := range prefixes {
			h.writeOps(append(buildPuts(prefix, 5, 30<<10), versions.BuildMarkOp([]byte(prefix)))...)
		}
		firstCount := len(h.transactions)
		var submissions []*Submission
		for range 40 {
			var ops []kv.Op
			for range 1 + random.IntN(2) {
				prefix := fmt.Sprint(prefixes[random.IntN(len(prefixes))], random.IntN(2))
				ops = append(ops, kv.DeletePrefix(kv.User, []byte(prefix[:2+random.IntN(2)])))
				ops = append(ops, buildPuts(prefix, 1+random.IntN(4), 1+random.IntN(2)*random.IntN(50<<10))...)
			}
			submissions = append(submissions, h.submitRequest(txn.Request{Ops: ops}))
			h.runFor(time.Duration(random.IntN(80)) * time.Millisecond)
		}
		for _, submission := range submissions {
			if reply := h.awaitReply(submission); !reply.Result.Modified {
				t.Fatalf("seed %d: reply = %+v, expected a commit", seed, reply)
			}
		}
		for _, transaction := range h.transactions[firstCount:] {
			for _, prefix := range prefixes {
				keys := kv.PrefixRange([]byte(prefix))
				actual, err := listVersion(transaction.After, keys, transaction.Index-1)
				if err != nil || !reflect.DeepEqual(actual, slices.Collect(transaction.Before.Scan(kv.User, keys))) {
					t.Fatalf("seed %d: %s before index %d differs (error %v)", seed, prefix, transaction.Index, err)
				}
			}
		}
		if count := h.state.CountOpenStagings(); count > 0 {
			t.Fatalf("seed %d: %d stagings remain open", seed, count)
		}
	}
}
