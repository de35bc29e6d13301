package gossip

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/replication/capacity"
)

// A group consists of a mesh, whose members relay stripes to each other, and of leaves. A leaf
// relays nothing, and takes half of the stripes from each of two members of the mesh, its
// feeders. They send each block in one burst, which costs a host about a quarter of what the
// mesh does; see journal/leaves.md.
const (
	feederCount       = 2
	feederStripeCount = stripeCount / feederCount
	// minMeshSize is the least mesh in which every stripe has a backup.
	minMeshSize = stripeCount / maxBackupCount

	// A leaf's hop costs latency, so a replica with more than ampleSpare cores stays in the
	// mesh. The mesh itself takes about meshCost of them.
	ampleSpare, meshCost = 0.7, 0.15
	// A replica is short of CPU below these shares of the median spare of the mesh: in its
	// moving mean, or in two consecutive samples. The test is relative, because a change of
	// roles gains nothing when the whole group is short.
	minSustainedShare, minRecentShare = 0.75, 0.33
	// maxBacklog detects what idle time does not show, such as a CPU quota or a narrow link.
	maxBacklog = 200 * time.Millisecond
	// leafHoldTime is long because a slow host stays slow. After it, a leaf considers returning
	// at random intervals of up to returnInterval, so that few return together.
	leafHoldTime   = 2 * time.Minute
	returnInterval = 20 * time.Second

	// minFeederSpare is the spare, in cores, below which a member wants no more leaves.
	minFeederSpare = 0.25
	// A leaf returns to the mesh after feederTimeout without both feeders. It replaces a feeder
	// that has too much load after up to that time, so that few leave one feeder together.
	feederTimeout = 2 * time.Second
)

// census describes the members of a group that may be working.
type census struct {
	// meshSize includes this node unless it is a leaf, and members that have not answered yet.
	meshSize, leafCount int
	// spares has the spare cores of the other members of the mesh, in ascending order.
	spares []float64
}

// leafMode decides whether this replica is a leaf, and chooses its feeders.
type leafMode struct {
	*environment
	spare  capacity.Spare
	census census
	// isLeaf is what the node announces. isFed is set if it is a leaf because it has feeders.
	isLeaf, isFed bool
	// feeders has nil for a missing one. Feeder i pushes the stripes that are i modulo feederCount.
	feeders [feederCount]*neighbor
	// needsFeeders is set while the node should be a leaf, and at least until reviewAt.
	needsFeeders bool
	reviewAt     time.Duration
	// recentSpareAt is when spare.Recent was last sufficient, and fedAt when both feeders last worked.
	recentSpareAt, fedAt, rebalanceAt time.Duration
}

// maintain takes the longest wait in the node's own queues, and whether it is able to relay.
func (l *leafMode) maintain(backlog time.Duration, canRelay bool) {
	l.countMembers()
	switch {
	case l.isShortOfCPU() || backlog > maxBacklog || !canRelay:
		l.needsFeeders, l.reviewAt = true, l.now+leafHoldTime
	case !l.isLeaf:
		l.needsFeeders = l.spare.Sustained < ampleSpare && l.countFasterMembers() >= l.getTargetMeshSize()
		l.reviewAt = l.now + leafHoldTime
	case l.now >= l.reviewAt:
		isNeeded := l.census.meshSize < l.getTargetMeshSize() && 2*l.countFasterMembers() < l.census.meshSize
		l.needsFeeders = l.spare.Sustained < ampleSpare+meshCost && !isNeeded
		l.reviewAt = l.now + l.drawDuration(returnInterval)
	}
	if l.needsFeeders && l.selectFeeders() {
		l.fedAt = l.now
	}
	l.isFed = l.needsFeeders && l.now-l.fedAt < feederTimeout+l.inbound.queueingDelay
	l.isLeaf = l.isFed || !canRelay
	if !l.isFed {
		clear(l.feeders[:])
	}
}

func (l *leafMode) countMembers() {
	l.census = census{meshSize: l.topology.getGroupSize(), spares: l.census.spares[:0]}
	if l.isLeaf {
		l.census.meshSize, l.census.leafCount = l.census.meshSize-1, 1
	}
	for _, n := range l.neighbors.all {
		switch {
		case !l.isInGroup(n):
		case n.isUnreachable:
			l.census.meshSize--
		case n.summary.isLeaf:
			l.census.meshSize--
			l.census.leafCount++
		case n.summaryAt != minTime:
			l.census.spares = append(l.census.spares, float64(n.summary.sparePercent)/100)
		}
	}
	slices.Sort(l.census.spares)
}

func (l *leafMode) getTargetMeshSize() int {
	return max((l.census.meshSize+l.census.leafCount)/2, minMeshSize)
}

func (l *leafMode) countFasterMembers() int {
	index, _ := slices.BinarySearch(l.census.spares, l.spare.Sustained)
	return len(l.census.spares) - index
}

func (l *leafMode) isShortOfCPU() bool {
	var median float64
	if spares := l.census.spares; len(spares) > 0 {
		median = spares[len(spares)/2]
	}
	if l.spare.Recent >= minRecentShare*median {
		l.recentSpareAt = l.now
	}
	return l.spare.Sustained < min(minSustainedShare*median, ampleSpare) ||
		l.now-l.recentSpareAt > capacity.SampleInterval+maintenanceInterval
}

// selectFeeders reports whether the node has both.
func (l *leafMode) selectFeeders() bool {
	mayRebalance := l.now >= l.rebalanceAt
	if mayRebalance {
		l.rebalanceAt = l.now + l.drawDuration(feederTimeout)
	}
	for i, feeder := range l.feeders {
		if feeder != nil && !l.isWorkingMember(feeder) {
			l.feeders[i] = nil
		}
		if l.feeders[i] != nil && (feeder.canFeed || !mayRebalance) {
			continue
		}
		// The choice is random, because other leaves have the same offers.
		offering := l.neighbors.filter(func(n *neighbor) bool {
			return n.canFeed && l.now-n.offerAt <= offerLifetime && l.isWorkingMember(n) &&
				!slices.Contains(l.feeders[:], n)
		})
		if len(offering) > 0 {
			l.feeders[i] = offering[l.config.Random.IntN(len(offering))]
		}
	}
	return !l.lacksFeeder()
}

func (l *leafMode) lacksFeeder() bool { return slices.Contains(l.feeders[:], nil) }

func (l *leafMode) isWorkingMember(n *neighbor) bool {
	return l.isInMesh(n) && l.isUsable(n) && l.now >= n.avoidedUntil
}

func (l *leafMode) isFeeder(n *neighbor, stripe int) bool { return l.feeders[stripe%feederCount] == n }

// canFeed reports whether this node has room for a leaf's half. It serves servedCount of at
// most maxCount stripes to other children. Each member takes about an equal share of what
// its group receives, and leaves room for the stripes that it may have to relay.
func (l *leafMode) canFeed(servedCount, maxCount int) bool {
	share := stripeCount + stripeCount*l.census.leafCount/max(l.census.meshSize, 1)
	return !l.isLeaf && !l.needsFeeders && l.spare.Recent >= minFeederSpare &&
		servedCount < min(share+feederStripeCount/2, maxCount-feederStripeCount-stripeCount)
}
