package bootclock

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxRateErrorDivisor says that an oscillator is right to within 0.1%.
	maxRateErrorDivisor = 1000
	// slewSampleInterval bounds the slew that a reading can include to about a millisecond.
	slewSampleInterval = 10 * time.Millisecond
)

// RealRateClock measures a duration that must be neither too short nor too long, such as a ttl. It
// counts a suspension, and never decreases. It is safe for concurrent use.
//
// An NTP daemon changes the rate of the boot clock for two reasons. It cancels the error of the oscillator,
// some 0.01%, which is 9 s in a day. And it corrects a wrong wall clock, for which chrony by default runs
// 8.3% fast, so that an hour would end after 55 minutes. So this clock has the rate of the boot clock while
// that is within 0.1% of the hardware's, and the hardware's rate otherwise.
type RealRateClock struct {
	// readSlew returns how far the hardware's clock is ahead of readBootTime.
	readBootTime, readSlew func() time.Duration

	mutex sync.Mutex
	// slew is the result of readSlew at the boot time sampledAt.
	sampledAt, slew time.Duration
	// correction is added to the boot time. last is the highest result so far.
	correction, last time.Duration
}

// NewRealRateClock returns a clock that starts at the time since the host booted.
func NewRealRateClock() *RealRateClock { return newRealRateClock(readBootTime, readSlewSinceBoot) }

func newRealRateClock(readBootTime, readSlew func() time.Duration) *RealRateClock {
	return &RealRateClock{readBootTime: readBootTime, readSlew: readSlew, sampledAt: readBootTime(), slew: readSlew()}
}

// ReadTime returns the current time. It is comparable only with other results of c.
func (c *RealRateClock) ReadTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readBootTime()
	if interval := now - c.sampledAt; interval >= slewSampleInterval {
		slew := c.readSlew()
		if change := slew - c.slew; change.Abs() > interval/maxRateErrorDivisor {
			c.correction += change
		}
		c.sampledAt, c.slew = now, slew
	}
	c.last = max(c.last, now+c.correction)
	return c.last
}

// ReadUnslewedBootTime returns the time since the host booted, with its suspensions, at the hardware's rate.
// All processes of one boot share it.
func ReadUnslewedBootTime() time.Duration { return readBootTime() + readSlewSinceBoot() }

// SubtractDriftMargin returns the least real time in which ReadUnslewedBootTime advances by elapsed.
func SubtractDriftMargin(elapsed time.Duration) time.Duration {
	return elapsed - elapsed/maxRateErrorDivisor
}

func readBootTime() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(bootClockID, &reading); err != nil {
		panic(fmt.Sprintf("read clock %d: %v", bootClockID, err))
	}
	return time.Duration(reading.Nano())
}
