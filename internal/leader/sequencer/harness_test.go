package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const adminSecret, writerSecret = "admin-secret", "writer-secret"

// The default guaranteed rate.
const floorKeysPerSecond, floorBytesPerSecond = 3300, 2_500_000

// harness plays Raft and the store for one Core, in virtual time.
type harness struct {
	*testing.T
	logBytesPerSecond int
	core              *Core
	now               time.Duration
	// wallOffset is how far wall time is ahead of now, which is also the elapsed time.
	wallOffset time.Duration
	state      blocktest.State
	log        []*block.Block
	requests   map[string]block.RequestRecord
	// transactions is the content of log.
	transactions []blocktest.AppliedTransaction

	// While isStalled, blocks stay in proposed.
	isStalled bool
	proposed  []*block.Block
	replies   map[*Submission]Reply

	// Each evaluation of a job takes evaluationDuration. It reads the state at its end if readsLateState is set.
	evaluationDuration time.Duration
	readsLateState     bool
	// undoDuration, unless 0, follows evaluationDuration. The job may stage its accepted operations meanwhile.
	undoDuration    time.Duration
	evaluations     []runningEvaluation
	evaluationCount int
}

type runningEvaluation struct {
	*Evaluation
	endTime time.Duration
	state   blocktest.State
	hasRun  bool
}

// fixedLogBytesPerSecond is the only limit on the log of newHarness, whose fleet always has room.
const fixedLogBytesPerSecond = 3_500_000

func newHarness(t *testing.T) *harness { return newHarnessWithLimit(t, fixedLogBytesPerSecond) }

// newHarnessWithLimit takes a logBytesPerSecond of 0 for the default limits, which follow the fleet.
func newHarnessWithLimit(t *testing.T, logBytesPerSecond int) *harness {
	testutil.SkipSimulationUnderRace(t)
	h := &harness{
		T: t, logBytesPerSecond: logBytesPerSecond, state: blocktest.NewState(), replies: map[*Submission]Reply{},
		requests: map[string]block.RequestRecord{},
	}
	h.electLeader(1)
	h.runFor(time.Millisecond)
	return h
}

func (h *harness) electLeader(term uint64) {
	settings := Settings{Signer: blocktest.Key{}, CheckpointInterval: time.Second, Genesis: system.Genesis{
		Sites: []system.Site{{Name: "site-1"}}, HasShortIndexes: true,
		Tokens: []system.Token{
			{Name: "admin", SecretHash: system.HashSecret(adminSecret), Admin: true},
			{Name: "writer", SecretHash: system.HashSecret(writerSecret), WritePrefixes: []string{"app/"}},
		},
	}}
	settings.MaxLogBytesPerSecond = h.logBytesPerSecond
	core, err := NewCore(settings, h, term, h.state, h.now, h.getTime())
	if err != nil {
		h.Fatal(err)
	}
	if h.logBytesPerSecond > 0 {
		limits := core.limiter.GetLimits()
		limits.SiteCount = 0
		core.limiter.SetLimits(limits)
	}
	core.limiter.BackgroundBurst = 0 // Tests interleave writes with a staging at a steady pace.
	h.core = core
}

// setLimits keeps the guaranteed rate.
func (h *harness) setLimits(limits admission.Limits) {
	if limits.GuaranteedRate = h.core.limiter.GetLimits().GuaranteedRate; limits != h.core.limiter.GetLimits() {
		h.core.limiter.SetLimits(limits)
	}
}

func (h *harness) FindRequest(id string) (block.RequestRecord, bool) {
	record, found := h.requests[id]
	return record, found
}

func (h *harness) ReadBlocks(from uint64, _ int) ([]*block.Block, error) { return h.log[from-1:], nil }

func (h *harness) getTime() kv.Instant {
	return kv.Instant{Wall: int64(h.now + h.wallOffset), Elapsed: int64(h.now)}
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; h.now += time.Millisecond {
		h.core.SetTime(h.now, h.getTime())
		h.tickCore()
	}
}

