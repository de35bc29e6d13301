package sequencer

import (
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store"
)

func TestReadsVisitFewLayersOfABacklog(t *testing.T) {
	const backlog, maxLayerCount = 3000, 14
	buildPut := func(key string) txn.Request { return txn.Request{Ops: []kv.Op{blocktest.Put(key, "1")}} }
	tests := []struct {
		name         string
		setup        kv.Op
		buildRequest func(key string) txn.Request
	}{
		{"versioned puts", versions.BuildMarkOp([]byte("app/")), buildPut},
		{"guarded puts", system.Guards.Put("app/", system.Guard{MaxAddPercent: new(100)}), buildPut},
		{"deletes", blocktest.Put("other", ""), func(key string) txn.Request {
			return txn.Request{Ops: []kv.Op{{Kind: kv.Delete, Key: []byte(key)}}}
		}},
		{"conditions", blocktest.Put("other", ""), func(key string) txn.Request {
			request := buildPut(key + "/new")
			request.Conditions = []txn.Condition{txn.RequireModIndex(kv.User, request.Ops[0].Key, 0)}
			return request
		}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t)
			h.writeOps(test.setup)
			firstIndex := h.writeOps(buildPuts("app/", backlog, 1)...).Index
			h.runFor(time.Second)
			h.isStalled = true
			h.core.Advance(indexModel(h.state))
			for i := range backlog {
				h.submitRequest(test.buildRequest(fmt.Sprintf("app/%05d", i)))
				h.runFor(time.Millisecond)
			}
			sequencedCount, layerCount := h.core.getLastIndex()-firstIndex, h.core.state.CountLayers()
			if sequencedCount != backlog || layerCount > maxLayerCount {
				t.Errorf("a read visits %d layers for %d transactions, expected at most %d for %d",
					layerCount, sequencedCount, maxLayerCount, backlog)
			}
		})
	}
}

func TestCancelledSubmissionIsNotSequenced(t *testing.T) {
	h := newHarness(t)
	submission, err := Prepare(&txn.Request{Token: adminSecret, Ops: buildPuts("a", 1, 1)}, kv.Instant{})
	testutil.RequireNoError(t, err)
	isWithdrawn := submission.Cancel()
	h.core.Submit(submission)
	if reply := h.awaitReply(submission); !isWithdrawn || reply.Err == nil || len(h.listItems("")) > 0 {
		t.Errorf("Cancel = %t and reply = %+v, expected a refusal that applies nothing", isWithdrawn, reply)
	}
	if h.submitRequest(txn.Request{Ops: buildPuts("a", 1, 1)}).Cancel() {
		t.Error("Cancel withdrew a submission that was already sequenced")
	}
}

func TestSubmissionQueueIsBoundedInBytes(t *testing.T) {
	queue := submissionQueue{added: make(chan struct{}, 1)}
	submission, err := Prepare(&txn.Request{Ops: []kv.Op{{Key: []byte("a"), Value: make([]byte, 4<<20)}}}, kv.Instant{})
	testutil.RequireNoError(t, err)
	acceptedCount := 0
	for ; err == nil; acceptedCount++ {
		err = queue.addSubmission(submission)
	}
	if errcode.Of(err) != errcode.Overloaded || acceptedCount > 1+maxQueuedSize/(4<<20) {
		t.Errorf("the queue accepted %d values of 4 MiB before the error %v", acceptedCount, err)
	}
	queue.takeSubmissions(1)
	testutil.RequireNoError(t, queue.addSubmission(submission))
}

func TestScanOfDeletedKeysLeavesTheLoop(t *testing.T) {
	h := newHarness(t)
	ops := buildPuts("app/", 2*maxInlineStepCount, 1)
	h.writeOps(ops...)
	for i := range ops {
		ops[i] = kv.Op{Kind: kv.Delete, Key: ops[i].Key}
	}
	h.writeOps(ops...)
	logger := slog.New(slog.DiscardHandler)
	opened, err := store.Open(store.Options{Directory: t.TempDir(), Retention: time.Hour, Logger: logger})
	testutil.RequireNoError(t, err)
	defer opened.Close()
	for _, applied := range h.log {
		testutil.RequireNoError(t, opened.Apply(applied))
	}
	view := opened.Acquire()
	defer view.Release()
	h.core.Advance(view)
	h.submitRequest(txn.Request{Ops: []kv.Op{kv.DeletePrefix(kv.User, []byte("app/"))}})
	if count := len(h.core.Tick().Evaluations); count != 1 {
		t.Errorf("%d background evaluations, expected 1 for a scan of %d deleted keys", count, len(ops))
	}
}

// sortedState is a State whose scans do not sort the whole model, and that counts them.
type sortedState struct {
	blocktest.State
	items     [kv.System + 1][]kv.Item
	scanCount int
}

func indexModel(state blocktest.State) *sortedState {
	sorted := &sortedState{State: state}
	for space := range sorted.items {
		sorted.items[space] = slices.Collect(state.Scan(kv.Space(space), kv.Range{}))
	}
	return sorted
}

func (s *sortedState) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	s.scanCount++
	items := s.items[space]
	start, _ := slices.BinarySearchFunc(items, keys.Start, func(item kv.Item, key []byte) int {
		return slices.Compare(item.Key, key)
	})
	return func(yield func(kv.Item) bool) {
		for _, item := range items[start:] {
			if !keys.EndsAfter(item.Key) || !yield(item) {
				return
			}
		}
	}
}

// A Runner waits for its evaluations before it stops, and a request can make one scan for hours.
func TestStepDownEndsRunningEvaluations(t *testing.T) {
	h := newHarness(t)
	h.writeOps(buildPuts("app/", 2*maxInlineStepCount, 1)...)
	condition := txn.Condition{Keys: kv.PrefixRange([]byte("app/")), Comparison: txn.Greater}
	h.submitRequest(txn.Request{Conditions: slices.Repeat([]txn.Condition{condition}, 100)})
	evaluation, state := h.core.Tick().Evaluations[0], indexModel(h.state)
	h.core.StepDown(nil)
	evaluation.Run(state)
	if state.scanCount > 0 {
		t.Errorf("the evaluation made %d scans after the step-down, expected none", state.scanCount)
	}
}
