package dataset

import (
	"slices"
	"strings"
	"testing"
)

func TestScopePrefixesCoverExactlyTheScope(t *testing.T) {
	for _, keyCount := range []uint64{1000, 42_500, 54_321} {
		data := Dataset{Seed: 1, KeyCount: keyCount, MeanItemSize: 750}
		ids := []KeyID{NewRuleSetKeyID(ScopedRuleSet, 11), NewRuleSetKeyID(1, 0), NewRuleSetKeyID(LargeRuleSet, 0)}
		for row := range keyCount {
			ids = append(ids, NewKeyID(row, Class(row%3)))
		}
		prefixes := data.ListScopePrefixes()
		for _, id := range ids {
			key := string(data.AppendKey(nil, id))
			isCovered := slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(key, p) })
			if isCovered != data.IsInScope(id) {
				t.Fatalf("IsInScope(%s) = %t, but the prefixes are %v", key, !isCovered, prefixes)
			}
		}
	}
}
