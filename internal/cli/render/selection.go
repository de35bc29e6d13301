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

// selection is the part of a prefix's transactions that the proxy gets.
//
// A transaction with an entry that the proxy cannot load, a fault, is withheld with all of its keys. Suppose that it
// changes "/files/" from "deny" to "allow", and adds "/files/board minutes/" with "deny". Without only the second
// entry, the proxy would allow a path that both versions deny.
//
// Later transactions pass a withheld one, so that it cannot delay an emergency block. The invariant is that each
// lookup gets an answer which the store has given to it. So a transaction is withheld too if it would change the answer
// to a lookup that a withheld key decides in the store; see findDependency. A group is released together with the
// transaction that corrects its last fault.
//
// The stored state is values, overlaid with the withheld groups.
type selection struct {
	matching KeyMatching
	// isStrict makes every transaction depend on every group.
	isStrict bool
	values   btree.Map[string, string]
	withheld withheldSet
	// faults holds the entries that the proxy is known not to load.
	faults map[Item]fault
	// syntaxKeys are the keys of values that a template prints although the proxy takes them for syntax, in order.
	syntaxKeys []string
	// version changes with values and withheld.
	version uint64
}

// clone returns an independent selection, which shares faults.
func (s *selection) clone() *selection {
	cloned := *s
	cloned.values, cloned.withheld = *s.values.Copy(), s.withheld.clone()
	return &cloned
}

func (s *selection) isWithholding() bool { return len(s.withheld.groups) > 0 }

