package node

import (
	"net/netip"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/prefetch"
)

func (n *Node) openPrefetch(linkBytesPerSecond int64) {
	n.prefetch = prefetch.NewRunner(prefetch.Config{
		Role: n.self.Role, Endpoint: n.endpoint, GetEnvironment: n.getPrefetchEnvironment,
		LinkBytesPerSecond: linkBytesPerSecond, LiftBulkRateLimit: n.catchup.Source.LiftBulkRateLimit,
		OnPosition: func(position block.PrefetchPosition, isOpen bool) { n.lagReports.SetPrefetch(position, isOpen) },
	})
}

func (n *Node) getPrefetchEnvironment() prefetch.Environment {
	environment := prefetch.Environment{Fallback: n.gossip.GetNextHopToLeader(), MemoryLimit: n.config.MemoryLimit}
	environment.Staleness, environment.IsStalenessKnown = n.Staleness()
	if n.voter == nil {
		environment.Parents = n.gossip.ListStripeParents()
		spare, _ := n.capacity.GetSpareWithinQuota()
		environment.IsShortOfCPU = min(spare.Recent, spare.Sustained) < capacity.AmpleCores
	} else if leader := n.peerRegistry.GetLeader(); leader.Name != n.self.Name {
		environment.Parents = []netip.AddrPort{n.peerRegistry.GetVoterAddress(leader.Address)}
	}
	return environment
}
