package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/block/blocktest"
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/kv/kvtest"
	"github.com/hulvane/epilog/internal/system"
	"github.com/hulvane/epilog/internal/txn"
)

const adminSecret, writerSecret = "admin-secret", "writer-secret"

type modelState struct {
	kvtest.Model
	position block.Position
	time     int64
}

func (s modelState) Position() block.Position { return s.position }
func (s modelState) Time() int64              { return s.time }

type modelStaging struct {
	reference block.StagedReference
	ops       []kv.Op
	pending   []byte
}

// harness plays Raft and the store for one Core, in virtual time.
type harness struct {
	*testing.T
	core     *Core
	now      time.Duration
	state    modelState
	log      []*block.Block
	requests map[string]block.RequestRecord
	stagings map[uint64]modelStaging

	// While isStalled, blocks stay in proposed.
	isStalled bool
	proposed  []*block.Block
	replies   map[*Submission]Reply
}

func newHarness(t *testing.T) *harness {
	h := &harness{
		T: t, state: modelState{position: block.Origin}, replies: map[*Submission]Reply{},
		requests: map[string]block.RequestRecord{}, stagings: map[uint64]modelStaging{},
	}
	h.electLeader(1)
	h.runFor(time.Millisecond)
	return h
}

func (h *harness) electLeader(term uint64) {
	settings := Settings{Signer: blocktest.Key{}, CheckpointInterval: time.Second, Genesis: system.Genesis{
		Sites: []system.Site{{Name: "site-1"}},
		Tokens: []system.Token{
			{Name: "admin", SecretHash: system.HashSecret(adminSecret), Admin: true},
			{Name: "writer", SecretHash: system.HashSecret(writerSecret), WritePrefixes: []string{"app/"}},
		},
	}}
	core, err := NewCore(settings, h, term, h.state, h.now, int64(h.now))
	if err != nil {
		h.Fatal(err)
	}
	h.core = core
}

func (h *harness) FindRequest(id string) (block.RequestRecord, bool) {
	record, found := h.requests[id]
	return record, found
}

func (h *harness) ReadBlocks(from uint64, _ int) ([]*block.Block, error) { return h.log[from-1:], nil }

func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; h.now += time.Millisecond {
		h.core.SetTime(h.now, int64(h.now))
		effects := h.core.Tick()
		for _, reply := range effects.Replies {
			if _, isRepeated := h.replies[reply.Submission]; isRepeated {
				h.Fatalf("second reply %+v", reply)
			}
			h.replies[reply.Submission] = reply
		}
		for _, evaluation := range effects.Evaluations {
			evaluation.Run(h.state)
			h.core.FinishEvaluation(evaluation)
		}
		if h.proposed = append(h.proposed, effects.Blocks...); !h.isStalled {
			h.applyBlocks(h.proposed...)
			h.proposed = nil
		}
	}
}

func (h *harness) applyBlocks(blocks ...*block.Block) {
	for _, next := range blocks {
		body, err := next.DecodeBody()
		if err != nil || !next.Follows(h.state.position) || len(next.Bytes()) > 512<<10 {
			h.Fatalf("invalid block %+v of %d bytes: %v", next.Header, len(next.Bytes()), err)
		}
		for _, fragment := range body.Fragments {
			staging := h.stagings[fragment.StagingID]
			ops, pending := fragment.Assemble(staging.pending)
			h.stagings[fragment.StagingID] = modelStaging{ops: append(staging.ops, ops...), pending: pending, reference: block.StagedReference{
				ID: fragment.StagingID, FragmentCount: staging.reference.FragmentCount + 1, Hash: fragment.ExtendHash(staging.reference.Hash),
			}}
		}
		for _, transaction := range body.Transactions {
			h.applyTransaction(transaction)
		}
		for _, id := range body.AbortedStagings {
			delete(h.stagings, id)
		}
		h.state.position, h.state.time, h.log = next.Position(), next.Time, append(h.log, next)
	}
	h.core.Advance(h.state)
}

func (h *harness) applyTransaction(transaction block.Transaction) {
	var staging modelStaging
	if staged := transaction.Staged; staged != nil {
		if staging = h.stagings[staged.ID]; staging.reference != *staged {
			h.Fatalf("staged reference %+v, expected %+v", staged, staging.reference)
		}
		delete(h.stagings, staged.ID)
	}
	h.state.Model = h.state.ApplyOps(transaction.Index, slices.Concat(staging.ops, transaction.Ops))
	h.requests[transaction.RequestID] = transaction.RequestRecord()
}

func (h *harness) submitRequest(request txn.Request) *Submission {
	if request.Token == "" {
		request.Token = adminSecret
	}
	submission, err := Prepare(&request, int64(h.now))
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

func (h *harness) listItems(prefix string) []kv.Item {
	return slices.Collect(h.state.Scan(kv.User, kv.PrefixRange([]byte(prefix))))
}
