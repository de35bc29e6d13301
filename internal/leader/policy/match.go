package policy

import (
	"bytes"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// MatchSorted is Match for the result of Load. Any writer can add marks, so it skips the runs of
// rules that writes cannot touch, and a small write does not visit every rule.
func (rules Rules) MatchSorted(writes *writeset.Set) Rules {
	if len(rules) > maxScannedRuleCount {
		rules = rules.appendCandidates(nil, writes)
	}
	return rules.Match(writes)
}

const maxScannedRuleCount = 32

func (rules Rules) appendCandidates(candidates Rules, writes *writeset.Set) Rules {
	first, last := rules[0].Keys.Start, rules[len(rules)-1].Keys.Start
	// The shortest prefix of last that is not below first ends after every rule.
	size := len(kv.FindCommonPrefix(first, last))
	if !bytes.HasPrefix(last, first) {
		size++
	}
	switch middle := len(rules) / 2; {
	case !writes.Overlaps(kv.User, kv.Range{Start: first, End: kv.PrefixRange(last[:size]).End}):
		return candidates
	case len(rules) <= maxScannedRuleCount:
		return append(candidates, rules...)
	default:
		return rules[middle:].appendCandidates(rules[:middle].appendCandidates(candidates, writes), writes)
	}
}
