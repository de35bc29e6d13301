package kv

import (
	"iter"
	"math"
	"sync/atomic"
)

// bytesPerStep is the size of a value that takes as long to verify as a key takes to visit.
const bytesPerStep = 1 << 10

// Budget bounds the work of a series of reads, in steps. A step is one key
// visited, whether it exists or is deleted, or bytesPerStep of a value. Reads find
// nothing once the Budget is exhausted, so their results must then be discarded.
//
// A nil *Budget is unlimited. The methods are safe for concurrent use.
type Budget struct{ remainingSteps atomic.Int64 }

// NewBudget returns a Budget of stepCount steps.
func NewBudget(stepCount int64) *Budget {
	budget := &Budget{}
	budget.remainingSteps.Store(stepCount)
	return budget
}

// ChargeKey charges the visit of a key with value, and reports whether b allows it.
func (b *Budget) ChargeKey(value []byte) bool { return b.Charge(1 + int64(len(value)/bytesPerStep)) }

// Charge charges stepCount steps, and reports whether b allows them.
func (b *Budget) Charge(stepCount int64) bool {
	// A budget that only serves for Cancel is never written, so the two cores of a ScanAhead do not contend for it.
	return b == nil || b.remainingSteps.Load() == math.MaxInt64 || b.remainingSteps.Add(-stepCount) >= 0
}

// IsExhausted reports whether a read was cut short, or Cancel was called.
func (b *Budget) IsExhausted() bool { return b != nil && b.remainingSteps.Load() < 0 }

// Cancel exhausts b, which ends the reads that use it.
func (b *Budget) Cancel() { b.remainingSteps.Store(-1) }

// BudgetedScanner is a Reader whose scans visit keys that they do not yield.
type BudgetedScanner interface {
	// ScanWithBudget is Scan that charges budget for every key that it skips.
	ScanWithBudget(space Space, keys Range, budget *Budget) iter.Seq[Item]
}

// ScanWithBudget scans reader until budget is exhausted.
func ScanWithBudget(reader Reader, space Space, keys Range, budget *Budget) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		if !budget.ChargeKey(nil) {
			return
		}
		var items iter.Seq[Item]
		if scanner, isBudgeted := reader.(BudgetedScanner); isBudgeted {
			items = scanner.ScanWithBudget(space, keys, budget)
		} else {
			items = reader.Scan(space, keys)
		}
		items(func(item Item) bool { return budget.ChargeKey(item.Value) && yield(item) })
	}
}
