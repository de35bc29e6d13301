package sequencer

import "time"

// stallTimeout is twice the longest sleep of the loop. The work of one turn takes far less.
const stallTimeout = 2 * idleInterval

// IsStalled reports whether the loop has hung, so that this voter must not lead. It never blocks.
func (r *Runner) IsStalled() bool { return r.isStalledAt(time.Since(r.startTime)) }

func (r *Runner) isStalledAt(now time.Duration) bool {
	progressTime := time.Duration(r.progressTime.Load())
	return progressTime != 0 && now-progressTime > stallTimeout
}
