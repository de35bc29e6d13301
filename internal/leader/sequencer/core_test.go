package sequencer

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// buildPuts returns count puts under prefix with incompressible values.
func buildPuts(prefix string, count, valueSize int) []kv.Op {
	random, ops := rand.NewChaCha8([32]byte{}), make([]kv.Op, count)
	for i := range ops {
		ops[i] = kv.Op{Key: fmt.Appendf(nil, "%s%05d", prefix, i), Value: make([]byte, valueSize)}
		_, _ = random.Read(ops[i].Value)
	}
	return ops
}

func TestOnlyModifyingTransactionsTakeAnIndex(t *testing.T) {
	h := newHarness(t)
	deleteKey := kv.Op{Kind: kv.Delete, Key: []byte("a")}
	for i, step := range []struct {
		op       kv.Op
		expected txn.Result
	}{
		{deleteKey, txn.Result{Index: 1}},
		{blocktest.Put("a", ""), txn.Result{Index: 2, Modified: true}},
		{kv.DeletePrefix(kv.User, []byte("b")), txn.Result{Index: 2}},
		{deleteKey, txn.Result{Index: 3, Modified: true}},
	} {
		if actual := h.writeOps(step.op); actual != step.expected {
			t.Errorf("step %d: result = %+v, expected %+v", i, actual, step.expected)
		}
	}
}

func TestRepliesWaitForTheStateTheyDependOn(t *testing.T) {
	h := newHarness(t)
	h.isStalled = true
	create := txn.Request{
		ID:         "first",
		Conditions: []txn.Condition{txn.RequireModIndex(kv.User, []byte("a"), 0)},
		Ops:        []kv.Op{blocktest.Put("a", "1")},
	}
	first, retry := h.submitRequest(create), h.submitRequest(create)
	create.ID = "second"
	second := h.submitRequest(create)
	h.runFor(time.Second)
	if len(h.replies) > 0 {
		t.Fatalf("replies before any commit: %v", h.replies)
	}
	h.isStalled = false
	for submission, expected := range map[*Submission]txn.Result{
		first: {Index: 2, Modified: true}, retry: {Index: 2, Modified: true}, second: {Index: 2, ConditionFailed: true},
	} {
		if reply := h.awaitReply(submission); reply.Result != expected || reply.Err != nil {
			t.Errorf("reply = %+v, expected %+v", reply, expected)
		}
	}

	h.writeOps(kv.Op{Kind: kv.Delete, Key: []byte("a")})
	h.electLeader(2)
	if result := h.expectCode(create, ""); !result.ConditionFailed {
		t.Errorf("retry at a new leader = %+v, expected the first result", result)
	}
	create.Message = "different"
	h.expectCode(create, errcode.InvalidRequest)
}

func TestDraftsAreSealedInOrderUntilStepDown(t *testing.T) {
	h := newHarness(t)
	var submissions []*Submission
	var drafts []*block.Draft
	for _, prefix := range []string{"a", "b", "c"} {
		submissions = append(submissions, h.submitRequest(txn.Request{Ops: buildPuts(prefix, 1, 1)}))
		h.now += admission.MaxBlockInterval
		h.core.SetTime(h.now, h.getTime())
		drafts = append(drafts, h.core.Tick().Drafts...)
	}
	h.core.SealDrafts(drafts[1])
	h.core.SealDrafts(drafts[0])
	h.core.StepDown(nil)
	h.core.SealDrafts(drafts[2])
	for i, expected := range []error{nil, nil, ErrNotLeader} {
		if err := h.awaitReply(submissions[i]).Err; !errors.Is(err, expected) {
			t.Errorf("error of write %d = %v, expected %v", i, err, expected)
		}
	}
	if items := h.listItems(""); len(items) != 2 {
		t.Errorf("%d keys are committed, expected 2", len(items))
	}
}

func TestFormerLeaderSettlesItsProposals(t *testing.T) {
	sealForeign := func(h *harness) *block.Block {
		return block.Seal(h.state.Position(), 2, 0, &block.Body{}, blocktest.Key{})
	}
	tests := []struct {
		name     string
		settle   func(*harness)
		expected error
	}{
		{"committed", func(h *harness) { h.applyBlocks(h.proposed...) }, nil},
		{"overwritten", func(h *harness) { h.applyBlocks(sealForeign(h)) }, ErrNotLeader},
		{"cut off", func(*harness) {}, errOutcomeUnknown},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t)
			h.isStalled = true
			proposed := h.submitRequest(txn.Request{Ops: buildPuts("a", 1, 1)})
			h.runFor(20 * time.Millisecond)
			unsealed := h.submitRequest(txn.Request{Ops: buildPuts("b", 1, 1)})
			h.core.StepDown(nil)
			test.settle(h)
			if err := h.awaitReply(proposed).Err; !errors.Is(err, test.expected) {
				t.Errorf("error of the proposed write = %v, expected %v", err, test.expected)
			}
			if err := h.awaitReply(unsealed).Err; !errors.Is(err, ErrNotLeader) || !h.core.IsFinished() {
				t.Errorf("error of the unsealed write = %v, expected ErrNotLeader from a finished Core", err)
			}
		})
	}
}

