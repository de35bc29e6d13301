package gossip

import (
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// maxReplicaStripes lets a replica serve three times its share of a full group, and 32
	// groups of the second level.
	maxReplicaStripes = 3*maxGroupMembers + 32
	// A voter pushes each stripe to a region's first level and to one relay that is being
	// replaced, so its egress does not depend on the number of replicas.
	maxVoterCopiesPerRegion = firstLevelGroupCount + 1
	maxVoterStripes         = 6 * maxVoterCopiesPerRegion * stripeCount
	// stripeEgress is the egress rate that one stripe reserves: twice its share
	// of a log of 650 KB/s with parity.
	stripeEgress = 2 * 1_000_000 / stripeCount
	// maxBurstBlockSize is the largest block whose shards wait for each other on their way to a leaf.
	maxBurstBlockSize = 2 * maxSegmentSize
	// childLease is how long a subscription lasts without a probe.
	childLease = 2 * leaseRenewalInterval
	// reorderedNonceSpan separates a reordered probe from that of a new process.
	reorderedNonceSpan = 1 << 16
)

// audience says when a child gets its shards.
type audience uint8

const (
	// audienceMesh gets each shard as it arrives.
	audienceMesh audience = iota
	// audienceLeaves gets the shards of a block together, once this node has verified it.
	audienceLeaves
	audienceCount
)

// audienceSet has one bit for each audience.
type audienceSet uint8

// downstream grants subscriptions, and decides which shards the children get.
type downstream struct {
	*environment
	sender *sender
	leaf   *leafMode
	// depths is how far from a voter this node offers each stripe.
	depths stripeDepths
	// servedTo is the union of the children's stripes in each audience.
	servedTo [audienceCount]stripeSet
}

// getCapacity returns how many stripes this node serves in total, without backups.
func (d *downstream) getCapacity() int {
	budget := int(min(d.sender.bytesPerSecond/stripeEgress, maxVoterStripes))
	if d.config.Self.Role == peer.Voter {
		return max(budget, stripeCount)
	}
	return min(budget, maxReplicaStripes)
}

// countServedStripes counts the stripes of all children but excluded, without backups.
func (d *downstream) countServedStripes(excluded *neighbor) (count int) {
	for _, child := range d.sender.children {
		if child != excluded {
			count += (child.subscription.stripes &^ child.subscription.backups).countStripes()
		}
	}
	return count
}

// findCapacity returns the stripes that requester could add, and how many of them.
func (d *downstream) findCapacity(requester *neighbor) (available stripeSet, spareCount int) {
	if d.leaf.isFed {
		return 0, 0
	}
	spareCount = d.getCapacity() - d.countServedStripes(nil)
	isFeeding := d.getAudience(requester) == audienceLeaves && d.depths.hasPush()
	var regionCopies [stripeCount]int
	for _, child := range d.sender.children {
		if d.config.Self.Role == peer.Voter && child.summary.labels.region == requester.summary.labels.region {
			for stripe := range child.subscription.stripes.listStripes() {
				regionCopies[stripe]++
			}
		}
	}
	for stripe, depth := range d.depths {
		if spareCount > 0 && (depth < maxDepth || isFeeding) && regionCopies[stripe] < maxVoterCopiesPerRegion {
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
	d.sender.children = children
	d.assignAudiences()
}

func (d *downstream) getAudience(child *neighbor) audience {
	// Leaves without a mesh relay to each other, and could complete no block if they waited for it.
	hasMesh := !d.leaf.isLeaf || d.leaf.isFed
	if child.summary.isLeaf && d.isInGroup(child) && hasMesh && d.topology.hasFeeders() {
		return audienceLeaves
	}
	return audienceMesh
}

func (d *downstream) assignAudiences() {
	clear(d.servedTo[:])
	for _, child := range d.sender.children {
		child.audience = d.getAudience(child)
		d.servedTo[child.audience] |= child.subscription.stripes
	}
}

// maintain drops the children that are dead or too slow to renew their lease.
func (d *downstream) maintain() {
	d.assignAudiences()
	for _, child := range slices.Clone(d.sender.children) {
		renewedAt := child.subscribedAt
		if child.probeMissedAt > renewedAt {
			// Its renewal may wait in its uplink, behind the datagrams that still arrive.
			renewedAt = min(child.heardAt, renewedAt+childLease)
		}
		if d.now-renewedAt > childLease+d.inbound.queueingDelay {
			d.setSubscription(child, subscription{})
		}
	}
}

// isSuspended reports whether this node's shards would be too late to be of use, unlike those of
// most members. Parity and pulls replace them until the children have other parents.
func (d *downstream) isSuspended() bool {
	return d.leaf.isFed && d.leaf.isShort || d.inbound.queueingDelay > maxBacklog && d.leaf.census.getMedianSpare() > 0
}

// isStreamed reports whether the shards of a block go to an audience as they arrive.
func (a audience) isStreamed(blockSize int) bool {
	return a == audienceMesh || blockSize > maxBurstBlockSize
}

// relayShard forwards a parent's shard, of which payload is the datagram, unless it is in
// relayed.
func (d *downstream) relayShard(s *shard, payload []byte, relayed *shardSet) {
	recipients := d.selectAudiences(s, func(a audience) bool { return a.isStreamed(s.blockSize) })
	if recipients != 0 && !d.isSuspended() && relayed.add(s.segment, s.index) {
		if s.blockSize > maxBurstBlockSize {
			d.sender.waitForMoreShards()
		}
		d.sender.enqueueShard(s, recipients, slices.Clone(payload))
	}
}

// pushBlock sends the shards of a verified block that the children expect and have not been
// sent. For the mesh, those are the ones that this node's parent lost.
func (d *downstream) pushBlock(pushed *block.Block, relayed shardSet) {
	if d.servedTo[audienceMesh]|d.servedTo[audienceLeaves] == 0 || d.isSuspended() {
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
			if recipients := d.selectAudiences(&s, func(a audience) bool {
				return !a.isStreamed(size) || !relayed.contains(segment, index)
			}); recipients != 0 {
				d.sender.enqueueShard(&s, recipients, encodeShard(kindPushedShard, pushed, segment, index))
			}
		}
	}
}

// selectAudiences returns those that subscribe to the stripe of s and satisfy isIncluded.
func (d *downstream) selectAudiences(s *shard, isIncluded func(audience) bool) (selected audienceSet) {
	for a := range audienceCount {
		if d.servedTo[a].contains(s.getStripe()) && isIncluded(a) {
			selected |= 1 << a
		}
	}
	return selected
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
		if child.subscription.stripes&changed != 0 && (child.audience == audienceMesh || !depths.hasPush()) {
			affected = append(affected, child)
		}
	}
	return affected
}
