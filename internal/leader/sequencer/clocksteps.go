package sequencer

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

// Block time can advance faster than real time: at the start of a term, when no monotonic clock may
// have measured the gap, and while it slews toward a wall clock. The log records each such step, and
// a key that was put before it expires later by its size. So no wall clock makes a key expire early.

const (
	// maxClockStepCount bounds the record. Merged steps only delay expiry.
	maxClockStepCount = 32
	// clockStepInterval paces the records of a slew.
	clockStepInterval = time.Second
)

type clockSteps struct {
	logged system.ClockSteps
	// unloggedSize is the sum of the later steps.
	unloggedSize time.Duration
	nextLogTime  time.Duration
	// heldSince is the block time at which the unlogged step became due, or 0.
	heldSince int64
}

// computeDelay returns how much of the block time since modIndex may not have passed.
func (s *clockSteps) computeDelay(modIndex uint64) time.Duration {
	return s.unloggedSize + s.logged.ComputeDelay(modIndex)
}

// addStep appends a step. Past the limit it merges one into its successor, which delays the keys
// between the two. It chooses the step that is smallest relative to those keys' delay.
func (s *clockSteps) addStep(added system.ClockStep) {
	if last := len(s.logged) - 1; last >= 0 && s.logged[last].Index == added.Index {
		s.logged[last].Size += added.Size
		return
	}
	if s.logged = append(s.logged, added); len(s.logged) <= maxClockStepCount {
		return
	}
	merged, minRatio, laterSize := 0, math.Inf(1), added.Size
	for i, step := range slices.Backward(s.logged[:len(s.logged)-1]) {
		if ratio := float64(step.Size) / float64(laterSize); ratio < minRatio {
			merged, minRatio = i, ratio
		}
		laterSize += step.Size
	}
	s.logged[merged+1].Size += s.logged[merged].Size
	s.logged = slices.Delete(s.logged, merged, merged+1)
}

// startClockSteps counts the time since the previous leader's last block, at logTime, as a step.
// After a restore from a backup, keys that have passed their expiry since then are deleted instead.
func (c *Core) startClockSteps(logTime int64) (err error) {
	if c.clockSteps.logged, err = system.LoadClockSteps(&c.state); err != nil {
		return err
	}
	last, _, lastErr := checkpointRequests.Get(&c.state, "")
	restore, isRestored, err := system.FindRestore(&c.state, c.head.History)
	if logTime != 0 && (!isRestored || restore.IsVouch || last.History == c.head.History) {
		c.clockSteps.unloggedSize = time.Duration(c.blockTime - logTime)
	}
	return errors.Join(lastErr, err)
}

// ProveLogAge states that at least age has passed since the previous leader's last block, which is
// then no step. It adds the last slew of that leader, which may be unlogged. Call it before the first Tick.
func (c *Core) ProveLogAge(age time.Duration) {
	c.clockSteps.unloggedSize = max(0, c.clockSteps.unloggedSize-age) + clockStepInterval/clockSlewDivisor
}

// logClockStepIfDue holds a step until the submissions that it concerns are sequenced, because a
// logged step delays only the keys before it. The first step of a term precedes every submission.
func (c *Core) logClockStepIfDue() {
	s := &c.clockSteps
	if s.unloggedSize == 0 || c.now < s.nextLogTime {
		return
	}
	if s.heldSince = cmp.Or(s.heldSince, c.blockTime); s.nextLogTime != 0 && c.hasWaitingDeadline(s.heldSince) {
		return
	}
	s.addStep(system.ClockStep{Index: c.getLastIndex(), Size: s.unloggedSize})
	s.unloggedSize, s.nextLogTime, s.heldSince = 0, c.now+clockStepInterval, 0
	c.appendMaintenance(system.ClockStepRecords.Put("", s.logged))
}

// hasWaitingDeadline reports whether a submission that may compute a deadline from a block time
// before unixTime has yet to be sequenced.
func (c *Core) hasWaitingDeadline(unixTime int64) bool {
	isEarlier := func(s *Submission) bool { return s.hasDeadline && s.unixTime < unixTime }
	isDeferredEarlier := func(s deferredSubmission) bool { return isEarlier(s.Submission) }
	return slices.ContainsFunc(c.deferred.released, isDeferredEarlier) ||
		slices.ContainsFunc(c.jobs.list, func(j *job) bool {
			return isEarlier(j.submissions[0]) || slices.ContainsFunc(j.deferred, isDeferredEarlier)
		})
}

// ReadClock returns the block time that clock gives c at the monotonic time now. It does not slew
// forward while a step is held, so that a crash loses no more slew than ProveLogAge adds.
func (c *Core) ReadClock(clock *Clock, now time.Duration, wallTime int64) int64 {
	if c.clockSteps.heldSince != 0 {
		wallTime = min(wallTime, clock.extrapolateTime(now))
	}
	return clock.ReadTime(now, wallTime)
}
