package system

import (
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

// ClockStepRecords has one record, called "".
const ClockStepRecords Table[ClockSteps] = "clock-steps"

// ClockStep is an advance of block time, beyond real time, after the transaction at Index.
type ClockStep struct {
	Index uint64        `json:"index"`
	Size  time.Duration `json:"size"`
}

// ClockSteps is the logged steps, oldest first.
type ClockSteps []ClockStep

// LoadClockSteps returns the steps that state has logged.
func LoadClockSteps(state kv.Reader) (ClockSteps, error) {
	steps, _, err := ClockStepRecords.Get(state, "")
	return steps, err
}

// ComputeDeadline returns the block time at which a key that was put at modIndex with expiresAt
// expires: later by each step since the put. It returns 0 if expiresAt is 0.
func (s ClockSteps) ComputeDeadline(expiresAt int64, modIndex uint64) int64 {
	if expiresAt == 0 {
		return 0
	}
	return expiresAt + min(int64(s.ComputeDelay(modIndex)), math.MaxInt64-max(expiresAt, 0))
}

// ComputeDelay returns how much of the block time since modIndex may not have passed.
func (s ClockSteps) ComputeDelay(modIndex uint64) (delay time.Duration) {
	for i := len(s) - 1; i >= 0 && s[i].Index >= modIndex; i-- {
		delay += s[i].Size
	}
	return delay
}
