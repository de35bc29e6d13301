package sequencer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

const largeValueSize = 100 << 10

// startLockedJob returns a transaction on the versioned prefix app/ that has just begun
// to block writes to it. Its condition became false, so it stages its other branch under
// its lock, for about three more seconds.
func startLockedJob(h *harness) *Submission {
	h.writeOps(versions.BuildMarkOp([]byte("app/")))
	large := h.submitRequest(txn.Request{
		Conditions: []txn.Condition{txn.RequireModIndex(kv.User, []byte("app/probe"), 0)},
		Ops:        buildPuts("app/", 1, 1), ElseOps: buildPuts("app/", 60, largeValueSize),
	})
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
	const keyCount, valueSize, maxWait = 1000, 4000, 300 * time.Millisecond
	prefix := []byte("app/")
	stored, replacement := buildPuts("app/", keyCount, valueSize), buildPuts("app/", keyCount, valueSize-1)
	deletePrefix := kv.DeletePrefix(kv.User, prefix)
	publication := txn.Request{
		Publication: &txn.Publication{Prefix: prefix, IsComplete: true},
		Ops:         slices.Concat([]kv.Op{deletePrefix}, replacement, []kv.Op{versions.BuildMarkOp(prefix)}),
	}
	for _, test := range []struct {
		name    string
		request txn.Request
		// copyCount is how often the log must hold keyCount values, as new or as previous ones.
		copyCount int
		// isApplied makes the stored keys part of an applied version.
		isApplied bool
	}{
		{"new keys", txn.Request{Ops: buildPuts("app/new/", keyCount, valueSize)}, 1, false},
		{"overwrite", txn.Request{Ops: replacement}, 2, false},
		{"overwrite of an applied version", txn.Request{Ops: replacement}, 2, true},
		{"delete prefix", txn.Request{Ops: []kv.Op{deletePrefix}}, 0, true},
		{"publication", publication, 1, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t)
			h.writeOps(versions.BuildMarkOp(prefix))
			h.writeOps(stored...)
			if test.isApplied {
				h.writeOps(versions.BuildMarkOp(prefix), blocktest.Put("app/applied", "1"))
			}
			baseIndex := h.state.Position().Index
			h.log = nil
			large := h.submitRequest(test.request)
			for i := 0; !h.hasReply(large); i++ {
				startTime := h.now
				h.writeOps(
					blocktest.Put(fmt.Sprint("app/small", i), "1"),
					blocktest.Put(fmt.Sprintf("app/%05d", i/4), "1"),
				)
				if wait := h.now - startTime; wait > maxWait {
					t.Fatalf("a write to the same prefix waited %v, expected at most %v", wait, maxWait)
				}
				h.runFor(50 * time.Millisecond)
			}
			logSize, _ := h.measureLog()
			maxLogSize := max(test.copyCount*11, 1) * keyCount * valueSize / 10
			if reply := h.replies[large]; reply.Err != nil || logSize > maxLogSize {
				t.Errorf("reply = %+v with %d bytes of log, expected %d copies", reply, logSize, test.copyCount)
			}
			index := h.replies[large].Result.Index
			for _, pastIndex := range []uint64{index - 1, max(index, baseIndex+5) - 5} {
				requireExactVersion(h, "app/", index, pastIndex)
			}
			if test.isApplied {
				requireExactVersion(h, "app/", index, baseIndex)
			}
		})
	}
}

