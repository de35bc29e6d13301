package policy

import (
	"bytes"
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// ExemptRollback returns rules without what must not refuse a rollback: each
// guard that let the undone changes in, and each freeze that writes sets again.
// The kept versions must confirm that writes restores the earlier state. If they
// do not retain it, only an administrator is believed, who could override anyway.
func (rules Rules) ExemptRollback(
	state kv.Reader, rollback *txn.Publication, writes *writeset.Set, isAdmin bool,
) (Rules, error) {
	var undoneIndex uint64
	if slices.ContainsFunc(rules, func(rule *Rule) bool { return rule.guard != nil }) {
		var err error
		undoneIndex, err = findUndoneIndex(state, rollback, writes)
		if errcode.Of(err) != errcode.Compacted && err != nil {
			return nil, err
		}
		if err != nil && isAdmin {
			undoneIndex = math.MaxUint64
		}
	}
	exempted := make(Rules, len(rules))
	for i, rule := range rules {
		exempted[i] = new(*rule)
		if rule.guard != nil && rule.guard.modIndex < undoneIndex {
			exempted[i].guard = nil
		}
		if writes.ContainsKey(kv.System, system.Freezes.Key(string(rule.Keys.Start))) {
			exempted[i].freeze = nil
		}
	}
	return exempted, nil
}

// findUndoneIndex returns the index of the first applied version that rollback
// undoes, or else of the first edit. It is 0 if writes is not that rollback.
func findUndoneIndex(state kv.Reader, rollback *txn.Publication, writes *writeset.Set) (uint64, error) {
	keys := kv.PrefixRange(rollback.Prefix)
	kept, err := versions.FindVersions(state, keys, rollback.RestoredIndex)
	if err != nil {
		return 0, err
	}
	if isRestored, err := restoresState(state, keys, rollback.RestoredIndex, writes); !isRestored || err != nil {
		return 0, err
	}
	var undoneIndex uint64
	hasApplied := false
	for _, version := range kept {
		if version.Index > rollback.RestoredIndex && (version.IsApplied() || !hasApplied) {
			undoneIndex, hasApplied = version.Index, version.IsApplied()
		}
	}
	return undoneIndex, nil
}

// restoresState reports whether each put of writes has its key's value at index,
// and no key that it deletes was permanent at index.
func restoresState(state kv.Reader, keys kv.Range, index uint64, writes *writeset.Set) (bool, error) {
	scan, err := versions.ScanAt(state, keys, index)
	if err != nil {
		return false, err
	}
	puts := slices.Collect(writes.ScanPuts(kv.User, keys))
	isRestored := true
	err = scan(func(item kv.Item) bool {
		if len(puts) > 0 && bytes.Equal(puts[0].Key, item.Key) {
			isRestored = bytes.Equal(puts[0].Value, item.Value) && (puts[0].ExpiresAt == 0) == (item.ExpiresAt == 0)
			puts = puts[1:]
		} else {
			isRestored = item.ExpiresAt != 0 || !writes.ContainsKey(kv.User, item.Key)
		}
		return isRestored
	})
	return isRestored && len(puts) == 0, err
}
