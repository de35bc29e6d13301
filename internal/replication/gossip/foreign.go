package gossip

import (
	"errors"
	"maps"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

var errForeignBlock = errors.New("its log differs from the leader's")

// A signature proves that a voter's key sealed a block, but not that the block is in the cluster's log. Copies of the
// voters, or voters that have since returned to an old machine image, sign foreign blocks with the same keys and in the
// same history. When such a block contradicts the window, either side may be the wrong one. So the Core only stops,
// passes nothing on, and counts a hash mismatch. Its owner asks the leader, and calls DropForeignBlocks if the store is
// on the leader's chain. A node that blamed its own log at once would let one diverged peer stop the whole fleet.

// maxPulledPushSpan is how far beyond the head a pulled block is still pushed. A later one may be the head of a
// diverged peer, and no child waits for it.
const maxPulledPushSpan = 64

// mayPassOn reports whether accepted, which is in the window, is pushed and answers parked pulls.
func (c *Core) mayPassOn(accepted *block.Block, isPulled bool) bool {
	isRemote := isPulled && accepted.Sequence > c.window.head.Sequence+maxPulledPushSpan
	next := c.window.blocks[c.window.head.Sequence+1].block
	return !isRemote && (next == nil || next.Follows(c.window.head))
}

// withholdsBlocks reports whether the pulls of requester get no answer, because the window holds a chain that the
// cluster has lost. While no leader commits, a peer would jump to its head, which needs no hash link. The leader still
// gets them, and the summary still names the head: that is how a leader that was rolled back finds out.
func (e *environment) withholdsBlocks(requester *neighbor) bool {
	return !requester.summary.isLeader && e.isHeadLost()
}

func (e *environment) isHeadLost() bool {
	return e.config.HasDiverged != nil && e.config.HasDiverged(e.window.head)
}

// A replica that has diverged stays so for long, and meets voters that have restarted or lost contact with the others.
// It must not stop them by being the only one that they hear. So a voter takes no block from a replica that had
// diverged when they met, or against which most of those in contact have since followed this voter. It still takes
// the blocks of one that it sees diverge, which may have asked a rolled-back leader a moment too early, and those of
// any once most of the fleet is ahead.

// noteDispute is called for each summary.
func (c *Core) noteDispute(from *neighbor) {
	from.isDisputing = !from.summary.hasDiverged || from.isDisputing && !c.isChainSupported()
}

func (c *Core) isOverruled(n *neighbor) bool {
	return c.config.Self.Role == peer.Voter && !n.isVoter && !n.isDisputing && !c.isBehindMostReplicas()
}

// keepsSupportedChain reports whether a voter declines to jump to first. After the jump, GetCredibleHead could no
// longer tell that block from the chain that most replicas follow. If it is the cluster's, they soon leave that chain.
func (c *Core) keepsSupportedChain(first *block.Block) bool {
	return c.config.Self.Role == peer.Voter && first.History == c.window.head.History && c.isChainSupported()
}

// DropForeignBlocks is called once the leader has confirmed that its log holds the store's head. committed is the
// leader's position, and known the KnownHead from before the question.
func (c *Core) DropForeignBlocks(now time.Duration, known, committed block.Position) {
	c.now = now
	isKnownForeign := known.History == committed.History && known.Sequence >= committed.Sequence && known != committed
	// A leader whose majority has lost these blocks must keep seeing them; see GetCredibleHead.
	if !isKnownForeign && !c.window.isDiverged() || c.config.Self.Role == peer.Voter && !c.isChainSupported() {
		return
	}
	if isKnownForeign {
		c.banHolder(known.Sequence)
	}
	c.dropUnlinkedBlocks()
}

// dropUnlinkedBlocks keeps only the blocks whose hash chain continues the store. The cluster's own are pulled again.
func (c *Core) dropUnlinkedBlocks() {
	w := &c.window
	if w.isLinkedToStore() {
		c.banHolder(w.head.Sequence + 1)
		w.removeBeyondHead()
	} else {
		*w = newWindow(w.applied, w.maxByteCount)
	}
	c.config.Logger.Warn("dropped signed blocks that are not in the cluster's log", "sequence", w.head.Sequence)
	c.staleness.target, c.staleness.claimant = w.head, nil
	c.jumper.noteProgress()
	c.advanceHead()
}

func (c *Core) banHolder(sequence uint64) {
	if holder := c.window.blocks[sequence].holder; holder != nil {
		c.banNeighbor(holder, errForeignBlock)
	}
}

// GetCredibleHead is KnownHead for consensus, which stops a leader whose log lacks that block. It leaves out the blocks
// that do not continue the window while most of the replicas in contact follow the window's chain. Those replicas show
// that this voter's majority was not rolled back behind the fleet.
func (c *Core) GetCredibleHead() block.Position {
	if c.window.highest != c.window.head && c.isChainSupported() {
		return c.window.head
	}
	return c.window.highest
}

// isChainSupported reports whether more replicas have their head on the window's chain than on another one. Voters
// do not count, because those of a rolled-back majority agree with each other.
func (c *Core) isChainSupported() bool {
	balance := 0
	for _, n := range c.neighbors.all {
		switch head := n.summary.head; {
		case n.isVoter || c.now-n.heardAt > summaryLifetime:
		case c.window.isOnChain(head):
			balance++
		case head.Compare(c.window.highest) >= 0 || c.window.contradicts(head):
			balance--
		}
	}
	return balance > 0 && !c.isBehindMostReplicas()
}

// The replicas in contact are a sample, and after an outage the first to return may be as old as a rolled-back leader.
// So a leader's decision to continue is never final. It remembers each replica that claims a later block than its own,
// also one that is banned or has since become silent. Once those are most of the fleet, it discounts no block any more,
// and pulls one of theirs. The claims are not signed, so they alone stop nothing: only that block does.

// noteClaimedHead is called for each summary.
func (c *Core) noteClaimedHead(from *neighbor) {
	if head := from.summary.head; c.voter.isLeader && !from.isVoter && head.Compare(c.window.head) > 0 {
		c.laterHeads[from.name] = head
	} else {
		delete(c.laterHeads, from.name)
	}
}

func (c *Core) isBehindMostReplicas() bool {
	return 2*len(c.laterHeads) > len(c.topology.all)-len(c.topology.voters)
}

// pullLaterHead runs once in each maintenance interval.
func (c *Core) pullLaterHead() {
	maps.DeleteFunc(c.laterHeads, func(_ string, head block.Position) bool {
		return !c.voter.isLeader || head.Compare(c.window.head) <= 0
	})
	if c.isBehindMostReplicas() && c.window.highest == c.window.head {
		c.jumper.pullHead(c.neighbors.filter(func(n *neighbor) bool {
			_, isAhead := c.laterHeads[n.name]
			return isAhead && c.isUsable(n)
		}))
	}
}
