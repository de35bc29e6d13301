package prefetch

import (
	"slices"
	"time"
)

const (
	// The window bounds the bytes that are requested and have not arrived. It grows by twice what arrives,
	// and halves with each sign of overload. Its initial size covers the first round trips around the globe.
	minWindowSize, initialWindowSize, maxWindowSize = 256 << 10, 4 << 20, 16 << 20
	// The sources together send at most linkShare of the node's link. Delay would stop them only after a round
	// trip, in which the log waits in the same queue. One source may always use minSourceShare of that: the
	// announcements pace a node with many sources, and each attachment should still arrive soon.
	linkShare, minSourceShare = 0.75, 0.25
	// The sources start at a window in windowDuration.
	windowDuration = 200 * time.Millisecond
	// The rate of arrivals is the highest of the last periodCount periods.
	periodDuration, periodCount = 250 * time.Millisecond, 4
)

// Rates tells a source how fast to send, in bytes per second.
type Rates struct {
	// Initial skips the transport's search for the rate. It still yields to congestion, down to Minimum.
	Initial, Minimum, Maximum uint64
}

// pace decides how much the node requests, and how fast its sources send together.
type pace struct {
	linkBytesPerSecond int64
	windowSize         int
	// arrivedSizes holds the bytes that have arrived in each period up to lastPeriod, at its number mod periodCount.
	arrivedSizes [periodCount]int
	lastPeriod   time.Duration
}

func (p *pace) advancePeriod(now time.Duration) {
	period := now / periodDuration
	for p.lastPeriod = max(p.lastPeriod, period-periodCount); p.lastPeriod < period; {
		p.lastPeriod++
		p.arrivedSizes[p.lastPeriod%periodCount] = 0
	}
}

func (p *pace) recordArrival(now time.Duration, size int) {
	p.advancePeriod(now)
	p.arrivedSizes[p.lastPeriod%periodCount] += size
	p.windowSize = min(p.windowSize+2*size, maxWindowSize)
}

func (p *pace) recordOverload() {
	p.windowSize, p.arrivedSizes = max(p.windowSize/2, minWindowSize), [periodCount]int{}
}

// getRates returns the Rates of a source that serves the given share of the attachments.
//
// A busy host delays packets just as a full link does, and the transport would then slow down for seconds. So the
// minimum is what has just arrived beside the log. It cannot fill the link: the source also spends it on headers
// and on lost packets, so a rate that only the minimum sustains falls by a tenth each second.
func (p *pace) getRates(now time.Duration, share float64) Rates {
	p.advancePeriod(now)
	maximum := linkShare * float64(p.linkBytesPerSecond)
	initial := min(maximum, float64(p.windowSize)/windowDuration.Seconds())
	arrived := float64(slices.Max(p.arrivedSizes[:])) / periodDuration.Seconds()
	return Rates{
		Initial: uint64(share * initial), Minimum: uint64(share * min(arrived, initial)),
		Maximum: uint64(max(share, minSourceShare) * maximum),
	}
}
