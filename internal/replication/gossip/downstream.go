package gossip

import (
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// maxReplicaStripes lets a relay serve its group with every stripe for which it is a
	// candidate, and 32 groups of the second level.
	maxReplicaStripes = candidateCount*maxGroupMembers + 32
	// A voter pushes each stripe to a region's first level and to one relay that is being
	// replaced, so its egress does not depend on the number of replicas.
	maxVoterCopiesPerRegion = firstLevelGroupCount + 1
	maxVoterStripes         = 6 * maxVoterCopiesPerRegion * stripeCount
	// stripeEgress is the egress rate that one stripe reserves: twice its share
	// of a log of 650 KB/s with parity.
	stripeEgress = 2 * 1_000_000 / stripeCount
	// childLease is how long a subscription lasts without a probe.
	childLease = 2 * leaseRenewalInterval
	// reorderedNonceSpan separates a reordered probe from that of a new process.
	reorderedNonceSpan = 1 << 16
)

// downstream grants subscriptions, and decides which shards the children get.
type downstream struct {
	*environment
	sender *sender
	// depths is how far from a voter this node offers each stripe.
	depths stripeDepths
	// served is the union of the children's stripes.
	served stripeSet
	// isSuspended is set while this node's shards would be too late to be of use.
	isSuspended bool
}

// getCapacity returns how many stripes this node serves in total, without backups.
func (d *downstream) getCapacity() int {
	budget := int(min(d.sender.bytesPerSecond/stripeEgress, maxVoterStripes))
	if d.config.Self.Role == peer.Voter {
		return max(budget, stripeCount)
	}
	return min(budget, maxReplicaStripes)
}

// findCapacity returns the stripes that requester could add, and how many of them.
func (d *downstream) findCapacity(requester *neighbor) (available stripeSet, spareCount int) {
	spareCount = d.getCapacity()
	var regionCopies [stripeCount]int
	for _, child := range d.sender.children {
		spareCount -= (child.subscription.stripes &^ child.subscription.backups).countStripes()
		if d.config.Self.Role == peer.Voter && child.summary.labels.region == requester.summary.labels.region {
			for stripe := range child.subscription.stripes.listStripes() {
				regionCopies[stripe]++
			}
		}
	}
	for stripe, depth := range d.depths {
		if spareCount > 0 && depth < maxDepth && regionCopies[stripe] < maxVoterCopiesPerRegion {
			available |= 1 << stripe
		}
	}
	return available, spareCount
}

// updateSubscription grants as much of the subscription in a probe as fits. It returns
// the stripes that child has or could have.
func (d *downstream) updateSubscription(child *neighbor, message *probe) (offered stripeSet) {
	available, spareCount := d.findCapacity(child)
	if child.subscriptionNonce-message.nonce >= reorderedNonceSpan {
		child.subscriptionNonce, child.subscribedAt = message.nonce, d.now
		granted := message.subscription
		granted.stripes &= child.subscription.stripes
		for stripe := range (message.subscription.stripes & available &^ granted.stripes).listStripes() {
			granted.stripes |= 1 << stripe
			spareCount--
			if spareCount == 0 {
				available = 0
				break
			}
		}
		granted.backups &= granted.stripes
		d.setSubscription(child, granted)
	}
	return available | child.subscription.stripes
}

// setSubscription keeps the most distant children first, since they set the latency of
// the fleet.
func (d *downstream) setSubscription(child *neighbor, granted subscription) {
	previous := child.subscription
	child.subscription = granted
	if previous.stripes == granted.stripes && previous.distance == granted.distance {
		return
	}
	children := slices.DeleteFunc(d.sender.children, func(n *neighbor) bool { return n == child })
	if granted.stripes != 0 {
		children = append(children, child)
	}
	slices.SortStableFunc(children, func(a, b *neighbor) int {
		return cmp.Compare(b.subscription.distance, a.subscription.distance)
	})
	d.sender.children, d.served = children, 0
	for _, n := range children {
		d.served |= n.subscription.stripes
	}
}

// expireChildren drops the children that are dead or too slow to renew their lease.
func (d *downstream) expireChildren() {
	for _, child := range slices.Clone(d.sender.children) {
		if d.now-child.subscribedAt > childLease+d.inbound.queueingDelay {
			d.setSubscription(child, subscription{})
			d.counters.ChildrenPruned++
		}
	}
}

// relayShard forwards a parent's shard, of which payload is the datagram, unless it is in
// relayed.
func (d *downstream) relayShard(s *shard, payload []byte, relayed *shardSet) {
	if !d.isSuspended && d.served.contains(s.getStripe()) && relayed.add(s.segment, s.index) {
		if s.blockSize > 2*maxSegmentSize {
			d.sender.waitForMoreShards()
		}
		d.sender.enqueueShard(s, slices.Clone(payload))
	}
}

// pushBlock sends the shards of a verified block that the children expect and that are
// not in relayed. On a relay, these are the ones that its parent lost.
func (d *downstream) pushBlock(pushed *block.Block, relayed shardSet) {
	if d.served == 0 || d.isSuspended {
		return
	}
	var strongest subscription
	for _, child := range d.sender.children {
		strongest.loss = max(strongest.loss, child.subscription.loss)
		strongest.isCritical = strongest.isCritical || child.subscription.isCritical
	}
	id, size := getBlockID(pushed.Position()), len(pushed.Bytes())
	for segment := range countSegments(size) {
		for index := range uint8(strongest.countShards(locateSegment(size, segment).getDataCount())) {
			s := shard{id: id, blockSize: size, segment: segment, index: index}
			if d.served.contains(s.getStripe()) && !relayed.contains(segment, index) {
				d.sender.enqueueShard(&s, encodeShard(kindPushedShard, pushed, segment, index))
			}
		}
	}
}

// setDepths returns the children whose stripes changed depth.
func (d *downstream) setDepths(depths stripeDepths) (affected []*neighbor) {
	var changed stripeSet
	for stripe := range depths {
		if depths[stripe] != d.depths[stripe] {
			changed |= 1 << stripe
		}
	}
	d.depths = depths
	for _, child := range d.sender.children {
		if child.subscription.stripes&changed != 0 {
			affected = append(affected, child)
		}
	}
	return affected
}
