package policy

import (
	"bytes"
	"cmp"
	"iter"
	"reflect"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// Rule is the immutable policy of one prefix.
type Rule struct {
	// Keys is the range of the prefix, which is Keys.Start.
	Keys        kv.Range
	IsVersioned bool
	// isNewMark is set if the rule exists only because the matched writes put its mark.
	isNewMark bool
	// wasUnmarked is set if the prefix was ever unmarked.
	wasUnmarked bool
	guard       *compiledGuard
	// guardSize and freezeSize are those of the records, or 0 for one that is absent.
	guardSize, freezeSize int
	// publication is set by BindPublication.
	publication *Resolution
	// hiddenPuts holds the new values that are hidden at once. BindHiddenPuts sets it.
	hiddenPuts []kv.Op
	// guardedWrites, if set, is the part of a rollback that guard judges.
	guardedWrites *writeset.Set
	// carriedShares is set by CarryShares.
	carriedShares *[]txn.ShareCount
	// stepCounts is set by ShareCounts.
	stepCounts *StepCounts
}

// Rules is a list of rules, one for each prefix.
type Rules []*Rule

func (r *Rule) isFrozen() bool { return r.freezeSize > 0 }

// copyRules returns copies of rules, each changed by adjust.
func (rules Rules) copyRules(adjust func(*Rule)) Rules {
	copies := make(Rules, len(rules))
	for i, rule := range rules {
		copies[i] = new(*rule)
		adjust(copies[i])
	}
	return copies
}

// Match returns the rules that apply to writes. A mark takes effect in its own
// transaction, unlike a guard or a freeze.
func (rules Rules) Match(writes *writeset.Set) Rules {
	var matched Rules
	for _, rule := range rules {
		if isAffected(writes, rule.Keys) && !rule.isNewMark {
			matched = append(matched, rule)
		}
	}
	for prefix := range versions.ScanNewMarks(writes) {
		isMarked := func(rule *Rule) bool { return rule.IsVersioned && bytes.Equal(rule.Keys.Start, prefix) }
		if !slices.ContainsFunc(matched, isMarked) {
			matched = append(matched, &Rule{Keys: kv.PrefixRange(prefix), IsVersioned: true, isNewMark: true})
		}
	}
	return matched
}

// isAffected reports whether writes changes a visible or a hidden value under the prefix whose range is keys.
func isAffected(writes *writeset.Set, keys kv.Range) bool {
	return writes.Overlaps(kv.User, keys) || writes.Overlaps(kv.System, versions.HiddenRecords) &&
		writes.Overlaps(kv.System, versions.HiddenValues.GetRange(keys.Start))
}

// Equal reports whether both lists enforce the same.
func (rules Rules) Equal(other Rules) bool {
	return slices.EqualFunc(rules, other, func(a, b *Rule) bool {
		return bytes.Equal(a.Keys.Start, b.Keys.Start) && a.IsVersioned == b.IsVersioned &&
			a.wasUnmarked == b.wasUnmarked && a.isFrozen() == b.isFrozen() &&
			(a.guard == b.guard || a.guard != nil && b.guard != nil && reflect.DeepEqual(a.guard.Guard, b.guard.Guard))
	})
}

// ReadsState reports whether enforcing r depends on the keys under its prefix.
func (r *Rule) ReadsState() bool {
	return r.HidesValues() || r.isFrozen() || r.guard != nil && r.guard.limitsShares()
}

// Check returns a GuardFailed error if applying writes to state at now violates r.
// The error counts the stored keys only if readGrant allows all of them.
func (r *Rule) Check(state kv.Reader, writes *writeset.Set, now kv.Instant, readGrant system.Grant) error {
	if r.isFrozen() && r.isChangedBy(state, writes) {
		return r.buildFreezeError(state)
	}
	if r.IsVersioned && r.publication == nil {
		if err := checkPermanentKeys(state, writes, r.Keys); err != nil {
			return err
		}
	}
	if r.guard == nil {
		return nil
	}
	err := r.guard.checkPuts(r.scanGuardedPuts(writes), r.Keys.Start)
	if err == nil && r.guard.limitsShares() {
		err = r.checkShares(state, cmp.Or(r.guardedWrites, writes), now, readGrant.AllowsRange(r.Keys))
	}
	if err != nil {
		return errcode.New(errcode.GuardFailed, "guard on prefix %q: %v", r.Keys.Start, err)
	}
	return nil
}

// scanGuardedPuts yields the new values of writes that the guard of r judges. Those include each
// overridden put, because watchers receive it, and each hidden one, because expiry reveals it unchecked.
func (r *Rule) scanGuardedPuts(writes *writeset.Set) iter.Seq[*kv.Op] {
	guarded, publication := cmp.Or(r.guardedWrites, writes), cmp.Or(r.publication, noPublication)
	return func(yield func(*kv.Op) bool) {
		for op := range guarded.ScanPuts(kv.User, r.Keys) {
			if !publication.revealedKeys[string(op.Key)] && !yield(op) {
				return
			}
		}
		for i := range r.hiddenPuts {
			op := &r.hiddenPuts[i]
			isStored := guarded.ContainsKey(kv.System, versions.HiddenValues.FormatKey(op.Key))
			if isStored && r.Keys.Contains(op.Key) && !yield(op) {
				return
			}
		}
		writes.ScanOverriddenPuts(kv.User, r.Keys)(yield)
	}
}

var noPublication = &Resolution{}

// isChangedBy reports whether writes puts a value of a key of r, or deletes a stored one.
func (r *Rule) isChangedBy(state kv.Reader, writes *writeset.Set) bool {
	for range writes.ScanPuts(kv.User, r.Keys) {
		return true
	}
	for range writes.ScanOverriddenPuts(kv.User, r.Keys) {
		return true
	}
	var failure error
	for range versions.DiffValues(state, writes, r.Keys.Start, &failure) {
		return true
	}
	return failure != nil
}
