package versions

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// RuleSet is one rule set of an Ownership.
type RuleSet struct {
	Prefix []byte
	// outer is the rule set that contains this one.
	outer *RuleSet
	// The scopes are loaded on first use. pastScope classifies the states from firstKnownIndex on.
	scope, pastScope *Scope
	firstKnownIndex  uint64
	// The indexes of its first mark and first publication are 0 until loadOrigin loads them,
	// and math.MaxUint64 if it has had none.
	firstMarkIndex, firstPublicationIndex uint64
}

// Ownership tells the owner of each key under a prefix, also within nested rule sets.
// Check Err after the last call.
type Ownership struct {
	// Root has the keys that no marked prefix below the prefix holds.
	Root   *RuleSet
	nested []*RuleSet
	state  kv.Reader
	err    error
}

// LoadOwnership returns the Ownership of a publication of prefix, which need not be marked.
func LoadOwnership(state kv.Reader, prefix []byte) *Ownership {
	o := &Ownership{Root: &RuleSet{Prefix: prefix}, state: state}
	for item := range state.Scan(kv.System, kv.PrefixRange(Marks.Key(string(prefix)))) {
		if marked := item.Key[len(Marks):]; len(marked) > len(prefix) {
			o.nested = append(o.nested, &RuleSet{Prefix: marked, outer: o.FindRuleSet(marked)})
		}
	}
	return o
}

// LoadStoredOwnership is LoadOwnership, except that Root is the innermost marked prefix that covers prefix, if any.
func LoadStoredOwnership(state kv.Reader, prefix []byte) *Ownership {
	o := LoadOwnership(state, prefix)
	if marked, found := findInnermostMark(state, prefix); found {
		o.Root.Prefix = marked
	}
	return o
}

// findInnermostMark returns the longest marked prefix of prefix, which may be prefix itself.
func findInnermostMark(state kv.Reader, prefix []byte) (innermost []byte, isCovered bool) {
	for candidates := (kv.Range{Start: Marks.Key(""), End: kv.KeyRange(Marks.Key(string(prefix))).End}); ; {
		var marked []byte
		found := false
		for item := range state.Scan(kv.System, candidates) {
			marked, found = item.Key[len(Marks):], true
			break
		}
		if !found {
			return innermost, isCovered
		}
		if bytes.HasPrefix(prefix, marked) {
			innermost, isCovered = marked, true
		}
		// Any further prefix of prefix is longer than what marked shares with it.
		length := len(kv.FindCommonPrefix(prefix, marked)) + 1
		if length > len(prefix) {
			return innermost, isCovered
		}
		candidates.Start = Marks.Key(string(prefix[:length]))
	}
}

// Err returns the first failure to decode a record.
func (o *Ownership) Err() error { return o.err }

// FindRuleSet returns the innermost rule set that covers key.
func (o *Ownership) FindRuleSet(key []byte) *RuleSet {
	index, isEqual := slices.BinarySearchFunc(o.nested, key, func(set *RuleSet, key []byte) int {
		return bytes.Compare(set.Prefix, key)
	})
	if !isEqual {
		index--
	}
	if index < 0 {
		return o.Root
	}
	set := o.nested[index]
	for set != o.Root && !bytes.HasPrefix(key, set.Prefix) {
		set = set.outer
	}
	return set
}

// GetScope returns the Scope of set.
func (o *Ownership) GetScope(set *RuleSet) *Scope {
	if set.scope == nil {
		scope, err := LoadScope(o.state, set.Prefix)
		set.scope, o.err = &scope, cmp.Or(o.err, err)
	}
	return set.scope
}

// IsTemporary reports whether a stored item expires, and the rule set that covers it did not write it.
func (o *Ownership) IsTemporary(item *kv.Item) bool {
	return item.ExpiresAt != 0 && o.GetScope(o.FindRuleSet(item.Key)).IsTemporary(item.ModIndex, item.ExpiresAt)
}

// findPastRuleSet returns the innermost rule set that has recorded the owner of an item that was stored at index:
// it was marked when item was written, or its first publication inherited item.
func (o *Ownership) findPastRuleSet(item *kv.Item, index uint64) *RuleSet {
	innermost := o.FindRuleSet(item.Key)
	for set := innermost; set != nil; set = set.outer {
		if set.firstMarkIndex == 0 {
			o.loadOrigin(set)
		}
		if set.firstMarkIndex <= item.ModIndex || set.firstPublicationIndex <= index+1 {
			return set
		}
	}
	return innermost
}

// loadOrigin sets the first indexes of set, and its outer if that lies outside the Ownership.
func (o *Ownership) loadOrigin(set *RuleSet) {
	getCreateIndex := func(key []byte) uint64 {
		if record, found := o.state.GetItem(kv.System, key); found {
			return record.CreateIndex
		}
		return math.MaxUint64
	}
	set.firstMarkIndex = getCreateIndex(Marks.Key(string(set.Prefix)))
	set.firstPublicationIndex = getCreateIndex(ownerIndexes.Key(string(set.Prefix)))
	if set.outer == nil && len(set.Prefix) > 0 {
		if prefix, found := findInnermostMark(o.state, set.Prefix[:len(set.Prefix)-1]); found {
			set.outer = &RuleSet{Prefix: prefix}
		}
	}
}

// WasTemporary is IsTemporary for an item that was stored at index. It fails if that is no longer known.
func (o *Ownership) WasTemporary(item *kv.Item, index uint64) (bool, error) {
	if item.ExpiresAt == 0 {
		return false, nil
	}
	set := o.findPastRuleSet(item, index)
	if set.pastScope == nil {
		kept, listErr := List(o.state, set.Prefix)
		indexes, deadlines, retiredErr := LoadRetiredOwners(o.state, set.Prefix, kept)
		firstKnownIndex, indexErr := findFirstKnownIndex(o.state, set.Prefix)
		set.pastScope, set.firstKnownIndex = o.GetScope(set).Extend(indexes, deadlines), firstKnownIndex
		o.err = cmp.Or(o.err, listErr, retiredErr, indexErr)
	}
	if index < set.firstKnownIndex {
		return false, errcode.New(errcode.NotFound, "the owner of the expiring key %.200q at index %d is no longer "+
			"known, because prefix %q has had over %d applied versions since; roll back to index %d or later, or "+
			"apply the output of `epilog export --index %d`",
			item.Key, index, set.Prefix, maxAppliedCount, set.firstKnownIndex, index)
	}
	return set.pastScope.IsTemporary(item.ModIndex, item.ExpiresAt), o.err
}
