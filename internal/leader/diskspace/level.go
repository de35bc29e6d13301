// Package diskspace keeps the voters' own files from filling their disks.
//
// Only a certified checkpoint frees the log, and marking, writing and certifying one all need space and a majority that
// can still commit. Voters hold the same bytes, so equal disks fill at the same block, and nothing could free them
// afterwards. Each voter therefore keeps a reserve for the Raft log and its next checkpoint. As it nears the reserve,
// it removes its old log and checkpoints. As a majority nears it, the leader marks checkpoints early, and then refuses
// writes.
package diskspace

import (
	"math"

	"github.com/hulvane/epilog/internal/store"
)

// Level says how far a disk is from its reserve. A higher one is worse. The values are part of the wire format.
type Level uint8

const (
	// Ample needs no action.
	Ample Level = iota
	// Low makes a voter remove its history, and the leader mark checkpoints early.
	Low
	// Short has only the reserve left. The leader accepts no write that adds data.
	Short
	// Exhausted has too little left even for deletions.
	Exhausted
)

const (
	// raftReserveSize is for a rewrite of the Raft log: two preallocated segments, and one of entries.
	raftReserveSize = 24 << 20
	// minMarginSize is the least distance from Low to Short. With the reserve, it also covers a rewrite of
	// all entries that the Raft log retains while the level is Ample.
	minMarginSize = 32 << 20
	// earlyCheckpointLogSize is the log that justifies a checkpoint at Low, and shortCheckpointLogSize beyond it.
	earlyCheckpointLogSize, shortCheckpointLogSize = 8 << 20, 256 << 10
)

// ComputeLevel returns the Level of a voter's disk.
func ComputeLevel(usage store.SpaceUsage) Level {
	switch reserveSize := raftReserveSize + usage.CheckpointSize; {
	case usage.FreeSize < raftReserveSize/3:
		return Exhausted
	case usage.FreeSize < reserveSize:
		return Short
	case usage.FreeSize < reserveSize+max(reserveSize/2, minMarginSize):
		return Low
	default:
		return Ample
	}
}

// NeedsCheckpoint reports whether a checkpoint of s would free enough to be worth writing at level l.
// While writes are refused any change counts, since it may be a deletion that an operator has made to free space.
// Before that, an open staging does not count: a checkpoint would copy it instead of freeing it.
func (l Level) NeedsCheckpoint(s *store.Store) bool {
	return l == Low && s.HasChangesSinceBase(math.MaxInt64, earlyCheckpointLogSize+s.MeasureOpenStagings()) ||
		l > Low && s.HasChangesSinceBase(1, shortCheckpointLogSize)
}
