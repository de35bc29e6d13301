package syncutil

import "time"

const (
	// YieldChunkSize bytes take well under yieldInterval to copy, hash or write.
	YieldChunkSize = 64 << 10
	// yieldInterval is a fifth of the target for the latency of a read.
	yieldInterval = 200 * time.Microsecond
	// maxYieldDuration keeps a saturated core from starving the task.
	maxYieldDuration = 10 * time.Millisecond
)

// Yielder lets other threads run during one background task of some milliseconds.
// Linux may otherwise leave a woken thread waiting for the next timer tick, up to 4 ms;
// see journal/read-path.md. The zero value is ready for use.
type Yielder struct {
	resumedAt     time.Time
	yieldDuration time.Duration
}

// Yield offers the CPU to other threads, unless it has just done so.
func (y *Yielder) Yield() {
	now := time.Now()
	if y.resumedAt.IsZero() {
		y.resumedAt = now
	} else if now.Sub(y.resumedAt) >= yieldInterval && y.yieldDuration < maxYieldDuration {
		yieldThread()
		y.resumedAt = time.Now()
		y.yieldDuration += y.resumedAt.Sub(now)
	}
}
