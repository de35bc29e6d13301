package store

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// A bug that panics on one block would do so again in the replay of every start. So the generation stops
// before that block instead, and serves the state that it had there. This is not damage: the state and the
// files are intact, and a rebuild from them would reach the same panic. Nothing about it is stored and the log
// keeps all its blocks, so a binary without the bug applies them at its next start.

// ErrApplyPanic reports a block on which this binary has panicked. Only a snapshot beyond the head passes it.
var ErrApplyPanic = errors.New("this release cannot apply a block")

// CheckApplyPanic returns an error that wraps ErrApplyPanic while the store is stopped before such a block.
func (s *Store) CheckApplyPanic() error { return s.generation.Load().getApplyPanic() }

func (g *generation) getApplyPanic() error {
	if err := g.applyPanic.Load(); err != nil {
		return *err
	}
	return nil
}

// savepoint holds what views and checkpoints derive from, as it was before a block.
type savepoint struct {
	head                  block.Position
	headStamp             block.Stamp
	layerCount, markCount int
	// lastLayer is the only existing layer to which a block can add operations.
	lastLayer      delta.Snapshot
	overlays       *overlay.Cache
	certificates   []loggedCertificate
	isTableChanged bool
}

func (g *generation) createSavepoint() savepoint {
	saved := savepoint{
		head: g.head, headStamp: g.headStamp, layerCount: len(g.layers), markCount: len(g.marks),
		overlays: g.overlays, certificates: g.certificates, isTableChanged: g.isTableChanged,
	}
	if len(g.layers) > 0 {
		saved.lastLayer = g.layers[len(g.layers)-1].takeSnapshot()
	}
	return saved
}

// rollBack returns to saved for reading only. A layer cannot remove operations, so the last one is pinned to
// its earlier snapshot, which hides them as it would from a concurrent reader. The open stagings cannot be
// restored. The request index may keep records of the block, which are true because it has committed.
func (g *generation) rollBack(saved savepoint) {
	g.head, g.headStamp, g.overlays = saved.head, saved.headStamp, saved.overlays
	g.layers, g.activeLayer, g.marks = g.layers[:saved.layerCount], nil, g.marks[:saved.markCount]
	g.certificates, g.isTableChanged = saved.certificates, saved.isTableChanged
	if saved.layerCount > 0 {
		g.layers[saved.layerCount-1].pinnedSnapshot = &saved.lastLayer
	}
	clear(g.stagings)
}

// applyBlock logs and applies the successor of the head, without publishing a view. After
// a panic the generation has the state before next, and refuses every further block.
func (g *generation) applyBlock(next *block.Block) (err error) {
	if err := g.getApplyPanic(); err != nil {
		return err
	}
	saved := g.createSavepoint()
	defer func() {
		if recovered := recover(); recovered != nil {
			g.rollBack(saved)
			err = g.recordApplyPanic(next, recovered)
		}
	}()
	return g.executeBlock(next)
}

func (g *generation) recordApplyPanic(failed *block.Block, recovered any) error {
	err := fmt.Errorf("%w: block %d after index %d: panic: %.200s", ErrApplyPanic, failed.Sequence, g.head.Index,
		fmt.Sprint(recovered))
	g.applyPanic.Store(&err)
	if logger := g.health.logger; logger != nil {
		logger.Error("stopped before a block", "error", err, "stack", string(debug.Stack()))
	}
	return err
}

// mayHoldUnappliedWrites reports whether g is stopped before blocks of its log that the checkpoint at target does
// not cover. No view shows those blocks, so Options.BeforeReplace cannot save them.
func (s *Store) mayHoldUnappliedWrites(g *generation, target block.Position) bool {
	if g.getApplyPanic() == nil {
		return false
	}
	last, _ := g.log.Last()
	return last.Sequence > target.Sequence || s.mayHoldLostWrites(g.view.Load().position, target)
}
