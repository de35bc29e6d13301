package store

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/store/mapped"
)

// The layers since the base are anonymous memory, and only a checkpoint frees them. Every node must write the same
// checkpoints, so a replica cannot add one of its own, and the leader marks them by its own memory. A replica with
// less therefore stops applying at its limit. It continues once it has written a checkpoint that is already marked, or
// else from a snapshot. A voter does not stop for that: the cluster would wait for it, and it marks earlier itself.

// layerMemoryDivisor gives the layers a quarter of Options.MemoryLimit, and the values take up to another quarter.
// The Go runtime keeps over a third of a small limit however much the store has mapped, so thirds would exceed it.
const layerMemoryDivisor = 4

// ErrMemoryFull reports a block that the store has no memory for. Only a snapshot beyond the head passes it.
var ErrMemoryFull = errors.New("the changes since the last checkpoint fill this node's memory, so it waits for a " +
	"snapshot; raise memory-limit-mib or the host's memory")

// getMaxLayerMemory returns the bytes of layers at which a replica stops applying.
func (o *Options) getMaxLayerMemory() int64 {
	return cmp.Or(o.MemoryLimit/layerMemoryDivisor, math.MaxInt64)
}

// getMinMemoryLimit returns the bytes of layers that demand a checkpoint.
func (o *Options) getMinMemoryLimit() int64 {
	return cmp.Or(o.minMemoryLimit, min(o.getMaxLayerMemory()/exhaustedMemoryLoad, defaultMinMemoryLimit))
}

// getMaxWorkerCount bounds the workers of a checkpoint, each of which has its own buffers.
func (o *Options) getMaxWorkerCount() int {
	const memoryLimitPerWorker = 128 << 20
	return int(max(cmp.Or(o.MemoryLimit, math.MaxInt64)/memoryLimitPerWorker, 1))
}

// checkLayerMemory returns an error if no block may be applied now. The leader marks a checkpoint after it has written
// the previous one, so a single large transaction stops no node that has the memory. The caller holds applyMutex.
func (s *Store) checkLayerMemory(g *generation) error {
	switch {
	case g.measureLayerLoad() < exhaustedMemoryLoad:
		return nil
	case len(g.marks) > 1:
		return ErrBacklogged
	case s.options.Voter || g.measureLayerMemory() < s.options.getMaxLayerMemory():
		return nil
	case len(g.marks) == 1:
		return ErrBacklogged
	default:
		return ErrMemoryFull
	}
}

// CheckStopped returns ErrMemoryFull or an ErrApplyPanic while only a snapshot beyond the head lets the store continue.
func (s *Store) CheckStopped() error {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	if err := s.checkLayerMemory(g); errors.Is(err, ErrMemoryFull) {
		return err
	}
	return g.getApplyPanic()
}

// ReleaseCaches drops the past states and the spare memory, which only make later work faster.
func (s *Store) ReleaseCaches() {
	expiry := time.Now().Add(retainedViewMaxAge)
	s.history.expireViews(expiry)
	mapped.ReleaseSpares(expiry)
}

// spoolSource is the source of a snapshot's installation. Its blocks outlast the switch, and Apply can take them
// then. So a replica need not replay them all beside the layers of the state that it replaces.
type spoolSource struct{ BlockSource }

// limitRollForward ends the replay of a spoolSource once next is beyond current, and demands a checkpoint.
func (s *Store) limitRollForward(current, next *generation, source BlockSource) {
	if _, isSpool := source.(spoolSource); isSpool && !s.options.Voter {
		next.shouldEndReplay = func() bool {
			return next.head.Compare(current.view.Load().position) > 0 && next.measureLayerLoad() >= 1
		}
	}
}
