package store

import "time"

// Stats holds the store's gauges, and its counters since Open.
type Stats struct {
	// BaseKeys counts the user keys in the base, without later changes.
	BaseKeys, BaseBytes int64
	// PagingIndexBytes counts the indexes that are copied to memory because the base exceeds it.
	PagingIndexBytes int64
	// DeltaBytes counts the values that were put since the base, and
	// DeltaMemoryBytes the anonymous memory that holds and indexes the changes.
	DeltaBytes, DeltaMemoryBytes int64
	LogBytes                     int64
	// DiskBytes counts the chunk, delta and log files, without a pending snapshot.
	DiskBytes    int64
	OpenStagings int

	// CheckpointsCopied counts those of CheckpointsWritten that came from a CheckpointSource.
	CheckpointsWritten, CheckpointsCopied uint64
	// CheckpointBytes counts the bytes of the chunks that checkpoints have written.
	CheckpointBytes        uint64
	LastCheckpointDuration time.Duration
	IsCheckpointPending    bool

	ScrubbedBytes, LocalRepairs, ChunkRepairs uint64
}

// Stats returns the current statistics.
func (s *Store) Stats() Stats {
	g := s.lockGeneration()
	stats := Stats{
		BaseKeys: g.base.UserKeyCount, BaseBytes: g.base.Size,
		OpenStagings: len(g.stagings), IsCheckpointPending: len(g.marks) > 0,
		CheckpointsWritten:     s.checkpointsWritten.Load(),
		CheckpointsCopied:      s.copying.copiedCount.Load(),
		LastCheckpointDuration: time.Duration(s.checkpointDuration.Load()),
		ScrubbedBytes:          s.scrubbedBytes.Load(), LocalRepairs: s.localRepairs.Load(),
		CheckpointBytes: s.checkpointBytes.Load(), ChunkRepairs: s.chunkRepairs.Load(),
	}
	memorySize, fileSize := g.values.GetSizes()
	stats.DeltaBytes, stats.DeltaMemoryBytes = memorySize+fileSize, memorySize+g.measureLayerMemory()
	s.applyMutex.Unlock()

	stats.PagingIndexBytes = s.residency.indexSize.Load()
	stats.LogBytes = g.log.SizeFrom(0)
	stats.DiskBytes = fileSize + stats.LogBytes + g.liveChunks.Load().sumSizes()
	return stats
}
