package policy

import (
	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// DropExpiringOverwrites returns ops without the puts that would give an expiry to
// a key that is permanent after the preceding operations.
func DropExpiringOverwrites(state kv.Reader, ops []kv.Op) []kv.Op {
	// Only the keys of expiring puts need to be exact in permanentKeys.
	var permanentKeys btree.Set[string]
	for i := range ops {
		if expiresPermanentKey(state, &ops[i]) {
			permanentKeys.Insert(string(ops[i].Key))
		}
	}
	kept := make([]kv.Op, 0, len(ops))
	for _, op := range ops {
		switch key := string(op.Key); {
		case op.Space != kv.User:
		case op.Kind == kv.Delete:
			permanentKeys.Delete(key)
		case op.Kind == kv.DeleteRange:
			deleteKeyRange(&permanentKeys, op.Range())
		case op.ExpiresAt == 0:
			permanentKeys.Insert(key)
		case permanentKeys.Contains(key):
			continue
		}
		kept = append(kept, op)
	}
	return kept
}

func deleteKeyRange(set *btree.Set[string], keys kv.Range) {
	var deleted []string
	set.Ascend(string(keys.Start), func(key string) bool {
		isInside := keys.Contains([]byte(key))
		if isInside {
			deleted = append(deleted, key)
		}
		return isInside
	})
	for _, key := range deleted {
		set.Delete(key)
	}
}

// expiresPermanentKey reports whether op gives an expiry to a key that is permanent in state.
func expiresPermanentKey(state kv.Reader, op *kv.Op) bool {
	if op.ExpiresAt == 0 {
		return false
	}
	item, found := state.GetItem(op.Space, op.Key)
	return found && item.ExpiresAt == 0
}

// checkPermanentKeys refuses to give an expiry to a permanent key of the rule set under keys, as only
// a publication may. A permanent entry is never hidden, so it would vanish with the temporary value.
func checkPermanentKeys(state kv.Reader, writes *writeset.Set, keys kv.Range) error {
	for op := range writes.ScanPuts(kv.User, keys) {
		if expiresPermanentKey(state, op) {
			return errcode.New(errcode.GuardFailed, "key %q is permanent in the rule set %q, and a ttl would "+
				"remove it; change it with `epilog apply`, or delete it first", op.Key, keys.Start)
		}
	}
	return nil
}
