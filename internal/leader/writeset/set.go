package writeset

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Set is the immutable net effect of a list of operations.
type Set struct {
	spaces [kv.System + 1]spaceSet
	hasPut bool
}

// spaceSet first removes deletedRanges, then applies points.
type spaceSet struct {
	deletedRanges []kv.Range // Sorted and disjoint.
	points        []point    // Sorted, one for each key.
	// overriddenPuts is sorted, and holds the puts that a later operation replaces or deletes. A merged Layer has none.
	overriddenPuts []point
}

// point is the net effect on one key.
type point struct {
	// op is the last operation on the key, and opIndex its index in the list.
	op      *kv.Op
	opIndex int32
	// putCount counts the puts after the last delete, if followsDelete, or all.
	putCount int32
	// In a merged Layer, modAge and createAge are how far the indexes of the last and
	// of the first of those puts are below the Layer's Index.
	modAge, createAge uint32
	followsDelete     bool
}

// New returns the net effect of ops, which it retains.
func New(ops []kv.Op) *Set {
	set := &Set{}
	if len(ops) > 0 {
		set.spaces[ops[0].Space].points = make([]point, 0, len(ops))
	}
	var rangeOps [len(set.spaces)][]point
	// A publication has its range deletion first, and then each key once and in order. Its points are then
	// final at once, which saves three more passes over a million operations.
	var needsFolding [len(set.spaces)]bool
	for i := range ops {
		op := &ops[i]
		points := &set.spaces[op.Space].points
		if op.Kind == kv.DeleteRange {
			rangeOps[op.Space] = append(rangeOps[op.Space], point{op: op, opIndex: int32(i)})
			needsFolding[op.Space] = needsFolding[op.Space] || len(*points) > 0
			continue
		}
		if last := len(*points) - 1; last >= 0 && !needsFolding[op.Space] {
			needsFolding[op.Space] = bytes.Compare((*points)[last].op.Key, op.Key) >= 0
		}
		*points = append(*points, point{op: op, opIndex: int32(i), followsDelete: op.Kind == kv.Delete})
		if op.Kind == kv.Put {
			(*points)[len(*points)-1].putCount, set.hasPut = 1, true
		}
	}
	for space := range set.spaces {
		slices.SortFunc(rangeOps[space], comparePoints)
		set.spaces[space].deletedRanges = mergeRanges(rangeOps[space])
		if points := set.spaces[space].points; needsFolding[space] {
			slices.SortFunc(points, comparePoints)
			set.spaces[space].points = foldPoints(dropDeletedPoints(points, rangeOps[space]))
		}
	}
	set.collectOverriddenPuts(ops)
	return set
}

// collectOverriddenPuts records the puts among ops that are no point of s.
func (s *Set) collectOverriddenPuts(ops []kv.Op) {
	if len(s.spaces[kv.User].points)+len(s.spaces[kv.System].points) == len(ops) {
		return
	}
	isPoint := make([]bool, len(ops))
	for space := range s.spaces {
		for _, p := range s.spaces[space].points {
			isPoint[p.opIndex] = true
		}
	}
	for i := range ops {
		if op := &ops[i]; op.Kind == kv.Put && !isPoint[i] {
			list := &s.spaces[op.Space].overriddenPuts
			*list = append(*list, point{op: op, opIndex: int32(i)})
		}
	}
	for space := range s.spaces {
		slices.SortFunc(s.spaces[space].overriddenPuts, comparePoints)
	}
}

func comparePoints(a, b point) int {
	return cmp.Or(bytes.Compare(a.op.Key, b.op.Key), cmp.Compare(a.opIndex, b.opIndex))
}

// dropDeletedPoints removes the points that a later range deletion covers.
func dropDeletedPoints(points, rangeOps []point) []point {
	if len(rangeOps) == 0 {
		return points
	}
	var started btree.Map[int32, kv.Range]
	return slices.DeleteFunc(points, func(candidate point) bool {
		for ; len(rangeOps) > 0 && bytes.Compare(rangeOps[0].op.Key, candidate.op.Key) <= 0; rangeOps = rangeOps[1:] {
			started.Set(rangeOps[0].opIndex, rangeOps[0].op.Range())
		}
		for ; started.Len() > 0; started.PopMax() {
			if opIndex, keys, _ := started.Max(); keys.EndsAfter(candidate.op.Key) {
				return opIndex > candidate.opIndex
			}
		}
		return false
	})
}

