package consensus

import "time"

const (
	// preferredRegionDelay is how long a voter in PreferredRegion must be able to
	// lead, without interruption, before it receives the leadership.
	preferredRegionDelay = 5 * time.Second
	// Without a PreferredRegion, a voter receives the leadership once it would have made
	// the mean write minPlacementGain faster for placementDelay. The gain exceeds
	// roundTripResolution, and the delay makes the pause of a transfer rare.
	minPlacementGain = 30 * time.Millisecond
	placementDelay   = 15 * time.Second
)

// requestedTransferContext marks the MsgTimeoutNow of a transfer that an operator requested.
const requestedTransferContext = "requested"

// ReportWriteShares passes the share of the recent writes that came from each region. The
// shares sum to at most 1, and are empty if there were no writes. c retains them.
func (c *Core) ReportWriteShares(shares map[string]float64) {
	if c.leader != nil {
		c.leader.writeShares = shares
	}
}

// computePlacementGain returns by how much the mean write would be faster if member led. It
// assumes that the regions of neither voter are equally far from both.
func (c *Core) computePlacementGain(member Member) time.Duration {
	shares, response := c.leader.writeShares, c.getRecentResponse(member.Name)
	if len(shares) == 0 || response == nil {
		return 0
	}
	self, _ := c.findID(c.log.id)
	distance := c.probes.peers[member.Name].roundTrip
	forwardingGain := time.Duration((shares[member.Region] - shares[self.Region]) * float64(distance))
	// The member's round trip to a majority excludes this voter, so the gain is not overstated.
	return forwardingGain + c.probes.quorumRoundTrip - response.quorumRoundTrip
}

// moveToBetterPlacement transfers the leadership to PreferredRegion or, if there is none, to
// where writes are faster. Only the former overrides an operator's choice.
func (c *Core) moveToBetterPlacement() {
	if self, _ := c.findID(c.log.id); c.isPreferred(self) || c.leader.isChangePending {
		return
	}
	reason := "a voter in the preferred region can lead"
	isBetter := func(member Member) bool {
		return c.isPreferred(member) && c.now-c.leader.followers[member.ID].ineligibleAt >= preferredRegionDelay
	}
	if c.config.PreferredRegion == "" {
		reason = "writes are faster with another leader"
		isBetter = func(member Member) bool {
			follower := c.leader.followers[member.ID]
			return c.election.requestedTerm != c.election.term &&
				c.now-max(follower.ineligibleAt, follower.lastNotFasterAt) >= placementDelay
		}
	}
	if successor, found := c.findSuccessor(isBetter); found {
		c.startTransfer(successor, reason)
	}
}
