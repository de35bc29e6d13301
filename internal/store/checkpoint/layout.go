package checkpoint

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Layout holds the rules that decide which chunks a checkpoint writes. They read
// only the previous manifest, so every node decides the same. DefaultLayout is
// part of the format; other values are for tests and benchmarks.
type Layout struct {
	// ChunkSize is the usual size of a base chunk.
	ChunkSize int
	// MaxPatchCount bounds the patches of a shard, and so the probes of a lookup.
	MaxPatchCount int
	// PatchPercent is the mean size of a shard's patches at which it is compacted,
	// relative to its base chunk. It trades disk writes against the size of a snapshot.
	PatchPercent int
}

// DefaultLayout was chosen by the measurements in journal/incremental-checkpoints.md.
var DefaultLayout = Layout{ChunkSize: 2560 << 10, MaxPatchCount: 3, PatchPercent: 30}

// getChunkSize returns the usual size of a base chunk of space. Every checkpoint
// rewrites the first and last chunks of request records, so those are small.
func (l Layout) getChunkSize(space kv.Space) int {
	if space == RequestSpace {
		return l.ChunkSize / 4
	}
	return l.ChunkSize
}

// getPatchLimit returns the bytes that the patches above a base chunk may hold or
// replace. Its hash spreads the limit by half of the mean either way, so that
// shards which change at the same rate are compacted at different checkpoints.
func (l Layout) getPatchLimit(baseChunk *ChunkInfo) int {
	mean := min(baseChunk.Size, 2*l.ChunkSize) * l.PatchPercent / 100
	return mean/2 + mean*int(binary.LittleEndian.Uint16(baseChunk.Hash[:]))>>16
}

// getCutSize returns the size at which the compaction of a shard starts another
// chunk. A shard that has grown by half splits, and others stay whole.
func (l Layout) getCutSize(space kv.Space, source *Shard) int {
	usualSize := l.getChunkSize(space)
	if len(source.Chunks) == 0 || source.GetBaseChunk().Info.Size > usualSize*3/2 {
		return usualSize
	}
	return 2 * usualSize
}

// isUndersized reports whether a compacted chunk should absorb the next shard.
func (l Layout) isUndersized(space kv.Space, size int) bool { return size < l.getChunkSize(space)/4 }

// selectKeptPatches returns those of patches, oldest first, that stay when a new
// one is written. The new one absorbs the others.
//
// This is the greedy-dual policy of Mathieu, Rajaraman, Young and Yousefi, which
// writes at most MaxPatchCount times as much as the best possible one. When the
// shard is full, every patch gains credit until one has as much as its size. That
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
