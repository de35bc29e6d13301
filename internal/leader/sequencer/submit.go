package sequencer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// maxUncommittedCount bounds the submissions that wait for a block to commit.
	maxUncommittedCount = 16384
	// A request that is larger, or that needs more steps of a kv.Budget, becomes a job,
	// so that it does not delay the requests behind it.
	maxInlineSize      = 96 << 10
	maxInlineStepCount = 2000
	// maxInlineSchemaStepCount is the same for schema checks, in the loop and under a lock.
	maxInlineSchemaStepCount = 10_000
	// maxSubmissionsPerTick bounds the requests that the loop evaluates before it
	// next seals blocks and sends replies.
	maxSubmissionsPerTick = 256
)

var errTooManyUncommitted = errcode.New(errcode.Overloaded,
	"the leader is at its limit of %d writes or %d bytes waiting to commit", maxUncommittedCount, maxInFlightSize)

// Submit sequences a request. Exactly one Reply follows.
func (c *Core) Submit(submission *Submission) {
	if c.waitingCount++; submission.Request.Overlay != nil {
		c.overlayUpkeep.seedCount++
		submission.overlayIDSeed = wire.AppendUvarints(nil, c.head.History, c.term, c.overlayUpkeep.seedCount)
	}
	switch {
	case c.hasSteppedDown:
		c.reply(submission, txn.Result{}, ErrNotLeader)
	case !c.hasCommitCapacity():
		c.reply(submission, txn.Result{}, errTooManyUncommitted)
	default:
		c.processSubmission(submission, admission.PermitNone)
	}
}

func (c *Core) hasCommitCapacity() bool {
	return c.uncommittedCount < maxUncommittedCount && c.inFlightSize <= maxInFlightSize
}

// processSubmission answers, defers or sequences submission. granted is PermitNone unless it
// was deferred.
func (c *Core) processSubmission(submission *Submission, granted admission.Permit) {
	if submission.isCancelled() {
		c.reply(submission, txn.Result{}, errCancelled)
		return
	}
	c.planLeaseEnd(submission)
	evaluation, err := c.newEvaluation(submission)
	if err == nil && submission.size <= maxInlineSize { // A larger request is authorized by its job.
		err = evaluation.writer.authorize(submission.Request)
	}
	if err != nil {
		c.replyAfterCommit(submission, txn.Result{}, err)
		return
	}
	if c.answerRetry(&evaluation) {
		return
	}
	if err := cmp.Or(c.checkFirstAttempt(submission.Request), c.checkNewMarks(submission),
		c.checkLeaseCapacity(submission.Request, evaluation.writer)); err != nil {
		c.replyAfterCommit(submission, txn.Result{}, err)
		return
	}
	if err := c.jobs.space.checkSubmission(submission); err != nil {
		c.reply(submission, txn.Result{}, err)
		return
	}
	if granted == admission.PermitNone {
		if granted, err = c.admitSubmission(evaluation.writer, submission); err != nil {
			c.reply(submission, txn.Result{}, err)
			return
		}
	}
	if c.mustWaitForMigration(&evaluation) {
		c.deferSubmission(&c.deferred.migrating, deferredSubmission{submission, evaluation.writer.account})
		return
	}
	if holder := c.jobs.findLockHolder(&c.state, submission); holder != nil {
		c.deferSubmission(&holder.deferred, deferredSubmission{submission, evaluation.writer.account})
		return
	}
	c.limiter.ChargeWrite(c.now, evaluation.writer.account, granted, submission.measureGuaranteedLoad())
	switch {
	case !c.decideInline(&evaluation):
		c.addJob(evaluation)
	case submission.claim():
		c.commitDecision(&evaluation, nil, submission)
	default:
		c.reply(submission, txn.Result{}, errCancelled)
	}
}

// checkFirstAttempt refuses a request that has no recorded result and cannot be evaluated.
func (c *Core) checkFirstAttempt(request *txn.Request) error {
	switch {
	case request.IsRetryOnly:
		return errcode.New(errcode.NotFound, "request_id %q has no recorded result", request.ID)
	case request.BaseIndex > c.getLastIndex():
		return errcode.New(errcode.InvalidRequest,
			"a condition refers to index %d, but the newest index is %d", request.BaseIndex, c.getLastIndex())
	default:
		return cmp.Or(request.Deadline.Check(c.head.History, c.time.Elapsed), c.checkHistory(request))
	}
}

// decideInline reports whether evaluation was completed within the inline limits.
func (c *Core) decideInline(evaluation *Evaluation) bool {
	ruleCount := len(evaluation.thenRules) + len(evaluation.elseRules)
	if evaluation.submission.size > maxInlineSize || ruleCount > maxInlineStepCount {
		return false
	}
	budget := kv.NewBudget(maxInlineStepCount)
	c.state.Budget, evaluation.schemaBudget = budget, kv.NewBudget(maxInlineSchemaStepCount)
	evaluation.decide(&c.state)
	c.state.Budget = nil
	return !budget.IsExhausted() && !evaluation.schemaBudget.IsExhausted() && evaluation.size <= maxInlineSize
}

// commitDecision sequences the outcome of evaluation, which must be valid for
// the current state, and answers submissions with it. staged, if not nil, holds
// its operations.
func (c *Core) commitDecision(evaluation *Evaluation, staged *block.StagedReference, submissions ...*Submission) {
	request := evaluation.getResolvedRequest()
	result := txn.Result{Index: c.getLastIndex(), ConditionFailed: evaluation.conditionFailed}
	if evaluation.panicStack != nil {
		c.effects.Panics = append(c.effects.Panics, fmt.Errorf("%w\n%s", evaluation.refusal, evaluation.panicStack))
	}
	modifies := len(evaluation.ops) > 0 || evaluation.overlayChange.HasRecords()
	if evaluation.refusal != nil {
		result = txn.Result{}
	} else if modifies || request.ID != "" && (request.ChangeDigest == 0 || !result.ConditionFailed) {
		transaction := block.Transaction{
			Modifies: modifies, ConditionFailed: evaluation.conditionFailed, Override: request.Override,
			RequestID: request.ID, IsRequestIDScoped: request.ID != "", RequestDigest: evaluation.submission.digest,
			Author: evaluation.writer.Name, Message: request.Message, Staged: staged,
		}
		if staged == nil {
			transaction.Ops = evaluation.ops
			c.limiter.RecordUnstaged(c.now, evaluation.writer.account, evaluation.load)
		}
		if expiryOps := c.takeExpiryOps(&evaluation.decision); len(expiryOps) > 0 {
			transaction.Ops = slices.Concat(transaction.Ops, expiryOps)
		}
		writes := evaluation.writes
		if finalOps := evaluation.buildFinalOps(&c.state, result.Index+1, c.time); len(finalOps) > 0 {
			transaction.Ops = slices.Concat(transaction.Ops, finalOps)
			writes = append(slices.Clip(writes), writeset.New(finalOps))
		}
		result = buildResult(c.appendTransaction(transaction, evaluation.writer.account, writes...))
		c.expiries.AddList(evaluation.expiries)
		if evaluation.submission.isDifference() {
			evaluation.writer.account.ChargeWriteRate(c.now, &evaluation.writer.Token, len(evaluation.ops))
		}
	}
	result.Outcome = evaluation.addOverlayOutcome(evaluation.getOutcome())
	for _, submission := range submissions {
		c.replyAfterCommit(submission, result, evaluation.refusal)
	}
	c.sealIfFull()
}
