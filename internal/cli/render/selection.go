package render

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/leader/sequencer"
)

// storedValue is the state of a key in the store.
type storedValue struct {
	Value  string
	Exists bool
}

// keyGroup holds the stored values of keys that must reach the proxy together.
type keyGroup = btree.Map[string, storedValue]

// withheldGroup is a keyGroup that the proxy does not get yet.
type withheldGroup struct {
	*keyGroup
	// indexes hold its keys, and those that later transactions have taken out of it.
	indexes []*keyIndex
}

// selection is the part of a prefix's transactions that the proxy gets.
//
// A transaction with an entry that the proxy cannot load, a fault, is withheld with all of its keys. Suppose that it
// changes "/files/" from "deny" to "allow", and adds "/files/board minutes/" with "deny". Without only the second
// entry, the proxy would allow a path that both versions deny.
//
// Later transactions pass a withheld one, so that it cannot delay an emergency block. The invariant is that each
// lookup gets an answer which the store has given to it. So a transaction is withheld too if it would change the answer
// to a lookup that a withheld key decides in the store; see dependsOn. A group is released together with the
// transaction that corrects its last fault.
//
// The stored state is values, overlaid with the groups, which share no key.
type selection struct {
	matching KeyMatching
	// isStrict makes every transaction depend on every group.
	isStrict bool
	values   btree.Map[string, string]
	groups   []withheldGroup
	// faults holds the entries that the proxy is known not to load.
	faults map[Item]fault
	// version changes with values and groups.
	version uint64
}

// clone takes time only for the number of groups, because the trees are copied on write. It shares faults.
func (s *selection) clone() *selection {
	cloned := *s
	cloned.values, cloned.groups = *s.values.Copy(), make([]withheldGroup, len(s.groups))
	for i, group := range s.groups {
		cloned.groups[i] = withheldGroup{group.Copy(), group.indexes}
	}
	return &cloned
}

// applyJournal processes the transactions that lead to stored, and records in queue, if set, what they do to values.
func (s *selection) applyJournal(journal []transaction, stored *btree.Map[string, string], queue *deltaQueue) {
	var changeCount int
	for _, txn := range journal {
		changeCount += len(txn.changes)
	}
	if len(s.faults)+len(s.groups) == 0 && (queue == nil || changeCount > maxDeltaCount) {
		s.version, journal = s.version+uint64(changeCount), nil
		if queue != nil {
			queue.needsReplacement = true
		}
	}
	for _, txn := range journal {
		author, changes := s.applyTransaction(txn)
		if queue != nil {
			queue.addTransaction(author, changes, s.hasKey)
		}
	}
	if len(s.groups) == 0 {
		s.values = *stored.Copy() // The two are equal, and so share their memory again.
	}
}

func (s *selection) hasKey(key string) bool {
	_, found := s.values.Get(key)
	return found
}

// applyTransaction returns the changes to values, and their author if they are all from txn.
func (s *selection) applyTransaction(txn transaction) (author string, changes []keyChange) {
	// The keys of an expiry have only their deadline in common, so one that is withheld does not keep the others. They
	// go from the widest to the narrowest, so that a key stays while the deletion of one that covers it is withheld.
	unitSize, author := len(txn.changes), txn.author
	if author == sequencer.ExpiryAuthor && len(s.groups) > 0 {
		unitSize = 1
		txn.changes = slices.SortedFunc(slices.Values(txn.changes), func(a, b storedChange) int {
			return cmp.Compare(computeSpecificity(a.key), computeSpecificity(b.key))
		})
	}
	for part := range slices.Chunk(txn.changes, max(unitSize, 1)) {
		unit := &keyGroup{}
		for _, change := range part {
			unit.Set(change.key, change.storedValue)
		}
		if s.takeCorrectedGroups(unit) {
			author = ""
		}
		changes = append(changes, s.applyUnit(unit)...)
	}
	return author, changes
}

