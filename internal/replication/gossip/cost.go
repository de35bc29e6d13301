package gossip

import (
	"cmp"
	"slices"
	"time"
)

// The cost of a parent is the predicted time from commit until its shards
// arrive, plus penalties. The large penalties order classes of parents.
const (
	// evictionPenalty prefers spare capacity to evicting a child of a deeper tier.
	evictionPenalty = time.Millisecond
	// Two stripes may share a failure domain rather than take one more hop. Each
	// further one makes a failure there cost a repair for every block.
	secondStripePenalty  = 3 * time.Millisecond
	furtherStripePenalty = 30 * time.Millisecond
	// sameTierEvictionPenalty avoids evictions that only move the shortage.
	sameTierEvictionPenalty = 200 * time.Millisecond
	ownDomainPenalty        = 500 * time.Millisecond
	// remotePenalty is for a replica of another region, and for a voter once the
	// node is no longer an entry.
	remotePenalty = time.Second
	// dependentEntryPenalty is for an entry that subscribes inside its region.
	dependentEntryPenalty = 2 * time.Second
	// successorPenalty is for a parent of higher rank, which makes the node a leaf.
	successorPenalty = 3 * time.Second
	// unknownDelay is the delay of a node without a path of parents to a voter.
	unknownDelay = 10 * time.Second

	// maxDetourCount bounds the links outside the rank order on one path. A cycle
	// needs such a link, so its count rises until the link is dropped.
	maxDetourCount = 4

	// A parent lags if it has not pushed minLagBlocks blocks that this node has
	// held for lagTimeout. Fewer blocks could be random loss.
	lagTimeout   = 250 * time.Millisecond
	minLagBlocks = 5
)

func (n *neighbor) predictArrival() time.Duration {
	return n.summary.delay + n.summary.starvation + n.minRoundTrip/2
}

// isDetour reports whether a link from n is outside the rank order.
func (c *Core) isDetour(n *neighbor) bool { return !n.isVoter && !c.isPredecessor(n) }

// getParentCost returns the cost of receiving stripe from n, or never if n must
// not be a parent.
func (c *Core) getParentCost(n *neighbor, stripe int) time.Duration {
	if !c.isUsable(n) || n.summary.isLeaf {
		return never
	}
	cost := n.predictArrival() + n.lateness + c.getDomainPenalty(n, stripe)
	switch {
	case c.isPredecessor(n):
		if c.upstream.isEntry {
			cost += dependentEntryPenalty
		}
	case n.isVoter:
		if !c.upstream.isEntry {
			cost += remotePenalty
		}
	case n.summary.delay == unknownDelay || n.summary.detourCount == maxDetourCount:
		return never
	case c.isLocal(n):
		cost += successorPenalty
	default:
		cost += remotePenalty
	}
	return cost
}

func (c *Core) getDomainPenalty(n *neighbor, stripe int) (penalty time.Duration) {
	domain := n.summary.labels.failureDomain
	if domain == c.labels.failureDomain {
		penalty = ownDomainPenalty
	}
	increment := secondStripePenalty
	for otherStripe, source := range c.upstream.stripes {
		other := cmp.Or(source.pending, source.parent)
		// Inside the node's own domain, distinct processes are the best available.
		isShared := other == n ||
			(other != nil && other.summary.labels.failureDomain == domain && domain != c.labels.failureDomain)
		if otherStripe != stripe && isShared {
			penalty += increment
			increment = furtherStripePenalty
		}
	}
	return penalty
}

// findBestCandidate returns the cheapest new parent for stripe, or nil.
func (c *Core) findBestCandidate(stripe int) (*neighbor, time.Duration) {
	tierStart := c.candidates.findTierStart(c.rank)
	return c.findLowestCostNeighbor(func(n *neighbor) time.Duration {
		if c.now-n.offerAt > summaryLifetime || n == c.upstream.stripes[stripe].parent || !c.mayGraft(n) {
			return never
		}
		pendingCount := 0
		for _, source := range c.upstream.stripes {
			if source.pending == n {
				pendingCount++
			}
		}
		switch cost := c.getParentCost(n, stripe); {
		case pendingCount < int(n.offer.spareCount):
			return cost
		case pendingCount > int(n.offer.spareCount) || n.offer.evictableRank == 0:
			return never
		case c.candidates.findTierStart(n.offer.evictableRank) > tierStart:
			return cost + evictionPenalty
		default:
			return cost + sameTierEvictionPenalty
		}
	})
}

// mayGraft reports whether the node's role allows a new link from n. An entry
// takes a detour only after it has searched for a while.
func (c *Core) mayGraft(n *neighbor) bool {
	if c.isDetour(n) {
		return c.upstream.isEntry && (c.probes.searchInterval == maxSearchInterval || c.upstream.detourCount > 0)
	}
	return c.upstream.isEntry || !n.isVoter
}

// updateDelay derives the node's delay from the parents that have one.
func (c *Core) updateDelay() {
	u := &c.upstream
	arrivals := make([]time.Duration, 0, stripeCount)
	u.delay, u.detourCount = unknownDelay, 0
	for _, source := range u.stripes {
		if parent := source.parent; parent != nil && parent.summary.delay != unknownDelay {
			arrivals = append(arrivals, parent.predictArrival())
			detourCount := parent.summary.detourCount
			if c.isDetour(parent) {
				detourCount++
			}
			u.detourCount = min(max(u.detourCount, detourCount), maxDetourCount)
		}
	}
	if len(arrivals) > 0 {
		slices.Sort(arrivals)
		// A block rarely needs the last stripe.
		u.delay = min(arrivals[min(len(arrivals), stripeCount-1)-1], unknownDelay)
		u.medianArrival = arrivals[len(arrivals)/2]
	}
}

// measureLateness compares the first shard that a parent pushes of a block with
// the time at which the other parents completed that block.
func (c *Core) measureLateness(parent *neighbor, id blockID) {
	if id == parent.lastPushed {
		return
	}
	parent.lastPushed = id
	if c.inbound.isBursting(c.now) {
		// The parents with the most children are late now, but not worse.
		return
	}
	var sample time.Duration
	if held, isHeld := c.window.getBlock(id); isHeld {
		sample = c.now - held.addedAt - max(0, parent.predictArrival()-c.upstream.medianArrival)
	} else if !c.window.isMissing(id) {
		sample = lagTimeout
	}
	parent.lateness += (min(max(sample, 0), lagTimeout) - parent.lateness) / 64
}

// detectLaggingParents penalizes parents that answer probes but do not push.
func (c *Core) detectLaggingParents() {
	u := &c.upstream
	if c.now-u.lagMarkAt < lagTimeout {
		return
	}
	for _, source := range u.stripes {
		parent := source.parent
		if parent == nil || parent.graftedAt+lagTimeout > u.lagMarkAt || u.lagMark == c.window.head ||
			c.inbound.isBursting(c.now) {
			continue
		}
		pushed := parent.lastPushed
		isPlausible := pushed.history == u.lagMark.History && pushed.sequence <= c.window.highest.Sequence+maxRepairSpan
		if !isPlausible || pushed.sequence+minLagBlocks <= u.lagMark.Sequence {
			parent.lateness = min(parent.lateness+lagTimeout, successorPenalty)
		}
	}
	u.lagMark, u.lagMarkAt = c.window.head, c.now
}
