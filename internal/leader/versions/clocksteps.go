package versions

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// clockSteps has at most one record, called "".
const clockSteps system.Table[ClockSteps] = "wall-time-steps"

const maxClockStepCount = 16

// ClockStep says that wall time had reached Wall, in Unix nanoseconds, by the commit at Index, and then stepped back.
type ClockStep struct {
	Index uint64 `json:"index"`
	Wall  int64  `json:"wall"`
}

// ClockSteps lists the backward steps of wall time, oldest first. Index never decreases, and Wall always does.
//
// Expiry does not remove the copies of a value from the undo records or the log, so only its deadline shows that it has
// expired. After a backward step that deadline is in the future again, and without this list a rollback would
// restore the value.
type ClockSteps []ClockStep

// LoadClockSteps returns the steps that state has recorded.
func LoadClockSteps(state kv.Reader) (ClockSteps, error) {
	steps, _, err := clockSteps.Get(state, "")
	return steps, err
}

// BuildAppendOp returns the operation that stores steps, followed by newest.
func (steps ClockSteps) BuildAppendOp(newest ClockStep) kv.Op {
	// An earlier step from an earlier time covers no value that newest does not cover too.
	isCovered := func(step ClockStep) bool { return step.Wall <= newest.Wall }
	kept := append(slices.DeleteFunc(slices.Clone(steps), isCovered), newest)
	if len(kept) > maxClockStepCount {
		kept[1].Wall = kept[0].Wall // The merged step covers every value that either did.
		kept = kept[1:]
	}
	return clockSteps.Put("", kept)
}

// FindExpiry returns the first step after index, if wall time had passed the expires_at of item before that step.
func (steps ClockSteps) FindExpiry(item *kv.Item, index uint64) (step ClockStep, hasExpired bool) {
	first := slices.IndexFunc(steps, func(step ClockStep) bool { return step.Index > index })
	if first < 0 || item.ExpiresAt == 0 || item.ElapsedDeadline != 0 {
		return ClockStep{}, false
	}
	return steps[first], item.ExpiresAt <= steps[first].Wall
}
