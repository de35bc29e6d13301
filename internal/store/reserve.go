package store

import "github.com/hulvane/epilog/internal/base/syncutil"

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
// Compaction never writes more than the whole base.
func (s *Store) MeasureSpace() (SpaceUsage, error) {
	const patchFactor, compactionFactor, minCompactionSize = 2, 6, 64 << 20
	g := s.lockGeneration()
	logSize, baseSize := g.log.SizeFrom(g.base.Position.Sequence+1), g.base.Size
	s.applyMutex.Unlock()
	freeSize, err := s.disk.measureFreeSpace()
	return SpaceUsage{
		FreeSize:       freeSize,
		CheckpointSize: patchFactor*logSize + min(baseSize, compactionFactor*logSize+minCompactionSize),
	}, err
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
