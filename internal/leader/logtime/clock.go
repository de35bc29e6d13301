package logtime

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/model/kv"
)

// ReadHostTime returns the time since the host booted. Unlike Go's monotonic clock it outlasts
// the process and counts a suspend, so elapsed time and the proofs about it have the same rate.
func ReadHostTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(bootClockID, &now); err != nil {
		panic(fmt.Sprintf("read clock %d: %v", bootClockID, err))
	}
	return time.Duration(now.Nano())
}

// Clock converts host time to the cluster's time, during one term.
type Clock struct {
	// origin is the cluster's time at host time 0.
	origin kv.Instant
}

// StartClock continues last, the time of a block that was sealed by the host time sealedBy. With
// countsWallGap, the wall time since last counts as elapsed although no monotonic clock proves it.
func StartClock(last kv.Instant, sealedBy time.Duration, bounds Bounds, countsWallGap bool) Clock {
	c := Clock{origin: last.Add(-sealedBy)}.Adjust(bounds)
	if countsWallGap {
		c.origin.Elapsed = max(c.origin.Elapsed, last.Elapsed+c.origin.Wall-last.Wall)
	}
	return c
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
