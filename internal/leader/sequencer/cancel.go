package sequencer

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// cancelCheckInterval is the least time between two searches for requests whose client has gone.
	cancelCheckInterval = 20 * time.Millisecond
	// maxRetryWait bounds how long a job outlives its last client. It covers a reconnection.
	maxRetryWait = 5 * time.Second
)

// dropCancelled frees the queued requests whose client has gone.
func (c *Core) dropCancelled() {
	if c.now >= c.nextCancelCheckTime {
		c.nextCancelCheckTime = c.now + cancelCheckInterval
		c.refuseDeferred(errCancelled, (*Submission).isCancelled)
		c.dropCancelledJobs()
	}
}

// dropCancelledJobs drops the jobs that no client waits for. One with a request ID first
// waits for a retry, for as long as it had run, because the retry continues its work.
// A job also ends with its token.
func (c *Core) dropCancelledJobs() {
	for _, j := range slices.Clone(c.jobs.list) {
		if _, err := c.findWriter(j.submissions[0]); err != nil {
			c.refuseJob(j, err)
			continue
		}
		retries := slices.DeleteFunc(j.submissions[1:], func(retry *Submission) bool {
			if !retry.isCancelled() {
				return false
			}
			c.reply(retry, txn.Result{}, errOutcomeUnknown)
			return true
		})
		j.submissions = j.submissions[:1+len(retries)]
		if len(retries) > 0 || !j.submissions[0].isCancelled() {
			j.lastAwaitedTime = c.now
		} else if j.requestKey == "" || c.now-j.lastAwaitedTime >= min(j.lastAwaitedTime-j.startTime, maxRetryWait) {
			c.abortStaging(j)
			c.dropJob(j, errCancelled)
		}
	}
}

// refuseUnsequenced answers every request that has no transaction record yet.
func (c *Core) refuseUnsequenced() {
	c.refuseDeferred(ErrNotLeader, func(*Submission) bool { return true })
	for _, j := range slices.Clone(c.jobs.list) {
		c.dropJob(j, ErrNotLeader)
	}
}

// dropJob answers the submissions of j with err, and sequences nothing.
func (c *Core) dropJob(j *job, err error) {
	if j.phase == phaseEvaluating {
		j.evaluation.budget.Cancel()
	}
	c.removeJob(j)
	for _, submission := range j.submissions {
		c.reply(submission, txn.Result{}, err)
	}
}
