package sequencer

import (
	"slices"

	"github.com/hulvane/epilog/internal/leader/expiry"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// lockState is a job's relation to the lock on the keys that it reads.
type lockState uint8

const (
	lockUnneeded lockState = iota
	lockRequested
	lockHeld
)

func (j *job) readsAnyOf(writes *writeset.Set) bool {
	return slices.ContainsFunc(j.reads, writes.Intersects)
}

// isAffectedBy reports whether submission can change what j has read.
func (j *job) isAffectedBy(submission *Submission) bool {
	return j.readsAnyOf(submission.then.writes) || j.readsAnyOf(submission.otherwise.writes) ||
		submission.leaseRecords != nil && j.readsAnyOf(submission.leaseRecords)
}

// markConflicts outdates the evaluations that have read one of the keys of writes, except those of amendedJobs.
func (q *jobQueue) markConflicts(writes *writeset.Set, amendedJobs []*job) {
	for _, j := range q.list {
		if !j.hasConflict && j.readsAnyOf(writes) && !slices.Contains(amendedJobs, j) {
			if j.hasConflict = true; j.lock == lockHeld && j.phase == phaseEvaluating {
				j.amendment.failedCount++ // Only a write that letsPass has accepted gets here.
			}
		}
		j.hasConditionConflict = j.hasConditionConflict || j.submissions[0].conditionReads.Intersects(writes)
	}
}

// findLockHolder returns a job whose lock covers a key that submission can change, or whose staging
// it would restart once more, or nil.
func (q *jobQueue) findLockHolder(state kv.Reader, submission *Submission) *job {
	for _, j := range q.list {
		isLocked := j.lock == lockHeld && j.isAffectedBy(submission) && !j.letsPass(state, submission)
		if isLocked || j.isRestartedBy(submission) {
			return j
		}
	}
	return nil
}

// findKeyLockHolder returns a job whose lock covers the user key, or nil. It omits a job whose
// evaluation has yet to start, since that will see the expiry of the key.
func (q *jobQueue) findKeyLockHolder(key []byte) *job {
	containsKey := func(reads *writeset.Set) bool { return reads.ContainsKey(kv.User, key) }
	for _, j := range q.list {
		if j.lock == lockHeld && j.phase != phaseQueued && slices.ContainsFunc(j.reads, containsKey) {
			return j
		}
	}
	return nil
}

// acquireLock reports whether j holds its lock. Jobs that cannot affect each other hold
// theirs at the same time. A job waits only for holders, which wait for no lock, and for
// older jobs, so there is neither a deadlock nor starvation.
func (q *jobQueue) acquireLock(j *job) bool {
	if j.lock == lockHeld {
		return true
	}
	if j.blocker != nil {
		return false
	}
	j.lock = lockRequested
	isOlder := false
	for _, other := range slices.Backward(q.list) {
		if other == j {
			isOlder = true
			continue
		}
		hasPriority := other.lock == lockHeld || other.lock == lockRequested && isOlder
		if hasPriority && (j.isAffectedBy(other.submissions[0]) || other.isAffectedBy(j.submissions[0])) {
			j.blocker = other
			return false
		}
	}
	j.lock = lockHeld
	return true
}

// releaseLock lets the writes and expiries that have waited for j continue.
func (c *Core) releaseLock(j *job) {
	c.deferred.released = append(c.deferred.released, j.deferred...)
	c.expiries.StartTurn(j.deferredExpiries, j.reads, c.now)
	j.lock, j.blocker, j.deferred, j.deferredExpiries = lockUnneeded, nil, nil, expiry.Deferred{}
	for _, other := range c.jobs.list {
		if other.blocker == j {
			other.blocker = nil
		}
	}
	c.jobs.hasReleasedLock = true
}
