package audit

import (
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

func describeDeletion(state kv.Reader, keys kv.Range, writes *writeset.Set) (change system.AuditChange, found bool) {
	var keyCount, putCount, deleteCount int
	for item := range state.Scan(kv.User, keys) {
		if !writes.ContainsKey(kv.User, item.Key) {
			return change, false
		}
		keyCount++
	}
	for difference := range writes.Diff(state, kv.User, keys) {
		if difference.Deleted {
			deleteCount++
		} else {
			putCount++
		}
	}
	action := "rule set delete"
	if putCount > 0 {
		action = "rule set replace"
	}
	change = describePrefixChange(action, string(keys.Start), fmt.Sprintf("puts=%d deletes=%d", putCount, deleteCount))
	return change, keyCount > 0 && (deleteCount == keyCount || writes.DeletesRange(kv.User, keys))
}
