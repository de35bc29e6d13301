package checkpoint

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
)

// These constants are part of the format.
const (
	// RecordOverhead estimates the bytes of a record besides its key and value.
	RecordOverhead = 24
	// usualCompressionRatio is a little over that of JSON values.
	usualCompressionRatio = 5
	// A patch has at most maxPatchSizeFactor times the size of a base chunk, because a chunk is transferred whole.
	maxPatchSizeFactor = 4
	// maxYoungLimitFactor bounds what Layout.YoungPatchCount adds to a range's limit.
	maxYoungLimitFactor = 2
)

// Layout holds the rules that decide which chunks a checkpoint writes. They read
// only the previous manifest, so every node decides the same. DefaultLayout is
// part of the format; other values are for tests and benchmarks.
type Layout struct {
	// ChunkSize is the usual size of a base chunk, and RangeChunkCount their usual number in a range of format 3.
	ChunkSize, RangeChunkCount int
	// MaxPatchCount bounds the patches of a range, and so the probes of a lookup.
	MaxPatchCount int
	// PatchPercent is the mean size of a range's patches at which it is compacted,
	// relative to its base chunks. It trades disk writes against the size of a snapshot.
	PatchPercent int
	// A range of format 3 is young, and has a higher limit, until YoungPatchCount checkpoints have patched it.
	YoungPatchCount int
}

// DefaultLayout was chosen by the measurements in journal/incremental-checkpoints.md and journal/large-checkpoints.md.
var DefaultLayout = Layout{
	ChunkSize: 2560 << 10, RangeChunkCount: 8, MaxPatchCount: 3, PatchPercent: 30, YoungPatchCount: 32,
}

func (l Layout) getRangeSize() int { return l.RangeChunkCount * l.ChunkSize }

// getChunkSize returns the usual size of a base chunk of space. Every checkpoint
// rewrites the first and last chunks of request records, so those are small.
func (l Layout) getChunkSize(space kv.Space) int {
	if space == RequestSpace {
		return l.ChunkSize / 4
	}
	return l.ChunkSize
}

// getPatchLimit returns the bytes that the patches of a range may hold or replace, when it is patched for the
// patchedCount-th time. That count is 0 in format 2. A hash spreads the limit by half of the mean either way, so
// that ranges which change at the same rate are compacted at different checkpoints.
//
// With a fixed limit, the writes of compaction grow in proportion to the rate of change. The limit of a young range is
// inversely proportional to patchedCount, so they grow with its square root. Only fast changes pay for that in space.
func (l Layout) getPatchLimit(source *keyRange, patchedCount int) int {
	mean := min(source.sumBaseSizes(), 2*l.ChunkSize*len(source.shards)) * l.PatchPercent / 100
	limit := mean/2 + mean*int(binary.LittleEndian.Uint16(source.files[0].Info.Hash[:]))>>16
	if patchedCount == 0 || patchedCount >= l.YoungPatchCount {
		return limit
	}
	return min(limit*l.YoungPatchCount/patchedCount, maxYoungLimitFactor*limit)
}

func (l Layout) getMaxPatchSize(format byte) int {
	if format <= block.Format2 {
		return math.MaxInt
	}
	return maxPatchSizeFactor * l.ChunkSize
}

// countJoinedRanges returns how many of the first ranges are compacted together. That is one, unless it is undersized.
func (l Layout) countJoinedRanges(ranges []keyRange) (count int) {
	for size := 0; count < len(ranges) && (count == 0 || size < l.getRangeSize()*2/3); count++ {
		size += ranges[count].sumBaseSizes()
	}
	return count
}

// getTableBudget returns how much of the ranges with an outdated table one checkpoint compacts, however little
// they have changed. Without it, a range that nobody writes to would stay uncompressed.
func (l Layout) getTableBudget() int { return 2 * l.getRangeSize() }

// estimateCompressedSize returns what a range with table takes of that budget.
func estimateCompressedSize(source *keyRange, table *codec.Table) int {
	if table == nil {
		return source.sumBaseSizes() / usualCompressionRatio
	}
	return source.sumBaseSizes()
}

// estimateRecordSize returns the usual stored size of a record with these uncompressed sizes.
func estimateRecordSize(record *chunk.Record, table *codec.Table) int {
	if table == nil {
		return len(record.Key) + record.Value.Size + RecordOverhead
	}
	return (len(record.Key)+record.Value.Size)/usualCompressionRatio + RecordOverhead
}

// getMaxPartSize returns the size at which a part of a compaction that compresses less than usual takes another chunk.
func (l Layout) getMaxPartSize() int { return l.ChunkSize * 3 / 2 }

// GroupChunks joins consecutive base chunks, which have one table for each space, into ranges of about equal size.
func (l Layout) GroupChunks(format byte, chunks []ChunkInfo) {
	var totalSizes, passedSizes [spaceCount]int
	for i := range chunks {
		totalSizes[chunks[i].Space] += chunks[i].Size
	}
	previousRange := 0
	for i := range chunks {
		info := &chunks[i]
		if !hasWideRanges(format, info.Space) || l.RangeChunkCount <= 1 {
			continue
		}
		totalSize, passedSize := totalSizes[info.Space], passedSizes[info.Space]
		rangeCount := max(1, (totalSize+l.getRangeSize()/2)/l.getRangeSize())
		rangeIndex := (passedSize + info.Size/2) * rangeCount / totalSize
		info.ContinuesRange = passedSize > 0 && rangeIndex == previousRange
		passedSizes[info.Space], previousRange = passedSize+info.Size, rangeIndex
	}
}

// getCutSize returns the size at which the compaction of a narrow range starts another
// chunk. A range that has grown by half splits, and others stay whole.
func (l Layout) getCutSize(space kv.Space, source *keyRange) int {
	usualSize := l.getChunkSize(space)
	if len(source.files) == 0 || source.sumBaseSizes() > usualSize*3/2 {
		return usualSize
	}
	return 2 * usualSize
}

// isUndersized reports whether a compacted chunk should absorb the next narrow range.
func (l Layout) isUndersized(space kv.Space, size int) bool { return size < l.getChunkSize(space)/4 }

// selectKeptPatches returns those of patches, oldest first, that stay when a new
// one is written. The new one absorbs the others.
//
// This is the greedy-dual policy of Mathieu, Rajaraman, Young and Yousefi, which
// writes at most MaxPatchCount times as much as the best possible one. When the
// range is full, every patch gains credit until one has as much as its size. That
// patch and the newer ones are merged, so a large patch is rewritten only after the
// smaller ones have cost as much.
func (l Layout) selectKeptPatches(patches []ChunkInfo) (kept []ChunkInfo) {
	if len(patches) < l.MaxPatchCount {
		return patches
	}
	kept, gain := slices.Clone(patches), math.MaxInt
	for i := range kept {
		gain = min(gain, kept[i].Size-kept[i].mergeCredit)
	}
	for i := range kept {
		kept[i].mergeCredit += gain
	}
	return kept[:slices.IndexFunc(kept, func(patch ChunkInfo) bool { return patch.mergeCredit >= patch.Size })]
}
