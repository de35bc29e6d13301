package policy

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// changeCount counts the keys that a transaction adds, deletes or gives another value.
// Temporary keys are as in versions.Scope.
type changeCount struct {
	// byRuleSet is the part of ruleSets that is also measured against the keys of its own rule set.
	byRuleSet           map[*versions.RuleSet]int
	ruleSets, temporary int
}

// addKey counts a key of set, which may be nil.
func (c *changeCount) addKey(set *versions.RuleSet, isTemporary bool) {
	if isTemporary {
		c.temporary++
		return
	}
	if c.ruleSets++; set != nil {
		c.addOwnKeys(set, 1)
	}
}

func (c *changeCount) addOwnKeys(set *versions.RuleSet, keyCount int) {
	if c.byRuleSet == nil {
		c.byRuleSet = map[*versions.RuleSet]int{}
	}
	c.byRuleSet[set] += keyCount
}

// versionKind selects the applied versions of set, or all of them.
type versionKind struct {
	set       *versions.RuleSet
	isApplied bool
}

// shareCheck measures one transaction under one guard.
type shareCheck struct {
	state       kv.Reader
	keys        kv.Range
	unixTime    int64
	ownership   *versions.Ownership
	stepCounts  *StepCounts
	countedKeys *countedKeyCache
	// versionTimes caches, in Unix nanoseconds, the time of the newest version of each kind.
	versionTimes map[versionKind]int64
	// deadlines is nil until it is needed.
	deadlines *versions.Deadlines
	err       error
}

// checkShares enforces the percentages of g. Changes to a rule set are measured against that rule set
// alone, so that neither another one nor a flood of temporary blocks weakens its guard.
func (g *compiledGuard) checkShares(
	state kv.Reader, writes *writeset.Set, keys kv.Range, unixTime int64, mayReadKeys bool,
	carriedShares *[]txn.ShareCount, stepCounts *StepCounts,
) error {
	ownership := versions.LoadStoredOwnership(state, keys.Start)
	c := shareCheck{
		state: state, keys: keys, unixTime: unixTime, ownership: ownership, stepCounts: stepCounts,
		countedKeys: g.countedKeys,
	}
	var added, deleted, changed changeCount
	for change := range writes.Diff(state, kv.User, keys) {
		if change.Deleted {
			deleted.addKey(ownership.FindRuleSet(change.Key), ownership.IsTemporary(&change.Previous))
		}
	}
	deleteVerb, isPublished := "deletes", versions.MatchPublishedKeys(writes)
	for op := range writes.ScanPuts(kv.User, keys) {
		set := ownership.FindRuleSet(op.Key)
		item, found := state.GetItem(kv.User, op.Key)
		if !found {
			if set != ownership.Root && !isPublished(op.Key) {
				set = nil // Automation could never add the second key of its nested rule set.
			}
			added.addKey(set, op.ExpiresAt != 0 && !isPublished(op.Key))
			continue
		}
		isTemporary := ownership.IsTemporary(&item)
		if c.hastensExpiry(versionKind{set, isPublished(op.Key)}, &item, op) {
			deleted.addKey(set, isTemporary) // No guard is checked when the key expires.
			deleteVerb = "deletes or sets an expiry on"
		}
		if !bytes.Equal(item.Value, op.Value) {
			changed.addKey(set, isTemporary)
		}
	}
	for _, limit := range [...]struct {
		kind, verb string
		count      *changeCount
		maxPercent *int
	}{
		{"delete", deleteVerb, &deleted, g.MaxDeletePercent},
		{"add", "adds", &added, g.MaxAddPercent},
		{"change", "changes the values of", &changed, g.MaxChangePercent},
	} {
		if limit.maxPercent == nil {
			continue
		}
		if carriedShares != nil {
			limit.count.carryCount(carriedShares, keys.Start, limit.kind, ownership)
		}
		if count, keyCount := c.findExcess(limit.count, *limit.maxPercent); count > 0 {
			counts := plural.FormatCount(count, "key")
			if mayReadKeys {
				counts += " where " + english.Plural(keyCount, "exists", "exist")
			}
			return fmt.Errorf("transaction %s %s, over the limit of %d%%", limit.verb, counts, *limit.maxPercent)
		}
	}
	return cmp.Or(c.err, ownership.Err())
}

// findExcess returns the first count that is over maxPercent of its keyCount, or 0.
func (c *shareCheck) findExcess(changes *changeCount, maxPercent int) (count, keyCount int) {
	isOver := func(name measure, keys kv.Range, isCounted func(*kv.Item) bool, measuredCount int) (isOver bool) {
		count, name.guardPrefix = measuredCount, string(c.keys.Start)
		keyCount, isOver = c.stepCounts.measureShare(c.countedKeys, name, c.state, keys, isCounted, count, maxPercent)
		return isOver
	}
	sets := slices.SortedFunc(maps.Keys(changes.byRuleSet), func(a, b *versions.RuleSet) int {
		return bytes.Compare(a.Prefix, b.Prefix)
	})
	isCovered := len(sets) == 1 && changes.byRuleSet[sets[0]] == changes.ruleSets
	for _, set := range sets {
		isOwn := func(item *kv.Item) bool {
			return c.ownership.FindRuleSet(item.Key) == set && !c.ownership.IsTemporary(item)
		}
		name := measure{ruleSetPrefix: string(set.Prefix), isOneSet: true}
		if isOver(name, kv.PrefixRange(set.Prefix).Intersect(c.keys), isOwn, changes.byRuleSet[set]) {
			return count, keyCount
		}
		isCovered = isCovered && keyCount > 0
	}
	isInRuleSet := func(item *kv.Item) bool { return !c.ownership.IsTemporary(item) }
	isAny := func(*kv.Item) bool { return true }
	if !isCovered && isOver(measure{}, c.keys, isInRuleSet, changes.ruleSets) || changes.temporary > 0 &&
		isOver(measure{hasTemporary: true}, c.keys, isAny, changes.ruleSets+changes.temporary) {
		return count, keyCount
	}
	return 0, 0
}

// hastensExpiry reports whether op makes a permanent item expire, or moves its deadline earlier by more than half
// of its remaining lifetime or than the time since the last version of op's kind. A smaller step may be the rounding
// of a feed that counts its lifetimes down, and repeating such steps at most halves a lifetime.
func (c *shareCheck) hastensExpiry(kind versionKind, item *kv.Item, op *kv.Op) bool {
	if op.ExpiresAt == 0 || item.ExpiresAt == 0 {
		return op.ExpiresAt != 0
	}
	if c.deadlines == nil {
		deadlines, err := versions.LoadDeadlines(c.state, c.keys.Start)
		c.deadlines, c.err = deadlines, cmp.Or(c.err, err)
	}
	step, deadline := c.deadlines.ComputeAdvance(item, op)
	if step <= 0 {
		return false
	}
	versionTime, isCached := c.versionTimes[kind]
	if !isCached {
		kept, err := versions.List(c.state, kind.set.Prefix)
		if kind.isApplied {
			kept = c.ownership.GetScope(kind.set).SelectApplied(kept)
		}
		if len(kept) > 0 {
			versionTime = kept[0].Time.UnixNano()
		}
		if c.versionTimes == nil {
			c.versionTimes = map[versionKind]int64{}
		}
		c.versionTimes[kind], c.err = versionTime, cmp.Or(c.err, err)
	}
	return step > min((deadline-c.unixTime)/2, c.unixTime-versionTime)
}