// takeCorrectedGroups moves into unit each group whose last fault unit replaces.
func (s *selection) takeCorrectedGroups(unit *keyGroup) (isAnyTaken bool) {
	s.groups = slices.DeleteFunc(s.groups, func(group withheldGroup) bool {
		if !sharesKey(unit, group.keyGroup) || s.hasFault(group.keyGroup, unit) {
			return false
		}
		*unit, isAnyTaken = *overlayGroup(group.keyGroup, unit), true
		return true
	})
	return isAnyTaken
}

// applyUnit either applies all of unit to values, or withholds all of it.
func (s *selection) applyUnit(unit *keyGroup) (changes []keyChange) {
	groupCount := len(s.groups)
	dependsOnGroup := func(group withheldGroup) bool { return s.dependsOn(unit, group) }
	hasFault := s.hasFault(unit, &keyGroup{})
	if hasFault || slices.ContainsFunc(s.groups, dependsOnGroup) {
		withheld := s.indexGroup(unit)
		s.groups = slices.DeleteFunc(s.groups, func(group withheldGroup) bool {
			isMerged := sharesKey(unit, group.keyGroup) || !hasFault && dependsOnGroup(group)
			if isMerged {
				withheld.keyGroup = overlayGroup(group.keyGroup, withheld.keyGroup)
				withheld.indexes = mergeIndexes(slices.Concat(group.indexes, withheld.indexes))
			}
			return isMerged
		})
		s.groups, s.version = append(s.groups, withheld), s.version+1
		return nil
	}
	unit.Scan(func(key string, stored storedValue) bool {
		for _, group := range s.groups {
			group.Delete(key)
		}
		previous, existed := s.values.Delete(key)
		if stored.Exists {
			s.values.Set(key, stored.Value)
		}
		if stored != (storedValue{previous, existed}) {
			changes = append(changes, keyChange{key, previous, stored.Value, existed, stored.Exists})
		}
		return true
	})
	s.version += uint64(len(changes) + groupCount)
	return changes
}

// dependsOn reports whether unit, applied without group, would give some lookup a new answer that the store does not
// give. That takes a lookup which a key of group decides in the store, in one of two ways: the key is narrower than a
// key of unit and absent from values, or it is wider than a key that unit deletes.
func (s *selection) dependsOn(unit *keyGroup, group withheldGroup) (isDependent bool) {
	if s.isStrict || s.matching == MatchExact {
		return s.isStrict
	}
	getWithheld := func(key string) (storedValue, bool) {
		withheld, isWithheld := group.Get(key)
		_, isReplaced := unit.Get(key)
		return withheld, isWithheld && !isReplaced
	}
	isExposed := func(wideKey string) bool {
		_, isWithheld := getWithheld(wideKey)
		return isWithheld
	}
	unit.Scan(func(key string, stored storedValue) bool {
		isHidden := func(narrowKey string) bool {
			withheld, isWithheld := getWithheld(narrowKey)
			return isWithheld && withheld.Exists && withheld != stored && !s.hasKey(narrowKey)
		}
		isDeletion := !stored.Exists && s.hasKey(key)
		isDependent = slices.ContainsFunc(group.indexes, func(index *keyIndex) bool {
			return index.hasNarrowerKey(key, isHidden) || isDeletion && index.hasWiderKey(key, isExposed)
		})
		return !isDependent
	})
	return isDependent
}

func (s *selection) indexGroup(group *keyGroup) withheldGroup {
	return withheldGroup{group, []*keyIndex{{matching: s.matching, keys: group.Keys()}}}
}

// listFaults yields the faults of group. It visits the group or the known faults, whichever are fewer.
func (s *selection) listFaults(group *keyGroup) iter.Seq[fault] {
	return func(yield func(fault) bool) {
		if group.Len() < len(s.faults) {
			group.Scan(func(key string, stored storedValue) bool {
				found, isFault := s.faults[Item{key, stored.Value}]
				return !isFault || !stored.Exists || yield(found)
			})
			return
		}
		for item, found := range s.faults {
			if stored, _ := group.Get(item.Key); stored == (storedValue{item.Value, true}) && !yield(found) {
				return
			}
		}
	}
}

