package gossip

import (
	"time"
)

// The cost of a parent is a penalty for its relation plus the predicted delay of its
// shards. The penalties are far apart, so they order the relations.
const (
	// priorityCost separates the predecessors. It exceeds replacementMargin.
	priorityCost = 10 * time.Millisecond
	// hopCost is the assumed delay of each hop above a parent.
	hopCost = 15 * time.Millisecond
	// maxSpreadCost is the largest arbitrary cost that divides the stripes among parents
	// at similar distances.
	maxSpreadCost = 12 * time.Millisecond

	firstLevelPenalty   = 2 * time.Second
	voterPenalty        = 4 * time.Second
	earlierGroupPenalty = 6 * time.Second
	successorPenalty    = 8 * time.Second
	remotePenalty       = 10 * time.Second
	// avoidedPenalty is for a peer that failed to push, and disconnectedCost for a parent
	// without a path to a voter. Either is better than no parent.
	avoidedPenalty   = 20 * time.Second
	disconnectedCost = time.Minute

	// A stripe waits for its predecessors for predecessorTimeout, and for successionDelay
	// more for each one up to candidateCount. That gives a relay time to find a detour,
	// and the next candidate time to take over before the whole group turns to the voters.
	predecessorTimeout = time.Second
	successionDelay    = 300 * time.Millisecond
	// detourDelay is how long a relay looks only for its regular parent.
	detourDelay = 400 * time.Millisecond
)

// relation is the position of a peer in the order of one stripe. Links from voters,
// predecessors and earlier groups cannot form a cycle. A node does not offer what it
// receives from a successor, and maxDepth ends a cycle between regions.
type relation int

const (
	// A predecessor is a member of this node's group with a lower priority value.
	relationPredecessor relation = iota
	relationVoter
	relationEarlierGroup
	// A successor is any other replica of this region.
	relationSuccessor
	relationRemote
)

func (n *neighbor) getPriority(stripe int) int { return n.member.getPriority(stripe, n.summary.isLeaf) }

func (u *upstream) getOwnPriority(stripe int) int {
	return u.topology.self.getPriority(stripe, u.leaf.isLeaf)
}

func (u *upstream) getRelation(n *neighbor, stripe int) relation {
	switch self := u.topology.self; {
	case n.isVoter:
		return relationVoter
	case u.leaf.isFeeder(n, stripe):
		return relationPredecessor
	case self == nil || !u.isLocal(n):
		return relationRemote
	case n.member == nil || n.member.groupIndex > self.groupIndex:
		return relationSuccessor
	case n.member.groupIndex < self.groupIndex:
		return relationEarlierGroup
	case n.getPriority(stripe) < u.getOwnPriority(stripe):
		return relationPredecessor
	}
	return relationSuccessor
}

// getCost returns the cost of receiving stripe from n.
func (u *upstream) getCost(n *neighbor, stripe int) time.Duration {
	depth := n.summary.depths[stripe]
	if depth >= maxDepth {
		return disconnectedCost
	}
	cost := time.Duration(depth)*hopCost + n.minRoundTrip/2 + n.lateness
	switch u.getRelation(n, stripe) {
	case relationPredecessor:
		cost = time.Duration(n.getPriority(stripe)) * priorityCost
	case relationVoter:
		cost += voterPenalty + time.Duration(hashStripe(uint64(n.summary.labels.failureDomain)^u.rank, stripe)%
			uint64(maxSpreadCost))
	case relationEarlierGroup:
		if u.topology.isSecondLevel() {
			cost += firstLevelPenalty
		} else {
			cost += earlierGroupPenalty
		}
	case relationSuccessor:
		cost += successorPenalty
	case relationRemote:
		cost += remotePenalty
	}
	if u.now < n.avoidedUntil {
		cost += avoidedPenalty
	}
	return cost
}

// listPredecessors returns up to candidateCount predecessors that may be working: those
// that are not known to have failed.
func (u *upstream) listPredecessors(stripe int) (predecessors []*member) {
	// The members of the mesh precede the leaves.
	for _, isLeaf := range [...]bool{false, true} {
		for _, m := range u.topology.getOwnOrder(stripe) {
			if len(predecessors) == candidateCount || m.getPriority(stripe, isLeaf) >= u.getOwnPriority(stripe) {
				return predecessors
			}
			n := u.neighbors.byName[m.info.Name]
			if n == nil && !isLeaf && m != u.topology.self || n != nil && n.summary.isLeaf == isLeaf &&
				!n.isUnreachable && u.now >= max(n.bannedUntil, n.avoidedUntil) {
				predecessors = append(predecessors, m)
			}
		}
	}
	return predecessors
}

// isRelay reports whether this node is responsible for bringing stripe into its group.
func (u *upstream) isRelay(stripe int) bool {
	source := &u.sources[stripe]
	if source.parent != nil && source.coveredAt == u.now {
		return false
	}
	count := time.Duration(len(u.listPredecessors(stripe)))
	return count == 0 || u.now-source.coveredAt > predecessorTimeout+count*successionDelay+u.inbound.queueingDelay
}

// mayDetour reports whether a relay may go beyond its regular parents for stripe.
func (u *upstream) mayDetour(stripe int) bool {
	source := &u.sources[stripe]
	return u.now-source.connectedAt > detourDelay || (source.parent != nil && u.isDetour(source.parent, stripe))
}

// isDetour reports whether n is not a regular parent for stripe.
func (u *upstream) isDetour(n *neighbor, stripe int) bool {
	switch u.getRelation(n, stripe) {
	case relationPredecessor:
		return false
	case relationVoter:
		return u.topology.isSecondLevel()
	case relationEarlierGroup:
		return !u.topology.isSecondLevel()
	}
	return true
}

func (u *upstream) isOffering(n *neighbor, stripe int) bool {
	return n.offered.contains(stripe) && u.now-n.offerAt <= offerLifetime && n.summary.depths[stripe] < maxDepth &&
		u.isUsable(n) && !n.subscription.stripes.contains(stripe)
}

// findBestParent returns the cheapest new parent for stripe, or nil.
func (u *upstream) findBestParent(stripe int) (*neighbor, time.Duration) {
	isRelay, mayDetour := u.isRelay(stripe), u.mayDetour(stripe)
	return u.neighbors.findLowestCost(func(n *neighbor) time.Duration {
		if n == u.sources[stripe].parent || !u.isOffering(n, stripe) {
			return never
		}
		switch relation := u.getRelation(n, stripe); {
		case relation == relationPredecessor:
		case !isRelay, !mayDetour && u.isDetour(n, stripe):
			return never
		case relation == relationSuccessor && u.servedStripes.contains(stripe):
			// Its path probably leads through this node.
			return never
		}
		return u.getCost(n, stripe)
	})
}

// findBestBackup returns the cheapest voter for stripe besides its parent, or nil.
func (u *upstream) findBestBackup(stripe int) (*neighbor, time.Duration) {
	return u.neighbors.findLowestCost(func(n *neighbor) time.Duration {
		if !n.isVoter || n == u.sources[stripe].parent || !u.isOffering(n, stripe) {
			return never
		}
		return u.getCost(n, stripe)
	})
}
