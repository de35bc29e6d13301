package writeset

import (
	"bytes"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Change is what a Set does to one key.
type Change struct {
	Key []byte
	// Previous is the key's item before the change, if Existed.
	Previous         kv.Item
	Existed, Deleted bool
	// Put is the last put of the key, unless Deleted.
	Put *kv.Op
}

// ListLastPuts returns, in order, the puts of key after its last deletion, and whether s has such a deletion.
func (s *Set) ListLastPuts(space kv.Space, key []byte) (puts []*kv.Op, followsDelete bool) {
	set := &s.spaces[space]
	index, isPoint := set.findPoint(key)
	if !isPoint || set.points[index].putCount == 0 {
		return nil, isPoint || set.isInDeletedRange(key)
	}
	last := &set.points[index]
	if last.putCount > 1 {
		puts = slices.Collect(s.ScanOverriddenPuts(space, kv.KeyRange(key)))
		puts = puts[len(puts)+1-int(last.putCount):]
	}
	return append(puts, last.op), last.followsDelete || set.isInDeletedRange(key)
}

// ScanPuts yields the puts that s leaves visible within keys.
func (s *Set) ScanPuts(space kv.Space, keys kv.Range) iter.Seq[*kv.Op] {
	return func(yield func(*kv.Op) bool) {
		for _, p := range s.spaces[space].selectPoints(keys) {
			if p.op.Kind == kv.Put && !yield(p.op) {
				return
			}
		}
	}
}

// ScanOverriddenPuts yields the puts within keys that a later operation replaces or deletes.
func (s *Set) ScanOverriddenPuts(space kv.Space, keys kv.Range) iter.Seq[*kv.Op] {
	return func(yield func(*kv.Op) bool) {
		overridden := spaceSet{points: s.spaces[space].overriddenPuts}
		for _, p := range overridden.selectPoints(keys) {
			if !yield(p.op) {
				return
			}
		}
	}
}

// ScanPoints yields, in key order, the last put or delete of each of keys that no later range deletion covers.
func (s *Set) ScanPoints(space kv.Space, keys kv.Range) iter.Seq[*kv.Op] {
	return func(yield func(*kv.Op) bool) {
		for _, p := range s.spaces[space].selectPoints(keys) {
			if !yield(p.op) {
				return
			}
		}
	}
}

// ListPoints returns what ScanPoints yields.
func (s *Set) ListPoints(space kv.Space, keys kv.Range) []*kv.Op {
	return slices.AppendSeq(make([]*kv.Op, 0, len(s.spaces[space].selectPoints(keys))), s.ScanPoints(space, keys))
}

// Diff yields, in key order, each key within keys that s puts, or deletes from state.
func (s *Set) Diff(state kv.Reader, space kv.Space, keys kv.Range) iter.Seq[Change] {
	set := &s.spaces[space]
	return func(yield func(Change) bool) {
		points := set.selectPoints(keys)
		// yieldPoint takes the first of points, whose key has the item previous if it exists.
		yieldPoint := func(previous *kv.Item, exists bool) bool {
			op := points[0].op
			points = points[1:]
			change := Change{Key: op.Key, Previous: *previous, Existed: exists, Deleted: op.Kind == kv.Delete}
			if !change.Deleted {
				change.Put = op
			}
			return change.Deleted && !exists || yield(change)
		}
		// yieldPointsWithin takes the leading points that lie in keys, or before it. Within a deleted range,
		// the scan has shown that their keys are absent, which saves a lookup for each.
		yieldPointsWithin := func(keys kv.Range, areAbsent bool) bool {
			for len(points) > 0 && keys.EndsAfter(points[0].op.Key) {
				var previous kv.Item
				var exists bool
				if !areAbsent {
					previous, exists = state.GetItem(space, points[0].op.Key)
				}
				if !yieldPoint(&previous, exists) {
					return false
				}
			}
			return true
		}
		for _, deleted := range set.selectRanges(keys) {
			deleted = deleted.Intersect(keys)
			if len(deleted.Start) > 0 && !yieldPointsWithin(kv.Range{End: deleted.Start}, false) {
				return
			}
			for item := range state.Scan(space, deleted) {
				if !yieldPointsWithin(kv.Range{End: item.Key}, true) {
					return
				}
				if len(points) > 0 && bytes.Equal(points[0].op.Key, item.Key) {
					if item.Key = points[0].op.Key; !yieldPoint(&item, true) {
						return
					}
				} else if !yield(Change{Key: item.Key, Previous: item, Existed: true, Deleted: true}) {
					return
				}
			}
			if !yieldPointsWithin(deleted, true) {
				return
			}
		}
		yieldPointsWithin(kv.Range{}, false)
	}
}

// DeletesRange reports whether s removes every key within keys before its puts.
func (s *Set) DeletesRange(space kv.Space, keys kv.Range) bool {
	ranges := s.spaces[space].selectRanges(keys)
	return len(ranges) == 1 && ranges[0].Covers(keys)
}

// ListDeletedRanges returns, in order, the parts of keys that s deletes as a range, before its puts.
func (s *Set) ListDeletedRanges(space kv.Space, keys kv.Range) (ranges []kv.Range) {
	for _, deleted := range s.spaces[space].selectRanges(keys) {
		ranges = append(ranges, deleted.Intersect(keys))
	}
	return ranges
}

// Modifies reports whether s has a put or deletes a key that state holds.
func (s *Set) Modifies(state kv.Reader) bool {
	if s.hasPut {
		return true
	}
	for space := range s.spaces {
		for range s.Diff(state, kv.Space(space), kv.Range{}) {
			return true
		}
	}
	return false
}
