package policy

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// changeCount counts the keys that a transaction adds, deletes or gives another value.
type changeCount struct {
	// byRuleSet is the part of ruleSets that is also measured against the keys of its own rule set.
	byRuleSet           map[*versions.RuleSet]int
	ruleSets, temporary int
}

// addKey counts the key of value, unless that is nil. set may be nil.
func (c *changeCount) addKey(set *versions.RuleSet, value *kv.Item) {
	if value == nil {
		return
	}
	if versions.IsTemporary(value) {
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
	*Rule
	state     kv.Reader
	now       kv.Instant
	ownership *versions.Ownership
	// versionTimes caches, in Unix nanoseconds, the time of the newest version of each kind.
	versionTimes map[versionKind]int64
	loadHidden   func(key []byte) (*kv.Item, error)
	err          error

	added, deleted, changed changeCount
	setsExpiry              bool
}

// countKey counts a key at most once for each kind of change, and for its entry before its temporary value.
func (c *shareCheck) countKey(change *versions.KeyChange) {
	before, after := change.Before.RemoveExpired(c.now), change.After.RemoveExpired(c.now)
	type replacement struct{ stored, next *kv.Item }
	replacements := []replacement{{before.GetEntry(), after.GetEntry()}, {before.GetTemporary(), after.GetTemporary()}}
	if before.Hidden == nil && after.Hidden == nil { // One value replaces the other, whatever their kinds.
		replacements = []replacement{{before.Visible, after.Visible}}
	}
	set := c.ownership.FindRuleSet(change.Key)
	var added, deleted, changed *kv.Item
	for _, r := range replacements {
		isNewTemporaryValue := r.stored == nil && r.next != nil && versions.IsTemporary(r.next)
		if isNewTemporaryValue && !change.IsVisible {
			continue // The entry hides it, so no key is added.
		}
		if isNewTemporaryValue && before.Visible != nil {
			if r.next == after.Visible && !bytes.Equal(before.Visible.Value, r.next.Value) {
				changed = cmp.Or(changed, before.Visible) // It hides the entry.
			}
			continue
		}
		switch {
		case r.stored == nil:
			added = cmp.Or(added, r.next)
		case r.next == nil:
			deleted = cmp.Or(deleted, r.stored)
		default:
			if c.hastensExpiry(set, r.stored, r.next) { // No guard is checked when the key expires.
				deleted, c.setsExpiry = cmp.Or(deleted, r.stored), true
			}
			if !bytes.Equal(r.stored.Value, r.next.Value) {
				changed = cmp.Or(changed, r.stored)
			}
		}
	}
	c.deleted.addKey(set, deleted)
	c.changed.addKey(set, changed)
	if set != c.ownership.Root && c.publication == nil {
		set = nil // Automation could never add the second key of its nested rule set.
	}
	c.added.addKey(set, added)
}

// checkShares enforces the percentages of the guard of r. Changes to a rule set are measured against that rule
// set alone, so that neither another one nor a flood of temporary keys weakens its guard.
func (r *Rule) checkShares(state kv.Reader, writes *writeset.Set, now kv.Instant, mayReadKeys bool) error {
	g, ownership := r.guard, versions.LoadStoredOwnership(state, r.Keys.Start)
	c := shareCheck{Rule: r, state: state, now: now, ownership: ownership}
	c.loadHidden = versions.HiddenValues.NewLoader(state, r.Keys.Start)
	for change := range versions.DiffValues(state, writes, r.Keys.Start, &c.err) {
		c.countKey(change)
	}
	deleteVerb := "deletes"
	if c.setsExpiry {
		deleteVerb = "deletes or sets an expiry on"
	}
	for _, limit := range [...]struct {
		kind, verb string
		count      *changeCount
		maxPercent *int
	}{
		{"delete", deleteVerb, &c.deleted, g.MaxDeletePercent},
		{"add", "adds", &c.added, g.MaxAddPercent},
		{"change", "changes the values of", &c.changed, g.MaxChangePercent},
	} {
		if limit.maxPercent == nil {
			continue
		}
		if r.carriedShares != nil {
			limit.count.carryCount(r.carriedShares, r.Keys.Start, limit.kind, ownership)
		}
		if count, keyCount := c.findExcess(limit.count, *limit.maxPercent); count > 0 {
			counts := plural.FormatCount(count, "key")
			if mayReadKeys {
				counts += " where " + english.Plural(keyCount, "exists", "exist")
			}
			return fmt.Errorf("transaction %s %s, over the limit of %d%%", limit.verb, counts, *limit.maxPercent)
		}
	}
	return c.err
}

// hasEntry reports whether the key of a visible item has an entry.
func (c *shareCheck) hasEntry(item *kv.Item) bool {
	if !versions.IsTemporary(item) {
		return true
	}
	hidden, err := c.loadHidden(item.Key)
	c.err = cmp.Or(c.err, err)
	return versions.SelectLive(hidden, c.now) != nil
}

// findExcess returns the first count that is over maxPercent of its keyCount, or 0.
func (c *shareCheck) findExcess(changes *changeCount, maxPercent int) (count, keyCount int) {
	isOver := func(name measure, keys kv.Range, isCounted func(*kv.Item) bool, measuredCount int) (isOver bool) {
		count, name.guardPrefix = measuredCount, string(c.Keys.Start)
		keyCount, isOver = c.stepCounts.measureShare(c.guard.countedKeys, name, c.state, keys, isCounted, count,
			maxPercent)
		return isOver
	}
	sets := slices.SortedFunc(maps.Keys(changes.byRuleSet), func(a, b *versions.RuleSet) int {
		return bytes.Compare(a.Prefix, b.Prefix)
	})
	isCovered := len(sets) == 1 && changes.byRuleSet[sets[0]] == changes.ruleSets
	for _, set := range sets {
		isOwn := func(item *kv.Item) bool {
			return c.ownership.FindRuleSet(item.Key) == set && c.hasEntry(item)
		}
		name := measure{ruleSetPrefix: string(set.Prefix), isOneSet: true}
		if isOver(name, kv.PrefixRange(set.Prefix).Intersect(c.Keys), isOwn, changes.byRuleSet[set]) {
			return count, keyCount
		}
		isCovered = isCovered && keyCount > 0
	}
	isAny := func(*kv.Item) bool { return true }
	if !isCovered && isOver(measure{}, c.Keys, c.hasEntry, changes.ruleSets) || changes.temporary > 0 &&
		isOver(measure{hasTemporary: true}, c.Keys, isAny, changes.ruleSets+changes.temporary) {
		return count, keyCount
	}
	return 0, 0
}

// hastensExpiry reports whether next makes a permanent value expire, or moves its deadline earlier by more than
// half of its remaining lifetime or than the time since the last version of its kind. A smaller step may be the
// rounding of a feed that counts its lifetimes down, and repeating such steps at most halves a lifetime.
func (c *shareCheck) hastensExpiry(set *versions.RuleSet, stored, next *kv.Item) bool {
	if next.ExpiresAt == 0 || stored.ExpiresAt == 0 {
		return next.ExpiresAt != 0 || next.LeaseID != 0 && stored.LeaseID == 0
	}
	lifetime := c.now.MeasureLifetime(stored.GetDeadline())
	step := lifetime - c.now.MeasureLifetime(next.GetDeadline())
	if step <= 0 || hasSameExpiresAt(stored, next) {
		return false
	}
	kind := versionKind{set, c.publication != nil}
	versionTime, isCached := c.versionTimes[kind]
	if !isCached {
		kept, err := versions.List(c.state, kind.set.Prefix)
		if kind.isApplied {
			kept = versions.SelectApplied(kept)
		}
		if len(kept) > 0 {
			versionTime = kept[0].Time.UnixNano()
		}
		if c.versionTimes == nil {
			c.versionTimes = map[versionKind]int64{}
		}
		c.versionTimes[kind], c.err = versionTime, cmp.Or(c.err, err)
	}
	return step > min(lifetime/2, time.Duration(c.now.Wall-versionTime))
}
