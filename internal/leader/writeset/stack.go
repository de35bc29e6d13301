package writeset

import (
	"bytes"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// maxMergedSize bounds the entries of a merged Layer, and so the time of one merge.
	// A larger transaction stays a Layer of its own, and is pushed in constant time.
	maxMergedSize = 32 << 10
	// maxQueuedSize bounds the entries whose merging is left to the next read. Plain
	// puts read nothing, so they are usually applied before they are merged.
	maxQueuedSize = 8 << 10
)

// Stack is a kv.Reader for the state after applying the pushed transactions, in
// order, to Base. It is not safe for concurrent use, even by readers.
type Stack struct {
	Base kv.Reader
	// Budget, if not nil, is charged for each read.
	Budget *kv.Budget
	// layers is oldest first. queued follows it, and has queuedSize entries.
	layers, queued []Layer
	queuedSize     int
}

// Push adds the newest transaction.
func (s *Stack) Push(layer Layer) {
	s.queued = append(s.queued, layer)
	s.queuedSize += layer.countEntries()
	if s.queuedSize > maxQueuedSize {
		s.mergeQueued()
	}
}

func (s *Stack) mergeQueued() {
	for _, newer := range s.queued {
		for last := len(s.layers) - 1; last >= 0; last-- {
			older := s.layers[last]
			if older.getHeight() != newer.getHeight() || older.countEntries()+newer.countEntries() > maxMergedSize {
				break
			}
			newer, s.layers = mergeLayers(older, newer), slices.Delete(s.layers, last, last+1)
		}
		s.layers = append(s.layers, newer)
	}
	clear(s.queued)
	s.queued, s.queuedSize = s.queued[:0], 0
}

// CountLayers returns the number of Layers that a read visits.
func (s *Stack) CountLayers() int {
	s.mergeQueued()
	return len(s.layers)
}

// CloneLayers returns an independent Stack of the same transactions. It has no Base until Rebase.
func (s *Stack) CloneLayers() Stack {
	s.mergeQueued()
	return Stack{layers: slices.Clone(s.layers)}
}

// Rebase moves s to a newer base that has applied the blocks up to sequence.
func (s *Stack) Rebase(base kv.Reader, sequence uint64) {
	s.Base = base
	var unapplied []Layer
	appliedCount := 0
	for ; appliedCount < len(s.layers) && s.layers[appliedCount].getFirstSequence() <= sequence; appliedCount++ {
		unapplied = s.layers[appliedCount].appendUnapplied(unapplied, sequence)
	}
	s.layers = slices.Replace(s.layers, 0, appliedCount, unapplied...)
	for len(s.queued) > 0 && s.queued[0].Sequence <= sequence {
		s.queuedSize -= s.queued[0].countEntries()
		s.queued[0], s.queued = Layer{}, s.queued[1:]
	}
}

// GetItem implements kv.Reader.
func (s *Stack) GetItem(space kv.Space, key []byte) (kv.Item, bool) {
	if s.Budget.IsExhausted() {
		return kv.Item{}, false
	}
	s.mergeQueued()
	item, found := s.Base.GetItem(space, key)
	for i := range s.layers {
		set := &s.layers[i].spaces[space]
		if len(set.deletedRanges) > 0 && set.isInDeletedRange(key) {
			item, found = kv.Item{}, false
		}
		if index, isPoint := set.findPoint(key); isPoint {
			item, found = s.layers[i].applyPoint(&set.points[index], item, found)
		}
	}
	if !s.Budget.ChargeKey(item.Value) {
		return kv.Item{}, false
	}
	return item, found
}

// Scan implements kv.Reader.
func (s *Stack) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	if s.Budget.IsExhausted() {
		return func(func(kv.Item) bool) {}
	}
	s.mergeQueued()
	items := kv.ScanWithBudget(s.Base, space, keys, s.Budget)
	for i := range s.layers {
		set := &s.layers[i].spaces[space]
		if len(set.selectRanges(keys)) > 0 {
			items = set.skipDeletedRanges(items)
		}
		if points := set.selectPoints(keys); len(points) > 0 {
			items = s.layers[i].applyPoints(items, points, s.Budget)
		}
	}
	return items
}

// SubtractDeletedRanges returns, in order, the parts of keys that no pushed range delete covers.
// The other items of Base affect no read.
func (s *Stack) SubtractDeletedRanges(space kv.Space, keys kv.Range) []kv.Range {
	s.mergeQueued()
	parts := []kv.Range{keys}
	for _, layer := range slices.Backward(s.layers) {
		var remaining []kv.Range
		for _, part := range parts {
			remaining = layer.spaces[space].appendUndeletedRanges(remaining, part)
		}
		parts = remaining
	}
	return parts
}

func (s *spaceSet) appendUndeletedRanges(parts []kv.Range, keys kv.Range) []kv.Range {
	for _, deleted := range s.selectRanges(keys) {
		if bytes.Compare(keys.Start, deleted.Start) < 0 {
			parts = append(parts, kv.Range{Start: keys.Start, End: deleted.Start})
		}
		if len(deleted.End) == 0 || !keys.EndsAfter(deleted.End) {
			return parts
		}
		keys.Start = deleted.End
	}
	return append(parts, keys)
}

func (s *spaceSet) skipDeletedRanges(items iter.Seq[kv.Item]) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		for item := range items {
			if !s.isInDeletedRange(item.Key) && !yield(item) {
				return
			}
		}
	}
}

// applyPoints yields items with points applied, and charges budget for each point.
func (l Layer) applyPoints(items iter.Seq[kv.Item], points []point, budget *kv.Budget) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		remaining := points
		yieldPoint := func(previous kv.Item, found bool) bool {
			item, found := l.applyPoint(&remaining[0], previous, found)
			remaining = remaining[1:]
			return budget.ChargeKey(item.Value) && (!found || yield(item))
		}
		for item := range items {
			for len(remaining) > 0 && bytes.Compare(remaining[0].op.Key, item.Key) < 0 {
				if !yieldPoint(kv.Item{}, false) {
					return
				}
			}
			isChanged := len(remaining) > 0 && bytes.Equal(remaining[0].op.Key, item.Key)
			if isChanged && !yieldPoint(item, true) || !isChanged && !yield(item) {
				return
			}
		}
		for len(remaining) > 0 {
			if !yieldPoint(kv.Item{}, false) {
				return
			}
		}
	}
}
