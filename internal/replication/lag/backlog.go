package lag

import "time"

const (
	// A backlogged checkpoint takes no rests. One that gets under minCheckpointCores throughout backlogPeriod waits for
	// its disk or for the processor, and routine checkpoints of the rated load need about that share.
	backlogPeriod, minCheckpointCores = 10 * time.Second, 0.1
	// In maxBacklogDuration, the default guaranteed rate adds more values than demand another checkpoint.
	maxBacklogDuration = 2 * time.Minute
)

// backlogDetector decides whether a backlog of checkpoints shows that the replica cannot carry the guaranteed rate.
//
// A backlog holds the log at that rate, so that a replica whose checkpoints a flood has outrun can finish them before
// its memory is full. The replica stays fresh meanwhile, so its lag cannot tell whether that helps. Without this
// detector, a checkpoint that neither ends nor fails would slow every writer for good.
type backlogDetector struct {
	// isOverdue stays set until the backlog ends, although a later checkpoint of the same backlog may get more CPU.
	isOverdue bool
	startTime time.Duration
	// The period that is being judged started at periodStart, when Progress.CheckpointCPUTime was periodCPUTime.
	periodStart, periodCPUTime time.Duration
}

// addSample takes Progress.IsBacklogged and Progress.CheckpointCPUTime.
func (d *backlogDetector) addSample(now time.Duration, isBacklogged bool, cpuTime time.Duration) {
	if !isBacklogged {
		*d = backlogDetector{startTime: now, periodStart: now, periodCPUTime: cpuTime}
	} else if elapsed := now - d.periodStart; elapsed >= backlogPeriod {
		isStalled := float64(cpuTime-d.periodCPUTime) < minCheckpointCores*float64(elapsed)
		d.isOverdue = d.isOverdue || isStalled || now-d.startTime >= maxBacklogDuration
		d.periodStart, d.periodCPUTime = now, cpuTime
	}
}
