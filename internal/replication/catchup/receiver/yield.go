package receiver

import (
	"cmp"
	"math"
	"time"
)

const (
	// maxLiveLag is how long a block that a source has may take to arrive by gossip before the
	// download yields. Gossip abandons a gap that lasts a few times as long.
	maxLiveLag = time.Second
	// liveOverhead is the least that gossip receives for a byte of log.
	liveOverhead = 1.2
	// A download has at least minLinkShare of the link, and pausedLinkShare while it yields.
	minLinkShare, pausedLinkShare = 1.0 / 8, 1.0 / 32
	// yieldFactor lowers the link's rate if the live log lags again.
	yieldFactor = 0.9
	// minLinkRate keeps a moment without any packet from stopping the download.
	minLinkRate = 256 << 10
	// linkGrowth is the most by which the spare rate recovers in a second of transfer.
	linkGrowth = 0.25
)

// linkGuard gives the live log this node's link first. It estimates the link's rate, and
// leaves the download what the live log does not need. The estimate starts at the configured
// rate. When the live log falls behind the sources, the link or the CPU is full, so the
// estimate drops to the rate at which bytes are arriving. That needs no clock but this node's.
type linkGuard struct {
	// linkBytesPerSecond is at most configuredBytesPerSecond. Both may be infinite.
	linkBytesPerSecond, configuredBytesPerSecond float64

	// A source had expectedSequence at expectedAt, when this node had received receivedBytes.
	expectedSequence, receivedBytes uint64
	expectedAt                      time.Duration
	hasMeasured                     bool
	// pausedUntil bounds the wait for expectedSequence. It is zero unless the download yields.
	pausedUntil time.Duration
	// The next yield is no earlier than nextYieldAt. yieldInterval doubles each time, so a
	// download also ends if the lag has another cause, or a source misreports its head.
	nextYieldAt, yieldInterval time.Duration
}

func newLinkGuard(configuredBytesPerSecond float64) linkGuard {
	rate := cmp.Or(configuredBytesPerSecond, math.Inf(1))
	return linkGuard{linkBytesPerSecond: rate, configuredBytesPerSecond: rate}
}

func (g *linkGuard) isPaused() bool { return g.pausedUntil > 0 }

// getSpareRate returns the bytes per second for the download while it is not paused.
func (g *linkGuard) getSpareRate(local *LocalState) float64 {
	return max(g.linkBytesPerSecond-liveOverhead*local.LiveBytesPerSecond, minLinkShare*g.linkBytesPerSecond)
}

// getWindowLimit returns the most bytes that may be pending.
func (g *linkGuard) getWindowLimit(local *LocalState) float64 {
	return min(g.getSpareRate(local)*linkWindow.Seconds(), maxWindowSize)
}

// getSourceRateLimit returns Request.MaxBytesPerSecond for one of sourceCount sources. A link that
// carries the largest window needs none: it has room for each new transfer's first burst.
func (g *linkGuard) getSourceRateLimit(local *LocalState, sourceCount int) uint64 {
	rate := g.getSpareRate(local)
	if g.getWindowLimit(local) == maxWindowSize {
		return 0
	}
	if g.isPaused() {
		rate = pausedLinkShare * g.linkBytesPerSecond
	}
	return uint64(rate)/uint64(max(sourceCount, 1)) + 1
}

// recordSourceHead starts a measurement, unless one is running. Transfers wait for the first: one
// that starts while gossip's repairs fill the link mistakes their queue for the path's delay.
func (g *linkGuard) recordSourceHead(now time.Duration, sourceSequence uint64, local *LocalState) {
	if !g.hasMeasured {
		g.hasMeasured, g.pausedUntil = true, now+rateHorizon
	}
	if local.Log.GetLast().Last >= g.expectedSequence {
		g.expectedSequence, g.expectedAt, g.receivedBytes = sourceSequence, now, local.ReceivedBytes
	}
}

// recordDelivery raises the estimate, the more slowly the less of the link is spare.
func (g *linkGuard) recordDelivery(size uint64, local *LocalState) {
	if g.linkBytesPerSecond < g.configuredBytesPerSecond {
		growth := linkGrowth * float64(size) * g.getSpareRate(local) / g.linkBytesPerSecond
		g.linkBytesPerSecond = min(g.linkBytesPerSecond+growth, g.configuredBytesPerSecond)
	}
}

// checkLiveLog starts or ends a pause, and reports whether the limits have changed.
func (g *linkGuard) checkLiveLog(now time.Duration, local *LocalState, isTransferring bool) (hasChanged bool) {
	wasPaused, lag := g.isPaused(), now-g.expectedAt
	switch {
	case local.Log.GetLast().Last >= g.expectedSequence || local.IsSpoolFull || wasPaused && now >= g.pausedUntil:
		g.expectedSequence, g.pausedUntil = 0, 0
	case !wasPaused && isTransferring && lag >= maxLiveLag && now >= g.nextYieldAt:
		arrivalRate := float64(local.ReceivedBytes-g.receivedBytes) / lag.Seconds()
		g.linkBytesPerSecond = max(min(arrivalRate, yieldFactor*g.linkBytesPerSecond), local.LiveBytesPerSecond,
			minLinkRate)
		g.yieldInterval = max(2*g.yieldInterval, maxLiveLag)
		g.pausedUntil, g.nextYieldAt = now+rateHorizon, now+rateHorizon+g.yieldInterval
	}
	return wasPaused != g.isPaused()
}

// yieldToLiveLog applies the linkGuard's limits to the running transfers.
func (c *Core) yieldToLiveLog(now time.Duration) {
	guard := &c.attempt.guard
	if !guard.checkLiveLog(now, &c.local, len(c.transfers) > 0) {
		return
	}
	for guard.isPaused() && len(c.transfers) > 1 &&
		c.attempt.windows.getPendingBytes() > guard.getWindowLimit(&c.local) {
		newestID := c.transfers[len(c.transfers)-1].id
		c.cancelTransfers(func(running transfer) bool { return running.id == newestID })
	}
	for _, running := range c.transfers {
		running.source.nextPollAt = now // A poll carries the new rate.
	}
}

// getRateLimit returns Request.MaxBytesPerSecond for a source.
func (c *Core) getRateLimit(limited *source) uint64 {
	sending := c.sources.selectSlots(func(s *source) bool { return s.flow.pendingCount > 0 })
	return c.attempt.guard.getSourceRateLimit(&c.local, (sending | limited.slot).count())
}
