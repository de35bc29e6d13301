package gossip

import (
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// summaryLifetime is how long decisions rely on a summary.
	summaryLifetime = 3 * time.Second
	// neighborExpiry drops the state of a peer without traffic. It is no shorter
	// than banDuration and childLease.
	neighborExpiry = 30 * time.Second
	// solicitationTimeout is how long a peer's shards are accepted after a
	// subscription or a pull. It covers the transfer of a largest block.
	solicitationTimeout = 10 * time.Second
	// defaultRetryTimeout applies until a round trip has been measured.
	defaultRetryTimeout = 200 * time.Millisecond
	// maxRoundTrip covers a geostationary link. A longer sample measured a pause.
	maxRoundTrip = 750 * time.Millisecond
)

// labels holds the hashes of a node's region and failure domain.
type labels struct{ region, failureDomain uint32 }

func hashLabels(info peer.Info) labels {
	failureDomain := info.FailureDomain
	if failureDomain == "" {
		failureDomain = info.Address.Addr().String()
	}
	return labels{uint32(xxhash.Sum64String(info.Region)), uint32(xxhash.Sum64String(failureDomain))}
}

// computeRank orders the replicas of a region. Blocks flow from lower to higher
// ranks, which keeps the overlay acyclic whatever each node knows of the fleet.
func computeRank(name string) uint64 { return xxhash.Sum64String(name) }

// neighbor is the state of a peer with recent traffic.
type neighbor struct {
	name    string
	address netip.AddrPort
	rank    uint64
	isVoter bool

	summary                     summary
	offer                       offer
	heardAt, summaryAt, offerAt time.Duration
	// delayChangedAt is when summary.delay last moved by more than half of replacementMargin.
	delayChangedAt time.Duration
	roundTrip      durationEstimator
	// minRoundTrip follows decreases at once and increases slowly.
	minRoundTrip time.Duration

	// unansweredCount probes were sent from unansweredSince to probedAt.
	unansweredCount           int
	unansweredSince, probedAt time.Duration
	isUnreachable             bool
	bannedUntil               time.Duration
	// unprovenUntil is set when the peer claimed a head that never arrived.
	unprovenUntil time.Duration

	// The peer as a source of shards.
	solicitedUntil time.Duration
	// requested is the stripes of every probe from requestNonce on.
	requested       stripeSet
	requestNonce    uint64
	graftedAt       time.Duration
	lastPushed      blockID
	receivedCounter uint16
	assemblyBytes   int
	// lateness is how much later its shards arrive than its summary predicts.
	lateness time.Duration

	// The peer as a child. Invariant: it is in Core.children if and only if
	// subscription has stripes.
	subscription      subscription
	subscriptionNonce uint64
	subscribedAt      time.Duration
	sentCounter       uint16
}

// holdsBlock reports whether n has claimed or pushed id.
func (n *neighbor) holdsBlock(id blockID) bool {
	head := n.summary.head
	if id.history != head.History || id.sequence < n.summary.first {
		return id == n.lastPushed
	}
	return id.sequence <= head.Sequence || n.summary.heldBeyond>>(id.sequence-head.Sequence-1)&1 == 1 ||
		(id.history == n.lastPushed.history && id.sequence <= n.lastPushed.sequence)
}

func (n *neighbor) addRoundTrip(sample time.Duration) {
	sample = min(sample, maxRoundTrip)
	// A far smaller sample shows that the earlier ones included a handshake.
	if !n.roundTrip.hasSample || sample < n.minRoundTrip*2/3 {
		n.roundTrip, n.minRoundTrip = durationEstimator{}, sample
	}
	n.roundTrip.addSample(sample)
	n.minRoundTrip = min(sample, n.minRoundTrip+(sample-n.minRoundTrip)/256)
}

// getRetryTimeout returns the positive time after which an answer is overdue.
func (n *neighbor) getRetryTimeout() time.Duration {
	if !n.roundTrip.hasSample {
		return defaultRetryTimeout
	}
	return min(n.roundTrip.getUpperBound(), n.minRoundTrip+silenceTimeout) + time.Millisecond
}

type neighborTable struct {
	byName map[string]*neighbor
	// all has the values of byName in a deterministic order.
	all []*neighbor
}

func (c *Core) getNeighbor(info peer.Info) *neighbor {
	n := c.neighbors.byName[info.Name]
	if n == nil {
		n = &neighbor{
			name: info.Name, address: info.Address, rank: computeRank(info.Name), isVoter: info.Role == peer.Voter,
			summary: summary{labels: hashLabels(info), delay: unknownDelay},
			heardAt: longAgo, summaryAt: longAgo, offerAt: longAgo, probedAt: longAgo, solicitedUntil: longAgo,
		}
		c.neighbors.byName[n.name] = n
		c.neighbors.all = append(c.neighbors.all, n)
	}
	return n
}

func (c *Core) expireNeighbors() {
	c.neighbors.all = slices.DeleteFunc(c.neighbors.all, func(n *neighbor) bool {
		// A former parent is tried again once its lateness has decayed, with a
		// half-life of 18 s.
		n.lateness -= n.lateness / 512
		isExpired := c.now-max(n.heardAt, n.probedAt) > neighborExpiry && n.requested|n.subscription.stripes == 0
		if isExpired {
			delete(c.neighbors.byName, n.name)
		}
		return isExpired
	})
}

// isUsable reports whether n may serve as a source of blocks.
func (c *Core) isUsable(n *neighbor) bool {
	return c.now-n.summaryAt <= summaryLifetime && !n.isUnreachable && c.now >= n.bannedUntil
}

func (c *Core) isLocal(n *neighbor) bool { return n.summary.labels.region == c.labels.region }

// isPredecessor reports whether n is a replica of this region with a lower rank.
func (c *Core) isPredecessor(n *neighbor) bool { return !n.isVoter && c.isLocal(n) && n.rank < c.rank }

func (c *Core) filterNeighbors(isIncluded func(*neighbor) bool) (included []*neighbor) {
	for _, n := range c.neighbors.all {
		if isIncluded(n) {
			included = append(included, n)
		}
	}
	return included
}

// findLowestCostNeighbor returns nil if every cost is never.
func (c *Core) findLowestCostNeighbor(
	getCost func(*neighbor) time.Duration,
) (cheapest *neighbor, lowestCost time.Duration) {
	lowestCost = never
	for _, n := range c.neighbors.all {
		if cost := getCost(n); cost < lowestCost {
			cheapest, lowestCost = n, cost
		}
	}
	return cheapest, lowestCost
}
