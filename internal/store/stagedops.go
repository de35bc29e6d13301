package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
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
	// number is its position in the staging, from 1.
	number uint64
}

// VisitFragments has two sources. The fragments are in the state just before the commit,
// which is cheaper unless it takes a replay, and in the log unless they were trimmed.
// A watch of a small part of a recent transaction needs neither.
func (s *stagedOps) VisitFragments(ctx context.Context, visit func([]kv.Op) bool) error {
	g := s.store.generation.Load()
	if err := watch.CheckHistory(g.view.Load().position, s.position.History); err != nil {
		return err
	}
	if isVisited, err := s.visitLayers(g, visit); isVisited {
		return err
	}
	visitSelected := func(ops []kv.Op) bool {
		selected := watch.SelectOps(ops, s.keys)
		return len(selected) == 0 || visit(selected)
	}
	if !g.view.Load().canRewind(s.index - 1) {
		if err := s.searchLog(ctx, g); err == nil {
			return s.visitLog(g, visitSelected)
		} else if !errors.Is(err, ErrCompacted) {
			return err
		}
	}
	return s.visitState(ctx, g, visitSelected)
}

// visitLayers finds the operations on s.keys in the layers of the current state, if they are few.
// Otherwise each of many narrow watches would read the whole transaction.
func (s *stagedOps) visitLayers(g *generation, visit func([]kv.Op) bool) (isVisited bool, err error) {
	// Each watch has its own copy of a batch. Larger values are shared through the fragments.
	const maxValueSize, maxBatchSize = 256 << 10, 64 << 10
	view := g.view.Load()
	defer view.Release()
	if s.hasOtherOps || !view.canRewind(s.index-1) || !view.canRewind(s.index) {
		return false, nil
	}
	// The staged operations come first, so the oldest layer with the index has all of them.
	i := len(view.layers) - 1
	for i >= 0 && !view.layers[i].HasIndex(s.index) {
		i--
	}
	if i < 0 {
		return false, nil
	}
	selected, isSelective := view.layers[i].SelectOps(s.index, s.keys, maxValueSize)
	if !isSelective {
		return false, nil
	}
	for next := 0; next < selected.Len(); {
		var batch []kv.Op
		err := view.Guard(func() error {
			for size := 0; next < selected.Len() && size < maxBatchSize; next++ {
				op, err := selected.CopyOp(next)
				view.health.reportDamage(err)
				batch, size = append(batch, op), size+estimateDecodedSize(op.Size(), 1)
			}
			return nil
		})
		if err != nil || !visit(batch) {
			return true, err
		}
	}
	return true, nil
}

func (s *stagedOps) visitState(ctx context.Context, g *generation, visit func([]kv.Op) bool) error {
	// The cache is shared, so the view must hold the operations on every key.
	view, err := s.store.AcquireAt(ctx, s.index-1, kv.Range{})
	if err != nil {
		return err
	}
	defer view.Release()
	for number := uint64(1); number <= s.staged.FragmentCount; number++ {
		canContinue, err := g.fragments.visitFragment(fragmentID{s.index, number}, func() ([]kv.Op, int, error) {
			return loadFragment(view, getFragmentKey(s.staged.ID, number))
		}, visit)
		if !canContinue {
			return err
		}
	}
	return nil
}

// loadFragment copies the operations of a stored fragment to the heap, and returns their size there.
func loadFragment(view *View, key []byte) (ops []kv.Op, size int, err error) {
	err = view.Guard(func() error {
		item, _ := view.GetItem(stagingSpace, key)
		fragment, err := decodeFragment(bytes.Clone(item.Value))
		ops, size = fragment.ops, estimateDecodedSize(len(item.Value), len(fragment.ops))
		return err
	})
	return ops, size, err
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
				found = append(found, loggedFragment{sequence, ordinal, s.staged.FragmentCount - count + 1})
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

func (s *stagedOps) visitLog(g *generation, visit func([]kv.Op) bool) error {
	// The fragments from partIndex on hold the start of the next operation's value, if hasParts.
	partIndex, hasParts := 0, false
	for i, location := range s.logged {
		fragment, err := location.load(g)
		if err != nil {
			return err
		}
		if len(fragment.Ops) == 0 {
			hasParts = true
			continue
		}
		var canContinue bool
		if hasParts && len(watch.SelectOps(fragment.Ops[:1], s.keys)) > 0 {
			canContinue, err = g.fragments.visitFragment(fragmentID{s.index, location.number},
				func() ([]kv.Op, int, error) { return assembleLogged(g, s.logged[partIndex:i+1]) }, visit)
		} else {
			canContinue = visit(fragment.Ops)
		}
		if !canContinue {
			return err
		}
		partIndex, hasParts = i, len(fragment.PartialValue) > 0
	}
	return nil
}

func (l loggedFragment) load(g *generation) (*block.Fragment, error) {
	source, err := g.loadBlock(l.sequence)
	if err != nil {
		return nil, err
	}
	return &source.Fragments[l.ordinal], nil
}

// assembleLogged returns the complete operations of the last of consecutive fragments, and their size.
func assembleLogged(g *generation, locations []loggedFragment) (ops []kv.Op, size int, err error) {
	var pending []byte
	for _, location := range locations {
		fragment, err := location.load(g)
		if err != nil {
			return nil, 0, err
		}
		ops, pending = fragment.Assemble(pending)
	}
	return ops, estimateDecodedSize(kv.SumSizes(ops), len(ops)), nil
}
