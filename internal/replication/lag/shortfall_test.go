package lag

import (
	"testing"
	"time"
)

// slowReplica applies a log at a limited rate. Rates are in multiples of the guaranteed rate.
type slowReplica struct {
	meter
	now, lag     time.Duration
	appliedBytes float64
	// Its checkpoints get checkpointCores, which add up to checkpointCPUTime.
	hasBacklog        bool
	checkpointCores   float64
	checkpointCPUTime time.Duration
}

func (r *slowReplica) runFor(duration time.Duration, logRate, capacity float64) {
	const guaranteedBytesPerSecond = 600_000
	for end := r.now + duration; r.now < end; {
		r.now += SampleInterval
		appliedTime := min(time.Duration(float64(SampleInterval)*capacity/logRate), r.lag+SampleInterval)
		r.lag += SampleInterval - appliedTime
		r.appliedBytes += appliedTime.Seconds() * logRate * guaranteedBytesPerSecond
		progress := buildProgress(r.now, r.lag)
		progress.AppliedBytes, progress.GuaranteedBytesPerSecond = uint64(r.appliedBytes), guaranteedBytesPerSecond
		r.checkpointCPUTime += time.Duration(r.checkpointCores * float64(SampleInterval))
		progress.IsBacklogged, progress.CheckpointCPUTime = r.hasBacklog, r.checkpointCPUTime
		r.addSample(r.now, progress)
	}
}

func TestReplicaBelowTheGuaranteedRateStopsCounting(t *testing.T) {
	type phase struct {
		duration          time.Duration
		logRate, capacity float64
		expectedCounting  bool
	}
	tooSlow := phase{9 * time.Second, 1, 0.4, false}
	firstRecovery, secondRecovery := phase{time.Minute, 0.1, 0.4, true}, phase{time.Minute, 0.1, 0.4, false}
	for name, phases := range map[string][]phase{
		"within the promise":     {{4 * time.Second, 1, 0.4, true}},
		"slightly too slow":      {{40 * time.Second, 1, 0.9, false}},
		"works off a long lag":   {{5 * time.Second, 1, 0.01, true}, {time.Minute, 1, 1.1, true}},
		"short burst of loss":    {{2 * time.Second, 0.1, 1.25, true}, {5 * time.Second, 0.1, 0.01, true}},
		"one long burst of loss": {{9 * time.Second, 0.1, 0.01, false}, {2 * time.Second, 0.1, 1.25, true}},
		"fresh under light load": {
			tooSlow, firstRecovery, tooSlow, secondRecovery, {shortfallHoldDuration, 0.1, 0.4, true},
			tooSlow, firstRecovery,
		},
		"link has been widened":   {tooSlow, {10 * time.Second, 0.92, 5, true}},
		"starts to lag once more": {tooSlow, firstRecovery, tooSlow, secondRecovery, {4 * time.Second, 1, 0.88, false}},
	} {
		t.Run(name, func(t *testing.T) {
			var replica slowReplica
			replica.runFor(2*time.Second, 0.1, 1)
			for i, next := range phases {
				replica.runFor(next.duration, next.logRate, next.capacity)
				if actual := replica.isCounting(); actual != next.expectedCounting {
					t.Fatalf("after phase %d, with a lag of %v, isCounting = %t, expected %t",
						i, replica.lag, actual, next.expectedCounting)
				}
			}
		})
	}
}
