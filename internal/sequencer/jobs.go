package sequencer

import (
	"slices"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/txn"
	"github.com/hulvane/epilog/internal/writeset"
)

// Bounds on the jobs that a leader holds at once.
const (
	maxJobCount = 64
	maxJobsSize = kv.MaxTransactionSize * 3 / 2
)

// job is a request that is too large or too expensive to sequence at once. It
// runs under optimistic concurrency control: it is evaluated in the background,
// staged in fragments between other writes, and committed if nothing that it
// read has changed. After a conflict it starts again holding the lock, which
// defers the writes that would conflict, so it cannot starve.
type job struct {
	// submissions is the request, then its retries.
	submissions []*Submission
	// evaluation is nil while the job waits for the lock.
	evaluation  *Evaluation
	isEvaluated bool
	reads       []*writeset.Set
	hasConflict bool
	staging     staging
}

type jobQueue struct {
	jobs       []*job
	lockHolder *job
	// deferred holds the submissions that wait for lockHolder.
	deferred []*Submission
	// isPaused keeps new stagings from starting.
	isPaused bool
}

func (j *job) readsAnyOf(writes *writeset.Set) bool {
	return slices.ContainsFunc(j.reads, writes.Intersects)
}

func (q *jobQueue) findByRequestID(id string) *job {
	for _, candidate := range q.jobs {
		if candidate.submissions[0].Request.ID == id {
			return candidate
		}
	}
	return nil
}

func (q *jobQueue) isLockedOut(submission *Submission) bool {
	holder := q.lockHolder
	return holder != nil && holder.submissions[0] != submission &&
		(holder.readsAnyOf(submission.then.writes) || holder.readsAnyOf(submission.otherwise.writes))
}

func (q *jobQueue) markConflicts(writes *writeset.Set) {
	for _, running := range q.jobs {
		running.hasConflict = running.hasConflict || running.readsAnyOf(writes)
	}
}

func (c *Core) addJob(submission *Submission) {
	size := submission.size
	for _, running := range c.jobs.jobs {
		size += running.submissions[0].size
	}
	if len(c.jobs.jobs) == maxJobCount || size > maxJobsSize {
		c.reply(submission, txn.Result{}, errcode.New(errcode.Overloaded,
			"the leader is at its limit of %d large transactions or %d bytes in progress; retry later", maxJobCount, maxJobsSize))
		return
	}
	added := &job{submissions: []*Submission{submission}}
	c.jobs.jobs = append(c.jobs.jobs, added)
	c.startJob(added)
}

// startJob issues the evaluation of j against the current state.
func (c *Core) startJob(j *job) {
	evaluation, err := c.newEvaluation(j.submissions[0])
	if err != nil {
		c.finishJob(j, &Evaluation{submission: j.submissions[0], decision: decision{refusal: err}}, nil)
		return
	}
	evaluation.sequenced = c.state.CloneLayers()
	j.evaluation, j.reads = &evaluation, evaluation.listReads()
	c.effects.Evaluations = append(c.effects.Evaluations, j.evaluation)
}

// FinishEvaluation takes an Evaluation of Effects after its Run has returned.
func (c *Core) FinishEvaluation(evaluation *Evaluation) {
	for _, j := range c.jobs.jobs {
		if j.evaluation != evaluation {
			continue
		}
		if j.isEvaluated = true; evaluation.size > maxInlineSize {
			j.staging.remaining = evaluation.ops
		}
	}
}

// advanceJobs restarts the jobs that have a conflict, commits those that are
// completely staged, and grants the lock.
func (c *Core) advanceJobs() {
	for _, j := range slices.Clone(c.jobs.jobs) {
		if !j.isEvaluated {
			continue
		}
		isStaged := len(j.staging.remaining) == 0
		if isStaged && !j.hasConflict {
			if c.jobs.isLockedOut(j.submissions[0]) {
				continue
			}
			current, err := c.newEvaluation(j.submissions[0])
			j.hasConflict = err != nil || !current.hasSameInputs(j.evaluation)
		}
		if j.hasConflict {
			c.restartJob(j)
		} else if isStaged {
			c.finishJob(j, j.evaluation, j.staging.reference)
		}
	}
	for c.jobs.lockHolder == nil {
		index := slices.IndexFunc(c.jobs.jobs, func(j *job) bool { return j.evaluation == nil })
		if index < 0 {
			return
		}
		c.jobs.lockHolder = c.jobs.jobs[index]
		c.startJob(c.jobs.lockHolder)
	}
}

func (c *Core) restartJob(j *job) {
	if reference := j.staging.reference; reference != nil {
		c.open.body.AbortedStagings = append(c.open.body.AbortedStagings, reference.ID)
	}
	if *j = (job{submissions: j.submissions}); c.jobs.lockHolder == j {
		c.startJob(j) // The lock does not cover tokens and rules.
	}
}

func (c *Core) finishJob(j *job, evaluation *Evaluation, staged *block.StagedReference) {
	c.jobs.jobs = slices.DeleteFunc(c.jobs.jobs, func(candidate *job) bool { return candidate == j })
	c.commitDecision(evaluation, staged, j.submissions...)
	if c.jobs.lockHolder == j {
		deferred := c.jobs.deferred
		c.jobs.lockHolder, c.jobs.deferred = nil, nil
		for _, submission := range deferred {
			c.processSubmission(submission)
		}
	}
}

// cancelJobs refuses every request that has no transaction record yet.
func (c *Core) cancelJobs() {
	submissions := c.jobs.deferred
	for _, j := range c.jobs.jobs {
		submissions = append(submissions, j.submissions...)
	}
	for _, submission := range submissions {
		c.reply(submission, txn.Result{}, ErrNotLeader)
	}
	c.jobs.jobs, c.jobs.lockHolder, c.jobs.deferred = nil, nil, nil
}
