package gossip

import (
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// A node probes some parent in each refreshInterval. Each overlay hop adds about this
	// much to the staleness bound.
	refreshInterval = 100 * time.Millisecond
	// It probes every parent in leaseRenewalInterval. One outside its group is closer to the
	// leader, and is probed in relayRefreshInterval, or less often if that would make the
	// group probe more than once in groupRefreshInterval.
	leaseRenewalInterval = stripeCount * refreshInterval
	relayRefreshInterval = 400 * time.Millisecond
	groupRefreshInterval = 20 * time.Millisecond
	// It is also probed once when no block has arrived for maxBlockInterval, which exceeds the
	// leader's heartbeat interval.
	maxBlockInterval = 300 * time.Millisecond
	// Every parent is told at once when the loss has changed by minLossChange, which is 3%.
	minLossChange = 12

	// A peer that could be a better parent is probed in candidateInterval, or in
	// failedCandidateInterval if it was unreachable. For voters, the interval grows
	// to maxVoterInterval while the links do not change.
	candidateInterval       = 2 * time.Second
	failedCandidateInterval = 5 * time.Second
	maxVoterInterval        = 20 * time.Second

	// censusInterval is the longest silence of a member of the group, and below neighborExpiry.
	censusInterval = 20 * time.Second

	// A node compares summaries with contactCount random peers of the fleet, one in each
	// contactInterval. It replaces one in contactLifetime: a new peer costs a handshake.
	contactCount    = 3
	contactInterval = time.Second
	contactLifetime = 20 * time.Second
	// At cutOffStaleness the parents seem to be cut off too, and the node probes a new
	// peer of the fleet in each cutOffInterval.
	cutOffStaleness = 1500 * time.Millisecond
	cutOffInterval  = 300 * time.Millisecond

	// A node that lacks a parent probes searchWidth random peers of a kind at once. The
	// interval doubles up to maxSearchInterval while that does not help.
	searchWidth       = 4
	maxSearchInterval = 500 * time.Millisecond
)

// discovery decides whom to probe and when. In a healthy fleet that is a stable set of peers.
type discovery struct {
	*environment
	upstream *upstream
	prober   *prober

	refreshAt, reviewAt, searchAt, contactAt, newContactAt time.Duration
	searchInterval                                         time.Duration
	// contacts has the peer that was probed longest ago first.
	contacts       []peer.Info
	censusIndex    int
	feederSearchAt time.Duration
}

// probePeer probes a peer, which may be nil, unless that was done within interval.
func (d *discovery) probePeer(info *peer.Info, interval time.Duration) {
	if info == nil || info.Name == d.config.Self.Name {
		return
	}
	n := d.getNeighbor(*info)
	if n.isUnreachable {
		n.address = info.Address
	}
	if d.now-n.probedAt >= interval+d.inbound.queueingDelay {
		d.prober.sendProbe(n)
	}
}

// sendProbes runs once in each maintenance interval. confirmedAt is the time of the newest
// confirmation.
func (d *discovery) sendProbes(isLeader bool, confirmedAt time.Duration) {
	for _, suspect := range d.upstream.listSuspects() {
		if suspect.unansweredCount == 0 {
			d.prober.sendProbe(suspect)
		}
	}
	if d.now >= d.refreshAt && !isLeader && !d.isPaused {
		d.refreshAt = d.now + refreshInterval - maintenanceInterval/2
		d.refreshParents()
	}
	if d.now >= d.contactAt {
		d.probeContact(d.now-confirmedAt > cutOffStaleness)
	}
	if d.upstream.needsParents {
		d.probeGroup()
		d.searchParents()
		d.reviewParents()
	}
}

