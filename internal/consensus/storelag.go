package consensus

import (
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// A write is answered only once the leader's store has applied it, so a voter whose store
// trails its Raft log should not lead while another's keeps up.
const (
	// maxCandidateStoreLag is the lag up to which a voter offers to lead.
	maxCandidateStoreLag = time.Second
	// maxLeaderStoreLag is higher, so that a load that slows all stores alike causes no transfer.
	maxLeaderStoreLag = 2 * time.Second
)

// storeLagMeter times how long the store takes to reach one committed position after another.
type storeLagMeter struct {
	target      block.Position
	committedAt time.Duration
	// lastLag is the time that the previous target took.
	lastLag time.Duration
}

func (m *storeLagMeter) recordTick(now time.Duration, head, committed block.Position) {
	if head.Compare(m.target) < 0 {
		return
	}
	m.lastLag = now - m.committedAt
	if head.Compare(committed) >= 0 {
		m.lastLag = 0
	}
	m.target, m.committedAt = committed, now
}

func (c *Core) isStoreLagAbove(limit time.Duration) bool {
	return max(c.storeLag.lastLag, c.now-c.storeLag.committedAt) > limit+c.scheduling.margin
}
