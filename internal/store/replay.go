package store

import "sync"

// A replay within these limits takes some 50 ms, which is not worth a checkpoint at every node of the fleet.
const maxShortReplayOpCount, maxShortReplayLogSize, maxShortReplayBlockCount = 15_000, 8 << 20, 10_000

// Replay describes the log that Open would now have to apply.
type Replay struct {
	// BaseSequence is that of the checkpoint from which it starts.
	BaseSequence uint64
	IsShort      bool
	// IsCheckpointPending says that the leader has marked a later checkpoint, which Run will write.
	IsCheckpointPending bool
}

// DescribeReplay returns the current Replay.
func (s *Store) DescribeReplay() Replay {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	return Replay{
		BaseSequence: g.base.Position.Sequence, IsCheckpointPending: len(g.marks) > 0,
		IsShort: !g.exceedsReplayLimits(maxShortReplayOpCount, maxShortReplayLogSize, maxShortReplayBlockCount),
	}
}

// exceedsReplayLimits reports whether the log since the base reaches one of the limits. The caller holds applyMutex.
func (g *generation) exceedsReplayLimits(maxOpCount, maxLogSize int64, maxBlockCount uint64) bool {
	var opCount int64
	for _, layer := range g.layers {
		opCount += int64(layer.OpCount())
	}
	return opCount >= maxOpCount || g.log.SizeFrom(g.base.Position.Sequence+1) >= maxLogSize ||
		g.head.Sequence-g.base.Position.Sequence >= maxBlockCount
}

// HurryCheckpoints makes Run write checkpoints without their delay and their rests, until stop is called.
// Whatever is committed while one is written remains to be replayed.
func (s *Store) HurryCheckpoints() (stop func()) {
	s.hurryCount.Add(1)
	return sync.OnceFunc(func() { s.hurryCount.Add(-1) })
}
