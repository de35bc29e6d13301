package render

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/store/match"
)

// maxComparisonCount bounds the pairs of keys that one transaction compares with one withheld group, to about 0.1 s.
// A transaction with more pairs counts as dependent on that group.
const maxComparisonCount = 1 << 22

// KeyMatching says which lookups a key of the file can answer.
type KeyMatching int

const (
	// MatchSubstring covers lookups by prefix, suffix and substring. It is the safe choice if the kind is unknown.
	MatchSubstring KeyMatching = iota
	// MatchExact is for a file whose keys match only themselves.
	MatchExact
	// MatchNetwork is for a file of addresses and networks.
	MatchNetwork
)

// coversKey reports whether a lookup that matches narrowKey gets the value of wideKey if narrowKey is absent.
func (k KeyMatching) coversKey(wideKey, narrowKey string) bool {
	if wideKey == narrowKey || wideKey == "" || k == MatchExact {
		return false
	} else if k == MatchSubstring {
		return strings.Contains(narrowKey, wideKey)
	}
	wide, isWideValid := match.ParseNetworkName(wideKey)
	narrow, isNarrowValid := match.ParseNetworkName(narrowKey)
	return isWideValid && isNarrowValid && wide.Bits() <= narrow.Bits() && wide.Contains(narrow.Addr())
}

// storedValue is the state of a key in the store.
type storedValue struct {
	Value  string
	Exists bool
}

// keyGroup holds the stored values of keys that must reach the proxy together.
type keyGroup = btree.Map[string, storedValue]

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
	groups   []*keyGroup
	// faults holds the entries that the proxy is known not to load.
	faults map[Item]fault
	// version changes with values and groups.
	version uint64
}

// clone takes time only for the number of groups, because the trees are copied on write. It shares faults.
func (s *selection) clone() *selection {
	cloned := *s
	cloned.values, cloned.groups = *s.values.Copy(), make([]*keyGroup, len(s.groups))
	for i, group := range s.groups {
		cloned.groups[i] = group.Copy()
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
	// The keys of an expiry have only their deadline in common, so one that is withheld does not keep the others.
	unitSize, author := len(txn.changes), txn.author
	if author == sequencer.ExpiryAuthor && len(s.groups) > 0 {
		unitSize = 1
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
	s.groups = slices.DeleteFunc(s.groups, func(group *keyGroup) bool {
		if !sharesKey(unit, group) || s.hasFault(group, unit) {
			return false
		}
		*unit, isAnyTaken = *overlayGroup(group, unit), true
		return true
	})
	return isAnyTaken
}

// applyUnit either applies all of unit to values, or withholds all of it.
func (s *selection) applyUnit(unit *keyGroup) (changes []keyChange) {
	groupCount, withheld := len(s.groups), unit
	dependsOnGroup := func(group *keyGroup) bool { return s.dependsOn(unit, group) }
	hasFault := s.hasFault(unit, &keyGroup{})
	if hasFault || slices.ContainsFunc(s.groups, dependsOnGroup) {
		s.groups = slices.DeleteFunc(s.groups, func(group *keyGroup) bool {
			isMerged := sharesKey(unit, group) || !hasFault && dependsOnGroup(group)
			if isMerged {
				withheld = overlayGroup(group, withheld)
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
func (s *selection) dependsOn(unit, group *keyGroup) (isDependent bool) {
	if s.isStrict || s.matching == MatchExact {
		return s.isStrict
	} else if unit.Len()*group.Len() > maxComparisonCount {
		return true
	}
	group.Scan(func(withheldKey string, withheld storedValue) bool {
		unit.Scan(func(key string, stored storedValue) bool {
			hidesNarrowerKey := withheld.Exists && withheld != stored && s.matching.coversKey(key, withheldKey) &&
				!s.hasKey(withheldKey)
			exposesWiderKey := !stored.Exists && s.matching.coversKey(withheldKey, key) && s.hasKey(key)
			if hidesNarrowerKey || exposesWiderKey {
				_, isReplaced := unit.Get(withheldKey)
				isDependent = !isReplaced
			}
			return !isDependent
		})
		return !isDependent
	})
	return isDependent
}

// hasFault reports whether group has a fault at a key that replacements lacks.
func (s *selection) hasFault(group, replacements *keyGroup) (found bool) {
	group.Scan(func(key string, stored storedValue) bool {
		if _, isFault := s.faults[Item{key, stored.Value}]; isFault && stored.Exists {
			_, isReplaced := replacements.Get(key)
			found = !isReplaced
		}
		return !found && len(s.faults) > 0
	})
	return found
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
		journal = append(journal, transaction{changes: listChanges(group)})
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
	s.groups, s.version = append(s.groups, group), s.version+1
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
		changes := listChanges(group)
		withheld.groups, keyCount = append(withheld.groups, changes), keyCount+len(changes)
		for _, change := range changes {
			if found, isFault := s.faults[Item{change.key, change.Value}]; isFault && change.Exists {
				faults = append(faults, found)
			}
		}
	}
	withheld.cause = &faultError{prefix, sortFaults(faults)}
	withheld.summary = fmt.Sprintf("it withholds the changes to %s", plural.FormatCount(keyCount, "key"))
	return withheld
}

// withheldKeys describes how a selected state differs from the stored one.
type withheldKeys struct {
	groups  [][]storedChange
	summary string
	cause   *faultError
}
