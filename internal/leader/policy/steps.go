package policy

import (
	"github.com/hulvane/epilog/internal/model/kv"
)

// measure names the keys against which a guard measures a change.
type measure struct {
	guardPrefix string
	// ruleSetPrefix is set for the keys of one rule set.
	ruleSetPrefix          string
	isOneSet, hasTemporary bool
}

// lowerBound says that isCounted selects at least keyCount of keys.
type lowerBound struct {
	keys      kv.Range
	isCounted func(*kv.Item) bool
	keyCount  int
}

// StepCounts lets the consecutive steps of one request share the scans of their percentages.
type StepCounts struct {
	// opCount is that of the remaining steps. A scan counts that many more keys than it needs.
	opCount     int
	lowerBounds map[measure]*lowerBound
}

// ShareCounts returns rules for checking the steps of a request of opCount operations, in order.
func (rules Rules) ShareCounts(opCount int) (Rules, *StepCounts) {
	counts := &StepCounts{opCount: opCount, lowerBounds: map[measure]*lowerBound{}}
	return rules.copyRules(func(rule *Rule) { rule.stepCounts = counts }), counts
}

// FinishStep allows for the keys of before that ops, which are puts and deletes, may take out of a measure.
func (s *StepCounts) FinishStep(before kv.Reader, ops []kv.Op) {
	s.opCount -= len(ops)
	for i := range ops {
		if len(s.lowerBounds) == 0 || ops[i].Kind == kv.Put && ops[i].ExpiresAt == 0 {
			continue
		}
		item, found := before.GetItem(kv.User, ops[i].Key)
		for _, bound := range s.lowerBounds {
			if found && bound.keys.Contains(item.Key) && bound.isCounted(&item) {
				bound.keyCount--
			}
		}
	}
}

// measureShare reports whether count is over maxPercent of the keys that isCounted selects, if there are
// any. It stops counting keys soon after count is within the limit, so a small change scans little. s may be nil.
func (s *StepCounts) measureShare(
	cache *countedKeyCache, name measure, state kv.Reader, keys kv.Range, isCounted func(*kv.Item) bool,
	count, maxPercent int,
) (keyCount int, isOver bool) {
	isWithinLimit, spareCount := func(keyCount int) bool { return count*100 <= maxPercent*keyCount }, 0
	if count == 0 {
		return 0, false
	}
	if s != nil {
		if bound := s.lowerBounds[name]; bound != nil && isWithinLimit(bound.keyCount) {
			return bound.keyCount, false
		}
		spareCount = s.opCount
		defer func() { s.lowerBounds[name] = &lowerBound{keys, isCounted, keyCount} }()
	}
	keyCount = cache.countKeys(name, state, keys, isCounted, isWithinLimit, spareCount)
	return keyCount, keyCount > 0 && !isWithinLimit(keyCount)
}
