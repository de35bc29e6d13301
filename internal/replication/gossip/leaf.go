package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/replication/capacity"
)

// A group consists of a mesh, whose members relay stripes to each other, and of leaves. A leaf
// relays nothing. In a large group it takes half of the stripes from each of two members of the
// mesh, its feeders. They send each block in one burst, which costs a host about a quarter of
// what the mesh does, and adds a hop; see journal/leaves.md.
const (
	// A group of up to maxDirectGroupSize has so few relays that each sends several shards of a block
	// together. Feeders would save its leaves no CPU, so they subscribe to the relays like any member.
	// That is 11 ms sooner; see journal/live-path.md.
	maxDirectGroupSize = 12

	feederCount       = 2
	feederStripeCount = stripeCount / feederCount
	// maxFeederSkew is how far apart two healthy feeders nearly always complete a block.
	maxFeederSkew = 25 * time.Millisecond
	// minMeshSize is the least mesh in which every stripe has a backup.
	minMeshSize = stripeCount / maxBackupCount

	// meshCost is about how many more cores a member of the mesh uses than a leaf.
	meshCost = 0.12
	// A replica is short of CPU below these shares of the median spare of the mesh, in its
	// moving mean or in two consecutive samples. The test is relative, because a change of
	// roles gains nothing when the whole group is short.
	minSustainedShare, minRecentShare = 0.75, 0.2
	// maxBacklog detects what idle time does not show, such as a CPU quota or a narrow link.
	maxBacklog = 200 * time.Millisecond
	// A replica stays a leaf for holdFactor times as long as it was short, up to maxHoldTime, because
	// a slow host stays slow.
	holdFactor, maxHoldTime = 30, 3 * time.Minute

	// minMeshSpare is the median spare below which the mesh is the bottleneck of its group.
	minMeshSpare = 0.25
	// feedOfferLifetime is short, because a burst of log uses up the spare of every member at once.
	feedOfferLifetime = 500 * time.Millisecond
	// Changes that can wait are considered at random intervals of up to reviewInterval, so that
	// each member sees those of the others first.
	reviewInterval = 3 * time.Second
)

// census describes the members of a group that may be taking the live log.
type census struct {
	// meshSize includes this node unless it is a leaf, and members that have not answered yet.
	meshSize, leafCount int
	// spares has the spare cores of the other members of the mesh, in ascending order.
	spares []float64
}

func (c *census) getMedianSpare() float64 {
	if len(c.spares) == 0 {
		return 0
	}
	return c.spares[len(c.spares)/2]
}

// isMeshTooSmall reports whether the mesh would be under a third of the group if leavingCount more members left it.
func (c *census) isMeshTooSmall(leavingCount int) bool {
	return 2*(c.meshSize-leavingCount) < c.leafCount+leavingCount
}

// leafMode decides whether this replica is a leaf, and chooses its feeders.
type leafMode struct {
	*environment
	spare  capacity.Spare
	census census
	// isFed is set on a leaf whose group has a mesh that can serve it.
	isLeaf, isFed bool
	// couldRelay is the previous input of maintain.
	couldRelay bool
	// feeders has nil for a missing one, whose stripes then come from their relays. Feeder i
	// pushes the stripes that are i modulo feederCount.
	feeders [feederCount]*neighbor
	// recentSpareAt is when spare.Recent was last sufficient.
	recentSpareAt, heldUntil, reviewAt time.Duration
	// isShort is set while the node is short of CPU, or isBacklogged.
	isShort, isBacklogged bool
}

// maintain takes whether blocks wait in the node's own queues, and whether it is able to relay.
func (l *leafMode) maintain(isBacklogged, canRelay bool) {
	l.countMembers()
	isReviewDue := l.now >= l.reviewAt
	if isReviewDue {
		l.reviewAt = l.now + l.drawDuration(reviewInterval)
	}
	l.isBacklogged = isBacklogged
	if l.isShort = l.isShortOfCPU() || l.isBacklogged; l.isShort {
		l.heldUntil = min(max(l.heldUntil, l.now)+holdFactor*maintenanceInterval, l.now+maxHoldTime)
	}
	switch {
	case !canRelay || !l.couldRelay:
		// A replica that resumes takes its share like one that starts, since its group may have no mesh.
		l.isLeaf, l.couldRelay = !canRelay, canRelay
	case !l.isLeaf:
		// The mesh is the half of the group with the most spare.
		isSlow := isReviewDue && l.spare.Sustained < capacity.AmpleCores &&
			l.countFasterMembers() >= l.getTargetMeshSize()
		// When the log grows, every member loses spare before it hears that the others have.
		hasCause := l.isBacklogged || (l.isShort || isSlow) && !l.inbound.isRising()
		l.isLeaf = hasCause && l.census.getMedianSpare() >= minMeshSpare &&
			!l.census.isMeshTooSmall(1) && l.selectFeeders(false)
	case l.inbound.isRising() && l.canRelieveFeeders():
		l.isLeaf = false
	case isReviewDue && !l.isShort:
		l.isLeaf = !l.shouldReturn()
	}
	l.isFed = l.isLeaf && !l.census.isMeshTooSmall(-1)
	if l.isLeaf {
		l.selectFeeders(isReviewDue)
	} else {
		clear(l.feeders[:])
	}
	l.inbound.repairDelayLimit = l.getRepairDelayLimit()
}