func TestSmallWriteOvertakesStagedTransaction(t *testing.T) {
	h := newHarness(t)
	ops := append(buildPuts("set/a", 2000, 700), buildPuts("set/b", 2, 1<<20)...)
	large := h.submitRequest(txn.Request{ID: "large", Ops: ops})
	h.runFor(100 * time.Millisecond)
	retry := h.submitRequest(txn.Request{ID: "large", Ops: ops})
	if result := h.writeOps(blocktest.Put("urgent", "1")); result.Index != 2 || h.state.CountOpenStagings() != 1 {
		t.Fatalf(
			"urgent write has index %d with %d open stagings, expected 2 and 1",
			result.Index,
			h.state.CountOpenStagings(),
		)
	}
	if h.awaitReply(large).Result.Index != 3 || h.awaitReply(retry).Result.Index != 3 {
		t.Fatalf("replies = %v, expected index 3 for both attempts", h.replies)
	}
	items := h.listItems("set/")
	for i, op := range ops {
		if !bytes.Equal(items[i].Value, op.Value) {
			t.Fatalf("value of %q differs after staging", op.Key)
		}
	}
}

func TestStagedConditionIsEvaluatedAtCommit(t *testing.T) {
	h := newHarness(t)
	large := h.submitRequest(
		txn.Request{
			Conditions: []txn.Condition{{Keys: kv.PrefixRange([]byte("set/")), Target: txn.KeyCount}},
			Ops:        buildPuts("set/", 2000, 700),
		},
	)
	h.runFor(100 * time.Millisecond)
	h.writeOps(blocktest.Put("set/other", "1"))
	if reply := h.awaitReply(
		large,
	); !reply.Result.ConditionFailed || len(h.listItems("set/")) != 1 ||
		h.state.CountOpenStagings() != 0 {
		t.Errorf(
			"reply = %+v with %d open stagings, expected a failed condition and an abort",
			reply,
			h.state.CountOpenStagings(),
		)
	}
}

func TestBacklogDelaysOnlyLargeTransactions(t *testing.T) {
	h := newHarness(t)
	h.core.SetBacklogged(true)
	large := h.submitRequest(txn.Request{Ops: buildPuts("set/", 500, 700)})
	h.runFor(time.Second)
	h.writeOps(blocktest.Put("urgent", "1"))
	if h.hasReply(large) || h.state.CountOpenStagings() > 0 {
		t.Fatal("a staging started during the backlog")
	}
	h.core.SetBacklogged(false)
	if reply := h.awaitReply(large); !reply.Result.Modified {
		t.Errorf("reply = %+v, expected a commit", reply)
	}
}

func TestAdmissionLimitsRunawayWriterAndSparesOperator(t *testing.T) {
	h := newHarness(t)
	const duration = 3 * time.Second
	ops := buildPuts("app/", 1, fixedLogBytesPerSecond/100) // Ten times the limit, at one per millisecond.
	var operatorWrites []*Submission
	for h.now < duration {
		h.submitRequest(txn.Request{Token: writerSecret, Ops: ops})
		operatorWrites = append(operatorWrites, h.submitRequest(txn.Request{Ops: buildPuts("fix", 1, 1)}))
		h.runFor(time.Millisecond)
	}
	for _, submission := range operatorWrites {
		if err := h.awaitReply(submission).Err; err != nil {
			t.Fatalf("operator's write failed: %v", err)
		}
	}
	logSize, _ := h.measureLog()
	if share := float64(logSize) / duration.Seconds() / fixedLogBytesPerSecond; share < 0.8 || share > 1.2 {
		t.Errorf("log rate is %.2f of the limit", share)
	}
}

func TestStagingFillsTheLimitAndAlwaysProgresses(t *testing.T) {
	for _, test := range []struct{ ordinaryShare, expectedShare float64 }{
		{0.01, 1}, {0.2, 1}, {0.8, 0.8 + (1.0 / 3)},
	} {
		h := newHarness(t)
		h.submitRequest(txn.Request{Ops: buildPuts("set/", 6000, 700)})
		ordinaryOps := buildPuts("app/", 1, int(test.ordinaryShare*fixedLogBytesPerSecond/1000))
		for h.now < time.Second {
			h.submitRequest(txn.Request{Token: writerSecret, Ops: ordinaryOps})
			h.runFor(time.Millisecond)
		}
		logSize, largestSize := h.measureLog()
		if share := float64(
			logSize,
		) / fixedLogBytesPerSecond; math.Abs(share-test.expectedShare) > 0.05 ||
			largestSize > 48<<10 {
			t.Errorf("%+v: log rate is %.2f of the limit, and the largest block has %d bytes", test, share, largestSize)
		}
	}
}

func TestCheckpointIsMarkedOnlyAfterChanges(t *testing.T) {
	h := newHarness(t)
	isMarked := func() bool {
		h.runFor(2 * time.Second)
		h.core.ConsiderCheckpoint(h.core.lastCheckpointRequest.Sequence, false)
		return h.core.open.body.Checkpoint
	}
	isMarkedBefore := isMarked()
	h.writeOps(blocktest.Put("a", "1"))
	if isMarkedAfter, isMarkedAgain := isMarked(), isMarked(); isMarkedBefore || !isMarkedAfter || isMarkedAgain {
		t.Errorf("marks = %v, %v, %v, expected one, after the write", isMarkedBefore, isMarkedAfter, isMarkedAgain)
	}
}

func TestOnlyTheCheckpointAfterASplitIsFull(t *testing.T) {
	h := newHarness(t)
	markCheckpoint := func() (isFull bool) {
		h.runFor(2 * time.Second)
		h.core.ConsiderCheckpoint(h.core.lastCheckpointRequest.Sequence, true)
		return h.core.open.body.IsFullCheckpoint
	}
	before := markCheckpoint()
	h.core.NoteSplit(h.core.lastCheckpointRequest.Sequence)
	if next, later := markCheckpoint(), markCheckpoint(); before || !next || later {
		t.Errorf("IsFullCheckpoint = %v, %v, %v, expected only the second", before, next, later)
	}
}
