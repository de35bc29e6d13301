package dataset

import (
	"fmt"
	"iter"
)

// The scope is what every scoped follower stores: the first rows, which hold a fiftieth of the bytes, one
// small rule set, so that partial transactions would show, and the prefix of the rollouts.
const (
	// ScopedRuleSet is the only rule set in the scope.
	ScopedRuleSet = 0
	// RolloutPrefix holds the keys of rollouts. It is in the scope.
	RolloutPrefix = "rollout/"
	// PublicationPrefix holds the keys of large publications. It is outside the scope.
	PublicationPrefix = "published/"
)

// CountScopedRows returns the number of rows in the scope. They are the first.
func (d Dataset) CountScopedRows() uint64 {
	const scopePercent = 2
	return d.KeyCount * scopePercent / uint64(namespaces[0].sizePercent)
}

// IsInScope reports whether the key is under one of ListScopePrefixes.
func (d Dataset) IsInScope(id KeyID) bool {
	if id.Class() == RuleSetMember {
		return id.row()/LargeRuleSetKeyCount == ScopedRuleSet
	}
	return id.row() < d.CountScopedRows()
}

// ListScopePrefixes returns disjoint prefixes that cover exactly the scope.
func (d Dataset) ListScopePrefixes() []string {
	prefixes := []string{string(AppendRuleSetPrefix(nil, ScopedRuleSet)), RolloutPrefix}
	// A prefix with digitCount of a row's nine digits covers span rows.
	var row uint64
	for digitCount, span := 1, uint64(1e8); span > 0; digitCount, span = digitCount+1, span/10 {
		for ; row+span <= d.CountScopedRows(); row += span {
			prefixes = append(prefixes, string(appendDigits([]byte(namespaces[0].prefix), row/span, digitCount)))
		}
	}
	return prefixes
}

// GenerateRuleSet yields keyCount keys under prefix, with reference values of 700 bytes that differ for each
// version. Both slices are valid only until the next item.
func (d Dataset) GenerateRuleSet(prefix string, keyCount int, version uint64) iter.Seq2[[]byte, []byte] {
	const valueSize = 700
	d.Incompressible = false // The values travel as text.
	return func(yield func(key, value []byte) bool) {
		var key, value []byte
		for member := range keyCount {
			key = fmt.Appendf(key[:0], "%srule-%07d", prefix, member)
			value = d.AppendValue(value[:0], NewRuleSetKeyID(0, member), version, valueSize)
			if !yield(key, value) {
				return
			}
		}
	}
}