// foldPoints reduces the points of each key to one.
func foldPoints(points []point) []point {
	folded := points[:0]
	for _, next := range points {
		if last := len(folded) - 1; last >= 0 && bytes.Equal(folded[last].op.Key, next.op.Key) {
			if next.op.Kind == kv.Restate {
				folded[last] = folded[last].restate(next.op)
				continue
			}
			if next.op.Kind == kv.Put {
				next.putCount, next.followsDelete = folded[last].putCount+1, folded[last].followsDelete
			}
			folded = folded[:last]
		}
		folded = append(folded, next)
	}
	return folded
}

func mergeRanges(rangeOps []point) []kv.Range {
	var merged []kv.Range
	for _, rangeOp := range rangeOps {
		merged = appendRange(merged, rangeOp.op.Range())
	}
	return merged
}

// appendRange adds next to sorted, disjoint ranges, none of which starts after it.
func appendRange(ranges []kv.Range, next kv.Range) []kv.Range {
	switch last := len(ranges) - 1; {
	case !next.EndsAfter(next.Start): // An empty range deletes nothing.
	case last < 0 || !ranges[last].EndsAfter(next.Start):
		ranges = append(ranges, next)
	case !ranges[last].Covers(next):
		ranges[last].End = next.End
	}
	return ranges
}

// selectPoints returns the points within keys.
func (s *spaceSet) selectPoints(keys kv.Range) []point {
	start, _ := s.findPoint(keys.Start)
	points := s.points[start:]
	return points[:sort.Search(len(points), func(i int) bool { return !keys.EndsAfter(points[i].op.Key) })]
}

func (s *spaceSet) findPoint(key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(s.points, key, func(p point, key []byte) int { return bytes.Compare(p.op.Key, key) })
}

// selectRanges returns the deleted ranges that overlap keys.
func (s *spaceSet) selectRanges(keys kv.Range) []kv.Range {
	ranges := s.selectRangesAfter(keys.Start)
	return ranges[:sort.Search(len(ranges), func(i int) bool { return !keys.Overlaps(ranges[i]) })]
}

func (s *spaceSet) selectRangesAfter(key []byte) []kv.Range {
	ranges := s.deletedRanges
	return ranges[sort.Search(len(ranges), func(i int) bool { return ranges[i].EndsAfter(key) }):]
}

func (s *spaceSet) isInDeletedRange(key []byte) bool {
	ranges := s.selectRangesAfter(key)
	return len(ranges) > 0 && ranges[0].Contains(key)
}

func (s *spaceSet) overlaps(keys kv.Range) bool {
	return len(s.selectPoints(keys)) > 0 || len(s.selectRanges(keys)) > 0
}

// HasPut reports whether any operation was a put. Such a transaction modifies
// the store whatever its state.
func (s *Set) HasPut() bool { return s.hasPut }

// Overlaps reports whether s can change one of keys.
func (s *Set) Overlaps(space kv.Space, keys kv.Range) bool { return s.spaces[space].overlaps(keys) }

// ContainsKey reports whether s can change key.
func (s *Set) ContainsKey(space kv.Space, key []byte) bool { return s.spaces[space].containsKey(key) }

// maxExactIntersectionSize is the number of entries that Intersects looks up in about a millisecond.
const maxExactIntersectionSize = 4096

// Intersects reports whether both sets can change one key. If both have more than
// maxExactIntersectionSize entries, the smaller counts as the range that it spans,
// so the cost is bounded and the result can be a false positive.
func (s *Set) Intersects(other *Set) bool {
	for space := range s.spaces {
		small, large := &s.spaces[space], &other.spaces[space]
		if small.countEntries() > large.countEntries() {
			small, large = large, small
		}
		if small.intersects(large) {
			return true
		}
	}
	return false
}

func (s *spaceSet) intersects(other *spaceSet) bool {
	if s.countEntries() <= maxExactIntersectionSize {
		return slices.ContainsFunc(s.points, func(p point) bool { return other.containsKey(p.op.Key) }) ||
			slices.ContainsFunc(s.deletedRanges, other.overlaps)
	}
	if last := len(s.points) - 1; last >= 0 {
		if other.overlaps(kv.Range{Start: s.points[0].op.Key, End: kv.KeyRange(s.points[last].op.Key).End}) {
			return true
		}
	}
	last := len(s.deletedRanges) - 1
	return last >= 0 && other.overlaps(kv.Range{Start: s.deletedRanges[0].Start, End: s.deletedRanges[last].End})
}

func (s *spaceSet) containsKey(key []byte) bool {
	_, isPoint := s.findPoint(key)
	return isPoint || s.isInDeletedRange(key)
}

func (s *spaceSet) countEntries() int { return len(s.points) + len(s.deletedRanges) }

func (s *Set) countEntries() int {
	return s.spaces[kv.User].countEntries() + s.spaces[kv.System].countEntries()
}
