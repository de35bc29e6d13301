package input

import (
	"fmt"
	"strings"
)

// mapRule is one line of a HAProxy map.
type mapRule struct {
	key, value string
	line       int
}

// isRenderedBefore reports whether a rendered map lists r before other: the longest key first, then in key order.
func (r mapRule) isRenderedBefore(other mapRule) bool {
	return len(r.key) > len(other.key) || len(r.key) == len(other.key) && r.key < other.key
}

// renderedTail holds, of the rules so far, the one that is rendered last, and the last with another value
// than that. Whatever a new rule's value is, one of the two is the last rule with a different value.
type renderedTail struct{ last, lastOther mapRule }

func (t *renderedTail) addRule(rule mapRule) {
	switch {
	case t.last.line == 0 || t.last.isRenderedBefore(rule):
		if rule.value != t.last.value {
			t.lastOther = t.last
		}
		t.last = rule
	case rule.value != t.last.value && (t.lastOther.line == 0 || t.lastOther.isRenderedBefore(rule)):
		t.lastOther = rule
	}
}

// findOvertaken returns an earlier rule with another value that is rendered after rule, or has its key.
func (t *renderedTail) findOvertaken(rule mapRule) (earlier mapRule, found bool) {
	if earlier = t.last; earlier.value == rule.value {
		earlier = t.lastOther
	}
	return earlier, earlier.line != 0 && !earlier.isRenderedBefore(rule)
}

// ruleOrder refuses a map whose answers depend on the order of its lines, which stored keys do not have.
//
// With most match types HAProxy takes the first line that matches, and a rendered map starts with the longest
// key. So "bot deny" before "Google allow" denies Googlebot under map_sub, and its rendered form allows it.
// The answers are the same if and only if no two rules that one subject can match, and that have different
// values, change their order. Which rules one subject can match depends on the match type:
//
//	str, beg, ip    The order does not matter: HAProxy looks these up in a tree.
//	end             Two keys of which one ends the other.
//	int             A range and any other key.
//	the others      Any two keys.
//	unknown         Any two keys, unless both are networks: those are taken for keys of map_ip.
//
// Host names and paths are no exception. With "/admin deny" before "/public allow", map_dir denies /public/admin.
type ruleOrder struct {
	// all covers every rule, and orderedRules those for which isOrderIrrelevant is false.
	all, orderedRules renderedTail
	// rulesByKey and hasKeySize serve only map_end. The second is indexed by the size of a key, and spares
	// addSuffixRule most lookups.
	rulesByKey map[string]mapRule
	hasKeySize [maxHAProxyLineSize]bool
}

func (o *ruleOrder) addRule(rule mapRule, matchType MatchType) error {
	var earlier mapRule
	var isConflict bool
	switch {
	case matchType == exactMatch || matchType == prefixMatch || matchType == addressMatch:
		return nil
	case matchType == suffixMatch:
		earlier, isConflict = o.addSuffixRule(rule)
	case isOrderIrrelevant(rule.key, matchType):
		earlier, isConflict = o.orderedRules.findOvertaken(rule)
	default:
		earlier, isConflict = o.all.findOvertaken(rule)
		o.orderedRules.addRule(rule)
	}
	o.all.addRule(rule)
	if !isConflict {
		return nil
	}
	return describeReordering(rule, earlier, matchType)
}

// isOrderIrrelevant reports whether key may change its order with any other key for which that holds.
func isOrderIrrelevant(key string, matchType MatchType) bool {
	isOneInteger := strings.Trim(key, "0123456789") == "" && (key[0] != '0' || key == "0")
	return matchType == integerMatch && isOneInteger || matchType == "" && isHAProxyNetwork(key)
}

// addSuffixRule records rule, and returns an earlier one with another value whose key ends that of rule.
func (o *ruleOrder) addSuffixRule(rule mapRule) (earlier mapRule, found bool) {
	if first, isRepeated := o.rulesByKey[rule.key]; isRepeated {
		return first, first.value != rule.value
	} else if o.rulesByKey == nil {
		o.rulesByKey = map[string]mapRule{}
	}
	o.rulesByKey[rule.key], o.hasKeySize[len(rule.key)] = rule, true
	for size := 1; size < len(rule.key); size++ {
		if !o.hasKeySize[size] {
			continue
		}
		if earlier, found = o.rulesByKey[rule.key[len(rule.key)-size:]]; found && earlier.value != rule.value {
			return earlier, true
		}
	}
	return mapRule{}, false
}

func describeReordering(rule, earlier mapRule, matchType MatchType) error {
	if rule.key == earlier.key {
		return fmt.Errorf("duplicate key %.200q, first on line %d, has two values; remove one", rule.key, earlier.line)
	}
	reordering := fmt.Sprintf("%.200q comes after %.200q of line %d, but a rendered map lists it first",
		rule.key, earlier.key, earlier.line)
	if matchType == "" {
		return fmt.Errorf("%s, which changes the answer if a subject can match both; pass --haproxy-match "+
			"with the map's match type: str for map and map_str, beg for map_beg, and so on", reordering)
	}
	return fmt.Errorf("%s, which changes the answer of map_%s for a subject that matches both; "+
		"move it above that line if it is to win", reordering, matchType)
}
