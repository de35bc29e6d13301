package policy

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// undoneChange is an operation of a rollback, and the index of the first change that it undoes.
// That is 0 if it is no part of that rollback.
type undoneChange struct {
	op    *kv.Op
	index uint64
}

// findAddedIndex returns the index of the change that a rollback to index undoes by deleting item.
func findAddedIndex(item *kv.Item, index uint64) uint64 {
	if item.CreateIndex > index {
		return item.CreateIndex
	}
	return item.ModIndex
}

// ExemptRollback returns rules without what must not refuse a rollback. A guard judges only the operations that
// undo changes from before it was set, and a freeze that writes sets again does not apply. The kept versions
// must confirm what is undone. If they do not retain it, only an administrator is believed, who could override anyway.
func (rules Rules) ExemptRollback(
	state kv.Reader, rollback *Resolution, writes *writeset.Set, isAdmin bool,
) (Rules, error) {
	changes, isVerified := rollback.undoneChanges, !rollback.hasPastState
	hasGuard := slices.ContainsFunc(rules, func(rule *Rule) bool { return rule.guard != nil })
	if publication := rollback.publication; hasGuard && publication.Intent == nil {
		var err error
		changes, isVerified, err = listUndoneChanges(state, publication.Prefix, publication.RestoredIndex, writes)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(changes, func(change undoneChange) bool { return change.index == 0 }) {
			isVerified, isAdmin = false, false
		}
	}
	exempted := make(Rules, len(rules))
	for i, rule := range rules {
		exempted[i] = new(*rule)
		if rule.guard != nil && (isVerified || isAdmin) {
			exempted[i].guardedWrites = selectOlderChanges(rule, changes, writes)
		}
		if writes.ContainsKey(kv.System, system.Freezes.Key(string(rule.Keys.Start))) {
			exempted[i].freeze = nil
		}
	}
	return exempted, nil
}

// selectOlderChanges returns the system operations of writes, and those changes that the guard of rule did not see.
func selectOlderChanges(rule *Rule, changes []undoneChange, writes *writeset.Set) *writeset.Set {
	var ops []kv.Op
	for _, change := range changes {
		if change.index <= rule.guard.modIndex && rule.Keys.Contains(change.op.Key) {
			ops = append(ops, *change.op)
		}
	}
	for op := range writes.ScanPuts(kv.System, kv.Range{}) {
		ops = append(ops, *op)
	}
	return writeset.New(ops)
}

// listUndoneChanges compares writes, which a client claims to restore index, with the kept versions.
// isVerified is false if those do not retain index.
func listUndoneChanges(
	state kv.Reader, prefix []byte, index uint64, writes *writeset.Set,
) (changes []undoneChange, isVerified bool, failure error) {
	keys := kv.PrefixRange(prefix)
	kept, failure := versions.FindVersions(state, keys, index)
	if isVerified = failure == nil; errcode.Of(failure) == errcode.Compacted {
		failure = nil
	}
	for change := range writes.Diff(state, kv.User, keys) {
		undone := undoneChange{op: &kv.Op{Kind: kv.Delete, Key: change.Key}}
		if !change.Deleted {
			for undone.op = range writes.ScanPuts(kv.User, kv.KeyRange(change.Key)) {
				break
			}
		}
		switch stored := &change.Previous; {
		case change.Existed && stored.ModIndex <= index:
			// It is part of that state, but a client may renew it, or take it for expired.
			if stored.ExpiresAt != 0 && (change.Deleted || isPutOf(undone.op, stored)) {
				undone.index = 1
			}
		case change.Deleted:
			undone.index = findAddedIndex(stored, index)
		case !isVerified:
			undone.index = index + 2
		}
		changes = append(changes, undone)
	}
	for replaced := range versions.ScanReplaced(state, kept, keys, index, &failure) {
		position, found := slices.BinarySearchFunc(changes, replaced.Key, func(c undoneChange, key []byte) int {
			return bytes.Compare(c.op.Key, key)
		})
		switch {
		case !found:
		case isPutOf(changes[position].op, &replaced.Item):
			changes[position].index = replaced.Index
		case replaced.ExpiresAt == 0:
			changes[position].index = 0
		}
	}
	return changes, isVerified, failure
}

// isPutOf reports whether op restores item. A client sends a deadline as a time to live, so it can move later.
func isPutOf(op *kv.Op, item *kv.Item) bool {
	const maxClockErrorNanoseconds = 60e9
	return op.Kind == kv.Put && bytes.Equal(op.Value, item.Value) && (op.ExpiresAt == 0) == (item.ExpiresAt == 0) &&
		op.ExpiresAt >= item.ExpiresAt-maxClockErrorNanoseconds
}
