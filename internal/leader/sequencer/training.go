package sequencer

import (
	"time"

	"github.com/hulvane/epilog/internal/store"
)

const (
	// minTrainedSize keeps a small store uncompressed: a table would save it a few megabytes at most.
	minTrainedSize = 8 << 20
	// retrainingInterval bounds how long data of a new kind is stored with an unsuitable table.
	retrainingInterval = time.Hour
)

// trainingSchedule decides when the leader looks for a better compression table: when the data has
// grown by half, and every retrainingInterval. Each term has its own.
type trainingSchedule struct {
	isRunning bool
	// size is the least size of the data since the last training.
	size     int64
	lastTime time.Duration
}

// newTrainingSchedule counts a table that an earlier leader logged as trained now.
func newTrainingSchedule(view *store.View, now time.Duration) *trainingSchedule {
	if view.GetTable() == nil {
		return &trainingSchedule{lastTime: now}
	}
	return &trainingSchedule{size: view.GetUserBaseSize(), lastTime: now}
}

// startIfDue reports whether to train now, given the stored size of the data. The caller then clears isRunning.
func (s *trainingSchedule) startIfDue(size int64, now time.Duration) bool {
	s.size = min(s.size, size)
	if s.isRunning || size < minTrainedSize || size < s.size+s.size/2 && now-s.lastTime < retrainingInterval {
		return false
	}
	*s = trainingSchedule{isRunning: true, size: size, lastTime: now}
	return true
}

// considerTraining trains a table in the background if one is due, and logs it if it is better.
func (r *Runner) considerTraining(now time.Duration) {
	core, schedule := r.core, r.training
	if !schedule.startIfDue(r.view.GetUserBaseSize(), now) {
		return
	}
	r.readInBackground(func(view *store.View) func() {
		table := view.TrainTable()
		return func() {
			schedule.isRunning = false
			if table != nil && !core.hasSteppedDown {
				core.appendMaintenance(store.BuildTableOp(table))
				r.config.Logger.Info("logged a new compression table", "bytes", len(table.Bytes()))
			}
		}
	})
}
