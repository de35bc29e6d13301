package gossip

import (
	"math"
	"time"
)

const (
	// silenceTimeout, beyond the round trip, makes a peer unreachable. It allows
	// five more probes. A first contact also needs time for a handshake.
	silenceTimeout      = 250 * time.Millisecond
	firstContactTimeout = time.Second
	// maxUplinkDelay is how long a probe may wait in the uplink and still count as a sign of congestion.
	maxUplinkDelay = time.Second
	// distanceUnit is the resolution of subscription.distance.
	distanceUnit = 4 * time.Millisecond
)

type sentProbe struct {
	nonce uint64
	to    *neighbor
	uplinkMark
}

// prober sends probes, matches their replies, and detects silent peers.
type prober struct {
	*environment
	upstream     *upstream
	buildSummary func() summary
	// nextNonce starts at a random value, so that a reply to an earlier process
	// matches no probe.
	nextNonce uint64
	// sent has the recent probes at their nonce modulo its length.
	sent [512]sentProbe
	// While isUnanswered, no probe has had a reply since unansweredSince, when one was sent.
	isUnanswered    bool
	unansweredSince time.Duration
}

func (p *prober) getSlot(nonce uint64) *sentProbe { return &p.sent[nonce%uint64(len(p.sent))] }

// sendProbe may send nothing while the uplink has collapsed, unless the probe changes or renews a subscription.
func (p *prober) sendProbe(to *neighbor) {
	isRenewal := to.isParent() && p.now-to.probedAt >= leaseRenewalInterval/2
	isRequired := isRenewal || p.upstream.getRequest(to) != to.requested
	if !isRequired && !p.uplink.admitPaced(p.now, &p.uplink.nextProbeAt) {
		return
	}
	message := probe{nonce: p.nextNonce, summary: p.buildSummary(), subscription: subscription{
		stripeRequest: p.upstream.getRequest(to), loss: p.inbound.getLossRate(),
		// Without backups, a loss on the first hop affects the whole mesh, so no near peer can repair it.
		isCritical: !p.upstream.leaf.isFed && p.upstream.leaf.census.meshSize < minMeshSize,
	}}
	distance := to.minRoundTrip / distanceUnit
	if message.subscription.stripes&p.upstream.servedStripes != 0 {
		// The shards have another hop to go.
		distance += 2 * hopCost / distanceUnit
	}
	message.subscription.distance = uint8(min(distance, math.MaxUint8))
	p.nextNonce++
	mark := p.uplink.addMark(p.now, p.getRetryTimeout(to)+uplinkProbeAllowance)
	*p.getSlot(message.nonce) = sentProbe{message.nonce, to, mark}
	if !p.isUnanswered {
		p.isUnanswered, p.unansweredSince = true, p.now
	}
	endsPush := p.isPushSuspended && to.isParent()
	if message.subscription.stripeRequest != to.requested {
		to.requested, to.requestNonce = message.subscription.stripeRequest, message.nonce
	}
	if to.isParent() {
		to.solicitedUntil = p.now + solicitationTimeout
	}
	if to.unansweredCount == 0 {
		to.unansweredSince = p.now
	}
	to.unansweredCount++
	to.probedAt, to.reportedLoss = p.now, message.subscription.loss
	payload := appendProbe(make([]byte, 0, maxControlSize), &message)
	p.sendControl(to, payload)
	if endsPush {
		// If it were lost, the parent would keep the link full until the retry, which waits for the link's queue.
		p.sendControl(to, payload)
	}
}

// probeUplink asks a near peer to confirm the shards that a replica has sent.
func (p *prober) probeUplink() {
	if !p.uplink.needsProbe(p.now) {
		return
	}
	if selected, _ := p.neighbors.findLowestCost(func(n *neighbor) time.Duration {
		if !p.isUsable(n) || n.unansweredCount > 0 {
			return never
		}
		return p.estimateResponseTime(n)
	}); selected != nil {
		p.sendProbe(selected)
	}
}

// syncSubscriptions tells each neighbor whose stripes have changed.
func (p *prober) syncSubscriptions() {
	if !p.upstream.isChanged {
		return
	}
	p.upstream.isChanged = false
	for _, n := range p.neighbors.all {
		if p.upstream.getRequest(n) != n.requested {
			p.sendProbe(n)
		}
	}
}

// retryProbes repeats the unanswered probes of links, and detects silent peers.
func (p *prober) retryProbes() {
	for _, n := range p.neighbors.all {
		if n.unansweredCount == 0 {
			continue
		}
		retryTimeout := p.getRetryTimeout(n)
		timeout := firstContactTimeout + p.inbound.queueingDelay
		if n.roundTrip.hasSample {
			timeout = retryTimeout + silenceTimeout
		}
		switch waited := p.now - n.unansweredSince; {
		case waited > timeout:
			n.unansweredCount, n.probeMissedAt = 0, p.now
			if n.heardAt <= n.unansweredSince {
				n.isUnreachable = true
				p.upstream.dropParent(n)
			} else if p.upstream.isPending(n) {
				p.sendProbe(n)
			}
		case waited > retryTimeout && p.now < n.solicitedUntil && !n.isUnreachable &&
			!p.uplink.isQueued(p.now, n.probedAt):
			p.sendProbe(n)
		}
	}
}

// matchReply returns when the probe that a reply answers was sent, or false if there is none.
func (p *prober) matchReply(from *neighbor, nonce uint64) (sentAt time.Duration, isMatched bool) {
	slot := p.getSlot(nonce)
	if slot.nonce != nonce || slot.to != from {
		return 0, false
	}
	sentAt = slot.sentAt
	p.uplink.confirmMark(p.now, slot.uplinkMark)
	*slot, p.isUnanswered = sentProbe{}, false
	from.addRoundTrip(p.now - sentAt)
	from.adoptSteadyRoundTrip(sentAt, p.now)
	// A delay that a newer confirmation has overtaken was in the uplink, and says nothing about the node's own queues.
	isOvertaken := p.uplink.unsolicitedAsOf > sentAt+maxUplinkDelay || p.uplink.hasCollapsed(p.now)
	if (from.isParent() || p.isPushSuspended) && !isOvertaken {
		p.inbound.addQueueingDelay(p.now - sentAt - from.minRoundTrip)
	}
	return sentAt, true
}
