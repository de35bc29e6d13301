package gossip

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// entryCount is how many replicas of a region subscribe outside it: those
	// with fewer than entryCount healthy predecessors.
	entryCount = 3
	// entryTimeout is how long a replica searches for untried predecessors before
	// it becomes an entry.
	entryTimeout = 800 * time.Millisecond
	// unhealthyLateness is the lateness at which a predecessor no longer counts.
	unhealthyLateness = 40 * time.Millisecond

	// A working parent is replaced at most once in replacementInterval, and only
	// for a gain above replacementMargin.
	replacementInterval = 200 * time.Millisecond
	replacementMargin   = 5 * time.Millisecond
	// A change upstream, such as a new leader, reaches the summaries of one tier
	// within settlingTime. Until then only a gain above urgentGain is real.
	settlingTime = 600 * time.Millisecond
	urgentGain   = 100 * time.Millisecond
)

// stripeSource is who pushes one stripe. A replacement is grafted before the
// parent is pruned. Either may be nil.
type stripeSource struct{ parent, pending *neighbor }

// upstream is a node's position in the overlay.
type upstream struct {
	stripes [stripeCount]stripeSource
	// delay and detourCount are the values for the summary.
	delay       time.Duration
	detourCount uint8
	// medianArrival is the predicted arrival of the stripe that completes a block.
	medianArrival time.Duration

	isEntry bool
	// coveredAt is when the node last had entryCount healthy predecessors.
	coveredAt time.Duration
	// needsPredecessors is set while that knowledge is missing or about to expire.
	needsPredecessors bool
	replacementAt     time.Duration

	// lagMark was the head at lagMarkAt. Every parent should push it soon after.
	lagMark   block.Position
	lagMarkAt time.Duration
}

// getStripes returns the stripes that n pushes or has been asked to push.
func (u *upstream) getStripes(n *neighbor) (stripes stripeSet) {
	for stripe, source := range u.stripes {
		if source.parent == n || source.pending == n {
			stripes |= 1 << stripe
		}
	}
	return stripes
}

func (u *upstream) hasUnassignedStripe() bool { return slices.Contains(u.stripes[:], stripeSource{}) }

func (c *Core) needsParents() bool { return !c.config.DisablePush && !c.voter.isSource }

// isCritical reports whether a repair at this node is costly. That holds for an
// entry that has few local peers to repair from, or whose children relay further.
func (c *Core) isCritical() bool {
	return c.upstream.isEntry && (len(c.candidates.local) <= entryCount || c.candidates.hasThirdTier())
}

func (c *Core) needsCandidates() bool {
	u := &c.upstream
	return c.needsParents() &&
		(u.hasUnassignedStripe() || u.needsPredecessors || (u.isEntry && u.delay == unknownDelay))
}

func (c *Core) maintainParents() {
	c.electEntry()
	for stripe := range c.upstream.stripes {
		parent := c.upstream.stripes[stripe].parent
		if parent != nil && (!c.needsParents() || c.getParentCost(parent, stripe) == never) {
			c.dropParent(parent)
		}
	}
	if c.needsParents() {
		c.detectLaggingParents()
		c.updateDelay()
		c.assignParents()
		c.replaceWorstParent()
	}
}

func (c *Core) electEntry() {
	u := &c.upstream
	if c.config.Self.Role == peer.Voter {
		u.isEntry = true
		return
	}
	var healthyCount, recentCount, unhealthyCount int
	for _, n := range c.neighbors.all {
		switch {
		case !c.isPredecessor(n):
		case n.isUnreachable || n.summary.isLeaf || c.now < n.bannedUntil ||
			n.lateness+n.summary.starvation > unhealthyLateness+c.getStarvation():
			unhealthyCount++
		case c.isUsable(n):
			healthyCount++
			if c.now-n.summaryAt < summaryLifetime/2 {
				recentCount++
			}
		}
	}
	if healthyCount >= entryCount {
		u.coveredAt = c.now
	}
	u.needsPredecessors = recentCount < entryCount && c.candidates.predecessorCount >= entryCount
	u.isEntry = healthyCount < entryCount &&
		(c.candidates.predecessorCount-unhealthyCount < entryCount || c.now-u.coveredAt > entryTimeout)
}

func (c *Core) assignParents() {
	for stripe := range c.upstream.stripes {
		if c.upstream.stripes[stripe] == (stripeSource{}) {
			c.upstream.stripes[stripe].pending, _ = c.findBestCandidate(stripe)
		}
	}
	for _, source := range c.upstream.stripes {
		c.syncSubscription(source.pending)
	}
}

func (c *Core) replaceWorstParent() {
	u := &c.upstream
	if c.now < u.replacementAt ||
		slices.ContainsFunc(u.stripes[:], func(s stripeSource) bool { return s.pending != nil }) {
		return
	}
	u.replacementAt = c.now + replacementInterval
	// Jitter widens the margin, so that noise does not move links.
	bestGain, bestStripe := replacementMargin+c.inbound.queueingDelay, 0
	var best *neighbor
	for stripe, source := range u.stripes {
		if source.parent == nil {
			continue
		}
		candidate, cost := c.findBestCandidate(stripe)
		gain := c.getParentCost(source.parent, stripe) - cost
		if gain > bestGain && (gain > urgentGain || c.now-source.parent.delayChangedAt > settlingTime) {
			best, bestGain, bestStripe = candidate, gain, stripe
		}
	}
	if best != nil && c.now-best.offerAt > 2*replacementInterval && bestGain <= urgentGain {
		// The gain may only reflect an old summary.
		c.sendProbe(best)
		return
	}
	u.stripes[bestStripe].pending = best
	c.syncSubscription(best)
}

// syncSubscription tells n, which may be nil, if its stripes have changed.
func (c *Core) syncSubscription(n *neighbor) {
	if n != nil && c.upstream.getStripes(n) != n.requested {
		c.sendProbe(n)
	}
}

// handleGrant applies the answer of from to the current subscription.
func (c *Core) handleGrant(from *neighbor, granted stripeSet) {
	previous := c.upstream.stripes
	for stripe := range c.upstream.stripes {
		switch source := &c.upstream.stripes[stripe]; {
		case source.pending == from && granted.contains(stripe):
			*source = stripeSource{parent: from}
			from.graftedAt = c.now
			c.counters.Grafts++
		case source.pending == from:
			// A peer that refuses what it offered must not stay the best candidate.
			source.pending, from.offerAt = nil, longAgo
		case source.parent == from && !granted.contains(stripe):
			source.parent = nil
			c.counters.ParentsLost++
		}
	}
	c.syncSubscription(from)
	for _, source := range previous {
		c.syncSubscription(source.parent)
	}
}

func (c *Core) dropParent(n *neighbor) { c.handleGrant(n, 0) }

func (c *Core) handlePrune(from *neighbor) {
	from.offerAt = longAgo
	c.dropParent(from)
	if c.needsParents() {
		c.assignParents()
	}
}
