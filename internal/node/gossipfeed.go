package node

import "time"

// Staleness implements feed.
func (n *Node) Staleness() (bound time.Duration, isKnown bool) {
	return n.limitStaleness(n.gossip.Staleness())
}

func (n *Node) isCurrent() bool {
	matchesPeers := n.config.ServeStaleOnStart && n.gossip.MatchesPeers()
	isConfirmed := n.gossip.IsCurrent() && n.isConfirmedSinceStart()
	// Before the first leader's records, the state has no tokens and no roster.
	return (matchesPeers || isConfirmed) && n.peerRegistry.GetLeader().Name != ""
}

func (n *Node) describeUnreachability() string {
	if cause := n.connectivity.GetCause(); cause != "" {
		return "no peer is reachable: " + cause
	}
	return ""
}

// getKnownHistory returns the highest history of which the node has a signed block.
func (n *Node) getKnownHistory() uint64 {
	return max(n.gossip.KnownHead().History, n.applier.GetHistory())
}
