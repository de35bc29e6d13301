package sequencer

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// reuseStagedOps rewrites the decision of a repeated evaluation so that it starts with
// e.stagedOps, and reports whether that is possible. Only a patch then remains to be
// staged under the lock, in proportion to what other writers have changed.
func (e *Evaluation) reuseStagedOps(state kv.Reader) bool {
	commonCount := 0
	for commonCount < min(len(e.ops), len(e.stagedOps)) && areOpsEqual(e.ops[commonCount], e.stagedOps[commonCount]) {
		commonCount++
	}
	if commonCount == len(e.stagedOps) {
		return true
	}
	// The job's reads cover the keys of obsolete operations only within one branch.
	if commonCount > e.unlockedOpCount || len(e.ops) == 0 || e.conditionFailed != e.isElseStaged {
		return false
	}
	revertOp := func(op *kv.Op) ([]kv.Op, bool) {
		// An obsolete operation is harmless only in this state, and e.writes does not show its key to an amendment.
		if e.draft != nil && !e.draft.OwnsRecord(op) {
			e.draft = nil
		}
		if op.Space == kv.User && op.Kind != kv.Put {
			return nil, deletesAllKeys(state, e.writes[0], op.Range())
		}
		if slices.ContainsFunc(e.writes, func(set *writeset.Set) bool { return set.ContainsKey(op.Space, op.Key) }) {
			return nil, false
		}
		return buildRevertOps(state, op)
	}
	patch, isPossible := buildPatch(e.stagedOps[commonCount:], e.ops[commonCount:e.unlockedOpCount], revertOp)
	if isPossible {
		e.ops = kv.ConcatOps(e.stagedOps, patch, e.ops[e.unlockedOpCount:])
		e.unlockedOpCount, e.size = len(e.stagedOps)+len(patch), measureOps(e.ops)
	}
	return isPossible
}

// deletesAllKeys reports whether writes leaves none of the user keys in keys, so deleting them changes nothing more.
func deletesAllKeys(state kv.Reader, writes *writeset.Set, keys kv.Range) bool {
	for range writes.ScanPuts(kv.User, keys) {
		return false
	}
	for item := range state.Scan(kv.User, keys) {
		if !writes.ContainsKey(kv.User, item.Key) {
			return false
		}
	}
	return true
}

type opKey struct {
	space    kv.Space
	key, end string
	isRange  bool
}

func buildOpKey(op *kv.Op) opKey {
	return opKey{op.Space, string(op.Key), string(op.End), op.Kind == kv.DeleteRange}
}

// areRangesIndependent reports whether the effect of lists is the same wherever their range deletions are:
// those cover only user keys that none of lists puts.
func areRangesIndependent(lists ...[]kv.Op) bool {
	var rangeOps []kv.Op
	for _, ops := range lists {
		for i := range ops {
			if ops[i].Kind == kv.DeleteRange {
				rangeOps = append(rangeOps, ops[i])
			}
		}
	}
	ranges := writeset.New(rangeOps)
	isCoveredPut := func(op kv.Op) bool { return op.Kind == kv.Put && ranges.ContainsKey(op.Space, op.Key) }
	return !ranges.Overlaps(kv.System, kv.Range{}) &&
		!slices.ContainsFunc(lists, func(ops []kv.Op) bool { return slices.ContainsFunc(ops, isCoveredPut) })
}

// buildPatch returns the operations that, after staged, have the effect of desired.
// revertOp cancels a staged operation whose key desired does not change. Watchers see
// every user operation, so only a system record can be overwritten.
func buildPatch(staged, desired []kv.Op, revertOp func(*kv.Op) ([]kv.Op, bool)) (patch []kv.Op, isPossible bool) {
	if !areRangesIndependent(staged, desired) {
		return nil, false
	}
	unmatched := make(map[opKey]*kv.Op, len(staged))
	for i := range staged {
		op := &staged[i]
		if isExpiryOp(op) {
			continue // It stays valid with its put, which cannot be reverted.
		}
		key := buildOpKey(op)
		if op.Space == kv.User && unmatched[key] != nil {
			return nil, false
		}
		unmatched[key] = op
	}
	for _, op := range desired {
		key := buildOpKey(&op)
		previous := unmatched[key]
		delete(unmatched, key)
		switch {
		case previous != nil && areOpsEqual(*previous, op):
		case previous != nil && op.Space == kv.User:
			return nil, false
		default:
			patch = append(kv.GrowOps(patch, 1), op)
		}
	}
	for i := range staged {
		op := &staged[i]
		if unmatched[buildOpKey(op)] != op {
			continue
		}
		reverts, isPossible := revertOp(op)
		if !isPossible {
			return nil, false
		}
		patch = append(kv.GrowOps(patch, len(reverts)), reverts...)
	}
	return patch, true
}

// buildRevertOps returns the operations that, after op, leave its key as it is in state.
func buildRevertOps(state kv.Reader, op *kv.Op) (reverts []kv.Op, isPossible bool) {
	item, exists := state.GetItem(op.Space, op.Key)
	switch {
	case !exists && op.Kind == kv.Delete:
		return nil, true
	case op.Space == kv.User:
		return nil, false
	case !exists:
		return []kv.Op{{Kind: kv.Delete, Space: kv.System, Key: op.Key}}, true
	}
	rewrite, isPossible := versions.BuildRewriteOp(item)
	if isPossible && areOpsEqual(rewrite, *op) {
		return nil, true // An earlier patch has reverted it.
	}
	return []kv.Op{rewrite}, isPossible
}

func areOpsEqual(a, b kv.Op) bool {
	return a.Kind == b.Kind && a.Space == b.Space && a.GetAttributes() == b.GetAttributes() &&
		bytes.Equal(a.Key, b.Key) && bytes.Equal(a.End, b.End) && bytes.Equal(a.Value, b.Value)
}
