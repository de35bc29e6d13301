package cluster

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
)

// isLoggedAs reports whether transaction has exactly the operations of requested, apart from the deletions of absent
// keys, which it must omit.
//
// A staged transaction is judged by each key, because another write may have added or removed a deleted key during
// the staging. Its deletion then comes late, or cannot be withdrawn.
func (s *simulation) isLoggedAs(requested []kv.Op, transaction *blocktest.AppliedTransaction) bool {
	expected := omitAbsentDeletes(transaction.Before, s.convertExpiredPuts(requested, transaction.Ops))
	if transaction.Staged == nil {
		return slices.EqualFunc(expected, transaction.Ops, isSameOp)
	}
	for _, op := range transaction.Ops {
		if !slices.ContainsFunc(requested, func(other kv.Op) bool { return bytes.Equal(other.Key, op.Key) }) {
			return false
		}
	}
	logged := omitAbsentDeletes(transaction.Before, transaction.Ops)
	hasSameOps := func(isSelected func(kv.Op) bool) bool {
		isOther := func(op kv.Op) bool { return !isSelected(op) }
		return slices.EqualFunc(slices.DeleteFunc(slices.Clone(expected), isOther),
			slices.DeleteFunc(slices.Clone(logged), isOther), isSameOp)
	}
	for _, op := range slices.Concat(expected, logged) {
		hasKey := func(other kv.Op) bool { return other.Kind != kv.DeleteRange && bytes.Equal(other.Key, op.Key) }
		if op.Kind == kv.Delete && !hasSameOps(hasKey) {
			return false
		}
	}
	return hasSameOps(func(op kv.Op) bool { return op.Kind != kv.Delete })
}

// convertExpiredPuts replaces by a deletion each put whose expires_at may have passed, unless logged has it.
func (s *simulation) convertExpiredPuts(requested, logged []kv.Op) []kv.Op {
	converted := slices.Clone(requested)
	for i, op := range requested {
		isLogged := func(other kv.Op) bool { return isSameOp(op, other) }
		if op.ExpiresAt != 0 && !slices.ContainsFunc(logged, isLogged) && s.mayHavePassed(op.ExpiresAt) {
			s.countEvent("puts that had expired")
			converted[i] = kv.Op{Kind: kv.Delete, Key: op.Key}
		}
	}
	return converted
}

// omitAbsentDeletes returns ops without each deletion of a key that state and the earlier ops leave absent.
func omitAbsentDeletes(state kvtest.Model, ops []kv.Op) (kept []kv.Op) {
	for _, op := range ops {
		exists := true
		if op.Kind == kv.Delete {
			_, exists = state.GetItem(op.Space, op.Key)
			for _, earlier := range kept {
				if earlier.Space == op.Space && earlier.Range().Contains(op.Key) {
					exists = earlier.Kind == kv.Put
				}
			}
		}
		if exists {
			kept = append(kept, op)
		}
	}
	return kept
}

// isSameOp allows for the leader's conversion of a time to live into deadlines.
func isSameOp(requested, logged kv.Op) bool {
	hasSameDeadline := requested.ExpiresAt == logged.ExpiresAt && logged.ElapsedDeadline == 0
	if requested.TTL != 0 {
		hasSameDeadline = logged.ExpiresAt != 0 && logged.ElapsedDeadline != 0
	}
	return requested.Kind == logged.Kind && bytes.Equal(requested.Key, logged.Key) &&
		bytes.Equal(requested.Value, logged.Value) && bytes.Equal(requested.End, logged.End) && hasSameDeadline
}
