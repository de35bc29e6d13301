package gossip

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/transport/erasure"
)

// contribution records who sent a shard that an assembly used.
type contribution struct {
	sender   *neighbor
	segment  int
	index    uint8
	checksum uint64
}

// assembly collects the shards that claim one size for one block. Nothing in it
// is trusted until the rebuilt block passes verification.
type assembly struct {
	blockSize int
	// creator sent the first shard, and is charged for the memory.
	creator *neighbor
	// isExclusive restricts the assembly to the shards of creator.
	isExclusive bool
	// segments has nil for each segment without a shard.
	segments        []*erasure.Decoder
	incompleteCount int
	contributions   []contribution
}

func newAssembly(blockSize int, creator *neighbor, isExclusive bool) *assembly {
	segmentCount := countSegments(blockSize)
	return &assembly{
		blockSize: blockSize, creator: creator, isExclusive: isExclusive,
		segments: make([]*erasure.Decoder, segmentCount), incompleteCount: segmentCount,
		contributions: make([]contribution, 0, locateSegment(blockSize, 0).getDataCount()),
	}
}

// addShard reports whether the shard was needed.
func (a *assembly) addShard(sender *neighbor, s *shard) bool {
	if a.segments[s.segment] == nil {
		extent := locateSegment(a.blockSize, s.segment)
		decoder, err := erasure.NewDecoder(extent.getSize(), extent.getDataCount())
		if err != nil {
			return false
		}
		a.segments[s.segment] = decoder
	}
	decoder := a.segments[s.segment]
	if decoder.MissingCount() == 0 || decoder.HasShard(int(s.index)) || decoder.AddShard(int(s.index), s.data) != nil {
		return false
	}
	a.contributions = append(a.contributions, contribution{sender, s.segment, s.index, xxhash.Sum64(s.data)})
	if decoder.MissingCount() == 0 {
		a.incompleteCount--
	}
	return true
}

func (a *assembly) countMissingShards(segment int) int {
	if a.segments[segment] == nil {
		return locateSegment(a.blockSize, segment).getDataCount()
	}
	return a.segments[segment].MissingCount()
}

// joinSegments returns the bytes of a complete assembly.
func (a *assembly) joinSegments() []byte {
	if len(a.segments) == 1 {
		return a.segments[0].Data()
	}
	encoded := make([]byte, 0, a.blockSize)
	for _, decoder := range a.segments {
		encoded = append(encoded, decoder.Data()...)
	}
	return encoded
}

func (a *assembly) hasOneSender() bool {
	return !slices.ContainsFunc(a.contributions, func(c contribution) bool { return c.sender != a.creator })
}

// findWrongSenders returns who contributed a shard that is not one of the verified
// block.
func (a *assembly) findWrongSenders(verified []byte) (senders []*neighbor) {
	if a.blockSize != len(verified) {
		return []*neighbor{a.creator}
	}
	var expected []byte
	for _, c := range a.contributions {
		expected = appendShardData(expected[:0], verified, c.segment, c.index)
		if xxhash.Sum64(expected) != c.checksum && !slices.Contains(senders, c.sender) {
			senders = append(senders, c.sender)
		}
	}
	return senders
}
