package gossip

import (
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// raftLagTimeout is how long Raft may trail gossip before a voter subscribes
	// like a replica. It exceeds a retransmission between distant voters.
	raftLagTimeout = 500 * time.Millisecond
)

type voterState struct {
	isLeader bool
	// isSource is set on a voter that gets its blocks from Raft in time.
	isSource  bool
	published block.Position
	// mark was the newest block from a peer at markAt.
	mark   block.Position
	markAt time.Duration
}

// Publish spreads a block that Raft has committed on this voter.
func (c *Core) Publish(now time.Duration, committed *block.Block) {
	c.now = now
	c.voter.published = selectNewer(c.voter.published, committed.Position())
	if c.window.isMissing(getBlockID(committed.Position())) {
		c.acceptBlock(committed)
		c.flushShards()
	}
}

// SetLeader records whether this voter leads, and so has each block first.
func (c *Core) SetLeader(isLeader bool) { c.voter.isLeader = isLeader }

func (c *Core) maintainVoter() {
	v, u := &c.voter, &c.upstream
	if c.config.Self.Role != peer.Voter {
		return
	}
	c.window.releaseOverdueBlocks(c.now - raftLagTimeout)
	if v.isLeader || c.now-v.markAt >= raftLagTimeout {
		v.isSource = v.isLeader || v.published.Compare(v.mark) >= 0
		v.mark, v.markAt = c.window.received, c.now
	}
	if v.isSource {
		// Voters learn of a commit at about the same time. A child measures the
		// difference as lateness.
		u.delay, u.detourCount = 0, 0
	}
}
