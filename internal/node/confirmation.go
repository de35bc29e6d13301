package node

import (
	"context"
	"time"
)

const (
	// maxVoterStaleness exceeds what a voter has while the leader answers its gossip probes.
	maxVoterStaleness = time.Second
	// confirmationInterval is how often a voter checks that.
	confirmationInterval = 100 * time.Millisecond
)

// fetchConfirmationIfStale asks the leader for its position over the consensus port, if gossip brings no
// confirmation. This voter's gossip passes it on, so the fleet stays fresh while the leader's gossip port is down.
func (n *Node) fetchConfirmationIfStale(ctx context.Context) error {
	if staleness, isKnown := n.gossip.Staleness(); isKnown && staleness <= maxVoterStaleness {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxVoterStaleness)
	defer cancel()
	start := time.Now()
	// Without a leader there is nothing to confirm, which the staleness and the status show.
	if position, err := n.service.ReadLeaderPosition(ctx); err == nil {
		n.gossip.Confirm(position, start)
	}
	return nil
}
