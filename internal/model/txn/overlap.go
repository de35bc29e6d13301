package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// maxConditionOverlap bounds the distinct conditions on one key, and so how often a request reads it.
const maxConditionOverlap = 64

// countConditions counts the two halves of "unchanged since" as one, as clients do.
func countConditions(conditions []Condition) int {
	keyCountCount := 0
	for i := range conditions {
		if conditions[i].Target == KeyCount {
			keyCountCount++
		}
	}
	return max(keyCountCount, len(conditions)-keyCountCount)
}

// ListDistinctConditions returns the conditions of r without repetitions, in the order of their keys.
func (r *Request) ListDistinctConditions() []Condition {
	if len(r.Conditions) < 2 {
		return r.Conditions
	}
	sorted := slices.Clone(r.Conditions)
	slices.SortFunc(sorted, compareConditions)
	return slices.CompactFunc(sorted, func(a, b Condition) bool { return compareConditions(a, b) == 0 })
}

func compareConditions(a, b Condition) int {
	if order := cmp.Or(cmp.Compare(a.Space, b.Space), bytes.Compare(a.Keys.Start, b.Keys.Start)); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.Keys.End, b.Keys.End), cmp.Compare(a.Target, b.Target),
		cmp.Compare(a.Comparison, b.Comparison), cmp.Compare(a.Number, b.Number), bytes.Compare(a.Value, b.Value))
}

func (r *Request) validateConditionOverlap() error {
	if len(r.Conditions) <= maxConditionOverlap {
		return nil
	}
	var open [kv.System + 1][]kv.Range
	for _, condition := range r.ListDistinctConditions() {
		start := condition.Keys.Start
		ranges := slices.DeleteFunc(append(open[condition.Space], condition.Keys),
			func(keys kv.Range) bool { return !keys.EndsAfter(start) })
		if open[condition.Space] = ranges; len(ranges) > maxConditionOverlap {
			return errcode.New(errcode.TooLarge, "more different conditions cover key %.200q than the limit of %d, "+
				"where one on a prefix counts twice", start, maxConditionOverlap)
		}
	}
	return nil
}
