package sequencer

import (
	"time"

	"github.com/hulvane/epilog/internal/leader/logtime"
)

const (
	// clockSampleInterval spans several heartbeats, so that network jitter is a
	// small part of it.
	clockSampleInterval = 2 * time.Second
	clockSlewDivisor    = logtime.SlewDivisor
	// clockSlewThreshold exceeds the jitter between two readings of the wall and the monotonic clock.
	clockSlewThreshold = time.Millisecond
)

// Clock produces block time. Expiry, request IDs and log retention depend on it,
// so it must not follow a wall clock that jumps, or a new leader's that is wrong.
// It continues the log's time at the rate of the monotonic clock, and slews
// toward the wall clock. Only a voter that has not seen a live log starts from
// a wall clock.
type Clock struct {
	isSet bool
	// unixTime is the block time at the monotonic time updatedAt.
	unixTime  int64
	updatedAt time.Duration

	sampledLogTime int64
	sampledAt      time.Duration
}

// ObserveLog follows the time of another leader's blocks while it advances at
// the rate of real time, and isLogLive reports that their leader still leads. The rate
// alone does not suffice: a replay of old blocks during an outage can match it.
func (c *Clock) ObserveLog(now time.Duration, logTime int64, isLogLive func() bool) {
	if c.isSet && logTime > c.extrapolateTime(now) {
		c.setTime(now, logTime)
	}
	elapsed := now - c.sampledAt
	if elapsed < clockSampleInterval {
		return
	}
	if (time.Duration(logTime-c.sampledLogTime)-elapsed).Abs() < clockSampleInterval/4 && isLogLive() {
		c.setTime(now, logTime)
	}
	c.sampledLogTime, c.sampledAt = logTime, now
}

// extrapolateTime returns the block time at now without a slew.
func (c *Clock) extrapolateTime(now time.Duration) int64 { return c.unixTime + int64(now-c.updatedAt) }

func (c *Clock) setTime(now time.Duration, unixTime int64) {
	c.isSet, c.unixTime, c.updatedAt = true, unixTime, now
}

// ReadTime returns the block time at the monotonic time now, in Unix nanoseconds.
func (c *Clock) ReadTime(now time.Duration, wallTime int64) int64 {
	if !c.isSet {
		c.setTime(now, wallTime)
	}
	elapsed := int64(now - c.updatedAt)
	c.unixTime, c.updatedAt = c.unixTime+elapsed, now
	// A leader reads the time at each heartbeat. A longer interval is one in which it did not lead.
	maxSlew := min(elapsed, int64(heartbeatInterval)) / clockSlewDivisor
	if difference := wallTime - c.unixTime; time.Duration(difference).Abs() > clockSlewThreshold {
		c.unixTime += min(max(difference, -maxSlew), maxSlew)
	}
	return c.unixTime
}

// AdvanceTo makes the clock continue from unixTime if the last ReadTime returned less.
func (c *Clock) AdvanceTo(unixTime int64) { c.unixTime = max(c.unixTime, unixTime) }
