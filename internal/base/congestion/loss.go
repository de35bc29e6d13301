package congestion

import (
	"syscall"
	"time"
)

const (
	// lossSampleInterval spares most writes a system call.
	lossSampleInterval = 20 * time.Millisecond
	// A backlog is put down to loss once it has lasted minLossDuration and a round trip, and has met a retransmission.
	minLossDuration = 200 * time.Millisecond
	// maxJitter is what a round trip may exceed twice the shortest by, without being taken for a queue.
	maxJitter = 20 * time.Millisecond
	// maxSmallWindowSize is what a connection carries in a round trip at about 0.3% loss.
	maxSmallWindowSize = 32 << 10
)

// LossDetector finds out whether lost packets may limit the rate of a connection, and measures that rate.
//
// A slow reader causes a backlog without retransmissions, and a narrow link with a deep queue lengthens the round trip.
// A narrow link with a short queue looks like random loss. Only the goodput of further connections tells those apart.
type LossDetector struct {
	socket    syscall.RawConn
	sampledAt time.Time
	// backlogSince is zero while there is no backlog. startState is the state at that time.
	backlogSince time.Time
	startState   socketState
}

// NewLossDetector returns a LossDetector, which is not safe for concurrent use.
func NewLossDetector(socket syscall.RawConn) *LossDetector { return &LossDetector{socket: socket} }

// IsLossBound is to be called before each write. It also returns the connection's round trip, and with isBound
// its goodput during the backlog.
func (d *LossDetector) IsLossBound() (roundTrip time.Duration, bytesPerSecond float64, isBound bool) {
	now := time.Now()
	if now.Sub(d.sampledAt) < lossSampleInterval {
		return 0, 0, false
	}
	var state socketState
	_ = d.socket.Control(func(descriptor uintptr) { state = readState(descriptor) }) // The next write fails then.
	bytesPerSecond, isBound = d.addSample(now, state)
	return state.minRoundTrip, bytesPerSecond, isBound
}

func (d *LossDetector) addSample(now time.Time, state socketState) (bytesPerSecond float64, isBound bool) {
	d.sampledAt = now
	if state.unsentSize == 0 {
		d.backlogSince = time.Time{}
		return 0, false
	} else if d.backlogSince.IsZero() {
		d.backlogSince, d.startState = now, state
	}
	elapsed := now.Sub(d.backlogSince)
	hasBacklog := state.unsentSize >= minBacklogSize && elapsed >= max(minLossDuration, state.roundTrip)
	hasQueue := state.roundTrip > 2*state.minRoundTrip+maxJitter
	if !hasBacklog || hasQueue || state.retransmissionCount == d.startState.retransmissionCount {
		return 0, false
	}
	d.backlogSince = time.Time{} // The next result is of a new period.
	// Acknowledged bytes stall at a lost packet, and Linux before 4.18 does not count delivered packets.
	size := max(state.acknowledgedSize-d.startState.acknowledgedSize,
		uint64(state.deliveredCount-d.startState.deliveredCount)*uint64(state.packetSize))
	bytesPerSecond = float64(size) / elapsed.Seconds()
	// Delayed acknowledgements lengthen the round trip of a small window only.
	if bytesPerSecond*state.roundTrip.Seconds() > maxSmallWindowSize && state.roundTrip > state.minRoundTrip+maxJitter {
		return 0, false
	}
	return bytesPerSecond, true
}
