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
	// maxSegmentSize bounds the bytes that are coded together, and so the cost of
	// one parity shard.
	maxSegmentSize = 32 * maxShardSize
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

	// The accepted probabilities that random loss leaves a segment incomplete.
	// Inside a region that costs one short round trip at one replica.
	localFailureProbability    = 2e-4
	criticalFailureProbability = 2e-6
	pullFailureProbability     = 1e-2
)

// getStripe returns the stripe of a pushed shard.
func getStripe(id blockID, segment, index int) int {
	return ((int(id.sequence%stripeCount)+segment)*stripeRotation + index) % stripeCount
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

func (s shardSet) contains(segment int, index uint8) bool {
	_, isFound := s[uint32(segment)<<8|uint32(index)]
	return isFound
}

// add reports whether the shard is new.
func (s *shardSet) add(segment int, index uint8) bool {
	if *s == nil {
		*s = shardSet{}
	}
	count := len(*s)
	(*s)[uint32(segment)<<8|uint32(index)] = struct{}{}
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

// countMinShards returns how many shards of a segment every subscription includes. Even
// without loss, the parity covers the failure of an eighth of the relays, and of at least two.
func countMinShards(dataCount int) int { return dataCount + max((dataCount+7)/8, 2) }

// countShards returns how many shards of a segment all stripes hold together.
func (s subscription) countShards(dataCount int) int {
	failureProbability := localFailureProbability
	if s.isCritical {
		failureProbability = criticalFailureProbability
	}
	return max(dataCount+s.loss.countParity(dataCount, failureProbability), countMinShards(dataCount))
}

// segmentExtent is the byte range of one segment in its block.
type segmentExtent struct{ start, end int }

func countSegments(blockSize int) int { return erasure.DataCount(blockSize, maxSegmentSize) }

func locateSegment(blockSize, segment int) segmentExtent {
	segmentSize := erasure.ShardSize(blockSize, countSegments(blockSize))
	return segmentExtent{segment * segmentSize, min((segment+1)*segmentSize, blockSize)}
}

func (g segmentExtent) getSize() int      { return g.end - g.start }
func (g segmentExtent) getDataCount() int { return erasure.DataCount(g.getSize(), maxShardSize) }
func (g segmentExtent) getShardSize() int { return erasure.ShardSize(g.getSize(), g.getDataCount()) }

// appendShardData appends one shard of one segment of an encoded block.
func appendShardData(buffer, encoded []byte, segment int, index uint8) []byte {
	extent := locateSegment(len(encoded), segment)
	return erasure.AppendShard(buffer, encoded[extent.start:extent.end], extent.getDataCount(), int(index))
}

// encodeShard returns the datagram of one shard of source.
func encodeShard(kind messageKind, source *block.Block, segment int, index uint8) []byte {
	size := len(source.Bytes())
	header := shard{kind: kind, id: getBlockID(source.Position()), blockSize: size, segment: segment, index: index}
	buffer := make([]byte, 0, maxShardHeaderSize+locateSegment(size, segment).getShardSize())
	return appendShardData(appendShardHeader(buffer, &header), source.Bytes(), segment, index)
}