// getRepairDelayLimit returns how long a leaf waits for its second feeder at most, or zero for no limit. The measured
// assembly time grows with the delays of a starved feeder, although a pull from another member takes only a round
// trip. A leaf without spare has no limit: the shards probably wait in its own host, and a pull would add to them.
func (l *leafMode) getRepairDelayLimit() time.Duration {
	if !l.isFed || l.isShort || l.getSpare() < minMeshSpare || slices.Contains(l.feeders[:], nil) {
		return 0
	}
	limit := maxFeederSkew
	for _, feeder := range l.feeders {
		limit = max(limit, feeder.minRoundTrip)
	}
	return limit + l.inbound.queueingDelay
}

func (l *leafMode) countMembers() {
	l.census = census{meshSize: l.topology.getGroupSize(), spares: l.census.spares[:0]}
	if l.isLeaf {
		l.census.meshSize, l.census.leafCount = l.census.meshSize-1, 1
	}
	for _, n := range l.neighbors.all {
		switch {
		case !l.isInGroup(n):
		case n.isUnreachable, n.summary.isLeaf && !n.summary.depths.hasPush():
			l.census.meshSize--
		case n.summary.isLeaf:
			l.census.meshSize--
			l.census.leafCount++
		case n.summaryAt != minTime:
			l.census.spares = append(l.census.spares, n.summary.getSpare())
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
	median := l.census.getMedianSpare()
	if l.spare.Recent >= minRecentShare*median {
		l.recentSpareAt = l.now
	}
	return l.spare.Sustained < min(minSustainedShare*median, capacity.AmpleCores) ||
		l.now-l.recentSpareAt > capacity.SampleInterval+maintenanceInterval
}

// shouldReturn reports whether a leaf has no more need of its feeders, or the mesh has need of it.
func (l *leafMode) shouldReturn() bool {
	surplus := l.getSpare() - l.census.getMedianSpare()
	return l.census.isMeshTooSmall(0) && surplus >= 0 || l.now >= l.heldUntil &&
		(l.census.meshSize < l.getTargetMeshSize() && surplus > meshCost ||
			l.getSpare() > capacity.AmpleCores+meshCost)
}

// canRelieveFeeders reports whether this leaf has spare for the mesh, and its feeders have none.
func (l *leafMode) canRelieveFeeders() bool {
	isFree := func(n *neighbor) bool { return n == nil || n.summary.getSpare() >= meshCost }
	return min(l.spare.Sustained, l.spare.Recent) > minMeshSpare && !slices.ContainsFunc(l.feeders[:], isFree)
}

// getSpare returns what the node announces. It falls at once, and rises slowly.
func (l *leafMode) getSpare() float64 {
	if l.isBacklogged {
		return 0
	}
	return min(l.spare.Sustained, l.spare.Recent, 1)
}

func (t *topology) hasFeeders() bool { return t.getGroupSize() > maxDirectGroupSize }

// selectFeeders reports whether the node has all that it needs. With mayRebalance, it replaces those that
// have too much load.
func (l *leafMode) selectFeeders(mayRebalance bool) bool {
	if !l.topology.hasFeeders() {
		clear(l.feeders[:])
		return true
	}
	for i, feeder := range l.feeders {
		if feeder != nil && !l.isWorkingMember(feeder) {
			l.feeders[i] = nil
		}
		isMissing := l.feeders[i] == nil || feeder.summary.isLeaf
		if !isMissing && (feeder.canFeed || !mayRebalance) {
			continue
		}
		selected := l.sampleFeeder(func(n *neighbor) bool { return n.canFeed })
		if selected == nil && isMissing && (l.isShort || l.isLeaf) {
			// The node cannot wait for an offer, and rebalances later.
			selected = l.sampleFeeder(func(n *neighbor) bool { return n.summary.getSpare() >= minMeshSpare })
		}
		l.feeders[i] = cmp.Or(selected, l.feeders[i])
	}
	return !l.lacksFeeder()
}

// sampleFeeder returns a member of the mesh that has just answered and satisfies isEligible, or nil.
// The choice is random, because other leaves have the same answers.
func (l *leafMode) sampleFeeder(isEligible func(*neighbor) bool) *neighbor {
	eligible := l.neighbors.filter(func(n *neighbor) bool {
		return l.now-n.offerAt <= feedOfferLifetime+l.inbound.queueingDelay && l.isWorkingMember(n) &&
			!n.summary.isLeaf && !slices.Contains(l.feeders[:], n) && isEligible(n)
	})
	if len(eligible) == 0 {
		return nil
	}
	return eligible[l.config.Random.IntN(len(eligible))]
}

// lacksFeeder counts a feeder that has become a leaf itself, and is kept only until it is replaced.
func (l *leafMode) lacksFeeder() bool {
	return l.topology.hasFeeders() &&
		slices.ContainsFunc(l.feeders[:], func(n *neighbor) bool { return n == nil || n.summary.isLeaf })
}

func (l *leafMode) isWorkingMember(n *neighbor) bool {
	return l.isInGroup(n) && l.isUsable(n) && l.now >= n.avoidedUntil && n.summary.depths.hasPush()
}

func (l *leafMode) isFeeder(n *neighbor, stripe int) bool { return l.feeders[stripe%feederCount] == n }

// canFeed reports whether this node has room for a leaf's half. It serves servedCount of at
// most maxCount stripes to other children. Each member takes a share of what its group
// receives that grows with its spare, and leaves room for the stripes that it may have to relay.
func (l *leafMode) canFeed(servedCount, maxCount int) bool {
	share := stripeCount + stripeCount*l.census.leafCount/max(l.census.meshSize, 1)
	share += int((l.spare.Sustained - l.census.getMedianSpare()) / meshCost * stripeCount)
	return !l.isLeaf && !l.isBacklogged && l.spare.Recent >= meshCost &&
		servedCount < min(share+feederStripeCount/2, maxCount-feederStripeCount-stripeCount)
}
