package store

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

// rangeIndex speeds up findRange. It holds the head of the end of each range but
// the last, contiguously, and is searched without unpredictable branches.
type rangeIndex []keyHead

func buildRangeIndex(ranges []shard) rangeIndex {
	index := make(rangeIndex, len(ranges)-1)
	for i := range index {
		index[i] = buildKeyHead(ranges[i].keys.End)
	}
	return index
}

// rangeSearch is one key of findRanges, which sets the other fields.
type rangeSearch struct {
	key   []byte
	head  keyHead
	index int
}

// findRanges sets each index to the result of findRange for the ranges that x was built
// from. The searches advance in lockstep, so the CPU overlaps their dependent loads.
func (x rangeIndex) findRanges(ranges []shard, searches []rangeSearch) {
	for i := range searches {
		searches[i].head, searches[i].index = buildKeyHead(searches[i].key), 0
	}
	// The result is one of the count ranges from index on.
	for count := len(x) + 1; count > 1; count -= count >> 1 {
		for i := range searches {
			s := &searches[i]
			s.index += count >> 1 & -x[s.index+count>>1-1].compareLess(&s.head)
		}
	}
	for i := range searches {
		if s := &searches[i]; s.index < len(x) && x[s.index] == s.head {
			s.index += findRange(ranges[s.index:], s.key)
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
