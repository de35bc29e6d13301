package policy

import (
	"bytes"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// changeCount counts the keys that a transaction adds, deletes or gives another value.
// Temporary keys are as in versions.Scope.
type changeCount struct{ ruleSet, temporary int }

func (c *changeCount) addKey(isTemporary bool) {
	if isTemporary {
		c.temporary++
	} else {
		c.ruleSet++
	}
}

// checkShares enforces the percentages of g. Changes to the rule set are measured against
// the rule set alone, so that a flood of temporary blocks does not weaken its guard.
func (g *compiledGuard) checkShares(
	state kv.Reader, writes *writeset.Set, keys kv.Range, unixTime int64, mayReadKeys bool,
) error {
	scope, err := versions.LoadScope(state, keys.Start)
	if err != nil {
		return err
	}
	var added, deleted, changed changeCount
	for change := range writes.Diff(state, kv.User, keys) {
		if change.Deleted {
			deleted.addKey(scope.IsTemporary(change.Previous.ModIndex, change.Previous.ExpiresAt))
		}
	}
	deleteVerb := "deletes"
	isPublication := versions.IsPublication(writes, keys.Start)
	for op := range writes.ScanPuts(kv.User, keys) {
		item, found := state.GetItem(kv.User, op.Key)
		if !found {
			added.addKey(op.ExpiresAt != 0 && !isPublication)
			continue
		}
		isTemporary := scope.IsTemporary(item.ModIndex, item.ExpiresAt)
		if !isTemporary && hastensExpiry(&item, op, unixTime) {
			deleted.addKey(false) // No guard is checked when the key expires.
			deleteVerb = "deletes or sets an expiry on"
		}
		if !bytes.Equal(item.Value, op.Value) {
			changed.addKey(isTemporary)
		}
	}
	isInRuleSet := func(item *kv.Item) bool { return !scope.IsTemporary(item.ModIndex, item.ExpiresAt) }
	for _, limit := range [...]struct {
		verb       string
		count      changeCount
		maxPercent *int
	}{
		{deleteVerb, deleted, g.MaxDeletePercent},
		{"adds", added, g.MaxAddPercent},
		{"changes the values of", changed, g.MaxChangePercent},
	} {
		if limit.maxPercent == nil {
			continue
		}
		count := limit.count.ruleSet
		keyCount, isOver := measureShare(state, keys, isInRuleSet, count, *limit.maxPercent)
		if !isOver && limit.count.temporary > 0 {
			count += limit.count.temporary
			keyCount, isOver = measureShare(state, keys, func(*kv.Item) bool { return true }, count, *limit.maxPercent)
		}
		if isOver {
			counts := plural.FormatCount(count, "key")
			if mayReadKeys {
				counts += " where " + english.Plural(keyCount, "exists", "exist")
			}
			return fmt.Errorf("transaction %s %s, over the limit of %d%%", limit.verb, counts, *limit.maxPercent)
		}
	}
	return nil
}

// hastensExpiry reports whether op makes a permanent item expire, or takes over half of the lifetime
// that item has left at unixTime. A smaller change may be only the latency of a commit.
func hastensExpiry(item *kv.Item, op *kv.Op, unixTime int64) bool {
	return op.ExpiresAt != 0 && (item.ExpiresAt == 0 || op.ExpiresAt-unixTime < (item.ExpiresAt-unixTime)/2)
}

// measureShare reports whether count is over maxPercent of the keys that isCounted selects, if
// there are any. It stops counting keys once count is within the limit, so a small change scans little.
func measureShare(
	state kv.Reader, keys kv.Range, isCounted func(*kv.Item) bool, count, maxPercent int,
) (keyCount int, isOver bool) {
	if count == 0 {
		return 0, false
	}
	for item := range state.Scan(kv.User, keys) {
		if !isCounted(&item) {
			continue
		}
		keyCount++
		if count*100 <= maxPercent*keyCount {
			return keyCount, false
		}
	}
	return keyCount, keyCount > 0
}
