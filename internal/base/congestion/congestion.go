// Package congestion tunes the kernel's congestion control for a TCP stream that carries a bursty log over a lossy
// path. It does nothing outside Linux, or for a socket that is not TCP.
package congestion

import (
	"context"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

const (
	// sampleInterval is how long a burst can wait behind a wrong estimate.
	sampleInterval = 100 * time.Millisecond
	// minBacklogSize exceeds an ordinary block, and is below what a listener lets a writer queue in the kernel.
	minBacklogSize = 16 << 10
	// firstRestartGap is the number of samples between the first two restarts of one backlog.
	firstRestartGap = 4
)

// socketState is what the kernel reports of a connection. It is zero if the kernel does not say.
type socketState struct {
	minRoundTrip, roundTrip         time.Duration
	unsentSize, retransmissionCount int
	// acknowledgedSize and deliveredCount are totals. The latter has selectively acknowledged packets too.
	acknowledgedSize           uint64
	deliveredCount, packetSize uint32
}

// SelectBBR asks for BBR, and returns the shortest round trip so far, or 0. The default algorithm takes each loss for
// congestion, and so carries under 0.4 MB/s at 5% loss and 20 ms: less than the log. It stays in place, and hasBBR is
// false, if the kernel lacks BBR or net.ipv4.tcp_allowed_congestion_control does.
func SelectBBR(socket syscall.RawConn) (minRoundTrip time.Duration, hasBBR bool) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only for a closed connection.
		hasBBR, minRoundTrip = selectAlgorithm(descriptor, "bbr"), readState(descriptor).minRoundTrip
	})
	return minRoundTrip, hasBBR
}

// RestartOnBacklog makes BBR measure the path again whenever a backlog forms at socket, until ctx ends.
//
// BBR paces by the highest rate that it has seen in the last ten round trips. It should ignore the time in which
// the sender had little to send, but does not while a packet awaits its retransmission. So on a lossy path its
// estimate falls to the rate between two bursts, and the next burst raises it by only a quarter in eight round
// trips: a follower then falls seconds behind on a link with capacity to spare. A new instance of the algorithm
// doubles its rate in each round trip. journal/lossy-follower-stream.md has the measurements.
func RestartOnBacklog(ctx context.Context, socket syscall.RawConn) {
	var schedule restartSchedule
	for syncutil.Sleep(ctx, sampleInterval) {
		_ = socket.Control(func(descriptor uintptr) { // It fails only for a closed connection.
			// The kernel ignores the selection of the current algorithm. Reno is always built in and allowed.
			if schedule.isDue(readState(descriptor).unsentSize) && selectAlgorithm(descriptor, "reno") {
				selectAlgorithm(descriptor, "bbr")
			}
		})
	}
}

// restartSchedule doubles the time between the restarts of one backlog. If the link really is too narrow, each
// restart only fills its queue for a few round trips.
type restartSchedule struct {
	// gap is the number of samples between the last restart and the next, of which remaining are still to come.
	gap, remaining int
}

// isDue takes the next sample.
func (s *restartSchedule) isDue(unsentSize int) bool {
	s.remaining = max(s.remaining-1, 0)
	if unsentSize == 0 {
		s.gap, s.remaining = 0, min(s.remaining, firstRestartGap)
	}
	if unsentSize < minBacklogSize || s.remaining > 0 {
		return false
	}
	s.gap = max(2*s.gap, firstRestartGap)
	s.remaining = s.gap
	return true
}
