package policy

import (
	"cmp"

	"github.com/hulvane/epilog/internal/model/kv"
)

// This file says what a resolution reserves. MeasureRollback must add up the same terms, so that a leader can roll
// back each change that it accepts.

const (
	// These are the lists' share of an operation that the request lacks.
	derivedDeleteMemory, derivedPutMemory = 96, 256
	// shortKeySize is the part of a key for which the leader's limit leaves the store room anyway.
	shortKeySize = 64
	// targetListMemory is the part of replacedMemory that the leader counts. That list is garbage before the store
	// needs its memory for the staged operations.
	targetListMemory = replacedMemory * 5 / 8
)

// MeasureLongKey returns what the store holds for an operation on key, beyond its usual share.
// It can move values to files, but keeps each key in memory until the next checkpoint.
func MeasureLongKey(key []byte) int { return max(len(key)-shortKeySize, 0) }

// measureDerivedOp returns about what is held for an operation that the request lacks. That puts item to key, or
// deletes key if item is nil. With isRestored it shares the bytes of the rollback's target.
func measureDerivedOp(key []byte, item *kv.Item, isRestored bool) int {
	switch {
	case item == nil:
		return derivedDeleteMemory + len(key) + MeasureLongKey(key)
	case isRestored:
		return derivedPutMemory + MeasureLongKey(key)
	}
	return derivedPutMemory + len(key) + len(item.Value) + MeasureLongKey(key)
}

// resolveRollback reserves the list of the target only while it plans. The bytes stay, as those of the operations.
func (r *resolver) resolveRollback() error {
	listSize := 0
	r.target.reserveValue = func(size int) error {
		listSize += targetListMemory
		return r.reserveMemory(size + targetListMemory)
	}
	err := r.planRollback(r.addChange)
	return cmp.Or(err, r.reserveMemory(-listSize))
}

// MeasureRollback returns what a rollback reserves to give key the values visible and hidden, which may be nil.
// It releases listSize before it builds its undo entries, and keptSize at its end.
func MeasureRollback(key []byte, visible, hidden *kv.Item) (keptSize, listSize int) {
	keptSize = measureDerivedOp(key, visible, true)
	for _, item := range [...]*kv.Item{visible, hidden} {
		if item != nil {
			keptSize, listSize = keptSize+len(key)+len(item.Value), listSize+targetListMemory
		}
	}
	return keptSize, listSize
}
