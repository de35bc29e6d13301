package gossip

import (
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// refreshInterval separates the probes that go to the parents in turn. Each
	// overlay hop adds about this much to the staleness bound.
	refreshInterval = 100 * time.Millisecond
	// explorationInterval separates the probes of random peers.
	explorationInterval = 300 * time.Millisecond
	// cutOffStaleness is the staleness at which the parents seem to be cut off too,
	// so that only peers of the whole fleet are explored.
	cutOffStaleness = 1500 * time.Millisecond
	// A node that lacks parents probes searchWidth peers at once. The interval
	// doubles up to maxSearchInterval while that does not help.
	searchWidth       = 8
	maxSearchInterval = 500 * time.Millisecond

	// A parent is probed at once when it has been silent for suspicionDelay while
	// blocks arrived, or for longer than the leader's heartbeat interval.
	suspicionDelay     = 50 * time.Millisecond
	idleSuspicionDelay = 300 * time.Millisecond
	// silenceTimeout, beyond the round trip, makes a peer unreachable. It allows
	// five more probes. A first contact also needs time for a handshake.
	silenceTimeout      = 250 * time.Millisecond
	firstContactTimeout = time.Second
)

type sentProbe struct {
	nonce  uint64
	to     *neighbor
	sentAt time.Duration
}

type prober struct {
	// nextNonce starts at a random value, so that a reply to an earlier process
	// matches no probe.
	nextNonce uint64
	// sent has the recent probes at their nonce modulo its length.
	sent [256]sentProbe

	refreshAt, explorationAt, searchAt time.Duration
	searchInterval                     time.Duration
	// alarmAt is the earliest time of the next log line about a hash mismatch.
	alarmAt time.Duration
}

func (p *prober) getSlot(nonce uint64) *sentProbe { return &p.sent[nonce%uint64(len(p.sent))] }

func (c *Core) buildSummary() summary {
	return summary{
		labels: c.labels, head: c.window.head, first: c.window.first, heldBeyond: c.window.getHeldBeyond(),
		delay: c.upstream.delay, starvation: c.getStarvation(), detourCount: c.upstream.detourCount,
		isLeader: c.voter.isLeader, isLeaf: c.isLeaf(),
	}
}

func (c *Core) sendProbe(to *neighbor) {
	message := probe{nonce: c.probes.nextNonce, summary: c.buildSummary(), subscription: subscription{
		stripes: c.upstream.getStripes(to), loss: c.inbound.getLossRate(), isCritical: c.isCritical(),
	}}
	c.probes.nextNonce++
	*c.probes.getSlot(message.nonce) = sentProbe{message.nonce, to, c.now}
	if message.subscription.stripes != to.requested {
		to.requested, to.requestNonce = message.subscription.stripes, message.nonce
	}
	if to.requested != 0 {
		to.solicitedUntil = c.now + solicitationTimeout
	}
	if to.unansweredCount == 0 {
		to.unansweredSince = c.now
	}
	to.unansweredCount++
	to.probedAt = c.now
	c.sendControl(to, appendProbe(c.controlBuffer[:0], &message))
}

// probeCandidate probes a sampled peer, unless that was done very recently.
func (c *Core) probeCandidate(info *peer.Info) {
	if info == nil || info.Name == c.config.Self.Name {
		return
	}
	n := c.getNeighbor(*info)
	if n.isUnreachable {
		n.address = info.Address
	}
	if c.now-n.probedAt >= refreshInterval {
		c.sendProbe(n)
	}
}

func (c *Core) sendProbes() {
	c.retryProbes()
	if c.now >= c.probes.refreshAt {
		c.probes.refreshAt = c.now + refreshInterval - maintenanceInterval/2
		c.refreshUpstream()
	}
	if c.now >= c.probes.explorationAt {
		c.probes.explorationAt = c.now + explorationInterval - maintenanceInterval/2
		c.probeCandidate(c.sampleForExploration())
	}
	if !c.needsCandidates() {
		c.probes.searchInterval = 0
	} else if c.now >= c.probes.searchAt && len(c.candidates.all) > 0 {
		c.probes.searchInterval = min(max(2*c.probes.searchInterval, refreshInterval), maxSearchInterval)
		c.probes.searchAt = c.now + c.probes.searchInterval
		c.searchCandidates()
	}
}

// retryProbes repeats the unanswered probes of links, and detects silent peers.
func (c *Core) retryProbes() {
	for _, n := range c.neighbors.all {
		if n.unansweredCount == 0 {
			if n.requested != 0 && c.isSuspect(n) {
				c.sendProbe(n)
			}
			continue
		}
		timeout := firstContactTimeout
		if n.roundTrip.hasSample {
			timeout = n.getRetryTimeout() + silenceTimeout
		}
		switch waited := c.now - n.unansweredSince; {
		case waited > timeout:
			n.unansweredCount = 0
			if n.heardAt <= n.unansweredSince {
				n.isUnreachable = true
				c.dropParent(n)
			}
		case waited > n.getRetryTimeout() && c.now < n.solicitedUntil && !n.isUnreachable:
			c.sendProbe(n)
		}
	}
}