func (h *harness) tickCore() {
	effects := h.core.Tick()
	for _, reply := range effects.Replies {
		if _, isRepeated := h.replies[reply.Submission]; isRepeated {
			h.Fatalf("second reply %+v", reply)
		}
		h.replies[reply.Submission] = reply
	}
	for _, evaluation := range effects.Evaluations {
		h.evaluations = append(h.evaluations,
			runningEvaluation{Evaluation: evaluation, endTime: h.now + h.evaluationDuration, state: h.state})
		h.evaluationCount++
	}
	for ; len(h.evaluations) > 0 && h.evaluations[0].endTime <= h.now; h.evaluations = h.evaluations[1:] {
		finished := h.evaluations[0]
		if h.readsLateState {
			finished.state = h.state
		}
		if h.undoDuration > 0 && !finished.hasRun {
			finished.OnAccepted = func() { h.core.StageAcceptedOps(finished.Evaluation) }
			finished.Run(finished.state)
			h.evaluations[0].hasRun, h.evaluations[0].endTime = true, h.now+h.undoDuration
			break
		} else if !finished.hasRun {
			finished.Run(finished.state)
		}
		h.core.FinishEvaluation(finished.Evaluation)
	}
	if task := effects.CompressionTask; task != nil {
		task.Run()
		h.core.FinishCompression(task)
	}
	if effects.NeedsExpiryScan {
		h.core.FinishExpiryScan(CollectExpiries(h.state, h.state.Scan(kv.User, kv.Range{}), h.getTime()))
	}
	h.proposed = append(h.proposed, effects.Blocks...)
	if !h.isStalled {
		h.applyBlocks(h.proposed...)
		h.proposed = nil
	}
	for _, draft := range effects.Drafts {
		h.core.SealDrafts(draft)
		h.tickCore()
	}
}

func (h *harness) applyBlocks(blocks ...*block.Block) {
	for _, next := range blocks {
		state, transactions, err := h.state.ApplyBlock(next)
		if err != nil || next.GetDetachedSize() > 512<<10 || len(next.Bytes()) > 1<<20 {
			h.Fatalf("invalid block %+v of %d bytes: %v", next.Header, len(next.Bytes()), err)
		}
		for _, transaction := range transactions {
			h.requests[transaction.RequestKey()] = transaction.RequestRecord()
		}
		h.state, h.log = state, append(h.log, next)
		h.transactions = append(h.transactions, transactions...)
	}
	h.core.Advance(h.state)
}

func (h *harness) submitRequest(request txn.Request) *Submission {
	if request.Token == "" {
		request.Token = adminSecret
	}
	submission, err := Prepare(&request, h.getTime())
	if err != nil {
		h.Fatal(err)
	}
	h.core.Submit(submission)
	return submission
}

func (h *harness) hasReply(submission *Submission) bool {
	_, found := h.replies[submission]
	return found
}

func (h *harness) awaitReply(submission *Submission) Reply {
	h.Helper()
	for deadline := h.now + time.Minute; !h.hasReply(submission); h.runFor(time.Millisecond) {
		if h.now > deadline {
			h.Fatal("no reply within a minute of virtual time")
		}
	}
	return h.replies[submission]
}

func (h *harness) expectCode(request txn.Request, expected errcode.Code) txn.Result {
	h.Helper()
	reply := h.awaitReply(h.submitRequest(request))
	if errcode.Of(reply.Err) != expected {
		h.Fatalf("error = %v, expected code %q", reply.Err, expected)
	}
	return reply.Result
}

func (h *harness) writeOps(ops ...kv.Op) txn.Result {
	h.Helper()
	return h.expectCode(txn.Request{Ops: ops}, "")
}

func (h *harness) findTransaction(index uint64) blocktest.AppliedTransaction {
	return h.transactions[slices.IndexFunc(h.transactions, func(transaction blocktest.AppliedTransaction) bool {
		return transaction.Index == index
	})]
}

func (h *harness) listItems(prefix string) []kv.Item {
	return slices.Collect(h.state.Scan(kv.User, kv.PrefixRange([]byte(prefix))))
}

func (h *harness) measureLog() (totalSize, largestBlockSize int) {
	for _, applied := range h.log {
		totalSize, largestBlockSize = totalSize+len(applied.Bytes()), max(largestBlockSize, len(applied.Bytes()))
	}
	return totalSize, largestBlockSize
}
