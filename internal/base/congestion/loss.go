package congestion

import (
	"syscall"
	"time"
)

const (
	// lossSampleInterval spares most writes a system call.
	lossSampleInterval = 20 * time.Millisecond
	// A backlog is put down to loss once it has lasted minLossDuration, and has met a retransmission.
	minLossDuration = 200 * time.Millisecond
	// maxJitter is what a round trip may exceed twice the shortest by, without being taken for a queue.
	maxJitter = 20 * time.Millisecond
)

// LossDetector finds out whether lost packets, and not the link or the reader, limit the rate of a connection.
//
// A slow reader causes a backlog without retransmissions. A narrow link causes both, but its queue lengthens the round
// trip. Further connections would help neither.
type LossDetector struct {
	socket    syscall.RawConn
	sampledAt time.Time
	// backlogSince is zero while there is no backlog. startLossCount is the count of retransmissions at that time.
	backlogSince   time.Time
	startLossCount int
}

// NewLossDetector returns a LossDetector, which is not safe for concurrent use.
func NewLossDetector(socket syscall.RawConn) *LossDetector { return &LossDetector{socket: socket} }

// IsLossBound is to be called before each write. It also returns the connection's round trip.
func (d *LossDetector) IsLossBound() (roundTrip time.Duration, isBound bool) {
	now := time.Now()
	if now.Sub(d.sampledAt) < lossSampleInterval {
		return 0, false
	}
	var state socketState
	_ = d.socket.Control(func(descriptor uintptr) { state = readState(descriptor) }) // The next write fails then.
	return state.minRoundTrip, d.addSample(now, state)
}

func (d *LossDetector) addSample(now time.Time, state socketState) (isBound bool) {
	d.sampledAt = now
	if state.unsentSize == 0 {
		d.backlogSince = time.Time{}
		return false
	} else if d.backlogSince.IsZero() {
		d.backlogSince, d.startLossCount = now, state.retransmissionCount
	}
	hasBacklog := state.unsentSize >= minBacklogSize && now.Sub(d.backlogSince) >= minLossDuration
	hasQueue := state.roundTrip > 2*state.minRoundTrip+maxJitter
	return hasBacklog && !hasQueue && state.retransmissionCount > d.startLossCount
}
