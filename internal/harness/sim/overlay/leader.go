package overlay

import (
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	confirmInterval   = 100 * time.Millisecond
	// blockSizeSigma is the log-normal spread of block sizes.
	blockSizeSigma = 0.3
)

// Load is a stream of blocks.
type Load struct {
	// BytesPerSecond is the mean rate of compressed log.
	BytesPerSecond int
	BlockInterval  time.Duration
}

// ReferenceLoad is the log of the reference benchmark.
var ReferenceLoad = Load{BytesPerSecond: 650_000, BlockInterval: 20 * time.Millisecond}

type commit struct {
	block *block.Block
	// lastAppliedAt is when the last measured replica applied the block.
	time, lastAppliedAt time.Duration
}

// findCommit looks at History and Sequence only, and returns nil if there is no
// such block.
func (f *Fleet) findCommit(position block.Position) *commit {
	index, isFound := slices.BinarySearchFunc(f.commits, position, func(c *commit, p block.Position) int {
		return c.block.Position().Compare(p)
	})
	if !isFound {
		return nil
	}
	return f.commits[index]
}

// SetLeader moves leadership to a voter. Nil stops all commits.
func (f *Fleet) SetLeader(leader *Node) {
	f.leader = leader
	for _, voter := range f.Voters {
		if voter.Core != nil {
			voter.Core.SetLeader(voter == leader)
		}
	}
}

// SetHead makes the next commit follow head, as a restore does.
func (f *Fleet) SetHead(head block.Position) { f.chain.Head = head }

// Head returns the newest committed position.
func (f *Fleet) Head() block.Position { return f.chain.Head }

func (f *Fleet) hasLeader() bool { return f.leader != nil && f.leader.Core != nil }

// CommitBlock commits an incompressible block of about size bytes, if there is a
// leader. The first voter learns of it now.
func (f *Fleet) CommitBlock(size int) {
	if !f.hasLeader() {
		return
	}
	value := make([]byte, size)
	for i := range value {
		value[i] = byte(f.Random.Uint32())
	}
	sealed := f.chain.SealOps(kv.Op{Kind: kv.Put, Key: []byte("key"), Value: value})
	record := &commit{block: sealed, time: f.Now(), lastAppliedAt: f.Now()}
	f.commits = append(f.commits, record)
	f.commitsBySize[len(sealed.Bytes())] = append(f.commitsBySize[len(sealed.Bytes())], record)
	delays := f.computeCommitDelays()
	for i, voter := range f.Voters {
		voter.scheduleInput(f.Now()+delays[i]-slices.Min(delays), func(now time.Duration) {
			if voter.IsRaftStalled {
				return
			}
			voter.Core.Publish(now, sealed)
			if sealed.Position().Compare(voter.Applied) > 0 {
				voter.applyBlock(sealed)
			}
		})
	}
}

// computeCommitDelays returns, for each voter, the time from a proposal until it
// has the acknowledgements of a majority.
func (f *Fleet) computeCommitDelays() (delays []time.Duration) {
	getOneWayDelay := func(from, to *Node) time.Duration {
		if from == to {
			return 0
		}
		return simnet.RoundTrip(from.Host.Region, to.Host.Region) / 2
	}
	for _, voter := range f.Voters {
		var arrivals []time.Duration
		for _, sender := range f.Voters {
			arrivals = append(arrivals, getOneWayDelay(f.leader, sender)+getOneWayDelay(sender, voter))
		}
		slices.Sort(arrivals)
		delays = append(delays, arrivals[len(arrivals)/2])
	}
	return delays
}

func (f *Fleet) generateLoad() {
	interval, size := heartbeatInterval, 0.0
	if f.Load != (Load{}) {
		interval = f.Load.BlockInterval
		size = float64(f.Load.BytesPerSecond) * interval.Seconds() * math.Exp(
			blockSizeSigma*(f.Random.NormFloat64()-blockSizeSigma/2))
	}
	f.CommitBlock(int(size))
	f.ScheduleAfter(interval, f.generateLoad)
}

// confirmHead models a ReadIndex round, which takes the round trip to a majority.
func (f *Fleet) confirmHead() {
	if !f.hasLeader() {
		return
	}
	leader, head, asOf := f.leader, f.chain.Head, f.Now()
	leader.scheduleInput(asOf+simnet.RoundTrip(simnet.USEast, simnet.USWest), func(now time.Duration) {
		leader.Core.Confirm(now, head, asOf)
	})
}
