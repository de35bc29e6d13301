package logtime

import (
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/model/kv"
)

var hostClock = bootclock.NewRealRateClock()

// ReadHostTime reads the one clock of this process for elapsed time and the proofs about it. Unlike
// Go's monotonic clock it counts a suspend, and keeps its rate while an NTP daemon corrects the wall clock.
func ReadHostTime() time.Duration { return hostClock.ReadTime() }

// HasJumped reports whether a leader must not count hostStep, the host time between two of its readings, in which
// Go's monotonic clock has advanced by monotonicStep. The difference is a suspend. The length of a suspend or of a long
// pause is one host's claim, so the leader ends its term, and ChooseSealTime judges that claim for the next.
func HasJumped(hostStep, monotonicStep time.Duration) bool {
	return hostStep > min(monotonicStep+monotonicStep/rateMarginDivisor+clockTolerance, maxProofSpan)
}

// Clock converts host time to the cluster's time, during one term.
type Clock struct {
	// origin is the cluster's time at host time 0.
	origin kv.Instant
}

// StartClock continues last, the time of a block that was sealed by the host time sealedBy.
func StartClock(last kv.Instant, sealedBy time.Duration, bounds Bounds) Clock {
	return Clock{origin: last.Add(-sealedBy)}.Adjust(bounds)
}

// CountWallGap counts the wall time since last as elapsed, although no monotonic clock proves it.
func (c Clock) CountWallGap(last kv.Instant) Clock {
	c.origin.Elapsed = max(c.origin.Elapsed, last.Elapsed+c.origin.Wall-last.Wall)
	return c
}

// MeasureMaxLag returns how far wall time is behind the latest time that bounds allow.
func (c Clock) MeasureMaxLag(bounds Bounds) time.Duration {
	return time.Duration(bounds.Upper - c.Adjust(bounds).origin.Wall)
}

// Adjust steps wall time to the nearest time within bounds.
//
// Taking bounds.Lower would be simpler, but if three of five voters answer and one of them is an
// hour slow, that is the slow clock, and expired tokens would be valid again. The right time is
// within the bounds, so a step toward them can only reduce an error.
func (c Clock) Adjust(bounds Bounds) Clock {
	c.origin.Wall = min(max(c.origin.Wall, bounds.Lower), bounds.Upper)
	return c
}

// ReadTime returns the cluster's time at hostTime.
func (c Clock) ReadTime(hostTime time.Duration) kv.Instant { return c.origin.Add(hostTime) }
