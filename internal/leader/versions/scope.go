package versions

import (
	"maps"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// ownerIndexes holds, by prefix, the earlier publications whose expiring keys were
// live at the last one. The last one is the ModIndex of the record.
const ownerIndexes system.Table[[]uint64] = "version-owners/"

// Scope tells which of the keys under a prefix belong to its rule set.
type Scope struct {
	// NestedPrefixes holds the outermost marked prefixes below it, in order.
	NestedPrefixes []string
	// OwnerIndexes holds the publications that wrote its expiring keys, in order.
	OwnerIndexes []uint64
	// MarkIndex is the index of the last publication or mark, or 0 if it is not marked.
	MarkIndex uint64
}

// LoadScope returns the Scope of prefix.
func LoadScope(state kv.Reader, prefix []byte) (scope Scope, err error) {
	for item := range state.Scan(kv.System, kv.PrefixRange(Marks.Key(string(prefix)))) {
		marked := string(item.Key[len(Marks):])
		if marked == string(prefix) {
			scope.MarkIndex = item.ModIndex
		} else if _, isNested := scope.FindNestedPrefix(marked); !isNested {
			scope.NestedPrefixes = append(scope.NestedPrefixes, marked)
		}
	}
	lastOwnerIndex := scope.MarkIndex
	if item, found := state.GetItem(kv.System, ownerIndexes.Key(string(prefix))); found {
		scope.OwnerIndexes, err = ownerIndexes.Decode(item)
		lastOwnerIndex = item.ModIndex
	}
	if lastOwnerIndex != 0 {
		scope.OwnerIndexes = append(scope.OwnerIndexes, lastOwnerIndex)
	}
	return scope, err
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

// FindOwner returns the owner of a key that was last put at modIndex.
func (s *Scope) FindOwner(key string, modIndex uint64, isExpiring bool) Owner {
	if _, isNested := s.FindNestedPrefix(key); isNested {
		return OwnerNestedRuleSet
	}
	if isExpiring && !s.isOwnerIndex(modIndex) {
		return OwnerOtherWriter
	}
	return OwnerRuleSet
}

func (s *Scope) isOwnerIndex(index uint64) bool {
	_, found := slices.BinarySearch(s.OwnerIndexes, index)
	return found
}

// BuildOwnerOp returns the operation that makes its transaction the last
// publication of prefix, whose Scope in state is s.
func (s *Scope) BuildOwnerOp(state kv.Reader, prefix []byte) kv.Op {
	liveIndexes := map[uint64]bool{}
	for item := range state.Scan(kv.User, kv.PrefixRange(prefix)) {
		if item.ExpiresAt != 0 && s.isOwnerIndex(item.ModIndex) {
			liveIndexes[item.ModIndex] = true
		}
	}
	return ownerIndexes.Put(string(prefix), slices.Sorted(maps.Keys(liveIndexes)))
}
