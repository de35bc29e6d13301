package writeset

import (
	"iter"

	"github.com/hulvane/epilog/internal/kv"
)

// Layer is one sequenced transaction.
type Layer struct {
	*Set
	// Sequence is the transaction's block, and Index its index.
	Sequence, Index uint64
}

// Stack is a kv.Reader for the state after applying Layers, in order, to Base.
type Stack struct {
	Base   kv.Reader
	Layers []Layer
}

// Rebase returns s on a newer base that has applied the blocks up to sequence.
// It shares the remaining layers with s.
func (s *Stack) Rebase(base kv.Reader, sequence uint64) Stack {
	layers := s.Layers
	for len(layers) > 0 && layers[0].Sequence <= sequence {
		layers = layers[1:]
	}
	if len(layers) == 0 {
		layers = nil // Releases the applied transactions.
	}
	return Stack{Base: base, Layers: layers}
}

// GetItem implements kv.Reader.
func (s *Stack) GetItem(space kv.Space, key []byte) (kv.Item, bool) {
	item, found := s.Base.GetItem(space, key)
	for _, layer := range s.Layers {
		set := &layer.spaces[space]
		if len(set.deletedRanges) > 0 && set.isInDeletedRange(key) {
			item, found = kv.Item{}, false
		}
		if index, isPoint := set.findPoint(key); isPoint {
			item, found = layer.applyPoint(set.points[index], item, found)
		}
	}
	return item, found
}

// Scan implements kv.Reader.
func (s *Stack) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	items := s.Base.Scan(space, keys)
	for _, layer := range s.Layers {
		set := &layer.spaces[space]
		if len(set.selectRanges(keys)) > 0 {
			items = set.skipDeletedRanges(items)
		}
		if points := set.selectPoints(keys); len(points) > 0 {
			items = kv.Merge(items, iteratePoints(points), layer.applyPoint)
		}
	}
	return items
}

func (l Layer) applyPoint(p point, previous kv.Item, found bool) (kv.Item, bool) {
	if p.op.Kind == kv.Delete {
		return kv.Item{}, false
	}
	if !found || p.followsDelete {
		previous = kv.Item{CreateIndex: l.Index}
	}
	return kv.Item{
		Key: p.op.Key, Value: p.op.Value, ExpiresAt: p.op.ExpiresAt,
		ModIndex: l.Index, CreateIndex: previous.CreateIndex, Version: previous.Version + uint64(p.putCount),
	}, true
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

func iteratePoints(points []point) iter.Seq2[[]byte, point] {
	return func(yield func([]byte, point) bool) {
		for _, p := range points {
			if !yield(p.op.Key, p) {
				return
			}
		}
	}
}
