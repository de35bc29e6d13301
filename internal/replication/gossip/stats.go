package gossip

import (
	"net/netip"
	"slices"
	"time"
)

// Counters only grow while a process runs. Bytes are datagram payloads, without
// the headers of the transport.
type Counters struct {
	DatagramsSent, DatagramsReceived uint64
	BytesReceived                    uint64
	// ControlDatagramsSent counts the sent datagrams that are not shards.
	ControlDatagramsSent uint64
	// BlocksReceived counts verified blocks from peers, of BlockBytesReceived in
	// total. A pull completed BlocksRepaired of them.
	BlocksReceived, BlockBytesReceived, BlocksRepaired uint64
	PullsSent                                          uint64
	// ShardsAdded counts the shards that brought a missing block closer to completion.
	ShardsAdded uint64
	// PullsDropped and PushesDropped count transfers beyond the egress rate.
	PullsDropped, PushesDropped uint64
	// Grafts and ParentsLost count stripes.
	Grafts, ParentsLost uint64
	// Jumps counts the gaps that were left to catch-up.
	Jumps uint64
	// InvalidBlocks counts rebuilt blocks that failed verification.
	MalformedDatagrams, InvalidBlocks, PeersBanned uint64
	// HashMismatches counts observations of two hashes at one position. Any
	// increase needs an operator's attention.
	HashMismatches uint64
}

// Parent describes a peer that pushes to this node.
type Parent struct {
	// Region is empty for a parent that is not among the peers of SetPeers.
	Name, Region string
	Address      netip.AddrPort
	IsVoter      bool
	// StripeCount is how many of the 48 stripes it pushes.
	StripeCount int
	RoundTrip   time.Duration
}

// Stats is a snapshot of a node's gossip state.
type Stats struct {
	Counters
	// Parents has voters and other regions first, and otherwise descends in StripeCount.
	Parents    []Parent
	ChildCount int
	// IsEntry is set on a node with a parent that is a voter or in another region.
	IsEntry bool
	// IsBusy is set on a leaf, which leaves relaying to peers with more spare capacity.
	IsBusy bool
	// IsDiverged is set while the next signed block does not follow the local log.
	IsDiverged bool
	// Loss is the measured fraction of shards that were lost at random, and not to a full link. It
	// is zero until the first measurement.
	Loss float64
	Link LinkStatus
	// ReplySilence is how long no peer has replied to any probe.
	ReplySilence time.Duration
	// BufferedBytes is the memory of held and partly received blocks.
	BufferedBytes int
}

// Stats returns a snapshot of the counters and links.
func (c *Core) Stats() Stats {
	stats := Stats{
		Counters: c.counters, ChildCount: len(c.sender.children), IsBusy: c.leaf.isLeaf,
		IsDiverged: c.window.isDiverged(), BufferedBytes: c.window.byteCount + c.gaps.assemblyBytes,
	}
	if c.prober.isUnanswered {
		stats.ReplySilence = c.now - c.prober.unansweredSince
	}
	stats.Link = LinkStatus{c.linkStatus.receiveRate, c.linkStatus.logRate, c.isPushSuspended}
	if c.isPushSuspended {
		stats.Loss = c.stream.link.loss
	} else if c.inbound.sampleCount > 0 {
		stats.Loss = c.inbound.loss
	}
	for _, source := range c.upstream.sources {
		if source.parent == nil {
			continue
		}
		stats.IsEntry = stats.IsEntry || source.parent.isVoter || !c.isLocal(source.parent)
		index := slices.IndexFunc(stats.Parents, func(p Parent) bool { return p.Name == source.parent.name })
		if index < 0 {
			index = len(stats.Parents)
			stats.Parents = append(stats.Parents, c.describeParent(source.parent))
		}
		stats.Parents[index].StripeCount++
	}
	getRank := func(p Parent) int {
		if p.IsVoter || p.Region != c.config.Self.Region {
			return stripeCount + p.StripeCount
		}
		return p.StripeCount
	}
	slices.SortStableFunc(stats.Parents, func(a, b Parent) int { return getRank(b) - getRank(a) })
	return stats
}

func (c *Core) describeParent(n *neighbor) Parent {
	parent := Parent{Name: n.name, Address: n.address, IsVoter: n.isVoter, RoundTrip: n.roundTrip.mean}
	if c.isLocal(n) {
		parent.Region = c.config.Self.Region
	} else {
		parent.Region = c.topology.findRegion(n.name)
	}
	return parent
}
