package dataset

import (
	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/wire"
)

// Digest summarizes a set of items regardless of their order.
type Digest struct {
	KeyCount uint64 `json:"key_count"`
	Sum      uint64 `json:"sum"`
}

// AddItem adds one item to the set.
func (d *Digest) AddItem(key, value []byte) {
	d.KeyCount++
	d.Sum += mixBits(mixBits(xxhash.Sum64(key)) ^ xxhash.Sum64(value))
}

// Merge adds the items of a disjoint set.
func (d *Digest) Merge(other Digest) { d.KeyCount, d.Sum = d.KeyCount+other.KeyCount, d.Sum+other.Sum }

// Subtract removes the items of a subset.
func (d *Digest) Subtract(other Digest) {
	d.KeyCount, d.Sum = d.KeyCount-other.KeyCount, d.Sum-other.Sum
}

// MeasureCompressionRatio compresses evenly spaced runs of 64 KiB of items with
// the log's codec and returns their raw size divided by their compressed size.
func (d Dataset) MeasureCompressionRatio() float64 {
	const runCount, runSize = 100, 64 << 10
	var rawSize, compressedSize int
	var run []byte
	for i := range uint64(runCount) {
		run = run[:0]
		for row := i * d.KeyCount / runCount; row < d.KeyCount && len(run) < runSize; row++ {
			id := NewKeyID(row, Initial)
			run = d.AppendValue(d.AppendKey(run, id), id, 0, d.ChooseValueSize(id, 0))
		}
		rawSize += len(run)
		compressedSize += len(wire.Compress(run))
	}
	return float64(rawSize) / float64(compressedSize)
}
