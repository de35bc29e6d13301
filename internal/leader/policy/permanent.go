package policy

import (
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// DropExpiringOverwrites returns ops without the puts that would give an expiry to
// a key that is permanent after the preceding operations.
func DropExpiringOverwrites(state kv.Reader, ops []kv.Op) []kv.Op {
	// The later operations may be included, because one on the same key overrides the put anyway.
	otherOps := slices.DeleteFunc(slices.Clone(ops), func(op kv.Op) bool { return op.ExpiresAt != 0 })
	afterOtherOps := &writeset.Stack{Base: state}
	afterOtherOps.Push(writeset.Layer{Set: writeset.New(otherOps)})
	return slices.DeleteFunc(slices.Clone(ops), func(op kv.Op) bool { return expiresPermanentKey(afterOtherOps, &op) })
}

// expiresPermanentKey reports whether op gives an expiry to a key that is permanent in state.
func expiresPermanentKey(state kv.Reader, op *kv.Op) bool {
	if op.ExpiresAt == 0 {
		return false
	}
	item, found := state.GetItem(op.Space, op.Key)
	return found && item.ExpiresAt == 0
}

// checkPermanentKeys refuses to give an expiry to a permanent key of the rule set under keys,
// unless writes publishes a prefix of that key. Otherwise a temporary block would lift a permanent one.
func checkPermanentKeys(state kv.Reader, writes *writeset.Set, keys kv.Range) error {
	isPublished := versions.MatchPublishedKeys(writes)
	for op := range writes.ScanPuts(kv.User, keys) {
		if !isPublished(op.Key) && expiresPermanentKey(state, op) {
			return errcode.New(errcode.GuardFailed, "key %q is permanent in the rule set %q, and a ttl would "+
				"remove it; change it with `epilog apply`, or delete it first", op.Key, keys.Start)
		}
	}
	return nil
}