func (c *Core) isSuspect(parent *neighbor) bool {
	newest, isHeld := c.window.getBlock(getBlockID(c.window.highest))
	isOvertaken := isHeld && newest.addedAt > parent.heardAt && c.window.highest.Sequence > parent.lastPushed.sequence+1
	return c.now-parent.heardAt > idleSuspicionDelay || (isOvertaken && c.now-parent.heardAt > suspicionDelay)
}

// refreshUpstream probes a peer that is closer to the leader, for its staleness
// bound and its summary.
func (c *Core) refreshUpstream() {
	target, _ := c.findLowestCostNeighbor(func(n *neighbor) time.Duration {
		if n.requested != 0 || (c.voter.isSource && n.summary.isLeader && c.isUsable(n)) {
			return n.probedAt
		}
		return never
	})
	if target != nil {
		c.sendProbe(target)
	}
	switch {
	case c.voter.isLeader:
	case target == nil && (c.voter.isSource || c.candidates.predecessorCount < entryCount):
		c.probeCandidate(c.sampleVoter())
	case c.upstream.delay == unknownDelay:
		// Without push, anti-entropy carries the stream.
		c.probeCandidate(c.sampleLocalPeer(len(c.candidates.local)))
	}
}

func (c *Core) sampleForExploration() *peer.Info {
	isCutOff := c.upstream.delay == unknownDelay || c.now-c.staleness.newest.asOf > cutOffStaleness
	isOnDetour := c.upstream.isEntry && c.upstream.detourCount > 0
	switch draw := c.config.Random.IntN(4); {
	case draw == 0 || isCutOff || (isOnDetour && draw == 2):
		return c.sampleAnyPeer()
	case c.isEntryOrStandby() && (draw > 1 || c.candidates.predecessorCount == 0):
		return c.sampleVoter()
	}
	return c.samplePredecessor()
}

// isEntryOrStandby includes the replicas that are next in rank. They keep the
// voters' offers at hand, which saves a long round trip when entries fail.
func (c *Core) isEntryOrStandby() bool {
	return c.upstream.isEntry || c.candidates.predecessorCount < 2*entryCount
}

func (c *Core) searchCandidates() {
	needsRemoteParent := c.upstream.isEntry && (c.upstream.hasUnassignedStripe() || c.upstream.delay == unknownDelay)
	if needsRemoteParent {
		for _, voter := range c.candidates.voters {
			c.probeCandidate(voter)
		}
	}
	for range searchWidth {
		c.probeCandidate(c.samplePredecessor())
		// The voters get the first rounds to themselves.
		if needsRemoteParent && c.probes.searchInterval > refreshInterval {
			c.probeCandidate(c.sampleAnyPeer())
		}
	}
}

func (c *Core) handleProbe(from *neighbor, message *probe) {
	c.handleSummary(from, &message.summary)
	c.updateSubscription(from, message)
	response := reply{
		nonce: message.nonce, summary: c.buildSummary(), granted: from.subscription.stripes, offer: c.buildOffer(from),
	}
	if newest := c.staleness.newest; newest.asOf != longAgo {
		response.confirmed, response.confirmedAge = newest.position, addDriftMargin(c.now-newest.asOf)
	}
	c.sendControl(from, appendReply(c.controlBuffer[:0], &response))
}

func (c *Core) handleReply(from *neighbor, message *reply) {
	slot := c.probes.getSlot(message.nonce)
	if slot.nonce != message.nonce || slot.to != from {
		return
	}
	sentAt := slot.sentAt
	*slot = sentProbe{}
	from.addRoundTrip(c.now - sentAt)
	if from.requested != 0 {
		c.inbound.queueingDelay += (c.now - sentAt - from.minRoundTrip - c.inbound.queueingDelay) / 8
	}
	c.handleSummary(from, &message.summary)
	if message.confirmed.History != 0 && c.isUsable(from) {
		// The peer measured the age after sentAt, so this time is not too late.
		c.addConfirmation(confirmation{message.confirmed, sentAt - message.confirmedAge})
	}
	if message.nonce >= from.requestNonce {
		from.unansweredCount = 0
		from.offer, from.offerAt = message.offer, c.now
		c.handleGrant(from, message.granted)
	}
}

// handleSummary is the anti-entropy step: it schedules pulls for what from holds.
func (c *Core) handleSummary(from *neighbor, received *summary) {
	if (received.delay - from.summary.delay).Abs() > replacementMargin/2 {
		from.delayChangedAt = c.now
	}
	from.summary, from.summaryAt = *received, c.now
	from.summary.isLeader = received.isLeader && from.isVoter
	if c.window.contradicts(received.head) {
		c.reportMismatch(from)
	}
	if !c.isUsable(from) || received.first > c.window.head.Sequence+maxRepairSpan {
		return
	}
	delay := claimDelay
	if c.upstream.delay == unknownDelay {
		delay = 0
	}
	c.openGapsThrough(received.head, delay)
}

func (c *Core) reportMismatch(from *neighbor) {
	c.counters.HashMismatches++
	from.summaryAt = longAgo
	if head := from.summary.head; c.now >= c.probes.alarmAt {
		c.probes.alarmAt = c.now + banDuration
		c.config.Logger.Error("a gossip peer has another block at the same position",
			"peer", from.name, "history", head.History, "sequence", head.Sequence, "peer_hash", head.Hash)
	}
}
