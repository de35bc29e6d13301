package receiver

import "time"

const (
	// maxLiveLag is how long a block that a source has may take to arrive by gossip before the
	// download yields. Gossip abandons a gap that lasts a few times as long.
	maxLiveLag = time.Second
	// timelyLiveLag ends a pause. More means that gossip still needs the link for its repairs.
	timelyLiveLag = maxLiveLag / 4
	// A link that delivers wideLinkFactor times the live log can carry gossip's copy of it, and
	// a download that replaces that copy twice over. Lag there has another cause, such as a busy core.
	wideLinkFactor = 4
	// pausedBytesPerSecond asks a source for the least rate that it supports.
	pausedBytesPerSecond = 1
)

// linkGuard gives the live log a narrow link first. The transport yields to queueing delay by itself,
// but not with more sources than the link has room for, nor to a queue that is older than the
// transfer. So when the live log falls behind the sources, the download pauses until the
// queue has drained. That needs no clock but this node's, and leaves no limit behind.
type linkGuard struct {
	// A source had expectedSequence at expectedAt, when this node had received receivedBytes.
	expectedSequence, receivedBytes uint64
	expectedAt                      time.Duration
	hasMeasured                     bool
	// pausedUntil bounds the wait for expectedSequence. It is zero unless the download yields.
	pausedUntil time.Duration
	// The next pause is no earlier than nextPauseAt. pauseInterval doubles after each pause that did not
	// help, so a download also ends if the lag has another cause, or a source misreports its head.
	nextPauseAt, pauseInterval time.Duration
}

func (g *linkGuard) isPaused() bool { return g.pausedUntil > 0 }

// getRateLimit returns Request.MaxBytesPerSecond.
func (g *linkGuard) getRateLimit() uint64 {
	if g.isPaused() {
		return pausedBytesPerSecond
	}
	return 0
}

// recordSourceHead starts a measurement, unless one is running. Transfers wait for the first: one
// that starts while gossip's repairs fill the link mistakes their queue for the path's delay. A node that
// has just started waits no longer than it has run, since its gap says nothing about its link.
func (g *linkGuard) recordSourceHead(now time.Duration, sourceSequence uint64, local *LocalState) {
	if !g.hasMeasured {
		g.hasMeasured, g.pausedUntil = true, now+min(now, rateHorizon)
	}
	if g.expectedSequence == 0 {
		g.expectedSequence, g.expectedAt, g.receivedBytes = sourceSequence, now, local.ReceivedBytes
	}
}

// getArrivalRate returns the bytes per second that have arrived during the measurement.
func (g *linkGuard) getArrivalRate(now time.Duration, local *LocalState) float64 {
	return float64(local.ReceivedBytes-g.receivedBytes) / (now - g.expectedAt).Seconds()
}

// checkLiveLog starts or ends a pause, and reports whether it did.
func (g *linkGuard) checkLiveLog(now time.Duration, local *LocalState, isGossipPaused bool) (hasChanged bool) {
	wasPaused, hasArrived := g.isPaused(), local.Log.GetLast().Last >= g.expectedSequence
	switch {
	case local.IsSpoolFull || isGossipPaused,
		hasArrived && g.expectedSequence > 0 && (!wasPaused || now-g.expectedAt <= timelyLiveLag):
		g.expectedSequence, g.pausedUntil, g.pauseInterval = 0, 0, 0
	case wasPaused && now >= g.pausedUntil:
		g.pauseInterval = max(2*g.pauseInterval, maxLiveLag)
		g.expectedSequence, g.pausedUntil, g.nextPauseAt = 0, 0, now+g.pauseInterval
	case hasArrived:
		g.expectedSequence = 0
	case !wasPaused && now >= max(g.expectedAt+maxLiveLag, g.nextPauseAt) &&
		(local.LiveBytesPerSecond == 0 || g.getArrivalRate(now, local) < wideLinkFactor*local.LiveBytesPerSecond):
		g.pausedUntil = now + rateHorizon
	}
	return wasPaused != g.isPaused()
}

// yieldToLiveLog applies the start or end of a pause to the windows and the running transfers.
func (c *Core) yieldToLiveLog(now time.Duration) {
	guard, windows := &c.attempt.guard, &c.attempt.windows
	if !guard.checkLiveLog(now, &c.local, c.IsGossipPaused()) {
		return
	}
	if guard.isPaused() {
		windows.resetSizes()
		for len(c.transfers) > 1 {
			newestID := c.transfers[len(c.transfers)-1].id
			c.cancelTransfers(func(running transfer) bool { return running.id == newestID })
		}
	}
	for _, running := range c.transfers {
		running.source.nextPollAt = now // A poll carries the new rate.
	}
}
