package catchup

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

func TestSourceLeavesIdleCPU(t *testing.T) {
	const responseSize, step, duration = 100_000, time.Millisecond, 5 * time.Minute
	tests := map[string]struct {
		spareCores, bytesPerCoreSecond float64
		minRate, maxRate               float64
	}{
		"idle host":                   {3, 100e6, 21e6, 22e6},
		"one core, expensive packets": {0.6, 14e6, 2e6, (0.6 - minIdleCores) * 14e6},
		"saturated by other programs": {0, 100e6, 1e6, 1.3e6},
	}
	for name, test := range tests {
		source, idleTime := newAdmission(peer.Replica, 25e6), time.Second
		var sendTimes []time.Duration
		var sentBytes, pendingWork float64
		for now := time.Duration(0); now < duration; now += step {
			source.throttle.updateRate(now, idleTime)
			if _, admitted := source.AdmitTransfer(now, "receiver"); admitted {
				sendTimes = append(sendTimes, now+source.PaceTransfer(now, responseSize))
			}
			for ; len(sendTimes) > 0 && sendTimes[0] <= now; sendTimes = sendTimes[1:] {
				sentBytes, pendingWork = sentBytes+responseSize, pendingWork+responseSize/test.bytesPerCoreSecond
				source.ReleaseTransfer()
			}
			spare := test.spareCores * step.Seconds()
			idleTime += time.Duration(max(0, spare-pendingWork) * float64(time.Second))
			pendingWork = max(0, pendingWork-spare)
		}
		if rate := sentBytes / duration.Seconds(); rate < test.minRate || rate > test.maxRate {
			t.Errorf("%s: served %.0f bytes/s, expected %.0f to %.0f", name, rate, test.minRate, test.maxRate)
		}
	}
}

func TestIdleSourceStartsAtTheLeastRate(t *testing.T) {
	const responseSize = 100_000
	source := newAdmission(peer.Replica, 25e6)
	admitResponses := func(now time.Duration) (size int) {
		source.throttle.updateRate(now, 3*now)
		for {
			if _, admitted := source.AdmitTransfer(now, "receiver"); !admitted {
				return size
			}
			source.PaceTransfer(now, responseSize)
			source.ReleaseTransfer()
			size += responseSize
		}
	}
	maxInitialSize := int(minThrottledBytesPerSecond*maxPacingDelay.Seconds()) + responseSize
	for _, start := range []time.Duration{time.Minute, 2 * time.Minute} {
		if size := admitResponses(start); size > maxInitialSize {
			t.Errorf("admitted %d bytes at %v, expected at most %d", size, start, maxInitialSize)
		}
		lastSize := 0
		for now := start; now < start+5*time.Second; now += throttleInterval {
			lastSize = admitResponses(now)
		}
		if rate := float64(lastSize) / throttleInterval.Seconds(); rate < 20e6 {
			t.Errorf("served %.0f bytes/s 5 s after %v, expected the full rate", rate, start)
		}
	}
}
