package watch

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// Event is one transaction with operations on the watched keys. Its methods read the
// store, so they can fail after some calls of visit, and the caller must then discard
// the event. They stop when visit returns false. An Event is not safe for concurrent use.
type Event struct {
	Index                      uint64
	Time                       int64
	RequestID, Author, Message string
	Override                   bool

	store   Store
	history uint64
	keys    kv.Range
	// staged precedes ops. It is nil unless it has an operation on keys.
	staged StagedOps
	ops    []kv.Op
	// mayDeleteAbsentKeys is set if the leader could not omit such deletions; see absentdeletes.go.
	mayDeleteAbsentKeys bool
	// replayed, if set, is the block of ops. While it is reachable, the Log gives other watchers the same copy.
	replayed *Block
	// site is set if the changes are resolved from a site's states; see site.go.
	site *siteScope
	// heldStates is set during HoldStates.
	heldStates *comparison
}

// Change is the net effect of a transaction on one key. It and its bytes are valid only
// during the call that receives it. Its items have no Value until DecodeValues.
type Change struct {
	// Item has only Key and ModIndex if Deleted is set.
	Item kv.Item
	// Previous is nil if the key was absent.
	Previous *kv.Item
	Deleted  bool

	value, previousValue codec.Value
}

// MeasureValues returns the size of the values that DecodeValues sets.
func (c *Change) MeasureValues(includesPrevious bool) int {
	if includesPrevious {
		return c.value.Size + c.previousValue.Size
	}
	return c.value.Size
}

// DecodeValues sets the Value of Item, and that of Previous if includesPrevious. It allocates
// those that are stored compressed, so many watches must not call it for a large one.
func (c *Change) DecodeValues(includesPrevious bool) {
	c.Item.Value = c.value.Decode()
	if includesPrevious && c.Previous != nil {
		c.Previous.Value = c.previousValue.Decode()
	}
}

// VisitOps visits the operations on kv.User that overlap the watched range. A DeleteRange
// is clipped to that range, because its own bounds may be keys that the watcher has no right
// to read. The bytes stay valid and must not be modified. The value of a put is
// its ValueParts, which are valid only during the call of visit, followed by its Value.
// Where an overlay is involved, the operations are a put or a delete of each key that changes at the site.
func (e *Event) VisitOps(ctx context.Context, visit func(*kv.Op, ValueParts) bool) error {
	if e.site != nil {
		return e.visitSiteOps(ctx, visit)
	}
	return e.visitLoggedOps(ctx, visit)
}

func (e *Event) visitLoggedOps(ctx context.Context, visit func(*kv.Op, ValueParts) bool) error {
	return e.visitFilteredOps(ctx, func(ops []kv.Op) []kv.Op { return ops }, visit)
}

// visitFilteredOps passes each fragment through filter, which must keep a leading put if it keeps any operation.
func (e *Event) visitFilteredOps(
	ctx context.Context, filter func([]kv.Op) []kv.Op, visit func(*kv.Op, ValueParts) bool,
) (err error) {
	canContinue := true
	visitAll := func(ops []kv.Op, parts ValueParts) bool {
		ops = filter(ops)
		for i := 0; i < len(ops) && canContinue; i++ {
			op := &ops[i]
			if op.Kind == kv.DeleteRange {
				clipped := e.keys.Intersect(op.Range())
				op = &kv.Op{Kind: kv.DeleteRange, Key: clipped.Start, End: clipped.End}
			}
			canContinue, parts = visit(op, parts), nil
		}
		return canContinue
	}
	if e.staged != nil {
		err = e.staged.VisitFragments(ctx, visitAll)
	}
	if err == nil {
		visitAll(e.ops, nil)
	}
	return err
}

// FindSpan returns the smallest range that holds every watched key that an operation names or covers.
// If the changes depend on the site, it returns all watched keys.
func (e *Event) FindSpan(ctx context.Context) (span kv.Range, err error) {
	if e.site != nil {
		return e.keys, nil
	}
	span, _, err = e.measureOps(ctx)
	return span, err
}

func (e *Event) measureOps(ctx context.Context) (span kv.Range, opCount int, err error) {
	err = e.visitLoggedOps(ctx, func(op *kv.Op, _ ValueParts) bool {
		switch opCount++; {
		case opCount == 1:
			span = op.Range()
		case op.Kind == kv.DeleteRange || !span.Contains(op.Key):
			span = span.Extend(op.Range())
		}
		return true
	})
	return cloneRange(span.Intersect(e.keys)), opCount, err
}

// VisitChanges visits each changed key once, in the order of the operations. It omits
// keys that are absent both before and after the transaction. It retains the keys that
// it has visited, and reaches back only as far as Store.AcquireState.
func (e *Event) VisitChanges(ctx context.Context, visit func(*Change) bool) error {
	if e.site != nil {
		return e.visitSiteChanges(ctx, visit)
	}
	return e.compareStates(ctx, func(states *comparison) error {
		isVisited := map[string]bool{}
		visitKey := func(key []byte) bool {
			if isVisited[string(key)] || !states.findChange(key) {
				return true
			}
			isVisited[string(key)] = true
			return visit(&states.change)
		}
		return e.VisitOps(ctx, func(op *kv.Op, _ ValueParts) bool {
			if op.Kind != kv.DeleteRange {
				return visitKey(op.Key)
			}
			for item := range states.before.ScanRecords(kv.User, op.Range()) {
				if !visitKey(item.Key) {
					return false
				}
			}
			return true
		})
	})
}

