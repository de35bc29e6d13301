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

// isUnchanged is false for a put with a ttl, which always renews its key, and for one that changes an attribute.
func isUnchanged(stored *kv.Item, put *kv.Op) bool {
	return put.ElapsedDeadline == 0 && stored.GetAttributes() == put.GetAttributes() &&
		bytes.Equal(stored.Value, put.Value)
}

// ResolveReplacements returns ops with everything inside a replaced range reduced to its
// difference from state. writes is the net effect of ops. The result holds no reference
// into state.
func ResolveReplacements(state kv.Reader, ops []kv.Op, writes *writeset.Set) []kv.Op {
	ranges := listReplacedRanges(ops, writes)
	var resolved []kv.Op
	for _, op := range ops {
		if keys := op.Range(); op.Space != kv.User || !isCovered(ranges, keys) {
			op.IsReplacement = false
			resolved = append(kv.GrowOps(resolved, 1), op)
		}
	}
	for _, keys := range ranges {
		resolved = appendDifference(resolved, writes.Diff(state, kv.User, keys))
	}
	return resolved
}

// listReplacedRanges returns, in order, the disjoint ranges that ops replace. It omits one
// that a wider delete overlaps, since that removes keys whatever their values.
func listReplacedRanges(ops []kv.Op, writes *writeset.Set) []kv.Range {
	isReplaced := map[[2]string]bool{}
	for i := range ops {
		if op := &ops[i]; op.IsReplacement && op.Kind == kv.DeleteRange && op.Space == kv.User {
			isReplaced[[2]string{string(op.Key), string(op.End)}] = true
		}
	}
	return slices.DeleteFunc(writes.ListDeletedRanges(kv.User, kv.Range{}), func(keys kv.Range) bool {
		return !isReplaced[[2]string{string(keys.Start), string(keys.End)}]
	})
}

func isCovered(sorted []kv.Range, keys kv.Range) bool {
	index := sort.Search(len(sorted), func(i int) bool { return sorted[i].EndsAfter(keys.Start) })
	return index < len(sorted) && sorted[index].Covers(keys)
}

func appendDifference(ops []kv.Op, changes iter.Seq[writeset.Change]) []kv.Op {
	runLength := 0
	for change := range changes {
		if !change.Deleted {
			runLength = 0
			if !change.Existed || !isUnchanged(&change.Previous, change.Put) {
				ops = append(kv.GrowOps(ops, 1), *change.Put)
			}
			continue
		}
		runLength++
		if runLength < minRangeDeleteCount {
			ops = append(kv.GrowOps(ops, 1), kv.Op{Kind: kv.Delete, Key: bytes.Clone(change.Key)})
			continue
		}
		if runLength == minRangeDeleteCount {
			ops = ops[:len(ops)-runLength+2] // The first delete of the run remains.
		}
		first := &ops[len(ops)-1]
		first.Kind, first.End = kv.DeleteRange, append(append(first.End[:0], change.Key...), 0)
	}
	return ops
}