// hasFault reports whether group has a fault at a key that replacements lacks.
func (s *selection) hasFault(group, replacements *keyGroup) bool {
	for found := range s.listFaults(group) {
		if _, isReplaced := replacements.Get(found.item.Key); !isReplaced {
			return true
		}
	}
	return false
}

func sharesKey(a, b *keyGroup) (found bool) {
	if a.Len() > b.Len() {
		a, b = b, a
	}
	a.Scan(func(key string, _ storedValue) bool {
		_, found = b.Get(key)
		return !found
	})
	return found
}

// overlayGroup returns the union of two groups, with the values of later for the keys that both have.
func overlayGroup(earlier, later *keyGroup) *keyGroup {
	isLaterSmaller := later.Len() <= earlier.Len()
	union, added := earlier.Copy(), later
	if !isLaterSmaller {
		union, added = later.Copy(), earlier
	}
	added.Scan(func(key string, stored storedValue) bool {
		if _, found := union.Get(key); !found || isLaterSmaller {
			union.Set(key, stored)
		}
		return true
	})
	return union
}

// takeGroups removes the groups, and returns them as transactions that can be applied again.
func (s *selection) takeGroups() (journal []transaction) {
	for _, group := range s.groups {
		journal = append(journal, transaction{changes: listChanges(group.keyGroup)})
	}
	s.groups, s.version = nil, s.version+1
	return journal
}

func listChanges(group *keyGroup) (changes []storedChange) {
	group.Scan(func(key string, stored storedValue) bool {
		changes = append(changes, storedChange{key, stored})
		return true
	})
	return changes
}

// listServedFaults returns the faults in values. No transaction of the journal has put them there.
func (s *selection) listServedFaults() (served []fault) {
	for item, found := range s.faults {
		if value, exists := s.values.Get(item.Key); exists && value == item.Value {
			served = append(served, found)
		}
	}
	return sortFaults(served)
}

// withholdEntry moves item from values into a group of its own.
func (s *selection) withholdEntry(item Item) {
	s.values.Delete(item.Key)
	group := &keyGroup{}
	group.Set(item.Key, storedValue{item.Value, true})
	s.groups, s.version = append(s.groups, s.indexGroup(group)), s.version+1
}

// removeCorrectedFaults keeps only the faults that stored has.
func (s *selection) removeCorrectedFaults(stored *btree.Map[string, string]) {
	maps.DeleteFunc(s.faults, func(item Item, _ fault) bool {
		value, exists := stored.Get(item.Key)
		return !exists || value != item.Value
	})
}

func sortFaults(faults []fault) []fault {
	slices.SortFunc(faults, func(a, b fault) int { return cmp.Compare(a.item.Key, b.item.Key) })
	return faults
}

// describeWithheld returns nil if values is the stored state.
func (s *selection) describeWithheld(prefix string) *withheldKeys {
	if len(s.groups) == 0 {
		return nil
	}
	withheld := &withheldKeys{}
	var keyCount int
	var faults []fault
	for _, group := range s.groups {
		withheld.groups, keyCount = append(withheld.groups, group.Copy()), keyCount+group.Len()
		faults = slices.AppendSeq(faults, s.listFaults(group.keyGroup))
	}
	withheld.cause = &faultError{prefix, sortFaults(faults)}
	withheld.summary = fmt.Sprintf("it withholds the changes to %s", plural.FormatCount(keyCount, "key"))
	return withheld
}

// withheldKeys describes how a selected state differs from the stored one.
type withheldKeys struct {
	groups  []*keyGroup
	summary string
	cause   *faultError
}
