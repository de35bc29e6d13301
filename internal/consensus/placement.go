package consensus

import "time"

const (
	// preferredRegionDelay is how long a voter in PreferredRegion must be able to
	// lead, without interruption, before it receives the leadership.
	preferredRegionDelay = 5 * time.Second
	// A voter receives the leadership once it would have made the mean write faster for
	// placementDelay, which makes the pause of a transfer rare. The gain must be minLocalGain
	// within a region, and otherwise minRemoteGain, which exceeds roundTripResolution.
	minLocalGain, minRemoteGain = 10 * time.Millisecond, 30 * time.Millisecond
	placementDelay              = 15 * time.Second
)

// requestedTransferContext marks the MsgTimeoutNow of a transfer that an operator requested.
const requestedTransferContext = "requested"

// WriteShares says where the recent writes came from. The values of each map sum to 1.
type WriteShares struct {
	// ByNode has the names of the nodes that took the writes from clients, and ByRegion their regions.
	ByNode, ByRegion map[string]float64
}

// ReportWriteShares passes shares, which c retains, to a leader.
func (c *Core) ReportWriteShares(shares WriteShares) {
	if c.leader != nil {
		c.leader.writeShares = shares
	}
}

// isFasterLeader reports whether the mean write would be much faster if member led. It assumes
// that a write from a third location is equally far from both voters.
func (c *Core) isFasterLeader(member Member) bool {
	shares, response := c.leader.writeShares, c.getRecentResponse(member.Name)
	if len(shares.ByNode) == 0 || response == nil {
		return false
	}
	self, _ := c.findID(c.log.id)
	distance := float64(c.probes.peers[member.Name].roundTrip)
	// The member's round trip to a majority excludes this voter, so this gain is not overstated.
	commitGain := c.probes.quorumRoundTrip - response.quorumRoundTrip
	if member.Region == self.Region {
		forwardingGain := time.Duration((shares.ByNode[member.Name] - shares.ByNode[self.Name]) * distance)
		return forwardingGain+min(commitGain, 0) >= minLocalGain || forwardingGain+commitGain >= minRemoteGain
	}
	forwardingGain := time.Duration((shares.ByRegion[member.Region] - shares.ByRegion[self.Region]) * distance)
	return !c.isPreferred(self) && forwardingGain+commitGain >= minRemoteGain
}

// moveToBetterPlacement transfers the leadership to PreferredRegion, or else to where writes
// are faster. Only the former overrides an operator's choice.
func (c *Core) moveToBetterPlacement() {
	if c.leader.isChangePending {
		return
	}
	self, _ := c.findID(c.log.id)
	if successor, found := c.findSuccessor(func(member Member) bool {
		return !c.isPreferred(self) && c.isPreferred(member) &&
			c.now-c.leader.followers[member.ID].ineligibleAt >= preferredRegionDelay
	}); found {
		c.startTransfer(successor, "a voter in the preferred region can lead")
	} else if successor, found := c.findSuccessor(func(member Member) bool {
		follower := c.leader.followers[member.ID]
		return c.election.requestedTerm != c.election.term &&
			c.now-max(follower.ineligibleAt, follower.lastNotFasterAt) >= placementDelay
	}); found {
		c.startTransfer(successor, "writes are faster with another leader")
	}
}
