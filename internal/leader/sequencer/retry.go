package sequencer

import (
	"context"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
)

// maxAttemptsPerJob bounds the submissions that wait for one job.
const maxAttemptsPerJob = 256

// answerRetry handles the submission of a new evaluation if its author has used its request ID before.
func (c *Core) answerRetry(evaluation *Evaluation) bool {
	submission, author := evaluation.submission, evaluation.writer
	id := submission.Request.ID
	if id == "" {
		return false
	}
	key := block.BuildRequestKey(author.Name, id)
	record, isPending := c.pendingRequests[key]
	running := c.jobs.findByRequestKey(key)
	if running != nil {
		record.Digest = running.submissions[0].digest
	} else if !isPending {
		var isApplied bool
		if record, isApplied = c.findAppliedRequest(key, submission); !isApplied {
			return false
		}
	}
	result := buildResult(record)
	if running == nil {
		result.Outcome = evaluation.rebuildOverridden(&c.state, result)
	}
	switch {
	case record.Digest != submission.digest:
		err := errcode.New(errcode.InvalidRequest, "request_id %q was used for a different request", id)
		c.replyAfterCommit(submission, txn.Result{}, err)
	case running != nil:
		c.attachRetry(running, submission)
	case isPending:
		c.replyAfterCommit(submission, result, nil)
	default:
		c.reply(submission, result, nil)
	}
	return true
}

// findAppliedRequest also finds a record without an author, as blocks of format 1 have
// them. Such a record of a different request may belong to another token, so it is ignored.
func (c *Core) findAppliedRequest(key string, submission *Submission) (block.RequestRecord, bool) {
	if record, found := c.log.FindRequest(key); found {
		return record, true
	}
	record, found := c.log.FindRequest(submission.Request.ID)
	return record, found && record.Digest == submission.digest
}

func (c *Core) attachRetry(running *job, submission *Submission) {
	switch {
	case len(running.submissions) >= maxAttemptsPerJob:
		c.reply(submission, txn.Result{}, errcode.New(errcode.OutcomeUnknown,
			"%d attempts already wait for request_id %q; retry later", maxAttemptsPerJob, submission.Request.ID))
	case submission.claim():
		submission.releaseRequest()
		running.submissions = append(running.submissions, submission)
	default:
		c.reply(submission, txn.Result{}, errCancelled)
	}
}

func buildResult(record block.RequestRecord) txn.Result {
	return txn.Result{Index: record.Index, Modified: record.Modifies, ConditionFailed: record.ConditionFailed}
}

// IssueDeadline returns the deadline for an attempt that starts now. It counts from the last applied block, and so
// also works while the loop is stalled.
func (r *Runner) IssueDeadline(context.Context) (requestid.Deadline, error) {
	view := r.config.Store.Acquire()
	defer view.Release()
	return requestid.NewDeadline(view.Position().History, view.Elapsed()), nil
}
