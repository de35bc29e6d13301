package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/store/mapped"
	"github.com/hulvane/epilog/internal/store/watch"
)

// stagedOps implements watch.StagedOps. Between calls it retains no view and no fragment.
type stagedOps struct {
	store *Store
	// The block at position committed staged at index.
	position block.Position
	index    uint64
	staged   block.StagedReference
	keys     kv.Range
	// hasOtherOps is set if the transaction also has operations on keys that were not staged.
	hasOtherOps bool
	// logged is the result of searchLog, once isLogSearched is set.
	logged        []loggedFragment
	isLogSearched bool
}

// loggedFragment locates a fragment: the sequence of its block, and its ordinal there.
type loggedFragment struct {
	sequence uint64
	ordinal  int
}

// VisitFragments selects the operations from a layer if they are a small part of the transaction.
// Otherwise each of many narrow watches would read all of it.
func (s *stagedOps) VisitFragments(ctx context.Context, visit watch.FragmentVisitor) (err error) {
	g := s.store.generation.Load()
	view := g.view.Load()
	if err := watch.CheckHistory(view.position, s.position.History); err != nil {
		return err
	}
	var isVisited bool
	if view.canRewind(s.index - 1) {
		isVisited, err = s.visitCurrentLayers(ctx, view, visit)
	} else {
		isVisited, err = s.visitRebuiltLayer(ctx, g, visit)
	}
	if isVisited {
		return err
	}
	return s.visitAllFragments(ctx, g, visit)
}

// visitAllFragments has two sources. The fragments are in the state just before the commit,
// which is cheaper unless it takes a replay, and in the log unless they were trimmed.
func (s *stagedOps) visitAllFragments(ctx context.Context, g *generation, visit watch.FragmentVisitor) error {
	if !g.view.Load().canRewind(s.index - 1) {
		if err := s.searchLog(ctx, g); err == nil {
			return s.visitLog(g, visit)
		} else if !errors.Is(err, ErrCompacted) {
			return err
		}
	}
	return s.visitState(ctx, g, visit)
}

func (s *stagedOps) visitCurrentLayers(
	ctx context.Context, view *View, visit watch.FragmentVisitor,
) (isVisited bool, err error) {
	defer view.Release()
	if s.hasOtherOps || !view.canRewind(s.index) {
		return false, nil
	}
	defer s.store.trackEventStream(ctx, view)()
	// The staged operations come first, so the oldest layer with the index has all of them.
	for i := range slices.Backward(view.layers) {
		if view.layers[i].HasIndex(s.index) {
			return s.visitLayer(&view.layers[i].Snapshot, visit, func(read func() error) error {
				return view.Guard(func() error {
					view.health.reportDamage(read())
					return nil
				})
			})
		}
	}
	return false, nil
}

func (s *stagedOps) visitRebuiltLayer(
	ctx context.Context, g *generation, visit watch.FragmentVisitor,
) (isVisited bool, err error) {
	if s.staged.FragmentCount < minRebuiltFragmentCount {
		return false, nil
	}
	cache, id := &s.store.history.stagedLayers, transactionID{s.position.History, s.index}
	build := func() (*stagedLayer, error) { return s.buildLayer(ctx, g) }
	entry := cache.pinEntry(id, !s.isLogSearched)
	defer cache.unpinEntry(entry)
	layer := cache.acquireLayer(ctx, entry, build)
	if layer == nil {
		return false, nil
	}
	if !layer.HasIndex(s.index) {
		return true, nil // Only system records were staged.
	}
	isVisited, err = s.visitLayer(&layer.Snapshot, visit, mapped.Guard)
	if err != nil {
		cache.dropLayer(id)
		err = fmt.Errorf("%w (%s)", ErrCompacted, err.Error()) // The current state does not depend on that file.
	}
	return isVisited, err
}

// visitLayer finds the operations on s.keys in layer, if they are few. guard runs each read of its values.
func (s *stagedOps) visitLayer(
	layer *delta.Snapshot, visit watch.FragmentVisitor, guard func(read func() error) error,
) (isVisited bool, err error) {
	// Each watch has its own copy of a batch. Larger values are read in parts from the fragments.
	const maxValueSize, maxBatchSize = 256 << 10, 64 << 10
	selected, isSelective := layer.SelectOps(s.index, s.keys, maxValueSize)
	if !isSelective {
		return false, nil
	}
	for next := 0; next < selected.Len(); {
		var batch []kv.Op
		err := guard(func() error {
			for size := 0; next < selected.Len() && size < maxBatchSize; next++ {
				op, err := selected.CopyOp(next)
				if err != nil {
					return err
				}
				batch, size = append(batch, op), size+estimateDecodedSize(op.Size(), 1)
			}
			return nil
		})
		if err != nil || !visit(batch, nil) {
			return true, err
		}
	}
	return true, nil
}

func (s *stagedOps) visitState(ctx context.Context, g *generation, visit watch.FragmentVisitor) error {
	// The cache is shared, so the view must hold the operations on every key.
	view, err := s.store.AcquireAt(ctx, s.index-1, kv.Range{})
	if err != nil {
		return err
	}
	defer view.Release()
	defer s.store.trackEventStream(ctx, view)()
	return visitSelectedOps(int(s.staged.FragmentCount), func(index, partsSize int) (*block.Fragment, error) {
		number := uint64(index) + 1
		return g.fragments.getOrLoad(fragmentID{s.index, number}, func() (*block.Fragment, int, error) {
			return loadFragment(view, getFragmentKey(s.staged.ID, number), partsSize)
		})
	}, s.keys, visit)
}

// searchLog reads backward from the commit, and sets s.logged to the fragments that hold
// a part of an operation on s.keys.
func (s *stagedOps) searchLog(ctx context.Context, g *generation) error {
	if s.isLogSearched {
		return nil
	}
	var found []loggedFragment
	needsPartialValue := false
	for sequence, count := s.position.Sequence, uint64(0); count < s.staged.FragmentCount; sequence-- {
		source, err := g.loadBlock(sequence)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for ordinal, fragment := range slices.Backward(source.Fragments) {
			if fragment.StagingID != s.staged.ID {
				continue
			}
			count++
			if needsPartialValue || len(watch.SelectOps(fragment.Ops, s.keys)) > 0 {
				found = append(found, loggedFragment{sequence, ordinal})
			}
			if len(fragment.Ops) > 0 {
				needsPartialValue = len(watch.SelectOps(fragment.Ops[:1], s.keys)) > 0
			}
		}
	}
	slices.Reverse(found)
	s.logged, s.isLogSearched = found, true
	return nil
}

func (s *stagedOps) visitLog(g *generation, visit watch.FragmentVisitor) error {
	return visitSelectedOps(len(s.logged), func(index, _ int) (*block.Fragment, error) {
		source, err := g.loadBlock(s.logged[index].sequence)
		if err != nil {
			return nil, err
		}
		return &source.Fragments[s.logged[index].ordinal], nil
	}, s.keys, visit)
}
