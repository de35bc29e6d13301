package gossip

import (
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// Decisions rely on a summary for summaryLifetime, which exceeds the time between two
	// probes of a parent, and on an offer for offerLifetime.
	summaryLifetime = leaseRenewalInterval * 3 / 2
	offerLifetime   = 3 * time.Second
	// neighborExpiry drops the state of a peer without traffic. It is no shorter
	// than banDuration and childLease.
	neighborExpiry = 30 * time.Second
	// solicitationTimeout is how long a peer's shards are accepted after a
	// subscription or a pull. It covers the transfer of a largest block.
	solicitationTimeout = 10 * time.Second
	// defaultRetryTimeout applies until a round trip has been measured.
	defaultRetryTimeout = 200 * time.Millisecond
	// maxRoundTrip covers a geostationary link. A longer sample measured a pause, unless later probes repeat it.
	maxRoundTrip = 750 * time.Millisecond
	// minRoundTripIncrease is the least step by which such a repeated sample raises the minimum.
	minRoundTripIncrease = 100 * time.Millisecond
	// maxSteadyRoundTrip is the longest round trip that a deployment may have.
	maxSteadyRoundTrip = 3 * time.Second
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

// neighbor is the state of a peer with recent traffic.
type neighbor struct {
	name    string
	address netip.AddrPort
	isVoter bool
	// member is nil unless the peer is a listed replica of this region.
	member *member

	summary summary
	// offered is the stripes that the peer would have granted at offerAt, and canFeed is of that time too.
	canFeed                     bool
	offered                     stripeSet
	heardAt, summaryAt, offerAt time.Duration
	roundTrip                   durationEstimator
	// minRoundTrip follows decreases at once and increases slowly.
	minRoundTrip time.Duration
	// Every round trip since steadySince has been near steadyRoundTrip.
	steadySince, steadyRoundTrip time.Duration

	// unansweredCount probes were sent from unansweredSince to probedAt.
	unansweredCount           int
	unansweredSince, probedAt time.Duration
	isUnreachable             bool
	bannedUntil               time.Duration
	// isDisputing is set from a summary without hasDiverged until the peer is overruled; see isOverruled.
	isDisputing bool
	// unprovenUntil is set when the peer claimed a head that never arrived.
	unprovenUntil time.Duration

	// The peer as a source of shards.
	solicitedUntil time.Duration
	// requested has the stripes of every probe from requestNonce on.
	requested    stripeRequest
	requestNonce uint64
	// reportedLoss is that of the latest probe.
	reportedLoss  lossRate
	lastPushed    blockID
	assemblyBytes int
	// pacesResponses is that of the latest reply.
	pacesResponses bool
	// Until slowUntil, the peer is ranked as a holder by the deliveryRate of its responses, in bytes a second.
	slowUntil    time.Duration
	deliveryRate float64
	// lateness is the mean time from the completion of a block to its shard from this peer.
	lateness time.Duration
	// avoidedUntil is set when the peer did not push or grant what it offered.
	avoidedUntil time.Duration

	// The peer as a child. Invariant: it is in downstream.children if and only if
	// subscription has stripes.
	subscription      subscription
	audience          audience
	subscriptionNonce uint64
	subscribedAt      time.Duration
	// The latest reply was sent at repliedAt, to a probe for repliedRequest.
	repliedAt      time.Duration
	repliedRequest stripeRequest
	// probeMissedAt is when a probe last timed out, and unsolicitedReplyAt when the next such reply is due.
	probeMissedAt, unsolicitedReplyAt time.Duration
	// responsesEndAt is when the paced responses for the peer end.
	responsesEndAt time.Duration
}

func (n *neighbor) isParent() bool { return n.requested.stripes != 0 }

// holdsBlock reports whether n has claimed id. A voter also holds what it has pushed,
// which a relay need not.
func (n *neighbor) holdsBlock(id blockID) bool {
	head := n.summary.head
	if id.history != head.History || id.sequence < n.summary.first {
		return n.isVoter && id == n.lastPushed
	}
	return id.sequence <= head.Sequence || n.summary.heldBeyond>>(id.sequence-head.Sequence-1)&1 == 1 ||
		(n.isVoter && n.hasPushed(id))
}

// hasPushed reports whether n has pushed a shard of id or of a later block.
func (n *neighbor) hasPushed(id blockID) bool {
	return id.history == n.lastPushed.history && id.sequence <= n.lastPushed.sequence
}

func (n *neighbor) addRoundTrip(sample time.Duration) {
	sample = min(sample, max(n.minRoundTrip+silenceTimeout, maxRoundTrip), maxSteadyRoundTrip)
	// A far smaller sample shows that the earlier ones included a handshake.
	if !n.roundTrip.hasSample || sample < n.minRoundTrip*2/3 {
		n.roundTrip, n.minRoundTrip = durationEstimator{}, sample
	}
	n.roundTrip.addSample(sample)
	n.minRoundTrip = min(sample, n.minRoundTrip+(sample-n.minRoundTrip)/256)
}

// adoptSteadyRoundTrip takes a sample above maxRoundTrip for the path's own if a probe that was sent after an
// earlier reply repeats it. One pause cannot have delayed both.
func (n *neighbor) adoptSteadyRoundTrip(sentAt, now time.Duration) {
	sample := now - sentAt
	if (sample - n.steadyRoundTrip).Abs() > sample/8 {
		n.steadySince, n.steadyRoundTrip = now, sample
	} else if sentAt >= n.steadySince && sample > maxRoundTrip && sample-n.minRoundTrip > minRoundTripIncrease {
		n.minRoundTrip = min(sample, n.steadyRoundTrip, maxSteadyRoundTrip)
		n.steadySince, n.steadyRoundTrip = now, sample
	}
}

type neighborTable struct {
	byName map[string]*neighbor
	// all has the values of byName in a deterministic order.
	all []*neighbor
}

func (t *neighborTable) add(info peer.Info) *neighbor {
	n := &neighbor{
		name: info.Name, address: info.Address, isVoter: info.Role == peer.Voter,
		summary: summary{labels: hashLabels(info), depths: fillDepths(noDepth)},
		heardAt: minTime, summaryAt: minTime, offerAt: minTime, probedAt: minTime, solicitedUntil: minTime,
		probeMissedAt: minTime,
	}
	t.byName[n.name], t.all = n, append(t.all, n)
	return n
}

// expire runs once in each maintenance interval.
func (t *neighborTable) expire(now time.Duration) {
	t.all = slices.DeleteFunc(t.all, func(n *neighbor) bool {
		// A former parent is tried again once its lateness has decayed, with a
		// half-life of 18 s.
		n.lateness -= n.lateness / 512
		isExpired := now-max(n.heardAt, n.probedAt) > neighborExpiry && !n.isParent() && n.subscription.stripes == 0
		if isExpired {
			delete(t.byName, n.name)
		}
		return isExpired
	})
}

func (t *neighborTable) filter(isIncluded func(*neighbor) bool) (included []*neighbor) {
	for _, n := range t.all {
		if isIncluded(n) {
			included = append(included, n)
		}
	}
	return included
}

// findLowestCost returns nil if every cost is never.
func (t *neighborTable) findLowestCost(getCost func(*neighbor) time.Duration) (*neighbor, time.Duration) {
	var cheapest *neighbor
	lowestCost := never
	for _, n := range t.all {
		if cost := getCost(n); cost < lowestCost {
			cheapest, lowestCost = n, cost
		}
	}
	return cheapest, lowestCost
}
