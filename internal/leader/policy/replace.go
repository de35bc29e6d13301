package policy

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// minRangeDeleteCount is the length from which a run of deleted keys becomes one operation,
// so a replacement that removes millions of keys stays as small as a delete_prefix.
const minRangeDeleteCount = 256

// keyPair is one key in the state and in a transaction. One of its fields may be nil.
type keyPair struct {
	stored *kv.Item
	put    *kv.Op
}

// isUnchanged is false for a put with an expiry, which always renews its key.
func (p keyPair) isUnchanged() bool {
	return p.stored != nil && p.put != nil && p.stored.ExpiresAt == 0 && p.put.ExpiresAt == 0 &&
		bytes.Equal(p.stored.Value, p.put.Value)
}

// joinKeys yields, in order, each user key within keys that state holds or writes puts.
// The stored item is valid only until the next pair.
func joinKeys(state kv.Reader, writes *writeset.Set, keys kv.Range) iter.Seq[keyPair] {
	return func(yield func(keyPair) bool) {
		puts := slices.Collect(writes.ScanPuts(kv.User, keys))
		var stored kv.Item
		for stored = range state.Scan(kv.User, keys) {
			for ; len(puts) > 0 && bytes.Compare(puts[0].Key, stored.Key) < 0; puts = puts[1:] {
				if !yield(keyPair{put: puts[0]}) {
					return
				}
			}
			pair := keyPair{stored: &stored}
			if len(puts) > 0 && bytes.Equal(puts[0].Key, stored.Key) {
				pair.put, puts = puts[0], puts[1:]
			}
			if !yield(pair) {
				return
			}
		}
		for _, put := range puts {
			if !yield(keyPair{put: put}) {
				return
			}
		}
	}
}

// ResolveReplacements returns ops with everything inside a replaced range reduced to its
// difference from state. writes is the net effect of ops. The result holds no reference
// into state.
func ResolveReplacements(state kv.Reader, ops []kv.Op, writes *writeset.Set) []kv.Op {
	ranges := listReplacedRanges(ops)
	var resolved []kv.Op
	for _, op := range ops {
		if keys := op.Range(); op.Space != kv.User || !isCovered(ranges, keys) {
			op.IsReplacement = false
			resolved = append(kv.GrowOps(resolved, 1), op)
		}
	}
	for _, keys := range ranges {
		resolved = appendDifference(resolved, joinKeys(state, writes, keys))
	}
	return resolved
}

// listReplacedRanges returns, in order, the disjoint ranges that ops replace. It omits one
// that a wider delete overlaps, since that removes keys whatever their values.
func listReplacedRanges(ops []kv.Op) (replaced []kv.Range) {
	deletes := slices.DeleteFunc(kv.ConcatOps(ops), func(op kv.Op) bool {
		return op.Kind != kv.DeleteRange || op.Space != kv.User
	})
	slices.SortFunc(deletes, func(a, b kv.Op) int { return bytes.Compare(a.Key, b.Key) })
	for len(deletes) > 0 {
		union, count := deletes[0].Range(), 1
		for ; count < len(deletes) && union.EndsAfter(deletes[count].Key); count++ {
			if !union.Covers(deletes[count].Range()) {
				union.End = deletes[count].End
			}
		}
		if slices.ContainsFunc(deletes[:count], func(op kv.Op) bool {
			return op.IsReplacement && op.Range().Covers(union)
		}) {
			replaced = append(replaced, union)
		}
		deletes = deletes[count:]
	}
	return replaced
}

func isCovered(sorted []kv.Range, keys kv.Range) bool {
	index := sort.Search(len(sorted), func(i int) bool { return sorted[i].EndsAfter(keys.Start) })
	return index < len(sorted) && sorted[index].Covers(keys)
}

func appendDifference(ops []kv.Op, pairs iter.Seq[keyPair]) []kv.Op {
	runLength := 0
	for pair := range pairs {
		if pair.put != nil {
			runLength = 0
			if !pair.isUnchanged() {
				ops = append(kv.GrowOps(ops, 1), *pair.put)
			}
			continue
		}
		runLength++
		if runLength < minRangeDeleteCount {
			ops = append(kv.GrowOps(ops, 1), kv.Op{Kind: kv.Delete, Key: bytes.Clone(pair.stored.Key)})
			continue
		}
		if runLength == minRangeDeleteCount {
			ops = ops[:len(ops)-runLength+2] // The first delete of the run remains.
		}
		first := &ops[len(ops)-1]
		first.Kind, first.End = kv.DeleteRange, append(append(first.End[:0], pair.stored.Key...), 0)
	}
	return ops
}
