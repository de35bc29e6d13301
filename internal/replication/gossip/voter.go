package gossip

import (
	"time"

	"github.com/hulvane/epilog/internal/model/block"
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

// update decides whether the voter is a source. received is the newest block from a peer.
func (v *voterState) update(now time.Duration, received block.Position) {
	if v.isLeader || now-v.markAt >= raftLagTimeout {
		v.isSource = v.isLeader || v.published.Compare(v.mark) >= 0
		v.mark, v.markAt = received, now
	}
}
