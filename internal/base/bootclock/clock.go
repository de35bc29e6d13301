// Package bootclock has the clocks that count a suspension and ignore an NTP daemon's slewing.
// Clock measures staleness, and never runs slower than real time by more than AddDriftMargin.
// RealRateClock measures lifetimes.
package bootclock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minClockStep is far above the noise of comparing two clocks. Smaller differences
	// are counted once their sum reaches it.
	minClockStep = time.Millisecond
	// clockSampleInterval bounds how long a slew goes unnoticed.
	clockSampleInterval = 100 * time.Millisecond
	// MaxRefreshInterval is how often the owner of a Clock calls Refresh.
	MaxRefreshInterval = 50 * time.Millisecond
	// clockRefreshAge plus MaxRefreshInterval is less than clockSampleInterval.
	clockRefreshAge = clockSampleInterval / 3
	// A slewed clock loses at most 1/maxSlewDivisor of the time that it shows. Linux
	// allows a rate of 90%, and chrony by default uses 91.7% until its error is gone.
	maxSlewDivisor = 8
	// MaxUnnoticedSlew is what a clock may have lost that it has not yet added.
	MaxUnnoticedSlew = clockSampleInterval/maxSlewDivisor + minClockStep
)

// Clock is a monotonic clock that adds what Go's clock misses: the time in which the
// machine was suspended, and what it lost while an NTP daemon slowed it. Those take
// system calls to read, so they are read every clockSampleInterval, and when the wall
// clock has moved against Go's clock, which every suspension causes.
type Clock struct {
	startedAt time.Time
	// readSuspended returns how long the machine has been suspended since startedAt.
	readSuspended func() time.Duration
	// readSlew returns how far the hardware's clock is ahead of Go's.
	readSlew func() time.Duration
	// mutex serializes the writers of sample.
	mutex  sync.Mutex
	sample atomic.Pointer[clockSample]
}

// clockSample relates the clocks. awake, here and below, is Go's time since startedAt.
type clockSample struct {
	takenAt time.Duration
	// wallOffset is the elapsed wall time minus awake.
	wallOffset time.Duration
	// suspended never decreases. It last grew before the awake time resumedAt.
	suspended, resumedAt time.Duration
	// slewLoss sums the increases of readSlew up to its value slew. A clock that
	// runs fast only overstates staleness, so decreases are not subtracted.
	slew, slewLoss time.Duration
}

// New returns a Clock that starts at zero.
func New() *Clock { return newClock(readSuspendedSinceBoot) }

func newClock(readSuspendedSinceBoot func() time.Duration) *Clock {
	initial := readSuspendedSinceBoot()
	c := &Clock{startedAt: time.Now(), readSlew: readSlewSinceBoot}
	c.readSuspended = func() time.Duration { return readSuspendedSinceBoot() - initial }
	c.sample.Store(&clockSample{slew: c.readSlew()})
	return c
}

// ReadTime returns the time since startedAt.
func (c *Clock) ReadTime() time.Duration { return c.addMissedTime(c.readElapsedTimes()) }

func (c *Clock) readElapsedTimes() (awake, wallElapsed time.Duration) {
	now := time.Now()
	return now.Sub(c.startedAt), time.Duration(now.UnixNano() - c.startedAt.UnixNano())
}

// Refresh replaces the sample before it expires. If it is called in each MaxRefreshInterval,
// ReadTime takes no lock, makes no system call and does not allocate.
func (c *Clock) Refresh() { c.refreshSample(c.readElapsedTimes()) }

func (c *Clock) refreshSample(awake, wallElapsed time.Duration) {
	if awake-c.sample.Load().takenAt >= clockRefreshAge {
		c.takeSample(awake, wallElapsed)
	}
}

func (c *Clock) addMissedTime(awake, wallElapsed time.Duration) time.Duration {
	sample := c.sample.Load()
	if (wallElapsed-awake-sample.wallOffset).Abs() >= minClockStep || awake-sample.takenAt >= clockSampleInterval {
		sample = c.takeSample(awake, wallElapsed)
	}
	return awake + sample.suspended + sample.slewLoss
}

func (c *Clock) takeSample(awake, wallElapsed time.Duration) *clockSample {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.sample.Load()
	next.takenAt, next.wallOffset = awake, wallElapsed-awake
	if suspended := c.readSuspended(); suspended >= next.suspended+minClockStep {
		next.suspended, next.resumedAt = suspended, time.Since(c.startedAt)
	}
	if slew := c.readSlew(); (slew - next.slew).Abs() >= minClockStep {
		next.slew, next.slewLoss = slew, next.slewLoss+max(slew-next.slew, 0)
	}
	c.sample.Store(&next)
	return &next
}

// ConvertTime converts a past reading of Go's clock, erring toward the past. It
// returns false if the reading may precede a suspension.
func (c *Clock) ConvertTime(past time.Time) (time.Duration, bool) {
	awake, sample := past.Sub(c.startedAt), c.sample.Load()
	laterLoss := min(sample.slewLoss, max(sample.takenAt-awake, 0)/maxSlewDivisor)
	return awake + sample.suspended + sample.slewLoss - laterLoss, awake >= sample.resumedAt
}

func readSuspendedSinceBoot() time.Duration { return readClockDifference(bootClockID, awakeClockID) }

func readSlewSinceBoot() time.Duration { return readClockDifference(unslewedClockID, awakeClockID) }

// ReadHardwareTime reads a clock that no daemon slews. A suspension can only make it lose time.
func ReadHardwareTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unslewedClockID, &reading) // A clock that stays at zero only overstates staleness.
	return time.Duration(reading.Nano())
}

// readClockDifference returns 0 if the system lacks one of the two clocks.
func readClockDifference(firstID, secondID int32) time.Duration {
	// A delay between the two readings can only lower their difference.
	const attemptCount = 3
	var differences [attemptCount]time.Duration
	for i := range differences {
		var first, second unix.Timespec
		if unix.ClockGettime(firstID, &first) != nil || unix.ClockGettime(secondID, &second) != nil {
			return 0
		}
		differences[i] = time.Duration(first.Nano() - second.Nano())
	}
	return slices.Max(differences[:])
}

// AddDriftMargin allows for an oscillator that runs 0.1% slow, and for a slew that
// the clock has not noticed yet.
func AddDriftMargin(elapsed time.Duration) time.Duration {
	return elapsed + elapsed/1000 + min(elapsed/maxSlewDivisor, MaxUnnoticedSlew)
}
