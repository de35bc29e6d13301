package gossip

import "time"

const (
	// standingDelayInterval covers a round trip, and the time in which a pace without gain then shortens a queue.
	standingDelayInterval = 600 * time.Millisecond
	// Shards that arrive at more than minDrainRatio times the pace have waited in a queue.
	minDrainRatio = 1.1
)

// standingDelayDetector finds a queueing delay that paced pulls do not cause, such as that
// of a longer route or of other traffic. It would keep the pace from ever rising.
type standingDelayDetector struct {
	// The pace has had no gain since startedAt, when the delay was initialDelay. It has been at least minDelay since.
	startedAt, initialDelay, minDelay time.Duration
}

// addSample runs once in each maintenance interval of a suspension. isDraining says that shards
// arrive faster than the pace. It returns the delay that has outlasted standingDelayInterval, or 0.
func (d *standingDelayDetector) addSample(now, delay time.Duration, isDraining bool) (standingDelay time.Duration) {
	d.minDelay = min(d.minDelay, delay)
	if !isDraining && d.minDelay > maxPullQueueDelay && delay > d.initialDelay-maxPullQueueDelay {
		if now-d.startedAt < standingDelayInterval {
			return 0
		}
		standingDelay = d.minDelay
	}
	*d = standingDelayDetector{startedAt: now, initialDelay: delay - standingDelay, minDelay: delay - standingDelay}
	return standingDelay
}

// addPathDelay counts delay as part of every path, and no longer as a queue. The next
// shorter round trip to a neighbor undoes that.
func (e *environment) addPathDelay(delay time.Duration) {
	for _, n := range e.neighbors.all {
		n.minRoundTrip = min(n.minRoundTrip+delay, maxSteadyRoundTrip)
	}
	e.inbound.queueingDelay -= delay
	for i, recent := range e.inbound.recentDelays {
		e.inbound.recentDelays[i] = max(recent-delay, 0)
	}
}
