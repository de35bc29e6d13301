package versions

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
)

// ownerIndexes holds, by prefix, the earlier publications whose expiring keys were
// live at the last one. The last one is the ModIndex of the record.
const ownerIndexes system.Table[[]uint64] = "version-owners/"

// restoredDeadlines holds, by prefix, Scope.RestoredDeadlines as varints of their differences.
const restoredDeadlines system.Table[[]byte] = "version-restored/"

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
		if scope.OwnerIndexes, err = ownerIndexes.Decode(item); err != nil {
			return scope, err
		}
		lastOwnerIndex = item.ModIndex
	}
	if lastOwnerIndex != 0 {
		scope.OwnerIndexes = append(scope.OwnerIndexes, lastOwnerIndex)
	}
	scope.RestoredDeadlines, err = loadRestoredDeadlines(state, prefix)
	return scope, err
}

func loadRestoredDeadlines(state kv.Reader, prefix []byte) (deadlines []int64, err error) {
	encoded, _, err := restoredDeadlines.Get(state, string(prefix))
	var deadline int64
	for reader := wire.NewReader(encoded); err == nil && reader.Len() > 0; err = reader.Err() {
		deadline += int64(reader.Uvarint())
		deadlines = append(deadlines, deadline)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the restored deadlines of prefix %q: %w", prefix, err)
	}
	return deadlines, nil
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

// Owners collects what a publication must record of the expiring keys under its prefix.
type Owners struct {
	scope       *Scope
	liveIndexes map[uint64]bool
	deadlines   map[int64]bool
}

// NewOwners returns an Owners to which every stored item under the prefix of s must be added.
func (s *Scope) NewOwners() *Owners {
	return &Owners{scope: s, liveIndexes: map[uint64]bool{}, deadlines: map[int64]bool{}}
}

// AddItem takes a stored item.
func (o *Owners) AddItem(item *kv.Item) {
	if item.ExpiresAt == 0 || !o.scope.isOwnerIndex(item.ModIndex) {
		return
	}
	o.liveIndexes[item.ModIndex] = true
	if o.scope.IsTemporary(item.ModIndex, item.ExpiresAt) {
		o.deadlines[item.ExpiresAt] = true
	}
}

// BuildOps returns the operations that make their transaction the last publication of
// prefix. That transaction also has otherWriterOps, whose keys keep their owner.
func (o *Owners) BuildOps(prefix []byte, otherWriterOps []kv.Op) []kv.Op {
	for i := range otherWriterOps {
		o.deadlines[otherWriterOps[i].ExpiresAt] = true
	}
	ops := []kv.Op{ownerIndexes.Put(string(prefix), slices.Sorted(maps.Keys(o.liveIndexes)))}
	if len(o.deadlines)+len(o.scope.RestoredDeadlines) == 0 {
		return ops
	}
	var encoded []byte
	var previous int64
	for _, deadline := range slices.Sorted(maps.Keys(o.deadlines)) {
		encoded, previous = wire.AppendUvarints(encoded, uint64(deadline-previous)), deadline
	}
	return append(ops, restoredDeadlines.Put(string(prefix), encoded))
}

// IsPublication reports whether writes is a publication of prefix.
func IsPublication(writes *writeset.Set, prefix []byte) bool {
	return writes.ContainsKey(kv.System, ownerIndexes.Key(string(prefix)))
}
