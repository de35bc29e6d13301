package store

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// The layers since the base are anonymous memory, and only a checkpoint frees them. Every node must write the same
// checkpoints, so a replica cannot add one of its own, and the leader marks them by its own memory. A replica with
// less therefore stops applying at its limit. It continues once it has written a checkpoint that is already marked, or
// else from a snapshot. A voter waits only for a marked checkpoint, since the cluster may need it; see isVoterOutrun.

// layerMemoryDivisor gives the layers a quarter of Options.MemoryLimit, and the values take up to another quarter.
// The Go runtime keeps over a third of a small limit however much the store has mapped, so thirds would exceed it.
const layerMemoryDivisor = 4

// ErrMemoryFull reports a block that the store has no memory for. Only a snapshot beyond the head passes it.
var ErrMemoryFull = errors.New("the changes since the last checkpoint fill this node's memory, so it waits for a " +
	"snapshot; raise memory-limit-mib or the host's memory")

func (o *Options) getLayerMemoryShare() int64 {
	return cmp.Or(o.MemoryLimit/layerMemoryDivisor, math.MaxInt64)
}

// getMaxLayerMemory returns the bytes of layers at which the node stops applying.
func (o *Options) getMaxLayerMemory() int64 {
	if o.Voter {
		return math.MaxInt64
	}
	return o.getLayerMemoryShare()
}

// getMinMemoryLimit returns the bytes of layers that demand a checkpoint.
func (o *Options) getMinMemoryLimit() int64 {
	return cmp.Or(o.minMemoryLimit, min(o.getLayerMemoryShare()/exhaustedMemoryLoad, defaultMinMemoryLimit))
}

// SetMemoryLimit replaces a positive Options.MemoryLimit by another.
func (s *Store) SetMemoryLimit(limit int64) {
	s.residency.changedLimit.Store(limit)
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	g.setMemoryLimits(s.getMemoryOptions())
}

// getMemoryOptions returns the options with the current MemoryLimit.
func (s *Store) getMemoryOptions() *Options {
	options := s.options
	options.MemoryLimit = cmp.Or(s.residency.changedLimit.Load(), options.MemoryLimit)
	return &options
}

func (g *generation) setMemoryLimits(options *Options) {
	g.minMemoryLimit, g.maxLayerMemory = options.getMinMemoryLimit(), options.getMaxLayerMemory()
	g.layerMemoryShare, g.isFollowing = options.getLayerMemoryShare(), options.IsFollowing
	g.values.MemoryLimit = options.getValueMemoryLimit()
}

// getMaxWorkerCount bounds the workers of a checkpoint, each of which has its own buffers.
func (o *Options) getMaxWorkerCount() int {
	const memoryLimitPerWorker = 128 << 20
	return int(max(cmp.Or(o.MemoryLimit, math.MaxInt64)/memoryLimitPerWorker, 1))
}

// checkBlockMemory returns an error if next may not be applied now. The caller holds applyMutex.
func (g *generation) checkBlockMemory(next *block.Block) error {
	g.awaitedLayerMemory = g.measureDroppedCommits(next)
	err := g.checkLayerMemory()
	if err == nil {
		g.awaitedLayerMemory = 0
	}
	return err
}

// checkLayerMemory is checkBlockMemory for the block that it was last given. The leader marks a checkpoint after it
// has written the previous one, so a single large transaction stops no node that has the memory.
func (g *generation) checkLayerMemory() error {
	switch {
	case g.isReplayIncomplete || g.awaitedLayerMemory >= g.maxLayerMemory: // No checkpoint of this node helps.
		return ErrMemoryFull
	case len(g.marks) > 1 && g.measureLayerLoad() >= exhaustedMemoryLoad:
		return ErrBacklogged
	case g.isVoterOutrun():
		return ErrBacklogged
	case g.measureLayerMemory()+g.awaitedLayerMemory < g.maxLayerMemory:
		return nil
	case len(g.marks) > 0:
		return ErrBacklogged
	default:
		return ErrMemoryFull
	}
}

// isVoterMemoryShort is isLayerMemoryShort for a voter that does not lead.
func (g *generation) isVoterMemoryShort() bool {
	return g.isFollowing != nil && g.isFollowing() && g.measureLayerMemory() > g.layerMemoryShare/2
}

// isVoterOutrun reports whether a further large transaction has reached a voter that has yet to free the last one.
//
// The leader admits each by its own layers, and a voter that is slower or was paused writes its checkpoints later. So
// that voter waits for the marked checkpoint. Raft goes on acknowledging meanwhile. Small writes after a single large
// transaction pass, and so does everything while checkpoints fail, since that wait might stop a majority for good.
func (g *generation) isVoterOutrun() bool {
	if len(g.marks) == 0 || g.checkpointFailure.Load() != nil {
		return false
	}
	if g.isFollowing == nil || !g.isFollowing() { // A leader has admitted them itself, and a wait would depose it.
		return false
	}
	const laterSizeDivisor = 16
	var markedSize, laterSize int64
	for _, layer := range g.layers {
		if layer.firstSequence <= g.marks[0].position.Sequence {
			markedSize += layer.MemorySize()
		} else {
			laterSize += layer.MemorySize()
		}
	}
	for _, open := range g.stagings {
		if open.layer != nil {
			laterSize += open.layer.MemorySize()
		}
	}
	return markedSize+laterSize >= g.layerMemoryShare && laterSize >= g.layerMemoryShare/laterSizeDivisor
}

// stopReplayIfMemoryFull ends the replay at a start before a block that does not fit, as after the limit was lowered.
// The log keeps its blocks for a start with more memory. The tolerance lets a node whose limit is unchanged reach the
// state that it has served, although its layers are not divided exactly as before.
func (g *generation) stopReplayIfMemoryFull(next *block.Block) (isStopped bool) {
	const toleranceDivisor = 8
	excess := g.measureLayerMemory() + g.measureDroppedCommits(next) - g.maxLayerMemory
	g.isReplayIncomplete = excess >= g.maxLayerMemory/toleranceDivisor
	return g.isReplayIncomplete
}

// IsReplayIncomplete reports whether the log has blocks after the head that did not fit in memory at the start.
func (s *Store) IsReplayIncomplete() bool {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	return g.isReplayIncomplete
}

// isLayerMemoryShort reports whether the layers take over half of their limit. The caller holds applyMutex.
func (g *generation) isLayerMemoryShort() bool { return g.measureLayerMemory() > g.maxLayerMemory/2 }

// CheckStopped returns ErrMemoryFull or an ErrApplyPanic while only a snapshot beyond the head lets the store continue.
func (s *Store) CheckStopped() error {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	if err := g.checkLayerMemory(); errors.Is(err, ErrMemoryFull) {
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

// limitRollForward ends the replay of a replica once next has reached current and has no memory for a block. That of
// a spoolSource ends already once next is beyond current, and demands a checkpoint.
func (s *Store) limitRollForward(current, next *generation, source BlockSource) {
	if s.options.Voter {
		return
	}
	_, isSpool := source.(spoolSource)
	next.shouldEndReplay = func(replayed *block.Block) bool {
		order := next.head.Compare(current.view.Load().position)
		isSpoolDeferred := order > 0 && isSpool && next.measureLayerLoad() >= 1
		return isSpoolDeferred || order >= 0 && next.checkBlockMemory(replayed) != nil
	}
}
