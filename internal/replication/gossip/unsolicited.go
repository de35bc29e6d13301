package gossip

import "time"

const (
	// unsolicitedNonce marks a reply that answers no probe. No probe has that nonce.
	unsolicitedNonce = 0
	// unsolicitedInterval is what such replies add to a child's staleness, and unsolicitedDuration how long after a
	// missed probe they continue.
	unsolicitedInterval, unsolicitedDuration = 400 * time.Millisecond, childLease
)

// serveLateChildren keeps a child fresh that has missed a probe, without any request from it.
//
// If a relay's uplink collapses into a deep queue, its probes and pulls wait for seconds behind the shards that it has
// sent. The push still reaches it. So it needs enough parity to do without pulls, and confirmations that it has not
// asked for. It can date those by the offset of the voter's clock that it has already measured.
func (c *Core) serveLateChildren() {
	if !c.uplink.isDisabled && c.uplink.isOverdue(c.now-refreshInterval) {
		return // This node's own uplink is the cause.
	}
	for _, child := range c.sender.children {
		if c.now-child.probeMissedAt >= unsolicitedDuration || c.now < child.unsolicitedReplyAt {
			continue
		}
		if child.probeMissedAt > child.subscribedAt {
			child.subscription.isCritical = true // Its next probe undoes that.
		}
		child.unsolicitedReplyAt = c.now + unsolicitedInterval
		c.sendReply(child, unsolicitedNonce, child.subscription.stripes)
	}
}

// handleUnsolicitedReply takes only what needs no time of a probe: the summary, and the time that a voter has signed.
// A delay or a replay cannot make that time later, so it never understates the staleness.
func (c *Core) handleUnsolicitedReply(from *neighbor, message *reply) {
	c.handleSummary(from, &message.summary)
	if message.proof == nil || !c.isUsable(from) {
		return
	}
	asOf := min(c.prover.findClock(message.proof.clock).computeAsOf(message.proof), c.now-message.confirmedAge)
	if asOf > c.staleness.newest.asOf && c.prover.verifyProof(from, message.proof) {
		c.uplink.noteUnsolicited(c.now, asOf, c.now < c.starvedUntil)
		c.staleness.addConfirmation(confirmation{position: message.confirmed, asOf: asOf, proof: message.proof})
	}
}