// VisitSortedChanges is VisitChanges in ascending key order. It retains the keys of the
// operations, but not those that a DeleteRange covers.
func (e *Event) VisitSortedChanges(ctx context.Context, visit func(*Change) bool) error {
	if e.site != nil {
		return e.visitSiteChanges(ctx, visit)
	}
	keys, ranges, err := e.listSortedTargets(ctx)
	if err != nil {
		return err
	}
	return e.compareStates(ctx, func(states *comparison) error {
		for key := range mergeKeys(keys, ranges, states.before) {
			if states.findChange(key) && !visit(&states.change) {
				break
			}
		}
		return nil
	})
}

// listSortedTargets returns the distinct keys of the puts and deletes in ascending
// order, and the deleted ranges by ascending start.
func (e *Event) listSortedTargets(ctx context.Context) (keys [][]byte, ranges []kv.Range, err error) {
	err = e.visitLoggedOps(ctx, func(op *kv.Op, _ ValueParts) bool {
		// The clones let the values of a fragment be collected.
		if op.Kind == kv.DeleteRange {
			ranges = append(ranges, cloneRange(op.Range()))
		} else {
			keys = append(keys, bytes.Clone(op.Key))
		}
		return true
	})
	slices.SortFunc(keys, bytes.Compare)
	slices.SortFunc(ranges, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
	return slices.CompactFunc(keys, bytes.Equal), ranges, err
}

// mergeKeys yields, once each and in ascending order, keys and those that state has in ranges.
func mergeKeys(keys [][]byte, ranges []kv.Range, state State) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var unscanned kv.Range
		for _, deleted := range ranges {
			if !deleted.EndsAfter(unscanned.Start) {
				continue
			}
			for item := range state.ScanRecords(kv.User, deleted.Intersect(unscanned)) {
				for ; len(keys) > 0 && bytes.Compare(keys[0], item.Key) <= 0; keys = keys[1:] {
					if !bytes.Equal(keys[0], item.Key) && !yield(keys[0]) {
						return
					}
				}
				if !yield(item.Key) {
					return
				}
			}
			if len(deleted.End) == 0 {
				break
			}
			unscanned.Start = deleted.End
		}
		slices.Values(keys)(yield)
	}
}

// comparison holds the states around a transaction, and the result of findChange.
type comparison struct {
	before, after State
	// stacks holds what the site of a resolved event sees before and after.
	stacks   [2]*overlay.Stack
	change   Change
	previous kv.Item
}

// findChange sets c.change, unless key is absent from both states.
func (c *comparison) findChange(key []byte) (found bool) {
	previous, wasPresent := c.before.GetRecord(kv.User, key)
	current, isPresent := c.after.GetRecord(kv.User, key)
	c.setChange(key, &previous, &current, wasPresent, isPresent)
	return wasPresent || isPresent
}

func (c *comparison) setChange(key []byte, previous, current *chunk.Record, wasPresent, isPresent bool) {
	if !isPresent {
		current.Key, current.ModIndex = key, c.after.Position().Index
	}
	c.change = Change{
		Item: current.BuildItem(nil), Deleted: !isPresent, value: current.Value, previousValue: previous.Value,
	}
	c.previous = previous.BuildItem(nil)
	if wasPresent {
		c.change.Previous = &c.previous
	}
}

// HoldStates acquires the states around e, which may wait for a replay, and then calls use. VisitChanges and
// VisitSortedChanges do not acquire them again during that call.
func (e *Event) HoldStates(ctx context.Context, use func() error) error {
	return e.compareStates(ctx, func(states *comparison) error {
		defer func(outer *comparison) { e.heldStates = outer }(e.heldStates)
		e.heldStates = states
		return use()
	})
}

func (e *Event) compareStates(ctx context.Context, compare func(*comparison) error) error {
	if e.heldStates != nil {
		return compare(e.heldStates)
	}
	before, err := e.store.AcquireState(ctx, e.Index-1, e.keys)
	if err != nil {
		return err
	}
	defer before.Release()
	after, err := e.store.AcquireState(ctx, e.Index, e.keys)
	if err != nil {
		return err
	}
	defer after.Release()
	if err := cmp.Or(CheckHistory(before.Position(), e.history),
		CheckHistory(after.Position(), e.history)); err != nil {
		return err
	}
	states := &comparison{before: before, after: after}
	if e.site != nil {
		for i, state := range []State{before, after} {
			if states.stacks[i], err = state.LoadStack(e.site.site); err != nil {
				return err
			}
		}
	}
	return before.Guard(func() error { return after.Guard(func() error { return compare(states) }) })
}

func cloneRange(keys kv.Range) kv.Range {
	return kv.Range{Start: slices.Clone(keys.Start), End: slices.Clone(keys.End)}
}
