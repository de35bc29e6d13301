package sequencer

import (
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

func (c *Core) logClockStepIfDue() {
	if s := &c.clockSteps; s.unloggedSize > 0 && c.now >= s.nextLogTime {
		s.addStep(system.ClockStep{Index: c.getLastIndex(), Size: s.unloggedSize})
		s.unloggedSize, s.nextLogTime = 0, c.now+clockStepInterval
		c.appendMaintenance(system.ClockStepRecords.Put("", s.logged))
	}
}
