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

// describeDeletion counts the keys of the rule set, so that neither a temporary block nor a nested
// rule set hides their deletion. Without such keys, it counts all of them.
func describeDeletion(state kv.Reader, keys kv.Range, writes *writeset.Set) (change system.AuditChange, found bool) {
	ownership := versions.LoadOwnership(state, keys.Start)
	isOwn := func(item *kv.Item) bool {
		return ownership.FindRuleSet(item.Key) == ownership.Root && !ownership.IsTemporary(item)
	}
	var putCount, deleteCount, ownDeleteCount int
	for difference := range writes.Diff(state, kv.User, keys) {
		if !difference.Deleted {
			putCount++
		} else if deleteCount++; isOwn(&difference.Previous) {
			ownDeleteCount++
		}
	}
	keyCount := 0
	for item := range state.Scan(kv.User, keys) {
		if ownDeleteCount > 0 && !isOwn(&item) {
			continue
		}
		if !writes.ContainsKey(kv.User, item.Key) {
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
