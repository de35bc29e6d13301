package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/blocklog"
)

const (
	// A view that predates the base pins replaced chunks and layers, so it is kept only
	// while scan cursors keep using it.
	retainedViewIdleTimeout = 30 * time.Second
	retainedViewMaxAge      = 10 * time.Minute
	// maxRetainedViews bounds the replayed views. As many views of checkpoints are kept besides, and more of those
	// while their changes fit in maxRetainedSize. So frequent small checkpoints do not shorten their reach.
	maxRetainedViews = 4
	maxRetainedSize  = 128 << 20
	// minRetainedSize is what the smallest view may pin: one extent of values.
	minRetainedSize = 8 << 20
)

// history holds views that reach indexes before the current base.
type history struct {
	// replaySlot admits one replay at a time, which bounds their memory and disk use.
	replaySlot chan struct{}
	mutex      sync.Mutex
	// views holds the results of replays, and checkpointViews the last view before each recent checkpoint, oldest
	// first. They do not share a limit: a replay that evicted one of the latter would cause further replays.
	views, checkpointViews []retainedView
	// stagedLayers expires with views.
	stagedLayers stagedLayerCache
}

// pastState selects a view.
type pastState struct {
	index uint64
	keys  kv.Range
	// baseSequence is that of the view's base, or 0 for any.
	baseSequence uint64
}

func (p *pastState) acceptsBase(position block.Position) bool {
	return position.Index <= p.index && (p.baseSequence == 0 || p.baseSequence == position.Sequence)
}

type retainedView struct {
	*View
	keys              kv.Range // The user keys for which the view is valid.
	createdAt, usedAt time.Time
	// size is that of the changes in one of checkpointViews.
	size int64
}

func (r *retainedView) reachesIndex(newest *View, index uint64) bool {
	// Blocks after the view may have staged more at its last index.
	return r.position.History == newest.position.History && r.canRewind(index) && index < r.position.Index
}

// chooseReplayRange returns keys, or all keys if readers of other ranges around index would evict each
// other's views. It drops the views that the replay will replace.
func (h *history) chooseReplayRange(newest *View, index uint64, keys kv.Range) kv.Range {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.views) < maxRetainedViews {
		return keys
	}
	h.views = slices.DeleteFunc(h.views, func(r retainedView) bool { return r.reachesIndex(newest, index) })
	if len(h.views) == maxRetainedViews {
		return keys
	}
	return kv.Range{}
}

// retainCheckpointView keeps view, which has changes of size bytes, for the indexes before the mark at markedAt.
func (h *history) retainCheckpointView(view *View, size int64, markedAt time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.checkpointViews = append(h.checkpointViews,
		retainedView{View: view, createdAt: markedAt, usedAt: markedAt, size: max(size, minRetainedSize)})
	var totalSize int64
	for _, retained := range h.checkpointViews {
		totalSize += retained.size
	}
	for len(h.checkpointViews) > maxRetainedViews && totalSize > maxRetainedSize {
		totalSize -= h.checkpointViews[0].size
		h.checkpointViews = slices.Delete(h.checkpointViews, 0, 1)
	}
}

func (h *history) retainReplayedView(view *View, keys kv.Range) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.views) == maxRetainedViews {
		slices.SortFunc(h.views, func(a, b retainedView) int { return a.usedAt.Compare(b.usedAt) })
		h.views = slices.Delete(h.views, 0, 1)
	}
	now := time.Now()
	h.views = append(h.views, retainedView{View: view, keys: cloneRange(keys), createdAt: now, usedAt: now})
}

func cloneRange(keys kv.Range) kv.Range {
	return kv.Range{Start: slices.Clone(keys.Start), End: slices.Clone(keys.End)}
}