// applyJournal processes the transactions that lead to stored, and records in queue, if set, what they do to values.
func (s *selection) applyJournal(journal []transaction, stored *btree.Map[string, string], queue *deltaQueue) {
	var changeCount int
	for _, txn := range journal {
		changeCount += len(txn.changes)
	}
	if len(s.faults) == 0 && !s.isWithholding() && (queue == nil || changeCount > maxDeltaCount) {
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
	if !s.isWithholding() {
		s.values = *stored.Copy() // The two are equal, and so share their memory again.
	}
	s.syntaxKeys = slices.DeleteFunc(slices.Clone(s.syntaxKeys), func(key string) bool { return !s.hasKey(key) })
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
	if author == sequencer.ExpiryAuthor && s.isWithholding() {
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
	for _, id := range s.withheld.findGroupIDs(unit.Keys()) {
		if !s.hasFault(s.withheld.groups[id].keyGroup, unit) {
			s.withheld.moveGroup(id, unit)
			s.version, isAnyTaken = s.version+1, true
		}
	}
	if isAnyTaken {
		s.indexKeys(nil)
	}
	return isAnyTaken
}

// applyUnit either applies all of unit to values, or withholds all of it.
func (s *selection) applyUnit(unit *keyGroup) (changes []keyChange) {
	if s.hasFault(unit, &keyGroup{}) {
		s.withholdUnit(unit)
		return nil
	} else if found, isDependent := s.findDependency(unit); isDependent {
		// One group is enough: when that is corrected, the search runs again for the keys of both.
		s.withholdUnit(unit, found.withheldKey)
		return nil
	}
	if s.isWithholding() {
		s.version++
	}
	unit.Scan(func(key string, stored storedValue) bool {
		s.withheld.removeKey(key)
		previous, existed := s.values.Delete(key)
		if stored.Exists {
			s.values.Set(key, stored.Value)
		}
		if stored != (storedValue{previous, existed}) {
			changes = append(changes, keyChange{key, previous, stored.Value, existed, stored.Exists})
		}
		return true
	})
	s.version += uint64(len(changes))
	return changes
}

// withholdUnit makes one group of unit and of the groups that hold one of its keys or of otherKeys.
func (s *selection) withholdUnit(unit *keyGroup, otherKeys ...string) {
	s.withheld.addGroup(unit, s.withheld.findGroupIDs(append(unit.Keys(), otherKeys...)))
	s.indexKeys(unit.Keys())
	s.version++
}

// dependency is a change of key that must wait for withheldKey.
type dependency struct{ key, withheldKey string }

// findDependency reports whether unit, applied without the withheld keys, would give some lookup a new answer that the
// store does not give. That takes a lookup which a withheld key decides in the store, in one of two ways: that key
// takes precedence over a key of unit and is absent from values, or it answers in place of a key that unit deletes.
func (s *selection) findDependency(unit *keyGroup) (found dependency, isDependent bool) {
	if s.isStrict {
		found.withheldKey, _, isDependent = s.withheld.groupIDs.Min()
		return found, isDependent
	} else if s.matching == MatchExact || !s.isWithholding() {
		return found, false
	}
	getWithheld := func(key string) (storedValue, bool) {
		found.withheldKey = key // The search ends at the first key that is accepted.
		withheld, isWithheld := s.withheld.getValue(key)
		_, isReplaced := unit.Get(key)
		return withheld, isWithheld && !isReplaced
	}
	isExposed := func(wideKey string) bool {
		_, isWithheld := getWithheld(wideKey)
		return isWithheld
	}
	unit.Scan(func(key string, stored storedValue) bool {
		if served, isServed := s.values.Get(key); stored == (storedValue{served, isServed}) {
			return true
		}
		isHidden := func(narrowKey string) bool {
			withheld, isWithheld := getWithheld(narrowKey)
			return isWithheld && withheld.Exists && withheld != stored && !s.hasKey(narrowKey)
		}
		found.key, isDependent = key, slices.ContainsFunc(s.withheld.indexes, func(index *keyIndex) bool {
			return index.hasNarrowerKey(key, isHidden) || index.hasPrecedingKey(key, stored, isHidden) ||
				!stored.Exists && (index.hasWiderKey(key, isExposed) || index.hasFollowingKey(key, isExposed))
		})
		return !isDependent
	})
	return found, isDependent
}

// indexKeys adds keys to the indexes, each of which stays over twice the size of the next. So there are few, and a
// small transaction does not build a large index again. It starts anew once most indexed keys have been released.
func (s *selection) indexKeys(keys []string) {
	indexes, indexedCount := s.withheld.indexes, 0
	for _, index := range indexes {
		indexedCount += len(index.keys)
	}
	if indexedCount > 2*s.withheld.groupIDs.Len() || len(indexes) > 0 && indexes[0].matching != s.matching {
		indexes, keys = nil, s.withheld.groupIDs.Keys()
	}
	for len(indexes) > 0 && len(indexes[len(indexes)-1].keys) <= 2*len(keys) {
		indexes, keys = indexes[:len(indexes)-1], slices.Concat(indexes[len(indexes)-1].keys, keys)
	}
	slices.Sort(keys)
	index := &keyIndex{matching: s.matching}
	for _, key := range slices.Compact(keys) {
		if stored, isWithheld := s.withheld.getValue(key); isWithheld {
			index.keys = append(index.keys, key)
			if s.matching == MatchOverlapping && stored.Exists && !s.hasKey(key) {
				index.absentItems = append(index.absentItems, Item{key, stored.Value})
			}
		}
	}
	if s.withheld.indexes = indexes; len(index.keys) > 0 {
		s.withheld.indexes = append(slices.Clip(indexes), index) // Other selections share the array.
	}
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

// takeGroups removes the groups, and returns them as transactions that can be applied again.
func (s *selection) takeGroups() (journal []transaction) {
	for _, group := range s.withheld.listGroups() {
		journal = append(journal, transaction{changes: listChanges(group.keyGroup)})
	}
	s.withheld, s.version = withheldSet{}, s.version+1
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

// withholdEntry moves item from values into a group of its own, unless a later change of its key is withheld already.
func (s *selection) withholdEntry(item Item) {
	s.values.Delete(item.Key)
	stored, isWithheld := s.withheld.getValue(item.Key)
	if !isWithheld {
		stored = storedValue{item.Value, true}
	}
	group := &keyGroup{}
	group.Set(item.Key, stored)
	s.withholdUnit(group)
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
	if !s.isWithholding() {
		return nil
	}
	withheld := &withheldKeys{}
	var keyCount int
	var faults []fault
	for _, group := range s.withheld.listGroups() {
		withheld.groups, keyCount = append(withheld.groups, group.Copy()), keyCount+group.Len()
		faults = slices.AppendSeq(faults, s.listFaults(group.keyGroup))
	}
	withheld.cause = &faultError{prefix, sortFaults(faults)}
	withheld.summary = fmt.Sprintf("it withholds the changes to %s", plural.FormatCount(keyCount, "key"))
	if s.matching.isDeclarable() {
		withheld.summary += " (" + lookupAdvice + ")"
	}
	return withheld
}

// withheldKeys describes how a selected state differs from the stored one.
type withheldKeys struct {
	groups  []*keyGroup
	summary string
	cause   *faultError
}
