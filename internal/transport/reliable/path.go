package reliable

import (
	"math"
	"time"
)

const (
	// maxRandomLoss is the most loss that is answered with parity. More is
	// treated as congestion, which parity would worsen.
	maxRandomLoss = 0.3
	// maxRoundTrip discards the part of a sample that a paused process added.
	maxRoundTrip             = 2 * time.Second
	maxRetransmissionTimeout = time.Second
	// minReorderWindow can be generous because parity hides most losses.
	minReorderWindow = 25 * time.Millisecond
	// minLossSampleCount is how many packets make a loss measurement.
	minLossSampleCount = 32
)

// Path holds the measurements of the way to one peer.
type Path struct {
	// RoundTrip is smoothed as in RFC 6298. The owner may set a first guess.
	RoundTrip time.Duration
	// The peer reported that it missed LostCount of SampleCount recent packets.
	LostCount, SampleCount uint16
	// HasLargeMTU is set while the path carries packets of 1,500 bytes.
	HasLargeMTU bool
	// MaxBackgroundRate is the bytes per second that the peer accepts as background traffic, or zero for any.
	MaxBackgroundRate float64
	// MinBackgroundRate is the bytes per second that the peer needs, whatever the congestion.
	MinBackgroundRate float64

	latest, least, deviation time.Duration
	isMeasured               bool
}

// AddRoundTrip records one measurement.
func (p *Path) AddRoundTrip(sample time.Duration) {
	p.latest = min(max(sample, 0), maxRoundTrip)
	if !p.isMeasured {
		p.RoundTrip, p.least, p.deviation, p.isMeasured = p.latest, p.latest, p.latest/8, true
	}
	p.least = min(p.least, p.latest)
	p.deviation += ((p.RoundTrip - p.latest).Abs() - p.deviation) / 4
	p.RoundTrip += (p.latest - p.RoundTrip) / 8
}

// Loss returns the measured fraction of lost packets, or 5% before there is a
// measurement.
func (p *Path) Loss() float64 {
	if p.SampleCount < minLossSampleCount {
		return 0.05
	}
	return min(float64(p.LostCount)/float64(p.SampleCount), 1)
}

func (p *Path) getMaxShardSize() int {
	if p.HasLargeMTU {
		return largeShardSize
	}
	return baseShardSize
}

// getLossBound returns a pessimistic estimate: 20% without samples, converging
// on the measured loss from above.
func (p *Path) getLossBound() float64 {
	lost := float64(p.LostCount)
	return min((lost+math.Sqrt(lost)+3)/(float64(p.SampleCount)+15), maxRandomLoss)
}

// getLossDelay returns the age at which a packet counts as lost, not reordered,
// once a later one is acknowledged.
func (p *Path) getLossDelay() time.Duration {
	return min(max(p.RoundTrip, p.latest)+max(minReorderWindow, 4*p.deviation), maxRetransmissionTimeout)
}

// getRetransmissionTimeout backs off only to a quarter of the maximum, so that
// traffic resumes soon after a short partition.
func (p *Path) getRetransmissionTimeout(timeoutCount int) time.Duration {
	timeout := p.getLossDelay() + maxAckDelay
	return min(max(timeout, min(timeout<<min(timeoutCount, 4), maxRetransmissionTimeout/4)), maxRetransmissionTimeout)
}
