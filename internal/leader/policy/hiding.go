package policy

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// maxUncheckedLookupCount is the number of keys after which it pays to ask whether a prefix has any hidden value.
const maxUncheckedLookupCount = 4

// HidesValues reports whether the keys of r may have hidden values.
func (r *Rule) HidesValues() bool { return r.IsVersioned || r.wasUnmarked }

// listHidingRanges returns, in order, the disjoint ranges whose keys may have hidden values.
func (rules Rules) listHidingRanges() (ranges []kv.Range) {
	for _, rule := range rules {
		if rule.HidesValues() {
			ranges = append(ranges, rule.Keys)
		}
	}
	return selectOutermost(ranges)
}

// BuildHidingOps returns the operations on hidden values that must accompany writes, which is no publication.
// rules must be the result of Match for it. deletesPrefix reports whether it deletes the whole of a marked prefix.
func (rules Rules) BuildHidingOps(
	state kv.Reader, writes *writeset.Set, now kv.Instant, deletesPrefix func(kv.Range) bool,
) (ops []kv.Op, err error) {
	var deleted []kv.Range
	for _, rule := range rules {
		if rule.IsVersioned && deletesPrefix(rule.Keys) {
			deleted = append(deleted, rule.Keys)
		}
	}
	deleted = selectOutermost(deleted)
	for _, keys := range rules.listHidingRanges() {
		lookupCount, hasHidden, hasRemoved := 0, true, true
		for change := range writes.Diff(state, kv.User, keys) {
			if lookupCount++; lookupCount == maxUncheckedLookupCount {
				hasHidden = versions.HasHiddenRecords(state, keys.Start)
				hasRemoved = versions.HasRemovedRecords(state, keys.Start)
			}
			var stored versions.Values
			if change.Existed && change.Previous.ExpiresAt != 0 { // A permanent value is never hidden or put back.
				stored.Visible = new(change.Previous)
			}
			if hasHidden {
				err = stored.LoadRecord(state, change.Key)
			}
			if hasRemoved {
				err = cmp.Or(err, stored.LoadRemoved(state, change.Key))
			}
			isRuleSetDeleted := len(deleted) > 0 && isCovered(deleted, kv.KeyRange(change.Key))
			next := applyWrites(writes, change.Key, stored.RemoveExpired(now), isRuleSetDeleted)
			if err == nil {
				ops, err = versions.AppendRecordOp(ops, change.Key, &stored, &next)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return ops, nil
}

// selectOutermost returns, in order, those ranges of prefixes that no other one covers.
func selectOutermost(ranges []kv.Range) (outermost []kv.Range) {
	slices.SortFunc(ranges, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
	for _, keys := range ranges {
		if len(outermost) == 0 || !outermost[len(outermost)-1].Covers(keys) {
			outermost = append(outermost, keys)
		}
	}
	return outermost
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

// findRevealedValue returns the value that key shows once its visible one has expired at now, or nil if the key then
// ends. hasRecord is set if its expiry must also delete a record.
func findRevealedValue(state kv.Reader, key []byte, now kv.Instant) (revealed *kv.Item, hasRecord bool) {
	var values versions.Values
	// A key must end even if its record is damaged.
	err := values.LoadRecord(state, key)
	return values.RemoveExpired(now).Visible, values.Hidden != nil || err != nil
}

// Expiry collects the operations of one transaction that ends the visible values of keys.
type Expiry struct {
	State kv.Reader
	Time  kv.Instant
	// ops has every operation. revealOps repeats those of the keys that reveal a value, and
	// endOps deletes those keys.
	ops, revealOps, endOps []kv.Op
}

// EndValue adds key, whose visible value has expired. It returns at most how many bytes that adds.
func (e *Expiry) EndValue(key []byte) (size int) {
	revealed, hasRecord := findRevealedValue(e.State, key, e.Time)
	ops := []kv.Op{versions.BuildPutOp(key, revealed)}
	if hasRecord {
		ops = append(ops, kv.Op{Kind: kv.Delete, Space: kv.System, Key: versions.FormatHiddenKey(key)})
	}
	if e.ops, size = append(e.ops, ops...), kv.SumSizes(ops); revealed == nil {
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
		versions.Version{Author: author}, func(kv.Range) bool { return false })
	return append(e.ops, versionOps...)
}
