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
	// maxStagingProtection bounds how long large transactions that follow each other without a gap defer a transfer.
	maxStagingProtection = 10 * time.Minute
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

// ReportLargeStaging tells a leader whether it has logged a large part of a transaction that has not committed yet.
// The end of its term discards that part on every node.
func (c *Core) ReportLargeStaging(now time.Duration, isOpen bool) {
	if c.leader == nil {
		return
	}
	if !isOpen {
		c.leader.stagingProtectedUntil = 0
	} else if c.leader.stagingProtectedUntil == 0 {
		c.leader.stagingProtectedUntil = now + maxStagingProtection
	}
}

// isStagingProtected reports whether a transfer that no fault forces must wait.
func (c *Core) isStagingProtected() bool {
	return c.isLeading() && c.now < c.leader.stagingProtectedUntil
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
	if c.leader.isChangePending || c.isStagingProtected() {
		return
	}
	self, _ := c.findID(c.log.id)
	if successor, found := c.findSuccessor(func(member Member) bool {
		return !c.isPreferred(self) && c.isPreferred(member) && c.hasProvenStable(member, preferredRegionDelay)
	}); found {
		c.startTransfer(successor, "a voter in the preferred region can lead")
	} else if successor, found := c.findSuccessor(func(member Member) bool {
		return c.election.requestedTerm != c.election.term && c.hasProvenStable(member, placementDelay) &&
			c.now-c.leader.followers[member.ID].lastNotFasterAt >= placementDelay
	}); found {
		c.startTransfer(successor, "writes are faster with another leader")
	}
}
