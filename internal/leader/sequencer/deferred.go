package sequencer

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/model/txn"
)

// maxDeferredSize bounds the writes that wait for locks; the last one may exceed it. It
// is half of a node's budget for small requests, so they cannot keep out other writes.
const maxDeferredSize = 16 << 20

// deferredSubmission has passed admission, which has yet to charge its account.
type deferredSubmission struct {
	*Submission
	account *admission.Account
}

// deferredQueue holds the submissions whose lock has been released. Those that still
// wait for a lock are in job.deferred.
type deferredQueue struct {
	released []deferredSubmission
	// migrating holds those that wait for the migration.
	migrating []deferredSubmission
	// size is the memory of all kinds.
	size int
}

func (c *Core) deferSubmission(waiting *[]deferredSubmission, submission deferredSubmission) {
	if c.deferred.size >= maxDeferredSize {
		c.reply(submission.Submission, txn.Result{}, txn.ErrKeysLocked)
		return
	}
	c.deferred.size += submission.measureMemory()
	*waiting = append(*waiting, submission)
}

// nextResumeTime returns when the first released submission may be processed, and its permit.
func (c *Core) nextResumeTime() (resumeTime time.Duration, granted admission.Permit) {
	isBacklogged := c.uncommittedCount > maxUncommittedCount/2 || c.inFlightSize > maxInFlightSize/2
	if len(c.deferred.released) == 0 || isBacklogged {
		return 0, admission.PermitNone
	}
	return c.limiter.GetResumeTime(c.now, c.deferred.released[0].account)
}

// resumeDeferred processes released submissions in order of arrival.
func (c *Core) resumeDeferred() {
	for range maxSubmissionsPerTick {
		resumeTime, granted := c.nextResumeTime()
		if granted == admission.PermitNone || resumeTime > c.now {
			return
		}
		first := c.deferred.released[0]
		c.deferred.released[0], c.deferred.released = deferredSubmission{}, c.deferred.released[1:]
		c.deferred.size -= first.measureMemory()
		c.processSubmission(first.Submission, granted)
	}
}

// refuseDeferred answers with err the deferred submissions for which isSelected is true.
func (c *Core) refuseDeferred(err error, isSelected func(*Submission) bool) {
	refuseIfSelected := func(submission deferredSubmission) bool {
		if !isSelected(submission.Submission) {
			return false
		}
		c.deferred.size -= submission.measureMemory()
		c.reply(submission.Submission, txn.Result{}, err)
		return true
	}
	c.deferred.released = slices.DeleteFunc(c.deferred.released, refuseIfSelected)
	c.deferred.migrating = slices.DeleteFunc(c.deferred.migrating, refuseIfSelected)
	for _, j := range c.jobs.list {
		j.deferred = slices.DeleteFunc(j.deferred, refuseIfSelected)
	}
}
