package input

import (
	"fmt"
	"strings"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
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

// findOvertaken returns an earlier rule with another value that is rendered after rule.
func (t *renderedTail) findOvertaken(rule mapRule) (earlier mapRule, found bool) {
	if earlier = t.last; earlier.value == rule.value {
		earlier = t.lastOther
	}
	return earlier, earlier.line != 0 && rule.isRenderedBefore(earlier)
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
//	unknown         Any two keys, but see isWholeKey.
type ruleOrder struct {
	rulesByKey map[string]mapRule
	// hasKeySize is indexed by the size of a key. It spares findNestedRule most lookups.
	hasKeySize [maxHAProxyLineSize]bool
	// all covers every rule, and fragments those whose key is not whole.
	all, fragments renderedTail
}

func (o *ruleOrder) addRule(p *parser, rule mapRule) (err error) {
	matchType := p.HAProxyMatch
	if matchType == exactMatch || matchType == prefixMatch || matchType == addressMatch {
		return nil
	}
	if first, isRepeated := o.rulesByKey[rule.key]; isRepeated && first.value != rule.value {
		return fmt.Errorf("duplicate key %.200q, first on line %d, has two values; remove one", rule.key, first.line)
	} else if isRepeated {
		return nil
	} else if o.rulesByKey == nil {
		o.rulesByKey = map[string]mapRule{}
	}
	isWhole := isWholeKey(rule.key, matchType)
	rivals := &o.all
	if isWhole {
		rivals = &o.fragments
	}
	earlier, isConflict := rivals.findOvertaken(rule)
	if overtaken, isReordered := o.all.findOvertaken(rule); isReordered && !isConflict && matchType != integerMatch {
		earlier, isConflict = o.findNestedRule(rule, matchType)
		areNetworks := notation.IsNetwork(rule.key) && notation.IsNetwork(overtaken.key)
		if matchType == "" && !isConflict && !areNetworks {
			p.addNotice(rule.line, "%.200q is rendered before %.200q, which matters to map_sub, map_dom, map_dir and "+
				"map_reg if a subject matches both; pass --haproxy-match to check that", rule.key, overtaken.key)
		}
	}
	if isConflict {
		return describeReordering(rule, earlier, matchType)
	}
	o.rulesByKey[rule.key], o.hasKeySize[len(rule.key)] = rule, true
	if o.all.addRule(rule); !isWhole {
		o.fragments.addRule(rule)
	}
	return nil
}

// isWholeKey reports whether a subject that matches key matches no other whole key, unless one contains the other.
//
// If the match type is unknown, that is assumed of host names, paths and networks, so that an ordinary routing
// table needs no flag. It is not assumed of a word or a pattern, which is usually searched for inside a subject.
func isWholeKey(key string, matchType MatchType) bool {
	switch matchType {
	case suffixMatch:
		return true
	case integerMatch:
		return strings.Trim(key, "0123456789") == "" && (key[0] != '0' || key == "0")
	case "":
		isName := key[0] == '/' || strings.Contains(key, ".") || notation.IsNetwork(key)
		isPattern := strings.ContainsAny(key, `[](){}|+\`) || strings.Contains(key, ".*")
		return isName && !isPattern
	}
	return false
}

// findNestedRule returns an earlier rule with another value whose key ends that of rule or, if the match
// type is unknown, starts it.
func (o *ruleOrder) findNestedRule(rule mapRule, matchType MatchType) (earlier mapRule, found bool) {
	if matchType == "" && notation.IsNetwork(rule.key) {
		return mapRule{}, false // 192.0.2.1 starts 192.0.2.10 only as text.
	}
	for size := 1; size < len(rule.key); size++ {
		if !o.hasKeySize[size] {
			continue
		}
		if earlier, found = o.rulesByKey[rule.key[len(rule.key)-size:]]; found && earlier.value != rule.value {
			return earlier, true
		}
		if earlier, found = o.rulesByKey[rule.key[:size]]; found && earlier.value != rule.value && matchType == "" {
			return earlier, true
		}
	}
	return mapRule{}, false
}

func describeReordering(rule, earlier mapRule, matchType MatchType) error {
	reordering := fmt.Sprintf("%.200q comes after %.200q of line %d, but a rendered map lists it first",
		rule.key, earlier.key, earlier.line)
	if matchType == "" {
		return fmt.Errorf("%s, which changes the answer for a subject that matches both; pass --haproxy-match "+
			"with the map's match type, such as str for map and beg for map_beg", reordering)
	}
	return fmt.Errorf("%s, which changes the answer of map_%s for a subject that matches both; "+
		"move it above that line if it is to win", reordering, matchType)
}
