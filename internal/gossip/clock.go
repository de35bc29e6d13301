package gossip

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// minSuspension is far above the noise of comparing two clocks. Shorter suspensions
// are counted once their sum reaches it.
const minSuspension = time.Millisecond

// clock is a monotonic clock that, unlike Go's, counts the time in which the machine
// was suspended. That time takes a system call to read, so it is read only when the
// wall clock has moved against Go's clock, which every suspension causes.
type clock struct {
	startedAt time.Time
	// readSuspended returns how long the machine has been suspended since startedAt.
	readSuspended func() time.Duration
	// mutex serializes the writers of sample.
	mutex  sync.Mutex
	sample atomic.Pointer[clockSample]
}

// clockSample relates the clocks. awake, here and below, is Go's time since startedAt.
type clockSample struct {
	// wallOffset is the elapsed wall time minus awake.
	wallOffset time.Duration
	// suspended never decreases. It last grew before the awake time resumedAt.
	suspended, resumedAt time.Duration
}

func newClock(readSuspendedSinceBoot func() time.Duration) *clock {
	initial := readSuspendedSinceBoot()
	c := &clock{startedAt: time.Now(), readSuspended: func() time.Duration { return readSuspendedSinceBoot() - initial }}
	c.sample.Store(&clockSample{})
	return c
}

// readTime returns the time since startedAt.
func (c *clock) readTime() time.Duration {
	now := time.Now()
	return c.addSuspended(now.Sub(c.startedAt), time.Duration(now.UnixNano()-c.startedAt.UnixNano()))
}

func (c *clock) addSuspended(awake, wallElapsed time.Duration) time.Duration {
	if sample := c.sample.Load(); (wallElapsed - awake - sample.wallOffset).Abs() < minSuspension {
		return awake + sample.suspended
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.sample.Load()
	next.wallOffset = wallElapsed - awake
	if suspended := c.readSuspended(); suspended >= next.suspended+minSuspension {
		next.suspended, next.resumedAt = suspended, time.Since(c.startedAt)
	}
	c.sample.Store(&next)
	return awake + next.suspended
}

// convertTime converts a past reading of Go's clock. It returns false if that may
// precede a suspension.
func (c *clock) convertTime(past time.Time) (time.Duration, bool) {
	awake, sample := past.Sub(c.startedAt), c.sample.Load()
	return awake + sample.suspended, awake >= sample.resumedAt
}

// readSuspendedSinceBoot returns 0 if the system lacks one of the two clocks.
func readSuspendedSinceBoot() (suspended time.Duration) {
	// A delay between the two readings can only lower their difference.
	const attemptCount = 3
	for range attemptCount {
		var total, awake unix.Timespec
		if unix.ClockGettime(bootClockID, &total) == nil && unix.ClockGettime(awakeClockID, &awake) == nil {
			suspended = max(suspended, time.Duration(total.Nano()-awake.Nano()))
		}
	}
	return suspended
}
