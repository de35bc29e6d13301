package receiver

import (
	"time"

	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

const (
	// Gossip takes at least 1.2 times the log. A link with a quarter to spare therefore carries these
	// multiples of the log as responses, beside gossip and without it.
	minRateBesideGossip, minRateWithoutGossip = 0.28, 1.4
	// minSpareBytesPerSecond closes a gap beside an idle log. A link that carries the rated load has it.
	minSpareBytesPerSecond = 128 << 10
	// The rate is at most maxArrivalGain times what arrived in the last arrivalInterval, so that it
	// does not flood a link that is narrower still.
	maxArrivalGain, arrivalInterval = 1.5, time.Second
	// A source is told at once when its part of the rate has changed by minRateChange.
	minRateChange = 0.2
)

// arrivalMeter measures all that this node receives from its peers.
type arrivalMeter struct {
	sampledAt      time.Duration
	sampledBytes   uint64
	bytesPerSecond float64
}

func (m *arrivalMeter) addSample(now time.Duration, receivedBytes uint64) {
	if elapsed := now - m.sampledAt; elapsed >= arrivalInterval {
		*m = arrivalMeter{now, receivedBytes, float64(receivedBytes-m.sampledBytes) / elapsed.Seconds()}
	}
}

// getMinRate returns Request.MinBytesPerSecond. Responses yield to any queue, also to that of TCP or of gossip's
// own bursts, so without this rate a gap could grow for good. The sources that are sending share it.
func (c *Core) getMinRate() uint64 {
	if !c.isBehind() || c.attempt.guard.isPaused() {
		return 0 // The live log is in use, or needs the link.
	}
	liveRate := c.local.LiveBytesPerSecond
	rate := max(minRateBesideGossip*liveRate, minSpareBytesPerSecond)
	if c.IsGossipPaused() {
		rate = max(minRateWithoutGossip*liveRate, liveRate+minSpareBytesPerSecond)
	}
	senderCount := c.sources.selectSlots(func(s *source) bool { return s.flow.pendingCount > 0 }).count()
	return uint64(min(rate, maxArrivalGain*c.attempt.arrivals.bytesPerSecond)) / uint64(max(senderCount, 1))
}

// isLinkCongested reports whether the link delivers less than the least rate that a source is asked for. A running
// transfer then overflows its queue, so a poll may time out although the source is sending.
func (c *Core) isLinkCongested() bool {
	return c.attempt.arrivals.bytesPerSecond < minSpareBytesPerSecond
}

// isLinkWide reports whether so much arrives that neither the minimum rate nor the live log needs attention.
func (c *Core) isLinkWide() bool {
	return c.attempt.arrivals.bytesPerSecond > wideLinkFactor*max(c.local.LiveBytesPerSecond, minSpareBytesPerSecond)
}

// hasOutdatedMinRate reports whether s is sending, and was last told a rate far from that of request.
func (s *source) hasOutdatedMinRate(request *protocol.Request) bool {
	told, current := s.offerRequest.MinBytesPerSecond, request.MinBytesPerSecond
	return s.flow.pendingCount > 0 && float64(min(told, current)) < (1-minRateChange)*float64(max(told, current))
}
