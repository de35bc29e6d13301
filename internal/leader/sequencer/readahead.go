package sequencer

import (
	"iter"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store"
)

// readAheadView is the state of a job's evaluation. Reading a million keys takes as long as deciding about
// them, so it does that on a second core.
type readAheadView struct{ *store.View }

// ScanWithBudget implements kv.BudgetedScanner.
func (v readAheadView) ScanWithBudget(space kv.Space, keys kv.Range, budget *kv.Budget) iter.Seq[kv.Item] {
	return kv.ScanAhead(keys, func(keys kv.Range) iter.Seq[kv.Item] {
		return v.View.ScanWithBudget(space, keys, budget)
	})
}
