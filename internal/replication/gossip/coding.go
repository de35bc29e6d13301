package gossip

import (
	"iter"
	"math/bits"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/transport/erasure"
)

const (
	// maxShardSize and maxShardHeaderSize fill one transport datagram. Smaller
	// shards need fewer repairs but more packets; see journal/overlay.md.
	maxShardSize       = 1392
	maxShardHeaderSize = 32
	// maxGroupSize bounds the bytes that are coded together, and so the cost of
	// one parity shard.
	maxGroupSize = 32 * maxShardSize
	// firstRepairIndex separates the shard indexes of push from those of repair,
	// so that a repair shard never duplicates a pushed one.
	firstRepairIndex = erasure.MaxShardCount / 2

	// stripeCount is the number of disjoint shares of the shards. It is near the size of a
	// group, so that each member relays about as much as it receives. It exceeds the shards
	// that are coded together at 5% loss, so that a burst of loss on one path costs one.
	stripeCount = 48
	// stripeRotation is coprime to stripeCount, and near the shard count of a block at the
	// rated load, so that consecutive blocks use different stripes.
	stripeRotation = 17
	allStripes     = 1<<stripeCount - 1

	// The accepted probabilities that random loss leaves a group incomplete.
	// Inside a region that costs one short round trip at one replica.
	localFailureProbability    = 2e-4
	criticalFailureProbability = 2e-6
	pullFailureProbability     = 1e-2
)

// getStripe returns the stripe of a pushed shard.
func getStripe(id blockID, group, index int) int {
	return ((int(id.sequence%stripeCount)+group)*stripeRotation + index) % stripeCount
}

// stripeSet has one bit for each stripe.
type stripeSet uint64

func (s stripeSet) contains(stripe int) bool { return s>>stripe&1 == 1 }
func (s stripeSet) countStripes() int        { return bits.OnesCount64(uint64(s)) }

func (s stripeSet) listStripes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for s != 0 && yield(bits.TrailingZeros64(uint64(s))) {
			s &= s - 1
		}
	}
}

// shardSet holds shards of one block. The zero value is empty.
type shardSet map[uint32]struct{}

func (s shardSet) contains(group int, index uint8) bool {
	_, isFound := s[uint32(group)<<8|uint32(index)]
	return isFound
}

// add reports whether the shard is new.
func (s *shardSet) add(group int, index uint8) bool {
	if *s == nil {
		*s = shardSet{}
	}
	count := len(*s)
	(*s)[uint32(group)<<8|uint32(index)] = struct{}{}
	return len(*s) > count
}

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

// countMinShards returns how many shards of a group every subscription includes. Even
// without loss, the parity covers the failure of an eighth of the relays, and of at least two.
func countMinShards(dataCount int) int { return dataCount + max((dataCount+7)/8, 2) }

// countShards returns how many shards of a group all stripes hold together.
func (s subscription) countShards(dataCount int) int {
	failureProbability := localFailureProbability
	if s.isCritical {
		failureProbability = criticalFailureProbability
	}
	return max(dataCount+s.loss.countParity(dataCount, failureProbability), countMinShards(dataCount))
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

// encodeShard returns the datagram of one shard of source.
func encodeShard(kind messageKind, source *block.Block, group int, index uint8) []byte {
	size := len(source.Bytes())
	header := shard{kind: kind, id: getBlockID(source.Position()), blockSize: size, group: group, index: index}
	buffer := make([]byte, 0, maxShardHeaderSize+locateGroup(size, group).getShardSize())
	return appendShardData(appendShardHeader(buffer, &header), source.Bytes(), group, index)
}
