// Package overlay simulates gossip alone on a whole fleet: production Cores on
// simnet, with models of Raft and the store. CPU time is a coarse model, so it
// compares designs and checks safety; its latencies are not claims about real machines.
package overlay

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/gossip"
)

// Config describes a fleet.
type Config struct {
	Seed                     uint64
	VoterCount, ReplicaCount int
	// RegionCount is how many of simnet's regions have nodes.
	RegionCount int
	// NodesPerDomain, if positive, is how many replicas of a region share a
	// failure domain.
	NodesPerDomain   int
	OmitRegionLabels bool
	DisablePush      bool
	Conditions       simnet.Conditions
	// HasCPUCost gives each replica one core, of a random speed. See cpu.go.
	HasCPUCost bool
}

// Fleet is a running simulation. The first voter leads.
type Fleet struct {
	*simnet.Network
	// Nodes is Voters followed by Replicas.
	Nodes, Voters, Replicas []*Node
	// Load may change between events. The zero value commits only heartbeats.
	Load Load
	// Random is for the choices of a scenario.
	Random *rand.Rand

	config Config
	peers  []peer.Info
	leader *Node
	chain  *blocktest.Chain
	// commits is in the order of position.
	commits       []*commit
	commitsBySize map[int][]*commit

	violation                     error
	slowestRecovery, maxStaleness time.Duration
}

// NewFleet returns a fleet whose nodes start during the first 100 ms.
func NewFleet(config Config) *Fleet {
	f := &Fleet{
		Network: simnet.NewNetwork(config.Seed), config: config, chain: blocktest.NewChain(),
		commitsBySize: map[int][]*commit{},
	}
	f.Conditions, f.Random = config.Conditions, f.NewRandom()
	for i := range config.VoterCount {
		region := simnet.VoterRegions[i%len(simnet.VoterRegions)] % simnet.Region(config.RegionCount)
		f.addNode(peer.Info{Role: peer.Voter}, region, simnet.VoterLinkRate)
	}
	for i := range config.ReplicaCount {
		info, region := peer.Info{Role: peer.Replica}, simnet.Region(i%config.RegionCount)
		if config.NodesPerDomain > 0 {
			info.FailureDomain = fmt.Sprint(region, "-", i/config.RegionCount/config.NodesPerDomain)
		}
		f.addNode(info, region, simnet.ReplicaLinkRate)
	}
	f.Voters, f.Replicas, f.leader = f.Nodes[:config.VoterCount], f.Nodes[config.VoterCount:], f.Nodes[0]
	if config.HasCPUCost {
		f.addCPUCosts()
	}
	for _, node := range f.Nodes {
		f.ScheduleAfter(time.Duration(f.Random.Int64N(int64(100*time.Millisecond))), node.Start)
	}
	f.ScheduleAfter(heartbeatInterval, f.generateLoad)
	f.ScheduleEvery(confirmInterval, f.confirmHead)
	return f
}

func (f *Fleet) addNode(info peer.Info, region simnet.Region, linkRate int64) {
	index := len(f.Nodes)
	// Ranks come from names, so the seed must change them.
	info.Name = fmt.Sprintf("%s-%d-%d", info.Role, index, f.config.Seed)
	info.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)}),
		7000)
	if !f.config.OmitRegionLabels {
		info.Region = region.String()
	}
	f.peers = append(f.peers, info)
	f.Nodes = append(f.Nodes, &Node{
		Info: info, Host: f.AddHost(info.Address, region, linkRate), Applied: block.Origin, fleet: f,
	})
}

// openBlock lets all nodes share one copy of each committed block.
func (f *Fleet) openBlock(encoded []byte) (*block.Block, error) {
	for _, candidate := range f.commitsBySize[len(encoded)] {
		if bytes.Equal(candidate.block.Bytes(), encoded) {
			return candidate.block, nil
		}
	}
	return gossip.NewBlockOpener(blocktest.Key{})(encoded)
}

func (f *Fleet) recordViolation(format string, arguments ...any) {
	if f.violation == nil {
		f.violation = fmt.Errorf("seed %d at %v: %s", f.config.Seed, f.Now(), fmt.Sprintf(format, arguments...))
	}
}

// Err returns the first violation of delivery order or of the staleness bound.
func (f *Fleet) Err() error { return f.violation }

// FilterReplicas returns the running replicas that satisfy isIncluded.
func (f *Fleet) FilterReplicas(isIncluded func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(f.Replicas), func(n *Node) bool { return n.Core == nil || !isIncluded(n) })
}

// WaitForHead runs until every running node that is not excluded has applied what
// is committed now, and reports whether that took at most timeout.
func (f *Fleet) WaitForHead(timeout time.Duration) bool {
	head := f.chain.Head
	return f.RunUntil(timeout, func() bool {
		return !slices.ContainsFunc(f.Nodes, func(n *Node) bool {
			return n.Core != nil && (n.isRecovering || !n.IsExcluded) && n.Applied.Compare(head) < 0
		})
	})
}
