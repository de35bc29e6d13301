package sequencer

import (
	"testing"
	"time"
)

func TestTrainingFollowsGrowthAndTime(t *testing.T) {
	var schedule trainingSchedule
	for _, step := range []struct {
		name                  string
		size                  int64
		now                   time.Duration
		isFinished, isStarted bool
	}{
		{"small store", minTrainedSize - 1, 2 * retrainingInterval, true, false},
		{"large enough", 100 << 20, 2 * retrainingInterval, true, true},
		{"still running", 200 << 20, 2 * retrainingInterval, false, false},
		{"compressed by the new table", 20 << 20, 2 * retrainingInterval, true, false},
		{"grown a little", 29 << 20, 2 * retrainingInterval, true, false},
		{"grown by half", 30 << 20, 2 * retrainingInterval, true, true},
		{"before the interval", 30 << 20, 3*retrainingInterval - 1, true, false},
		{"after the interval", 30 << 20, 3 * retrainingInterval, true, true},
	} {
		schedule.isRunning = !step.isFinished
		if actual := schedule.startIfDue(step.size, step.now); actual != step.isStarted {
			t.Errorf("%s: startIfDue = %v, expected %v", step.name, actual, step.isStarted)
		}
	}
}
