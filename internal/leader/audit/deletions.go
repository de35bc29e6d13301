package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// DescribeDeletions returns a change for each rule set among rules that ops delete as a whole, as
// a range or key by key, unless they are an apply of it. writes is the set of ops.
func DescribeDeletions(
	state kv.Reader, rules policy.Rules, ops []kv.Op, writes *writeset.Set,
) (changes []system.AuditChange) {
	isDeletion := func(op kv.Op) bool { return op.Kind != kv.Put }
	for _, rule := range rules {
		if !rule.IsVersioned || writes.ContainsKey(kv.System, versions.Marks.Key(string(rule.Keys.Start))) ||
			!slices.ContainsFunc(ops, isDeletion) {
			continue
		}
		if change, found := describeDeletion(state, rule.Keys, writes); found {
			changes = append(changes, change)
		}
	}
	return changes
}

// describeDeletion counts the entries of the rule set, so that neither a temporary key nor a nested
// rule set hides their deletion. Without such keys, it counts all of them.
func describeDeletion(state kv.Reader, keys kv.Range, writes *writeset.Set) (change system.AuditChange, found bool) {
	ownership := versions.LoadOwnership(state, keys.Start)
	isOwn := func(item *kv.Item) bool {
		return item != nil && ownership.FindRuleSet(item.Key) == ownership.Root && !versions.IsTemporary(item)
	}
	var putCount, deleteCount, ownDeleteCount int
	var failure error // The write has already failed on a malformed record.
	for difference := range versions.DiffValues(state, writes, keys.Start, &failure) {
		if difference.After.Visible != nil {
			putCount++
		} else if deleteCount++; isOwn(difference.Before.GetEntry()) {
			ownDeleteCount++
		}
	}
	keyCount := 0
	for key, values := range versions.ScanValues(state, keys, &failure) {
		if values.Visible == nil || ownDeleteCount > 0 && !isOwn(values.GetEntry()) {
			continue
		}
		if !writes.ContainsKey(kv.User, key) {
			return change, false
		}
		keyCount++
	}
	action := "rule set delete"
	if putCount > 0 {
		action = "rule set replace"
	}
	change = describePrefixChange(action, string(keys.Start), fmt.Sprintf("puts=%d deletes=%d", putCount, deleteCount))
	isWhole := cmp.Or(ownDeleteCount, deleteCount) == keyCount || writes.DeletesRange(kv.User, keys)
	return change, keyCount > 0 && isWhole
}
