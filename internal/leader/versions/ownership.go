package versions

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// RuleSet is one rule set of an Ownership.
type RuleSet struct {
	Prefix []byte
	// Outer is the rule set that contains this one, or nil for the Root.
	Outer *RuleSet
}

// Ownership tells to which rule set each key under a prefix belongs.
type Ownership struct {
	// Root has the keys that no marked prefix below the prefix holds.
	Root *RuleSet
	// nested is in order.
	nested []*RuleSet
}

// NewOwnership returns the Ownership of prefix for the marked prefixes below it, which must be in order.
func NewOwnership(prefix []byte, nestedPrefixes [][]byte) *Ownership {
	o := &Ownership{Root: &RuleSet{Prefix: prefix}}
	for _, nested := range nestedPrefixes {
		o.nested = append(o.nested, &RuleSet{Prefix: nested, Outer: o.FindRuleSet(nested)})
	}
	return o
}

// LoadOwnership returns the Ownership of a publication of prefix, which need not be marked.
func LoadOwnership(state kv.Reader, prefix []byte) *Ownership {
	var nestedPrefixes [][]byte
	for mark := range scanNested(state, Marks, prefix) {
		nestedPrefixes = append(nestedPrefixes, mark.Key[len(Marks):])
	}
	return NewOwnership(prefix, nestedPrefixes)
}

// LoadStoredOwnership is LoadOwnership, except that Root is the innermost marked prefix that covers prefix, if any.
func LoadStoredOwnership(state kv.Reader, prefix []byte) *Ownership {
	o := LoadOwnership(state, prefix)
	if marked, found := FindInnermostMark(state, prefix); found {
		o.Root.Prefix = marked
	}
	return o
}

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
		set = set.Outer
	}
	return set
}

// ListNested returns the rule sets below the Root, in order. The caller must not modify the list.
func (o *Ownership) ListNested() []*RuleSet { return o.nested }

// HasNested reports whether a marked prefix lies below that of o.
func (o *Ownership) HasNested() bool { return len(o.nested) > 0 }

// ListNestedPrefixes returns the outermost marked prefixes below that of o, in order.
func (o *Ownership) ListNestedPrefixes() (prefixes [][]byte) {
	for _, set := range o.nested {
		if set.Outer == o.Root {
			prefixes = append(prefixes, set.Prefix)
		}
	}
	return prefixes
}
