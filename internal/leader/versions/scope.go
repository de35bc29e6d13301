package versions

import (
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Scope tells which of the keys under a prefix belong to its rule set.
type Scope struct {
	// NestedPrefixes holds the outermost marked prefixes below it, in order.
	NestedPrefixes []string
	// OwnerIndexes holds the publications that wrote its expiring keys, in order.
	OwnerIndexes []uint64
	// RestoredDeadlines holds, in order, the ExpiresAt of other writers' keys that a rollback
	// has put back. They share its index with its own keys, but not their nanosecond deadline.
	RestoredDeadlines []int64
	// MarkIndex is the index of the last publication or mark, or 0 if it is not marked.
	MarkIndex uint64
}

// LoadScope returns the Scope of prefix.
func LoadScope(state kv.Reader, prefix []byte) (Scope, error) {
	scope, err := loadOwners(state, prefix)
	for item := range state.Scan(kv.System, kv.PrefixRange(Marks.Key(string(prefix)))) {
		marked := string(item.Key[len(Marks):])
		if _, isNested := scope.FindNestedPrefix(marked); !isNested && len(marked) > len(prefix) {
			scope.NestedPrefixes = append(scope.NestedPrefixes, marked)
		}
	}
	return scope, err
}

// loadOwners is LoadScope without NestedPrefixes, so its cost does not grow with them.
func loadOwners(state kv.Reader, prefix []byte) (scope Scope, err error) {
	if mark, found := state.GetItem(kv.System, Marks.Key(string(prefix))); found {
		scope.MarkIndex = mark.ModIndex
	}
	lastOwnerIndex := scope.MarkIndex
	if item, found := state.GetItem(kv.System, ownerIndexes.Key(string(prefix))); found {
		if scope.OwnerIndexes, err = ownerIndexes.Decode(item); err != nil {
			return scope, err
		}
		lastOwnerIndex = item.ModIndex
	} else if err := scope.inheritOwners(state, prefix); err != nil {
		return scope, err
	}
	if lastOwnerIndex != 0 {
		scope.OwnerIndexes = append(scope.OwnerIndexes, lastOwnerIndex)
	}
	encoded, found, err := restoredDeadlines.Get(state, string(prefix))
	if err == nil && found {
		scope.RestoredDeadlines, err = decodeDeadlines(encoded)
	}
	return scope, err
}

// inheritOwners gives a prefix that has had no publication the expiring keys that the enclosing rule set
// wrote before the prefix was marked. It takes over the permanent keys in the same way.
func (s *Scope) inheritOwners(state kv.Reader, prefix []byte) error {
	if len(prefix) == 0 {
		return nil
	}
	outerPrefix, found := findInnermostMark(state, prefix[:len(prefix)-1])
	if !found {
		return nil
	}
	outer, err := loadOwners(state, outerPrefix)
	s.RestoredDeadlines = outer.RestoredDeadlines
	s.OwnerIndexes = slices.DeleteFunc(outer.OwnerIndexes, func(index uint64) bool {
		return s.MarkIndex != 0 && index >= s.MarkIndex
	})
	return err
}

// Extend returns a Scope that also classifies the keys of earlier states. Its
// arguments are the result of LoadRetiredOwners.
func (s *Scope) Extend(retiredIndexes []uint64, retiredDeadlines []int64) *Scope {
	extended := *s
	extended.OwnerIndexes = slices.Concat(s.OwnerIndexes, retiredIndexes)
	extended.RestoredDeadlines = slices.Concat(s.RestoredDeadlines, retiredDeadlines)
	slices.Sort(extended.OwnerIndexes)
	slices.Sort(extended.RestoredDeadlines)
	return &extended
}

// FindNestedPrefix returns the prefix of the nested rule set that holds key.
func (s *Scope) FindNestedPrefix(key string) (string, bool) {
	index, isEqual := slices.BinarySearch(s.NestedPrefixes, key)
	if !isEqual {
		index--
	}
	if index < 0 || !strings.HasPrefix(key, s.NestedPrefixes[index]) {
		return "", false
	}
	return s.NestedPrefixes[index], true
}

// Owner says whose a key under a rule set's prefix is.
type Owner uint8

// The owners. A permanent key belongs to the rule set, whoever wrote it.
const (
	OwnerRuleSet Owner = iota
	OwnerNestedRuleSet
	OwnerOtherWriter
)

// FindOwner returns the owner of a key that was last put at modIndex. expiresAt is that of kv.Item.
func (s *Scope) FindOwner(key string, modIndex uint64, expiresAt int64) Owner {
	if _, isNested := s.FindNestedPrefix(key); isNested {
		return OwnerNestedRuleSet
	}
	if s.IsTemporary(modIndex, expiresAt) {
		return OwnerOtherWriter
	}
	return OwnerRuleSet
}

func (s *Scope) findItemOwner(item *kv.Item) Owner {
	return s.FindOwner(string(item.Key), item.ModIndex, item.ExpiresAt)
}

// IsTemporary reports whether a key expires and was not written as part of the rule set.
func (s *Scope) IsTemporary(modIndex uint64, expiresAt int64) bool {
	if expiresAt == 0 {
		return false
	}
	_, isRestored := slices.BinarySearch(s.RestoredDeadlines, expiresAt)
	return isRestored || !s.isOwnerIndex(modIndex)
}

func (s *Scope) isOwnerIndex(index uint64) bool {
	_, found := slices.BinarySearch(s.OwnerIndexes, index)
	return found
}
