package sequencer

import (
	"slices"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/txn"
	"github.com/hulvane/epilog/internal/writeset"
)

const (
	// maxWaitingCount bounds the unanswered submissions, and with them the layers
	// that a read of the leader's state visits.
	maxWaitingCount = 16384
	// A request that is larger, or that reads more items, becomes a job, so that it
	// does not delay the requests behind it.
	maxInlineSize      = 96 << 10
	maxInlineStepCount = 2000
)

// Submission is a valid request, prepared for a Core.
type Submission struct {
	Request *txn.Request

	digest          uint64
	size            int
	then, otherwise branch
	// replies is where a Runner sends the Reply.
	replies chan Reply
}

// branch is the operations for one outcome of the conditions.
type branch struct {
	ops    []kv.Op
	writes *writeset.Set
}

// Prepare validates and indexes request, and counts its times to live from
// unixTime. Its cost grows with the request, so call it outside the Core's loop.
func Prepare(request *txn.Request, unixTime int64) (*Submission, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	submission := &Submission{
		Request: request, then: prepareBranch(request.Ops, unixTime), otherwise: prepareBranch(request.ElseOps, unixTime),
		size: request.Size() + recordOverhead*(len(request.Ops)+len(request.ElseOps)),
	}
	if request.ID != "" {
		submission.digest = request.Digest()
	}
	return submission, nil
}

var emptyWrites = writeset.New(nil)

func prepareBranch(ops []kv.Op, unixTime int64) branch {
	if len(ops) == 0 {
		return branch{writes: emptyWrites}
	}
	if slices.ContainsFunc(ops, func(op kv.Op) bool { return op.ExpiresAt != 0 }) {
		ops = slices.Clone(ops) // The caller may retry with the same request.
		for i := range ops {
			if ops[i].ExpiresAt != 0 {
				ops[i].ExpiresAt += unixTime
			}
		}
	}
	return branch{ops: ops, writes: writeset.New(ops)}
}

// Submit sequences a request. Exactly one Reply follows.
func (c *Core) Submit(submission *Submission) {
	c.waitingCount++
	switch {
	case c.hasSteppedDown:
		c.reply(submission, txn.Result{}, ErrNotLeader)
	case c.waitingCount > maxWaitingCount || c.inFlightSize > maxInFlightSize:
		c.reply(submission, txn.Result{}, errcode.New(errcode.Overloaded,
			"the leader is at its limit of %d writes or %d bytes waiting to commit", maxWaitingCount, maxInFlightSize))
	default:
		c.processSubmission(submission)
	}
}

func (c *Core) processSubmission(submission *Submission) {
	evaluation, err := c.newEvaluation(submission)
	if err != nil {
		c.replyAfterCommit(submission, txn.Result{}, err)
		return
	}
	if c.answerRetry(submission) {
		return
	}
	if c.jobs.isLockedOut(submission) {
		c.jobs.deferred = append(c.jobs.deferred, submission)
		return
	}
	if err := c.admission.admit(c.now, evaluation.writer, submission); err != nil {
		c.reply(submission, txn.Result{}, err)
		return
	}
	if submission.size <= maxInlineSize {
		budget := kv.NewBudget(maxInlineStepCount)
		c.state.Budget = budget
		evaluation.decide(&c.state)
		c.state.Budget = nil
		if !budget.IsExhausted() && evaluation.size <= maxInlineSize {
			c.commitDecision(&evaluation, nil, submission)
			return
		}
	}
	c.addJob(submission)
}

// answerRetry handles a submission whose request ID is known.
func (c *Core) answerRetry(submission *Submission) bool {
	id := submission.Request.ID
	if id == "" {
		return false
	}
	record, isPending := c.pendingRequests[id]
	running := c.jobs.findByRequestID(id)
	if running != nil {
		record.Digest = running.submissions[0].digest
	} else if !isPending {
		var isApplied bool
		if record, isApplied = c.log.FindRequest(id); !isApplied {
			return false
		}
	}
	switch {
	case record.Digest != submission.digest:
		c.replyAfterCommit(submission, txn.Result{}, errcode.New(errcode.InvalidRequest, "request_id %q was used for a different request", id))
	case running != nil:
		// Only the reply is needed, so many retries do not hold many copies.
		submission.Request, submission.then, submission.otherwise = running.submissions[0].Request, branch{}, branch{}
		running.submissions = append(running.submissions, submission)
	case isPending:
		c.replyAfterCommit(submission, buildResult(record), nil)
	default:
		c.reply(submission, buildResult(record), nil)
	}
	return true
}

func buildResult(record block.RequestRecord) txn.Result {
	return txn.Result{Index: record.Index, Modified: record.Modifies, ConditionFailed: record.ConditionFailed}
}

// commitDecision sequences the outcome of evaluation, which must be valid for
// the current state, and answers submissions with it. staged, if not nil, holds
// its operations.
func (c *Core) commitDecision(evaluation *Evaluation, staged *block.StagedReference, submissions ...*Submission) {
	request := evaluation.submission.Request
	result := txn.Result{Index: c.getLastIndex(), ConditionFailed: evaluation.conditionFailed}
	if evaluation.refusal != nil {
		result = txn.Result{}
	} else if len(evaluation.ops) > 0 || request.ID != "" {
		transaction := block.Transaction{
			Modifies: len(evaluation.ops) > 0, ConditionFailed: evaluation.conditionFailed, Override: request.Override,
			RequestID: request.ID, RequestDigest: evaluation.submission.digest,
			Author: evaluation.writer.Name, Message: request.Message, Staged: staged,
		}
		if staged == nil {
			transaction.Ops = evaluation.ops
		}
		result = buildResult(c.appendTransaction(transaction, evaluation.writer.account, evaluation.writes...))
		c.AddExpiries(evaluation.expiries)
	}
	for _, submission := range submissions {
		c.replyAfterCommit(submission, result, evaluation.refusal)
	}
	c.sealIfFull()
}
