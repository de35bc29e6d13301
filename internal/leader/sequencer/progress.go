package sequencer

import (
	"math"
	"slices"
	"time"
)

// stallTimeout is twice the longest sleep of the loop. The work of one turn takes far less.
const stallTimeout = 2 * idleInterval

// IsStalled reports whether the loop has hung, so that this voter must not lead. It never blocks.
func (r *Runner) IsStalled() bool { return r.isStalledAt(time.Since(r.startTime)) }

const (
	// largeStagingSize takes about a second at the guaranteed rate. A smaller staging is cheap to repeat, and a steady
	// load of batches would never be without one.
	largeStagingSize = 2 << 20
	// stagingCommitDuration covers the proposal of a staging's final record, which follows the end of its job.
	stagingCommitDuration = 500 * time.Millisecond
)

// HasLargeStaging reports whether the end of this term would discard much of a transaction. It never blocks.
func (r *Runner) HasLargeStaging() bool {
	return time.Since(r.startTime) < time.Duration(r.largeStagingUntil.Load()) && r.IsLeading()
}

func (r *Runner) recordLargeStaging(now time.Duration) {
	if slices.ContainsFunc(r.core.jobs.list, func(j *job) bool { return j.staging.size >= largeStagingSize }) {
		r.largeStagingUntil.Store(math.MaxInt64)
	} else if r.largeStagingUntil.Load() == math.MaxInt64 {
		r.largeStagingUntil.Store(int64(now + stagingCommitDuration))
	}
}

func (r *Runner) isStalledAt(now time.Duration) bool {
	progressTime := time.Duration(r.progressTime.Load())
	return progressTime != 0 && now-progressTime > stallTimeout
}