// probeGroup keeps the roles of the whole group known, and finds a leaf its missing feeder.
func (d *discovery) probeGroup() {
	members := d.topology.getOwnOrder(0)
	if len(members) == 0 {
		return
	}
	d.censusIndex = (d.censusIndex + 1) % len(members)
	info := members[d.censusIndex].info
	if n := d.neighbors.byName[info.Name]; n == nil || d.now-n.summaryAt > censusInterval {
		d.probePeer(info, failedCandidateInterval)
	}
	if leaf := d.upstream.leaf; leaf.isFed && leaf.lacksFeeder() && d.now >= d.feederSearchAt {
		d.feederSearchAt = d.now + refreshInterval + d.inbound.queueingDelay
		if mesh := d.neighbors.filter(d.isInMesh); len(mesh) > 0 {
			d.prober.sendProbe(mesh[d.config.Random.IntN(len(mesh))])
		}
	}
}

// getSilenceTime returns when the next block becomes overdue.
func (d *discovery) getSilenceTime() time.Duration {
	return d.window.blocks[d.window.highest.Sequence].addedAt + maxBlockInterval
}

// refreshParents renews the subscriptions, and fetches confirmations and summaries.
func (d *discovery) refreshParents() {
	relayInterval := max(relayRefreshInterval, time.Duration(d.topology.getGroupSize())*groupRefreshInterval)
	silentAt, loss := d.getSilenceTime(), d.inbound.getLossRate()
	for stripe := range d.upstream.sources {
		source := &d.upstream.sources[stripe]
		for _, n := range [...]*neighbor{source.parent, source.backup} {
			if n == nil {
				continue
			}
			dueAt := n.probedAt + leaseRenewalInterval + refreshInterval
			if d.upstream.getRelation(n, stripe) != relationPredecessor {
				if n == source.parent {
					dueAt = n.probedAt + relayInterval
				}
				if n.probedAt < silentAt {
					dueAt = min(dueAt, silentAt)
				}
			}
			if d.now >= dueAt || max(loss, n.reportedLoss)-min(loss, n.reportedLoss) >= minLossChange {
				d.prober.sendProbe(n)
			}
		}
	}
	isVoter := d.config.Self.Role == peer.Voter
	oldest, _ := d.neighbors.findLowestCost(func(n *neighbor) time.Duration {
		if n.isParent() || (isVoter && n.summary.isLeader && d.isUsable(n)) {
			return n.probedAt
		}
		return never
	})
	switch {
	case oldest == nil && (isVoter || len(d.topology.members) <= firstLevelGroupCount):
		d.probePeer(d.topology.sampleVoter(d.config.Random), refreshInterval)
	case oldest != nil && oldest.probedAt != d.now:
		d.prober.sendProbe(oldest)
	}
	if !isVoter && !d.upstream.hasPush() {
		// Anti-entropy carries the stream.
		d.probePeer(sampleMember(d.config.Random, d.topology.members), refreshInterval)
	}
}

func (d *discovery) probeContact(isStale bool) {
	sampled := d.topology.samplePeer(d.config.Random)
	if sampled == nil {
		return
	}
	if !d.isPaused && (isStale || d.config.Self.Role != peer.Voter && !d.upstream.hasPush()) {
		d.contactAt = d.now + cutOffInterval - maintenanceInterval/2
		d.probePeer(sampled, refreshInterval)
		return
	}
	d.contactAt = d.now + contactInterval
	next := *sampled
	if len(d.contacts) == contactCount {
		if d.now < d.newContactAt {
			next = d.contacts[0]
		} else {
			d.newContactAt = d.now + contactLifetime
		}
		d.contacts = d.contacts[1:]
	}
	d.contacts = append(d.contacts, next)
	d.probePeer(&next, refreshInterval)
}

