package overlay

import (
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/capacity"
)

// These costs are fitted to one-core virtual machines whose network tunnel uses the same
// core; see journal/shard-relay.md.
const (
	applyCostPerBlock = 600 * time.Microsecond
	applyCostPerByte  = 80 * time.Nanosecond
	// catchUpPacketSize is the payload of a packet that fills the gap after a jump.
	catchUpPacketSize = 1200
	// A replica's slowdown is uniform in this range. It includes the shares of its reads and
	// of its hypervisor.
	minSlowdown, maxSlowdown = 1.1, 2.3
	// voterSlowdown stands for a second core.
	voterSlowdown = 0.3
)

var hostCosts = simnet.Costs{
	SendPacket: 90 * time.Microsecond, ReceivePacket: 60 * time.Microsecond, WakeUp: 40 * time.Microsecond,
}

func (f *Fleet) addCPUCosts() {
	for _, node := range f.Voters {
		node.Host.Costs, node.Host.Slowdown = hostCosts, voterSlowdown
	}
	for _, node := range f.Replicas {
		node.Host.Costs, node.Host.Slowdown = hostCosts, minSlowdown+(maxSlowdown-minSlowdown)*f.Random.Float64()
		var previous time.Duration
		spare := capacity.Spare{Recent: 1, Sustained: 1}
		f.ScheduleEvery(capacity.SampleInterval, func() {
			spare.AddSample(1 - float64(node.Host.BusyTime-previous)/float64(capacity.SampleInterval))
			if node.Core != nil {
				node.Core.NoteSpare(spare)
			}
			previous = node.Host.BusyTime
		})
	}
}

// getApplyCost returns the CPU time to apply next, and to fetch and apply what a jump to it
// has skipped.
func (n *Node) getApplyCost(next *block.Block) (cost time.Duration) {
	for position := next.Position(); position.Sequence > n.Applied.Sequence; position.Sequence-- {
		commit := n.fleet.findCommit(position)
		if commit == nil {
			break
		}
		size := time.Duration(len(commit.block.Bytes()))
		cost += applyCostPerBlock + size*applyCostPerByte
		if position.Sequence != next.Sequence {
			cost += size / catchUpPacketSize * hostCosts.ReceivePacket
		}
	}
	return cost
}
