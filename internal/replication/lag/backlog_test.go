package lag

import (
	"testing"
	"time"
)

func TestBacklogSlowsTheLogOnlyWhileItsCheckpointAdvances(t *testing.T) {
	type phase struct {
		duration         time.Duration
		isBacklogged     bool
		checkpointCores  float64
		expectedCounting bool
	}
	stalled, ended := phase{11 * time.Second, true, 0, false}, phase{5 * time.Second, false, 0, true}
	for name, phases := range map[string][]phase{
		"long sync":                  {{8 * time.Second, true, 0, true}, ended},
		"large checkpoint":           {{time.Minute, true, 0.5, true}, ended},
		"slow disk":                  {stalled, {10 * time.Minute, true, 0, false}, ended},
		"slow disk after the work":   {{3 * time.Second, true, 1, true}, {18 * time.Second, true, 0, false}},
		"next checkpoint of a queue": {stalled, {30 * time.Second, true, 1, false}},
		"starved host":               {{11 * time.Second, true, 0.03, false}},
		"backlog never ends":         {{3 * time.Minute, true, 1, false}, ended},
	} {
		t.Run(name, func(t *testing.T) {
			replica := slowReplica{}
			replica.runFor(2*time.Second, 1, 5)
			for i, next := range phases {
				replica.hasBacklog, replica.checkpointCores = next.isBacklogged, next.checkpointCores
				replica.runFor(next.duration, 1, 5)
				hasAlarm := (&Core{meter: replica.meter}).IsBelowGuaranteedRate()
				if replica.isCounting() != next.expectedCounting || hasAlarm == next.expectedCounting {
					t.Fatalf("after phase %d, isCounting = %t and the alarm is %t, expected %t and %t", i,
						replica.isCounting(), hasAlarm, next.expectedCounting, !next.expectedCounting)
				}
			}
		})
	}
}