// findView returns a state in the history of newest, or nil if that needs a replay.
func (h *history) findView(newest *View, state pastState) *View {
	if newest.canRewind(state.index) && state.acceptsBase(newest.base.Position) {
		return newest.rewind(state.index)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, views := range [][]retainedView{h.checkpointViews, h.views} {
		for i := range views {
			retained := &views[i]
			if retained.reachesIndex(newest, state.index) && state.acceptsBase(retained.base.Position) &&
				retained.keys.Covers(state.keys) && retained.Err() == nil {
				retained.usedAt = time.Now()
				return retained.rewind(state.index)
			}
		}
	}
	return nil
}

// expireViews drops the views that have expired at now.
func (h *history) expireViews(now time.Time) {
	h.stagedLayers.expireLayers(now)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isExpired := func(retained retainedView) bool {
		return now.Sub(retained.usedAt) > retainedViewIdleTimeout || now.Sub(retained.createdAt) > retainedViewMaxAge
	}
	h.views, h.checkpointViews = slices.DeleteFunc(h.views, isExpired), slices.DeleteFunc(h.checkpointViews, isExpired)
}

// AcquireAt returns the state at exactly index, waiting for it if necessary.
// The view is valid for the user keys in keys only. An index since the newest
// checkpoint is cheap. An older one replays the log from an older checkpoint,
// or returns ErrCompacted if none is kept. The caller must Release the view.
func (s *Store) AcquireAt(ctx context.Context, index uint64, keys kv.Range) (*View, error) {
	view, err := s.acquirePastState(ctx, pastState{index: index, keys: keys})
	if !errors.Is(err, ErrCompacted) || s.getEmptyIndex() != index+1 {
		return view, err
	}
	// The last write of an idle cluster stays readable, although a checkpoint has the empty index after it.
	if view, err = s.acquirePastState(ctx, pastState{index: index + 1, keys: keys}); err != nil {
		return nil, err
	}
	return &View{
		layers: view.layers, base: view.base, health: view.health, overlays: view.overlays,
		position: block.Position{History: view.position.History, Index: index},
	}, nil
}

// getEmptyIndex returns the record of system.EmptyIndexes, or 0 if there is no readable one.
func (s *Store) getEmptyIndex() uint64 {
	view := s.Acquire()
	defer view.Release()
	emptyIndex, _, _ := system.EmptyIndexes.Get(view, "")
	return emptyIndex
}

func (s *Store) acquirePastState(ctx context.Context, state pastState) (*View, error) {
	if err := s.WaitIndex(ctx, state.index); err != nil {
		return nil, err
	}
	firstIndex, _ := system.FindFirstIndex(s.Acquire())
	if block.Origin.Index < state.index && state.index < firstIndex {
		return nil, fmt.Errorf("index %d precedes the cluster's first, %d: %w", state.index, firstIndex, ErrCompacted)
	}
	if view := s.history.findView(s.Acquire(), state); view != nil {
		return view, nil
	}
	select {
	case s.history.replaySlot <- struct{}{}:
		defer func() { <-s.history.replaySlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if view := s.history.findView(s.Acquire(), state); view != nil {
		return view, nil
	}
	state.keys = s.history.chooseReplayRange(s.Acquire(), state.index, state.keys)
	replayed, err := s.replayInterval(ctx, state)
	if isDamage(err) || errors.Is(err, blocklog.ErrCorrupt) {
		err = fmt.Errorf("%w (%s)", ErrCompacted, err.Error()) // The current state does not depend on those files.
	}
	if err != nil {
		return nil, fmt.Errorf("read the state at index %d: %w", state.index, err)
	}
	s.history.retainReplayedView(replayed, state.keys)
	return replayed.rewind(state.index), nil
}

// replayInterval returns a view that can rewind to every index between the two
// checkpoints around state, so that a watcher passing through needs one replay.
func (s *Store) replayInterval(ctx context.Context, state pastState) (view *View, err error) {
	current := s.lockGeneration()
	checkpoints, lastIndex := current.checkpoints, current.base.Position.Index
	s.applyMutex.Unlock()
	for len(checkpoints) > 0 && !state.acceptsBase(checkpoints[len(checkpoints)-1].Position) {
		lastIndex, checkpoints = checkpoints[len(checkpoints)-1].Position.Index, checkpoints[:len(checkpoints)-1]
	}
	if len(checkpoints) == 0 {
		return nil, ErrCompacted
	}

	// The mappings outlive the names of the temporary delta files.
	directory := s.disk.getPath(replayName)
	if err := s.disk.removeAll(directory); err != nil {
		return nil, err
	}
	// It has no logger: a full disk may remove the checkpoint meanwhile, which is no damage.
	g, err := s.newGeneration(catalog{number: current.number, checkpoints: checkpoints[len(checkpoints)-1:]},
		current.view.Load().base.IndexFiles(), directory, nil, nil)
	if err != nil {
		return nil, err
	}
	g.userKeys, g.markApplied = state.keys, nil
	g.values.MemoryLimit = 0 // Several replayed views can be retained at once, so their values go to files.
	err = g.replayBlocks(ctx, current.log, lastIndex)
	g.publishView()
	view = g.view.Load()
	if err == nil && !view.canRewind(state.index) {
		err = ErrCompacted
	}
	return view, errors.Join(err, view.Err(), g.close(), s.disk.removeAll(directory))
}