// requireExactVersion checks that the state at index reproduces prefix as of pastIndex.
func requireExactVersion(h *harness, prefix string, index, pastIndex uint64) {
	h.Helper()
	keys := kv.PrefixRange([]byte(prefix))
	actual, err := listVersion(h.findTransaction(index).After, keys, pastIndex)
	expected := slices.Collect(h.findTransaction(pastIndex).After.Scan(kv.User, keys))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		h.Fatalf("at index %d, the recorded state of %s at index %d differs (error %v)", index, prefix, pastIndex, err)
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
	h.writeOps(buildExpiringPut("app/ban", 1500*time.Millisecond))
	large := startLockedJob(h)
	if len(h.listItems("app/ban")) != 1 || h.awaitReply(large).Err != nil || h.now < 1500*time.Millisecond {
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
	for seed := range uint64(12) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		for _, prefix := range prefixes {
			h.writeOps(append(buildPuts(prefix, 5, 30<<10), versions.BuildMarkOp([]byte(prefix)))...)
		}
		firstCount, firstIndex := len(h.transactions), h.state.Position().Index
		var submissions []*Submission
		requests := map[*Submission]txn.Request{}
		for range 40 {
			var ops []kv.Op
			for range 1 + random.IntN(2) {
				prefix := fmt.Sprint(prefixes[random.IntN(len(prefixes))], random.IntN(2))
				ops = append(ops, kv.DeletePrefix(kv.User, []byte(prefix[:2+random.IntN(2)])))
				ops = append(ops, buildPuts(prefix, 1+random.IntN(4), 1+random.IntN(2)*random.IntN(50<<10))...)
			}
			request := txn.Request{Ops: ops}
			if random.IntN(3) == 0 {
				request = drawPublication(random, prefixes[random.IntN(len(prefixes))])
			}
			submission := h.submitRequest(request)
			submissions, requests[submission] = append(submissions, submission), request
			h.runFor(time.Duration(random.IntN(80)) * time.Millisecond)
		}
		for _, submission := range submissions {
			if reply := h.awaitReply(submission); !reply.Result.Modified {
				t.Fatalf("seed %d: reply = %+v, expected a commit", seed, reply)
			}
			requireEffect(h, requests[submission], h.replies[submission].Result.Index)
		}
		for _, transaction := range h.transactions[firstCount:] {
			for _, prefix := range prefixes {
				for _, distance := range []uint64{1, 6} {
					if pastIndex := transaction.Index - distance; transaction.Index >= firstIndex+distance {
						requireExactVersion(h, prefix, transaction.Index, pastIndex)
					}
				}
			}
		}
		if count := h.state.CountOpenStagings(); count > 0 {
			t.Fatalf("seed %d: %d stagings remain open", seed, count)
		}
	}
}

func drawPublication(random *rand.Rand, prefix string) txn.Request {
	ops := []kv.Op{kv.DeletePrefix(kv.User, []byte(prefix))}
	for group := range 2 {
		ops = append(ops, buildPuts(fmt.Sprint(prefix, group), random.IntN(5), (20+random.IntN(2))<<10)...)
	}
	return txn.Request{
		Publication: &txn.Publication{Prefix: []byte(prefix), IsComplete: true},
		Ops:         append(ops, versions.BuildMarkOp([]byte(prefix))),
	}
}

// requireEffect checks that the transaction at index left the values that request asks for.
func requireEffect(h *harness, request txn.Request, index uint64) {
	h.Helper()
	transaction := h.findTransaction(index)
	actual := slices.Collect(transaction.After.Scan(kv.User, kv.Range{}))
	expected := slices.Collect(transaction.Before.ApplyOps(index, request.Ops).Scan(kv.User, kv.Range{}))
	if !slices.EqualFunc(actual, expected, func(a, b kv.Item) bool {
		return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
	}) {
		h.Fatalf("index %d leaves %d keys that differ from the %d expected", index, len(actual), len(expected))
	}
}

func TestPartlyStagedJobSurvivesARefusalThatItsConditionOutdates(t *testing.T) {
	h := newHarness(t)
	large := h.submitRequest(txn.Request{
		Conditions: []txn.Condition{txn.RequireModIndex(kv.User, []byte("lock"), 0)},
		Ops:        buildPuts("app/", 100, largeValueSize),
	})
	h.runFor(300 * time.Millisecond)
	staged := h.core.jobs.list[0]
	h.core.startEvaluation(staged)
	h.core.effects.Evaluations = nil
	staged.evaluation.Run(h.state)
	staged.evaluation.size = maxDecisionsSize + 1 // As if the decisions of other jobs had filled the memory.
	h.core.FinishEvaluation(staged.evaluation)
	h.writeOps(blocktest.Put("lock", "1"))
	if reply := h.awaitReply(large); !reply.Result.ConditionFailed || len(h.listItems("app/")) > 0 {
		t.Errorf("reply = %+v with %d keys, expected a failed condition and none", reply, len(h.listItems("app/")))
	}
}
