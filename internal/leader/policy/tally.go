package policy

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/txn"
)

// CarryShares returns rules whose percentages measure a transaction together with the earlier parts in
// *counts. Check adds the transaction to *counts. So a check of any size needs only the memory of one part.
func (rules Rules) CarryShares(counts *[]txn.ShareCount) Rules {
	return rules.copyRules(func(rule *Rule) { rule.carriedShares = counts })
}

// carryCount adds the entries of counts for the guard on guardPrefix and kind to c, and replaces them by the sum.
func (c *changeCount) carryCount(
	counts *[]txn.ShareCount, guardPrefix []byte, kind string, ownership *versions.Ownership,
) {
	*counts = slices.DeleteFunc(*counts, func(count txn.ShareCount) bool {
		if count.Kind != kind || !bytes.Equal(count.Guard, guardPrefix) {
			return false
		}
		c.ruleSets, c.temporary = c.ruleSets+count.RuleSets, c.temporary+count.Temporary
		if count.Own > 0 {
			c.addOwnKeys(ownership.FindRuleSet(count.RuleSet), count.Own)
		}
		return true
	})
	if c.ruleSets+c.temporary > 0 {
		*counts = append(*counts,
			txn.ShareCount{Guard: guardPrefix, Kind: kind, RuleSets: c.ruleSets, Temporary: c.temporary})
	}
	for set, keyCount := range c.byRuleSet {
		*counts = append(*counts,
			txn.ShareCount{Guard: guardPrefix, Kind: kind, RuleSet: bytes.Clone(set.Prefix), Own: keyCount})
	}
}
