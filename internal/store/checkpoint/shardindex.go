package checkpoint

import (
	"encoding/binary"
	"math/bits"
)

// keyHead is the first bytes of a key as big-endian words, padded with zeros.
// Unequal heads are in the same order as their keys.
type keyHead [4]uint64

func buildKeyHead(key []byte) (head keyHead) {
	var padded [8 * len(head)]byte
	if len(key) < len(padded) {
		copy(padded[:], key)
		key = padded[:]
	}
	for i := range head {
		head[i] = binary.BigEndian.Uint64(key[8*i:])
	}
	return head
}

// ShardIndex speeds up FindShard. It holds the head of the end of each shard but
// the last, contiguously, and is searched without unpredictable branches.
type ShardIndex []keyHead

func buildShardIndex(shards []Shard) ShardIndex {
	index := make(ShardIndex, len(shards)-1)
	for i := range index {
		index[i] = buildKeyHead(shards[i].Keys.End)
	}
	return index
}

// ShardSearch is one key of FindShards, which sets the other fields.
type ShardSearch struct {
	Key   []byte
	head  keyHead
	Index int
}

// FindShards sets each index to the result of FindShard for the shards that x was built
// from. The searches advance in lockstep, so the CPU overlaps their dependent loads.
func (x ShardIndex) FindShards(shards []Shard, searches []ShardSearch) {
	for i := range searches {
		searches[i].head, searches[i].Index = buildKeyHead(searches[i].Key), 0
	}
	// The result is one of the count shards from index on.
	for count := len(x) + 1; count > 1; count -= count >> 1 {
		for i := range searches {
			s := &searches[i]
			s.Index += count >> 1 & -x[s.Index+count>>1-1].compareLess(&s.head)
		}
	}
	for i := range searches {
		if s := &searches[i]; s.Index < len(x) && x[s.Index] == s.head {
			s.Index += FindShard(shards[s.Index:], s.Key)
		}
	}
}

// compareLess returns 1 if h is less than other, and otherwise 0.
func (h *keyHead) compareLess(other *keyHead) int {
	_, borrow := bits.Sub64(h[3], other[3], 0)
	_, borrow = bits.Sub64(h[2], other[2], borrow)
	_, borrow = bits.Sub64(h[1], other[1], borrow)
	_, borrow = bits.Sub64(h[0], other[0], borrow)
	return int(borrow)
}
