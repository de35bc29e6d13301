package store

import (
	"slices"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// SpaceUsage compares the free space of the store's disk with what its next checkpoint needs.
type SpaceUsage struct {
	FreeSize int64
	// CheckpointSize estimates the new files of a checkpoint at the head.
	CheckpointSize int64
}

// MeasureSpace returns the current SpaceUsage.
//
// A checkpoint writes the changes since the base as patches, which compress less well than the log. It also compacts
// the key ranges whose patches reach 15% to 45% of their size, and up to 40 MiB with an outdated compression table.
// Compaction never writes more than the whole base. The base's staged fragments are changes too: the checkpoint after
// their commit writes them again as keys, and they are already as large as chunks.
//
// A large transaction may touch few key ranges, and the others are not compacted. Finding them sorts the changed keys,
// so that is done only on a disk whose free space is near the estimate.
func (s *Store) MeasureSpace() (SpaceUsage, error) {
	const patchFactor, compactionFactor, minCompactionSize = 2, 6, 64 << 20
	g := s.lockGeneration()
	logSize, base := g.log.SizeFrom(g.base.Position.Sequence+1), g.base.Manifest
	s.applyMutex.Unlock()
	var stagedSize, keySize int64
	for index := range base.Chunks {
		if info := &base.Chunks[index]; info.Space == stagingSpace {
			stagedSize += int64(info.Size)
		} else {
			keySize += int64(info.Size)
		}
	}
	changeSize := patchFactor*logSize + stagedSize
	compactionSize := min(keySize, compactionFactor*(logSize+stagedSize)+minCompactionSize)
	freeSize, err := s.disk.measureFreeSpace()
	if compactionSize > minCompactionSize && freeSize < 2*(changeSize+compactionSize) {
		compactionSize = min(compactionSize, keySize-s.sumUnchangedSizes(base)+minCompactionSize)
	}
	return SpaceUsage{FreeSize: freeSize, CheckpointSize: changeSize + compactionSize}, err
}

// sumUnchangedSizes returns the size of the key ranges of base that neither the log nor a staging changes.
// It returns 0 if a checkpoint has replaced base.
func (s *Store) sumUnchangedSizes(base *checkpoint.Manifest) int64 {
	g := s.lockGeneration()
	view := g.view.Load()
	var staged []kv.Range
	for _, open := range g.stagings {
		if open.userKeys != nil {
			staged = append(staged, *open.userKeys)
		}
	}
	s.applyMutex.Unlock()
	if view == nil || view.base.Manifest != base {
		return 0
	}
	return view.base.SumUnchangedSizes(s.options.layout, func(keys kv.Range) bool {
		return slices.ContainsFunc(staged, keys.Overlaps) || checkpointState{View: view}.MayChange(kv.User, keys)
	})
}

// RequestSpace has Run remove, whatever their age, the log and the checkpoints before the newest certified one.
func (s *Store) RequestSpace() {
	if !s.needsSpace.Swap(true) {
		syncutil.Notify(s.markApplied)
	}
}

// HasChangesSinceBase reports whether opCount operations or logSize bytes of log follow the newest checkpoint.
func (s *Store) HasChangesSinceBase(opCount, logSize int64) bool {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	return g.exceedsReplayLimits(opCount, logSize, maxReplayBlockCount)
}
