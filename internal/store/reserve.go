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
// so that is done only on a disk whose free space is near the estimate. It also bounds the patches: they hold at most
// the uncompressed changes, and in undo records the values of those ranges. That is the tighter bound for data that
// compresses little. What a running checkpoint has written is part of the used space already, and so does not count.
func (s *Store) MeasureSpace() (SpaceUsage, error) {
	const patchFactor, compactionFactor, minCompactionSize = 2, 6, 64 << 20
	g := s.lockGeneration()
	logSize, base := g.log.SizeFrom(g.base.Position.Sequence+1), g.base.Manifest
	uncompressedSize := g.measureUncompressedChanges() + g.measureMarkedFragments()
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
	isReducible := compactionSize > minCompactionSize || uncompressedSize < patchFactor*logSize-minCompactionSize/4
	if isReducible && freeSize < 2*(changeSize+compactionSize) {
		changedRangeSize := keySize - s.sumUnchangedSizes(base)
		compactionSize = min(compactionSize, changedRangeSize+minCompactionSize)
		changeSize = min(changeSize, uncompressedSize+changedRangeSize+stagedSize)
	}
	remainingSize := max(changeSize+compactionSize-s.runningCheckpoint.Load().measureFiles(base), 0)
	return SpaceUsage{FreeSize: freeSize, CheckpointSize: remainingSize}, err
}

// checkpointProgress is a checkpoint that writer is building on base.
type checkpointProgress struct {
	base   *checkpoint.Manifest
	writer *chunkWriter
}

// measureFiles returns the bytes of the new files, or 0 unless p builds on base. p may be nil.
func (p *checkpointProgress) measureFiles(base *checkpoint.Manifest) (size int64) {
	if p == nil || p.base != base {
		return 0
	}
	p.writer.mutex.Lock()
	defer p.writer.mutex.Unlock()
	for hash, fileSize := range p.writer.unsynced {
		if p.writer.durable[hash] == 0 {
			size += int64(fileSize)
		}
	}
	return size
}

// measureMarkedFragments returns the log that a pending checkpoint may write as staged fragments, and a later one again
// as keys. The caller holds applyMutex.
func (g *generation) measureMarkedFragments() int64 {
	marks := g.marks
	if len(g.stagings) == 0 && len(marks) > 0 {
		marks = marks[:len(marks)-1]
	}
	if len(marks) == 0 {
		return 0
	}
	return g.log.SizeFrom(g.base.Position.Sequence+1) - g.log.SizeFrom(marks[len(marks)-1].position.Sequence+1)
}

// MeasureOpenStagings returns the uncompressed bytes of the uncommitted large transactions.
func (s *Store) MeasureOpenStagings() (size int64) {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	for _, open := range g.stagings {
		size += open.fragmentSize
	}
	return size
}

// measureUncompressedChanges bounds the keys, values and record overhead since the base. The caller holds applyMutex.
func (g *generation) measureUncompressedChanges() int64 {
	memorySize, fileSize := g.values.GetSizes()
	size := memorySize + fileSize + g.measureLayerMemory()
	for _, open := range g.stagings {
		size += open.measureMemory()
	}
	return size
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
