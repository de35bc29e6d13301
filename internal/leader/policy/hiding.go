package policy

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// HidesValues reports whether the keys of r may have hidden values.
func (r *Rule) HidesValues() bool { return r.IsVersioned || r.wasUnmarked }

// listOutermostRanges returns, in order, the ranges of the selected rules that no other one of them covers.
func (rules Rules) listOutermostRanges(isSelected func(*Rule) bool) (outermost []kv.Range) {
	var ranges []kv.Range
	for _, rule := range rules {
		if isSelected(rule) {
			ranges = append(ranges, rule.Keys)
		}
	}
	slices.SortFunc(ranges, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
	for _, keys := range ranges {
		if len(outermost) == 0 || !outermost[len(outermost)-1].Covers(keys) {
			outermost = append(outermost, keys)
		}
	}
	return outermost
}

// BuildHidingOps returns the operations on hidden values that must accompany writes, which is no publication.
// rules must be the result of Match for it. deletesPrefix reports whether it deletes the whole of a marked prefix.
func (rules Rules) BuildHidingOps(
	state kv.Reader, writes *writeset.Set, now kv.Instant, deletesPrefix func(kv.Range) bool,
) (ops []kv.Op, err error) {
	deleted := rules.listOutermostRanges(func(rule *Rule) bool { return rule.IsVersioned && deletesPrefix(rule.Keys) })
	for _, keys := range rules.listOutermostRanges((*Rule).HidesValues) {
		loadHidden := versions.HiddenValues.NewLoader(state, keys.Start)
		loadRemoved := versions.RemovedValues.NewLoader(state, keys.Start)
		for change := range writes.Diff(state, kv.User, keys) {
			hidden, hiddenErr := loadHidden(change.Key)
			removed, removedErr := loadRemoved(change.Key)
			stored := versions.Values{Hidden: hidden, Removed: removed}
			if change.Existed && change.Previous.ExpiresAt != 0 { // A permanent value is never hidden or put back.
				stored.Visible = new(change.Previous)
			}
			isRuleSetDeleted := len(deleted) > 0 && isCovered(deleted, kv.KeyRange(change.Key))
			next := applyWrites(writes, change.Key, stored.RemoveExpired(now), isRuleSetDeleted)
			ops, err = versions.AppendRecordOp(ops, change.Key, &stored, &next)
			if err = cmp.Or(hiddenErr, removedErr, err); err != nil {
				return nil, err
			}
		}
	}
	return ops, nil
}

// applyWrites returns values after the operations of writes on key, in order. The deletion of one key lifts its
// temporary value for good. That of a whole rule set is a version, so its rollback must find that value.
func applyWrites(writes *writeset.Set, key []byte, values versions.Values, isRuleSetDeleted bool) versions.Values {
	puts, followsDelete := writes.ListLastPuts(kv.User, key)
	if isRuleSetDeleted {
		values = versions.Values{Removed: cmp.Or(values.GetTemporary(), values.Removed)}
	} else if followsDelete {
		values = versions.Values{}
	}
	for _, put := range puts {
		values = values.PutValue(new(versions.BuildItem(put)))
	}
	return values
}

// EndExpiredPuts returns ops with a delete in place of each put whose expires_at has passed at now. That is what
// the put would leave if it had come a moment earlier. Dropping it would acknowledge a write that left the old value.
// A put stays if its key has an entry, which a delete would remove: it is refused, or expiry reveals the entry at once.
func (rules Rules) EndExpiredPuts(state kv.Reader, ops []kv.Op, now kv.Instant) []kv.Op {
	ops = kv.ConcatOps(ops)
	for i := range ops {
		op := &ops[i]
		if !now.HasReached(op.GetDeadline()) {
			continue
		}
		if slices.ContainsFunc(rules, func(rule *Rule) bool { return rule.IsVersioned && rule.Keys.Contains(op.Key) }) {
			if values, err := versions.LoadValues(state, op.Key); err != nil || values.GetEntry() != nil {
				continue
			}
		}
		*op = kv.Op{Kind: kv.Delete, Space: op.Space, Key: op.Key}
	}
	return ops
}

// Expiry collects the operations of one transaction that ends the visible values of keys.
type Expiry struct {
	State kv.Reader
	Time  kv.Instant
	// ops has every operation. revealOps repeats those of the keys that reveal a value, and
	// endOps deletes those keys.
	ops, revealOps, endOps []kv.Op
}

// buildEndOps returns the operations that end the visible value of key, and no other. The first is on key itself:
// the put of the value that it has hidden, or else its deletion.
func buildEndOps(state kv.Reader, key []byte, now kv.Instant) []kv.Op {
	hidden, err := versions.HiddenValues.LoadValue(state, key)
	ops := []kv.Op{versions.BuildPutOp(key, versions.SelectLive(hidden, now))}
	if hidden != nil || err != nil { // A key must end even if its record is damaged.
		ops = append(ops, versions.HiddenValues.BuildOp(key, nil, 0))
	}
	return ops
}

// RevealHiddenValues returns the operations of a lease's end, in which each delete of a user key ends only the visible
// value, as expiry does.
func RevealHiddenValues(state kv.Reader, endOps []kv.Op, now kv.Instant) (ops []kv.Op) {
	for _, op := range endOps {
		if op.Space == kv.User {
			ops = append(ops, buildEndOps(state, op.Key, now)...)
		} else {
			ops = append(ops, op)
		}
	}
	return ops
}

// EndValue adds key, whose visible value has expired. It returns at most how many bytes that adds.
func (e *Expiry) EndValue(key []byte) (size int) {
	ops := buildEndOps(e.State, key, e.Time)
	if e.ops, size = append(e.ops, ops...), kv.SumSizes(ops); ops[0].Kind == kv.Delete {
		return size
	}
	e.revealOps, e.endOps = append(e.revealOps, ops...), append(e.endOps, versions.BuildPutOp(key, nil))
	const versionRecordSize = 1 << 10
	return size + MaxMarkDepth*(size+versionRecordSize)
}

// BuildOps returns the operations of the transaction. rules must be the result of Load.
//
// A revealed value gets a new ModIndex. Without a version that records its time as a hidden value, it
// would be missing from the states before, and a rollback to one of them would delete it.
func (e *Expiry) BuildOps(rules Rules, author string) []kv.Op {
	if len(e.revealOps) == 0 {
		return e.ops
	}
	// No kept state needs the expired values, and they may be too large for a block.
	state := &writeset.Stack{Base: e.State}
	state.Push(writeset.Layer{Set: writeset.New(e.endOps)})
	transaction := versions.Transaction{State: state, Writes: writeset.New(e.revealOps), Time: e.Time}
	// The only error is a damaged version record, which must not keep an expired value visible.
	versionOps, _ := rules.MatchSorted(transaction.Writes).BuildVersionOps(&transaction,
		versions.Version{Author: author}, func(kv.Range) bool { return false }, nil)
	return append(e.ops, versionOps...)
}
