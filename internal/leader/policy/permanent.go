package policy

import (
	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// DropExpiringOverwrites returns ops without the puts that would give an expiry to
// a key that is permanent after the preceding operations. dropped has, in key order,
// the last such put of each key, unless a later operation deletes that key.
//
// A leased value stays only where it can hide the put. Elsewhere the put replaces it like any other value that ends
// by itself, because a discarded put would let the key end with the lease.
func (rules Rules) DropExpiringOverwrites(state kv.Reader, ops []kv.Op) (kept, dropped []kv.Op) {
	hiding := rules.listOutermostRanges((*Rule).HidesValues)
	// Only the keys of expiring puts need to be exact in permanentKeys.
	// Its value is the last dropped put of the key, or nil.
	var permanentKeys btree.Map[string, *kv.Op]
	for i := range ops {
		op := &ops[i]
		item, found := findItemWithoutDeadline(state, op)
		if found && (item.IsPermanent() || isCovered(hiding, op.Range())) {
			permanentKeys.Set(string(op.Key), nil)
		}
	}
	kept = make([]kv.Op, 0, len(ops))
	for i, op := range ops {
		key := string(op.Key)
		lastDropped, isPermanent := permanentKeys.Get(key)
		switch {
		case op.Space != kv.User:
		case op.Kind == kv.Delete:
			permanentKeys.Delete(key)
		case op.Kind == kv.DeleteRange:
			for cursor := permanentKeys.Iter(); cursor.Seek(key) && op.Range().EndsAfter([]byte(cursor.Key())); {
				permanentKeys.Delete(cursor.Key())
			}
		case op.ExpiresAt == 0:
			permanentKeys.Set(key, lastDropped)
		case isPermanent:
			permanentKeys.Set(key, &ops[i])
			continue
		}
		kept = append(kept, op)
	}
	for _, put := range permanentKeys.Values() {
		if put != nil {
			dropped = append(kv.GrowOps(dropped, 1), *put)
		}
	}
	return kept, dropped
}

// BuildHiddenPutOps returns the operations that make each of puts, which DropExpiringOverwrites has dropped,
// the temporary value that its permanent entry hides. They must follow those of BuildHidingOps.
//
// Discarding such a put would lose a block: an import blocks an address for a day, the feed that also lists
// it drops it an hour later, and the key would end. Under a prefix that was never marked nothing is hidden,
// so there the put is discarded. rules must be the result of Match for the whole request.
func (rules Rules) BuildHiddenPutOps(puts []kv.Op) (ops []kv.Op, err error) {
	hiding, permanent := rules.listOutermostRanges((*Rule).HidesValues), &kv.Item{}
	for i := range puts {
		if put := &puts[i]; isCovered(hiding, put.Range()) {
			next := versions.Values{Visible: permanent, Hidden: new(versions.BuildItem(put))}
			if ops, err = versions.AppendRecordOp(ops, put.Key, &versions.Values{}, &next); err != nil {
				return nil, err
			}
			// Like any put of a temporary value, it keeps a rollback from returning an earlier one.
			ops = append(kv.GrowOps(ops, 1), versions.RemovedValues.BuildOp(put.Key, nil, 0))
		}
	}
	return ops, nil
}

// BindHiddenPuts returns rules whose guards also judge those of puts that a transaction stores as hidden values.
func (rules Rules) BindHiddenPuts(puts []kv.Op) Rules {
	return rules.copyRules(func(rule *Rule) { rule.hiddenPuts = puts })
}

// findItemWithoutDeadline returns the stored item, permanent or leased, to whose key op would give a deadline.
func findItemWithoutDeadline(state kv.Reader, op *kv.Op) (item kv.Item, found bool) {
	if op.ExpiresAt != 0 {
		item, found = state.GetItem(op.Space, op.Key)
	}
	return item, found && item.ExpiresAt == 0
}

// checkPermanentKeys refuses to give an expiry to a permanent key of the rule set under keys, as only
// a publication may. A permanent entry is never hidden, so it would vanish with the temporary value.
func checkPermanentKeys(state kv.Reader, writes *writeset.Set, keys kv.Range) error {
	for op := range writes.ScanPuts(kv.User, keys) {
		if _, found := findItemWithoutDeadline(state, op); found {
			return errcode.New(errcode.GuardFailed, "key %q is permanent in the rule set %q, and a ttl would "+
				"remove it; change it with `epilog apply`, or delete it first. To keep the key for the ttl even if "+
				"the rule set drops it, use `epilog import --ttl` or keep_permanent", op.Key, keys.Start)
		}
	}
	return nil
}
