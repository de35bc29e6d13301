package gossip

import (
	"math/bits"

	"github.com/hulvane/epilog/internal/transport/erasure"
)

const (
	// maxShardSize and maxShardHeaderSize fill one transport datagram. Smaller
	// shards need fewer repairs but more packets; see journal/overlay.md.
	maxShardSize       = 1168
	maxShardHeaderSize = 32
	// maxGroupSize bounds the bytes that are coded together, and so the cost of
	// one parity shard.
	maxGroupSize = 32 * maxShardSize
	// firstRepairIndex separates the shard indexes of push from those of repair,
	// so that a repair shard never duplicates a pushed one.
	firstRepairIndex = erasure.MaxShardCount / 2

	// stripeCount is the number of disjoint shares of a block's shards, and so
	// the most parents that a node has.
	stripeCount = 5
	allStripes  = 1<<stripeCount - 1

	// The accepted probabilities that random loss leaves a group incomplete.
	// Inside a region that costs one short round trip at one replica.
	localFailureProbability    = 2e-4
	criticalFailureProbability = 2e-6
	pullFailureProbability     = 1e-2
)

// stripeSet has one bit for each stripe.
type stripeSet uint8

func (s stripeSet) contains(stripe int) bool { return s>>stripe&1 == 1 }
func (s stripeSet) countStripes() int        { return bits.OnesCount8(uint8(s)) }

// lossRate is a packet loss probability in steps of lossRateUnit.
type lossRate uint8

const (
	lossRateUnit = 0.0025
	// maxLossRate, 30%, bounds the parity that a child can request.
	maxLossRate = 120
)

func (l lossRate) countParity(dataCount int, failureProbability float64) int {
	return erasure.ParityCount(dataCount, float64(l)*lossRateUnit, failureProbability)
}

// countShards returns how many shards of a group all stripes hold together.
// Even without loss, the parity replaces about one stripe, and every stripe has
// a shard, which shows the child that its parent is alive.
func (s subscription) countShards(dataCount int) int {
	failureProbability := localFailureProbability
	if s.isCritical {
		failureProbability = criticalFailureProbability
	}
	parityCount := max(s.loss.countParity(dataCount, failureProbability), (dataCount+2)/(stripeCount-1))
	return max(dataCount+parityCount, stripeCount)
}

// groupExtent is the byte range of one group in its block.
type groupExtent struct{ start, end int }

func countGroups(blockSize int) int { return erasure.DataCount(blockSize, maxGroupSize) }

func locateGroup(blockSize, group int) groupExtent {
	groupSize := erasure.ShardSize(blockSize, countGroups(blockSize))
	return groupExtent{group * groupSize, min((group+1)*groupSize, blockSize)}
}

func (g groupExtent) getSize() int      { return g.end - g.start }
func (g groupExtent) getDataCount() int { return erasure.DataCount(g.getSize(), maxShardSize) }
func (g groupExtent) getShardSize() int { return erasure.ShardSize(g.getSize(), g.getDataCount()) }

// appendShardData appends one shard of one group of an encoded block.
func appendShardData(buffer, encoded []byte, group int, index uint8) []byte {
	extent := locateGroup(len(encoded), group)
	return erasure.AppendShard(buffer, encoded[extent.start:extent.end], extent.getDataCount(), int(index))
}
