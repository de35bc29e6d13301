package versions

import (
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
)

func TestMarkWithoutAnInheritedIndexCountsFromTheFirstOuterApply(t *testing.T) {
	const applyIndex, markIndex = 2, 3
	f, mark := &fixture{t: t, index: 1}, Version{prefix: []byte("r/n/"), number: 1}
	for i := range RetainedCount + 1 {
		f.commitOps(BuildMarkOp(testPrefix), ownerIndexes.Put(string(testPrefix), nil), buildPut("r/a", fmt.Sprint(i)))
		if i == 0 {
			f.commitOps(BuildMarkOp(mark.prefix), records.Put(mark.formatName(), mark))
		}
	}
	inheritedIndex, keptIndex, err := FindInheritedIndex(f.state, mark.prefix)
	if inheritedIndex != applyIndex || keptIndex != markIndex || err != nil {
		t.Errorf("indexes = %d, %d, error = %v, expected %d, %d", inheritedIndex, keptIndex, err, applyIndex, markIndex)
	}
}

func TestScopeOfAMarkedPrefixDoesNotReadItsSiblings(t *testing.T) {
	const siblingCount = 200
	marks := []kv.Op{BuildMarkOp(testPrefix)}
	for i := range siblingCount {
		marks = append(marks, BuildMarkOp(fmt.Appendf(nil, "r/%d/", i)))
	}
	state := &writeset.Stack{Base: kvtest.Model{}.ApplyOps(2, marks), Budget: kv.NewBudget(siblingCount / 4)}
	if _, err := LoadScope(state, []byte("r/7/")); err != nil || state.Budget.IsExhausted() {
		t.Errorf("error = %v, is the budget exhausted = %t, expected neither", err, state.Budget.IsExhausted())
	}
}
