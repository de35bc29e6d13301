package gossip

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// banDuration is how long a peer that sent wrong data is not used as a source.
const banDuration = 30 * time.Second

var errWrongShard = errors.New("shard differs from the verified block")

func (c *Core) handleShard(from *neighbor, s *shard) {
	if c.now > from.solicitedUntil || c.now < from.bannedUntil {
		return
	}
	if s.kind == kindPushedShard {
		c.inbound.countShard(from, s)
		c.measureLateness(from, s.id)
	}
	if !c.window.isMissing(s.id) || (c.window.isDiverged() && s.id.history == c.window.head.History) {
		return
	}
	g, a := c.findAssembly(from, s)
	if a == nil || !a.addShard(from, s) {
		return
	}
	g.progressAt = c.now
	if s.kind == kindPushedShard {
		g.pushedAt = c.now
	}
	if a.incompleteCount == 0 {
		c.completeAssembly(s.id, g, a)
	}
}

func (c *Core) completeAssembly(id blockID, g *gap, complete *assembly) {
	opened, err := c.config.OpenBlock(complete.joinGroups())
	if err == nil && getBlockID(opened.Position()) != id {
		err = fmt.Errorf("block %d of history %d was sent as block %d of history %d", opened.Sequence, opened.History,
			id.sequence, id.history)
	}
	if err != nil {
		c.rejectAssembly(g, complete, err)
		return
	}
	for _, other := range g.listAssemblies() {
		if other != complete {
			for _, sender := range other.findWrongSenders(opened.Bytes()) {
				c.banNeighbor(sender, errWrongShard)
			}
		}
	}
	c.counters.BlocksReceived++
	c.counters.BlockBytesReceived += uint64(complete.blockSize)
	if g.pushedAt != c.now {
		c.counters.BlocksRepaired++
	} else if len(complete.groups) == 1 {
		c.inbound.assemblyTime.addSample(c.now - g.startedAt)
	}
	c.inbound.meanBlockSize += (complete.blockSize - c.inbound.meanBlockSize) / 8
	c.window.received = selectNewer(c.window.received, opened.Position())
	c.acceptBlock(opened)
	if g.attemptCount > 0 && len(complete.groups) > 1 {
		// Repairs have overtaken a parent. The new head makes it skip the rest of its push.
		for _, parent := range c.filterNeighbors(func(n *neighbor) bool { return n.requested != 0 }) {
			c.sendProbe(parent)
		}
	}
}

// rejectAssembly discards an assembly that failed verification, and pulls the
// block again at once.
func (c *Core) rejectAssembly(g *gap, rejected *assembly, cause error) {
	c.counters.InvalidBlocks++
	g.assemblies = slices.DeleteFunc(g.assemblies, func(a *assembly) bool { return a == rejected })
	g.retryAt, c.gaps.repairAt = c.now, c.now
	if rejected.hasOneSender() {
		c.banNeighbor(rejected.creator, cause)
	} else if g.rejected == nil {
		g.rejected = rejected
		return
	}
	c.gaps.releaseAssembly(rejected)
}

func (c *Core) banNeighbor(n *neighbor, cause error) {
	if c.now >= n.bannedUntil {
		c.counters.PeersBanned++
		c.config.Logger.Warn("ignoring a gossip peer that sent wrong data", "peer", n.name, "duration", banDuration,
			"error", cause)
	}
	n.bannedUntil = c.now + banDuration
	c.dropParent(n)
}

// acceptBlock stores and forwards a verified block that was missing.
func (c *Core) acceptBlock(accepted *block.Block) {
	if accepted.History > c.window.head.History {
		c.jumpTo(accepted)
	}
	c.gaps.closeGap(getBlockID(accepted.Position()))
	c.window.add(accepted, c.now)
	c.enqueuePush(accepted)
	c.answerParkedPulls(accepted)
	c.advanceHead()
	c.openGapsThrough(accepted.Position(), c.inbound.getRepairDelay())
	if c.window.isFull() {
		c.window.trim(c.now)
		c.considerJump()
	}
}

func (c *Core) advanceHead() {
	previous := c.window.head
	c.window.advanceHead()
	if c.window.head != previous {
		c.jump.noteProgress(c.now)
	}
	c.verifyConfirmations()
	isDiverged := c.window.isDiverged()
	if isDiverged && !c.jump.isDiverged {
		c.counters.HashMismatches++
		c.config.Logger.Error("the local log has diverged: the next signed block does not follow it",
			"history", c.window.head.History, "sequence", c.window.head.Sequence, "hash", c.window.head.Hash)
	}
	c.jump.isDiverged = isDiverged
}
