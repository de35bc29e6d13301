package overlay

import (
	"bytes"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// Stack is the overlays that one site sees in one state. It is immutable. A nil *Stack has no overlay.
type Stack struct {
	// SiteName is empty for the base.
	SiteName string
	// IsUnknown is set if system.ResolveSiteLabels knows no such site. Its only label is then its name.
	IsUnknown bool
	// Entry and RosterErr are the results of system.FindSiteEntry.
	Entry     system.Site
	RosterErr error

	// site is the argument of Catalog.LoadStack.
	site Site
	// layers is in the order of system.SelectOverlays.
	layers []*layer
	// segments are disjoint and in key order. They cover exactly the keys that some layer can have an entry for.
	// Every override may have a prefix of its own, so a lookup searches these instead of trying each layer.
	segments []segment
}

// layer is one overlay of a Stack.
type layer struct {
	record *system.Overlay
	keys   kv.Range
	// entryPrefix and a user key make the key of an entry.
	entryPrefix []byte
	isRollout   bool
}

// segment is a range of keys that all have the same layers, the deciding one first.
type segment struct {
	keys   kv.Range
	layers []*layer
}

func newStack(records []system.Overlay) *Stack {
	stack := &Stack{}
	var bounds [][]byte
	for i := range records {
		added := &layer{
			record: &records[i], keys: records[i].GetKeys(), entryPrefix: records[i].ID.BuildEntryKey(nil),
			isRollout: records[i].Kind == system.OverlayRollout,
		}
		stack.layers, bounds = append(stack.layers, added), append(bounds, added.keys.Start)
		if len(added.keys.End) > 0 {
			bounds = append(bounds, added.keys.End)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)
	segments := make([]segment, len(bounds))
	for i := range segments {
		if segments[i].keys.Start = bounds[i]; i+1 < len(bounds) {
			segments[i].keys.End = bounds[i+1]
		}
	}
	for _, added := range stack.layers {
		i, _ := slices.BinarySearchFunc(bounds, added.keys.Start, bytes.Compare)
		for ; i < len(bounds) && added.keys.EndsAfter(bounds[i]); i++ {
			segments[i].layers = append(segments[i].layers, added)
		}
	}
	stack.segments = slices.DeleteFunc(segments, func(gap segment) bool { return len(gap.layers) == 0 })
	return stack
}

// listSegmentsFrom returns the segments that end after key.
func (s *Stack) listSegmentsFrom(key []byte) []segment {
	if s == nil {
		return nil
	}
	low, high := 0, len(s.segments)
	for low < high {
		if middle := (low + high) / 2; s.segments[middle].keys.EndsAfter(key) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return s.segments[low:]
}

// findLayers returns the layers that can have an entry for key. With one overlay that is one range comparison.
func (s *Stack) findLayers(key []byte) []*layer {
	if rest := s.listSegmentsFrom(key); len(rest) > 0 && bytes.Compare(rest[0].keys.Start, key) <= 0 {
		return rest[0].layers
	}
	return nil
}

// Shortcut says how a lookup can avoid State.Resolve.
type Shortcut struct {
	// IsOverlaid is Stack.Contains.
	IsOverlaid bool
	// EntryPrefix is set if exactly one overlay can have an entry for the key. It precedes the key in that entry's.
	// An entry decides, unless IsRollout is set and the key is a temporary one in the base.
	EntryPrefix []byte
	IsRollout   bool
}

// FindShortcut does not allocate.
func (s *Stack) FindShortcut(key []byte) Shortcut {
	layers := s.findLayers(key)
	if len(layers) != 1 {
		return Shortcut{IsOverlaid: layers != nil}
	}
	return Shortcut{true, layers[0].entryPrefix, layers[0].isRollout}
}

// Contains reports false if key has the state of the base. It does not allocate.
func (s *Stack) Contains(key []byte) bool { return s != nil && s.findLayers(key) != nil }

// Overlaps reports false if all of keys have the state of the base. It does not allocate.
func (s *Stack) Overlaps(keys kv.Range) bool {
	rest := s.listSegmentsFrom(keys.Start)
	return len(rest) > 0 && rest[0].keys.Overlaps(keys)
}

// OverlapsPrefix is Overlaps(kv.PrefixRange(prefix)) without the allocation.
func (s *Stack) OverlapsPrefix(prefix []byte) bool {
	rest := s.listSegmentsFrom(prefix)
	return len(rest) > 0 &&
		(bytes.Compare(rest[0].keys.Start, prefix) <= 0 || bytes.HasPrefix(rest[0].keys.Start, prefix))
}

// splitRange divides keys into ascending segments. Those between the segments of s have no layer.
func (s *Stack) splitRange(keys kv.Range) iter.Seq[segment] {
	return func(yield func(segment) bool) {
		for _, next := range s.listSegmentsFrom(keys.Start) {
			if !next.keys.Overlaps(keys) {
				break
			}
			next.keys = next.keys.Intersect(keys)
			hasGap := bytes.Compare(keys.Start, next.keys.Start) < 0
			if hasGap && !yield(segment{keys: kv.Range{Start: keys.Start, End: next.keys.Start}}) || !yield(next) {
				return
			}
			if keys.Start = next.keys.End; len(keys.Start) == 0 {
				return
			}
		}
		if keys.EndsAfter(keys.Start) {
			yield(segment{keys: keys})
		}
	}
}