// searchParents looks for the stripes that have no working parent.
func (d *discovery) searchParents() {
	u := d.upstream
	var missing []int
	for stripe := range u.sources {
		source := &u.sources[stripe]
		if source.connectedAt != d.now || !u.isConnected(stripe) || source.parent.summary.isLeaf &&
			d.isInGroup(source.parent) && !u.leaf.isLeaf {
			missing = append(missing, stripe)
		}
	}
	if len(missing) == 0 {
		d.searchInterval = 0
		return
	}
	if d.now < d.searchAt || len(d.topology.all) == 0 {
		return
	}
	d.searchInterval = min(max(2*d.searchInterval, refreshInterval), maxSearchInterval)
	d.searchAt = d.now + d.searchInterval - maintenanceInterval/2
	var needsGroup, needsFleet bool
	for _, stripe := range missing {
		predecessors, isOverdue := u.listPredecessors(stripe), u.mayDetour(stripe)
		if !isOverdue {
			predecessors = predecessors[:min(len(predecessors), 1)]
		}
		for _, m := range predecessors {
			d.probePeer(m.info, refreshInterval/2)
		}
		needsGroup = needsGroup || isOverdue
		if u.isRelay(stripe) {
			d.probeRelayParents(stripe, isOverdue, refreshInterval/2)
			needsFleet = needsFleet || isOverdue || (d.now > d.getSilenceTime() && u.voterGraftedAt > 0)
		}
	}
	for range searchWidth {
		if needsGroup {
			d.probePeer(sampleMember(d.config.Random, d.topology.getOwnOrder(0)), refreshInterval)
		}
		if needsFleet {
			d.probePeer(sampleMember(d.config.Random, d.topology.members), refreshInterval)
			d.probePeer(d.topology.samplePeer(d.config.Random), refreshInterval)
			d.probePeer(d.topology.samplePeer(d.config.Random), refreshInterval)
		}
	}
}

// probeRelayParents probes the regular parents of a relay of stripe. An overdue search on
// the second level includes the voters.
func (d *discovery) probeRelayParents(stripe int, isOverdue bool, interval time.Duration) {
	if d.topology.isSecondLevel() {
		probedCount := 0
		for _, m := range d.topology.getOrder(d.topology.self.groupIndex%firstLevelGroupCount, stripe) {
			if probedCount < candidateCount && !d.getNeighbor(*m.info).summary.isLeaf {
				d.probePeer(m.info, interval)
				probedCount++
			}
		}
		if !isOverdue {
			return
		}
	}
	for _, voter := range d.topology.voters {
		d.probePeer(voter, interval)
	}
}

// reviewParents probes the peers that could replace a working parent.
func (d *discovery) reviewParents() {
	if d.now < d.reviewAt {
		return
	}
	d.reviewAt = d.now + replacementInterval
	u := d.upstream
	var isOnDetour bool
	for stripe := range u.sources {
		parent := u.sources[stripe].parent
		if parent == nil || u.leaf.feeders[stripe%feederCount] != nil {
			continue
		}
		priority := math.MaxInt
		if u.getRelation(parent, stripe) == relationPredecessor {
			priority = parent.getPriority(stripe)
		} else if u.isRelay(stripe) {
			interval := candidateInterval
			if parent.isVoter {
				interval = min(max(interval, (d.now-u.voterGraftedAt)/2), maxVoterInterval)
			}
			d.probeRelayParents(stripe, false, interval)
			isOnDetour = isOnDetour || u.isDetour(parent, stripe)
		}
		d.probeBetterMembers(stripe, priority)
	}
	if isOnDetour && d.config.Random.IntN(2) == 0 {
		d.probePeer(d.topology.samplePeer(d.config.Random), candidateInterval)
	}
}

// probeBetterMembers probes the members that would precede both this node and a parent of the
// given priority if they were reachable.
func (d *discovery) probeBetterMembers(stripe, priority int) {
	for index, m := range d.topology.getOwnOrder(stripe) {
		if index >= min(priority, d.upstream.getOwnPriority(stripe)) {
			return
		}
		switch n := d.neighbors.byName[m.info.Name]; {
		case n != nil && n.isUnreachable:
			d.probePeer(m.info, failedCandidateInterval)
		case n == nil || !n.summary.isLeaf:
			d.probePeer(m.info, candidateInterval)
		}
	}
}
