package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// maxReplicaStripes is 3.6 coded copies, or about six times the stream at 5%
	// loss. Three entries then reach 178 replicas in three hops.
	maxReplicaStripes = 18
	// A voter serves each region's entries and one that is being replaced, so its
	// egress does not depend on the number of replicas.
	maxVoterStripesPerRegion = (entryCount + 1) * stripeCount
	maxVoterStripes          = 6 * maxVoterStripesPerRegion
	// stripeEgress is the egress rate that one stripe reserves: twice its share
	// of a log of 650 KB/s with parity.
	stripeEgress = 430_000
	// childLease is how long a subscription lasts without a probe. A child renews
	// it at least every stripeCount refresh intervals.
	childLease = 2 * time.Second
	// reorderedNonceSpan separates a reordered probe from that of a new process.
	reorderedNonceSpan = 1 << 16
)

// isLeaf reports whether the node accepts no children. A node with a parent of
// higher rank in its region must not, or a cycle could form.
func (c *Core) isLeaf() bool {
	if c.config.DisablePush || c.jump.isDiverged {
		return true
	}
	if c.config.Self.Role == peer.Voter {
		return !c.voter.isSource
	}
	return c.sender.bytesPerSecond < stripeEgress ||
		slices.ContainsFunc(c.upstream.stripes[:], func(s stripeSource) bool {
			return s.parent != nil && c.isLocal(s.parent) && c.isDetour(s.parent)
		})
}

// findCapacity returns how many more stripes requester can have, and the child
// of highest rank, if any, whose eviction would add to them.
func (c *Core) findCapacity(requester *neighbor) (spareCount int, evictable *neighbor) {
	if c.isLeaf() {
		return 0, nil
	}
	isVoter := c.config.Self.Role == peer.Voter
	budget := int(min(c.sender.bytesPerSecond/stripeEgress, maxVoterStripes))
	spareCount, regionSpareCount := min(budget, maxReplicaStripes), maxVoterStripesPerRegion
	if isVoter {
		spareCount = max(budget, stripeCount)
	}
	for _, child := range c.children {
		isSameRegion := child.summary.labels.region == requester.summary.labels.region
		spareCount -= child.subscription.stripes.countStripes()
		if isSameRegion {
			regionSpareCount -= child.subscription.stripes.countStripes()
			if child.rank > requester.rank {
				evictable = child
			}
		}
	}
	return max(0, min(spareCount, regionSpareCount)), evictable
}

func (c *Core) buildOffer(requester *neighbor) offer {
	spareCount, evictable := c.findCapacity(requester)
	result := offer{spareCount: uint8(spareCount)}
	if evictable != nil {
		result.evictableRank = evictable.rank
	}
	return result
}

// updateSubscription grants as much of the subscription in a probe as fits.
func (c *Core) updateSubscription(child *neighbor, message *probe) {
	if child.subscriptionNonce-message.nonce < reorderedNonceSpan {
		return
	}
	child.subscriptionNonce, child.subscribedAt = message.nonce, c.now
	granted := message.subscription
	granted.stripes &= child.subscription.stripes
	c.setSubscription(child, granted)
	for stripe := range stripeCount {
		if !message.subscription.stripes.contains(stripe) || granted.stripes.contains(stripe) {
			continue
		}
		if spareCount, evictable := c.findCapacity(child); spareCount == 0 {
			if evictable == nil {
				return
			}
			c.pruneChild(evictable)
		}
		granted.stripes |= 1 << stripe
		c.setSubscription(child, granted)
	}
}

// setSubscription keeps c.children in rank order, so that the children that relay
// are served first.
func (c *Core) setSubscription(child *neighbor, granted subscription) {
	wasChild := child.subscription.stripes != 0
	child.subscription = granted
	if wasChild && granted.stripes == 0 {
		c.children = slices.DeleteFunc(c.children, func(n *neighbor) bool { return n == child })
	} else if !wasChild && granted.stripes != 0 {
		c.children = append(c.children, child)
		slices.SortFunc(c.children, func(a, b *neighbor) int { return cmp.Compare(a.rank, b.rank) })
	}
}

func (c *Core) pruneChild(child *neighbor) {
	c.setSubscription(child, subscription{})
	c.counters.ChildrenPruned++
	c.sendControl(child, append(c.controlBuffer[:0], byte(kindPrune)))
}

// maintainChildren prunes the children that are dead or too slow to renew their
// lease, and all of them once the node is a leaf.
func (c *Core) maintainChildren() {
	isLeaf := c.isLeaf()
	for _, child := range slices.Backward(c.children) {
		if isLeaf || c.now-child.subscribedAt > childLease {
			c.pruneChild(child)
		}
	}
}
