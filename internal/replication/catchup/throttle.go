package catchup

import (
	"math"
	"time"
)

const (
	// minIdleCores is the CPU that serving leaves unused on the host. Each read needs
	// several wake-ups, so on a fully used core reads queue up for seconds. The host's
	// idle time is the signal, because the kernel or a tunnel bears much of the cost.
	minIdleCores = 0.2
	// throttleInterval is 25 units of the kernel's idle counter.
	throttleInterval = 250 * time.Millisecond
	// minThrottledBytesPerSecond takes under a tenth of a core, and exceeds the reference log rate.
	minThrottledBytesPerSecond = 1 << 20
	// After throttleResetDelay without a request, a source starts again at the least rate.
	// What it admits at full rate before one sample would overload a small host for seconds.
	throttleResetDelay = 5 * time.Second
	// A step down outweighs a step up, so that an overload is brief.
	throttleDecrease, throttleIncrease = 0.6, 1.2
	// Reading chunkBytesPerSentByte bytes of a chunk costs about as much CPU as sending one.
	chunkBytesPerSentByte = 16
)

// throttle adapts a source's rate to the idle CPU of its host. It performs no I/O.
type throttle struct {
	// bytesPerSecond is zero, which means unlimited, if the idle time is unknown.
	bytesPerSecond float64
	// chargedBytes counts from sampledAt, when the host had been idle for idleTime.
	chargedBytes        float64
	sampledAt, idleTime time.Duration
}

func (t *throttle) isSampleDue(now time.Duration) bool { return now-t.sampledAt >= throttleInterval }

// updateRate takes a result of ReadIdleTime.
func (t *throttle) updateRate(now, idleTime time.Duration) {
	if !t.isSampleDue(now) {
		return
	}
	switch elapsed := now - t.sampledAt; {
	case idleTime == 0:
		t.bytesPerSecond = 0
	case t.idleTime == 0 || elapsed > throttleResetDelay:
		t.bytesPerSecond = minThrottledBytesPerSecond
	case float64(idleTime-t.idleTime) >= minIdleCores*float64(elapsed):
		t.bytesPerSecond *= math.Pow(throttleIncrease, float64(elapsed)/float64(throttleInterval))
	default:
		rate := min(t.chargedBytes/elapsed.Seconds(), t.bytesPerSecond)
		t.bytesPerSecond = max(throttleDecrease*rate, minThrottledBytesPerSecond)
	}
	t.chargedBytes, t.sampledAt, t.idleTime = 0, now, idleTime
}

// chargeBytes returns the time that size bytes take at the present rate.
func (t *throttle) chargeBytes(size int) time.Duration {
	t.chargedBytes += float64(size)
	if t.bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(size) / t.bytesPerSecond * float64(time.Second))
}
