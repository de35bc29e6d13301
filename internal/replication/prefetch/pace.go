package prefetch

import (
	"slices"
	"time"
)

const (
	// The window bounds the bytes that are requested and have not arrived. It grows by twice what arrives,
	// and halves with each sign of overload. Its initial size covers the first round trips around the globe.
	minWindowSize, initialWindowSize, maxWindowSize = 256 << 10, 4 << 20, 16 << 20
	// On a host that is short of CPU, every requested byte may wait in the same socket as the log. So the window there
	// starts small, and follows the log's delay, down to about two attachments: it grows by busyGrowthShare of
	// what arrives while blocks are timely, and shrinks by busyDecreaseFactor in each busyPeriod without such a block.
	minBusyWindowSize, busyGrowthShare, busyDecreaseFactor = 64 << 10, 0.25, 0.6
	busyPeriod                                             = 200 * time.Millisecond
	// Each source of such a host may send an attachment in 100 ms, if the window allows that rate.
	minBusySourceRate = 480 << 10
	// After recoveryDuration without a decrease, it grows by all that arrives.
	recoveryDuration = 2 * time.Second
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
	// isBusy is Environment.IsShortOfCPU. isLimited is set if the window has held back a request.
	isBusy, hasBeenBusy, isLimited bool
	// timelyAt is when the last timely block was applied, and isTimely is set if no other has followed.
	isTimely bool
	timelyAt time.Duration
	// The window grows slowly until cautiousUntil, which is recoveryDuration after decreasedAt.
	decreasedAt, cautiousUntil time.Duration
	// arrivedSizes holds the bytes that have arrived in each period up to lastPeriod, at its number mod periodCount.
	arrivedSizes          [periodCount]int
	lastPeriod, arrivedAt time.Duration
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
	p.arrivedAt = now
	growth := 2 * size
	switch {
	case !p.isBusy:
	case !p.isLimited || !p.isTimely:
		growth = 0
	case now < p.cautiousUntil:
		growth = int(busyGrowthShare * float64(size))
	default:
		growth = size
	}
	p.windowSize = min(p.windowSize+growth, maxWindowSize)
}

// startPrefetch forgets the window of a busy host, whose CPU may since have become idle, or busier.
func (p *pace) startPrefetch(now time.Duration) {
	if p.recordBlock(now, true); p.hasBeenBusy {
		p.windowSize, p.isBusy, p.hasBeenBusy = initialWindowSize, false, false
	}
}

// recordBlock takes whether a block was applied within targetLogDelay of the usual.
func (p *pace) recordBlock(now time.Duration, isTimely bool) {
	if p.isTimely = isTimely; isTimely {
		p.timelyAt = now
	}
}

// followLog returns the window. requestedSize is the size of the running requests.
func (p *pace) followLog(now time.Duration, isBusy bool, requestedSize int) int {
	if isBusy && !p.isBusy {
		p.windowSize, p.hasBeenBusy = min(p.windowSize, max(requestedSize, 2*minBusyWindowSize)), true
	}
	if p.isBusy = isBusy; isBusy && now-max(p.timelyAt, p.decreasedAt) >= busyPeriod {
		p.windowSize = max(int(busyDecreaseFactor*float64(p.windowSize)), minBusyWindowSize)
		p.decreasedAt, p.cautiousUntil = now, now+recoveryDuration
	}
	return p.windowSize
}

func (p *pace) recordOverload(now time.Duration) {
	p.windowSize, p.arrivedSizes = max(p.windowSize/2, min(p.windowSize, minWindowSize)), [periodCount]int{}
	p.cautiousUntil = now + recoveryDuration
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
	minimum := share * min(arrived, initial)
	if p.isBusy { // The window bounds its queue, and a source that slowed down too would leave the host idle.
		minimum = max(share*initial, min(initial, minBusySourceRate))
	}
	return Rates{
		Initial: uint64(share * initial), Minimum: uint64(minimum),
		Maximum: uint64(max(share, minSourceShare) * maximum),
	}
}
