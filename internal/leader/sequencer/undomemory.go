package sequencer

import (
	"sync/atomic"

	"github.com/hulvane/epilog/internal/model/errcode"
)

var errUndoTooLarge = errcode.New(errcode.TooLarge, "the previous versions of the changed keys are over the limit "+
	"of %d bytes, counted once for each prefix that keeps them; change the keys in parts", maxDecisionsSize)

// undoReservation counts the undo records of one running evaluation before it builds them.
type undoReservation struct {
	// sharedSize is the total of all running evaluations, and decisionsSize what the finished
	// ones held when this one was issued.
	sharedSize          *atomic.Int64
	size, decisionsSize int
}

func (r *undoReservation) addSize(size int) error {
	r.size += size
	totalSize := int(r.sharedSize.Add(int64(size))) + r.decisionsSize
	switch {
	case r.size > maxDecisionsSize:
		return errUndoTooLarge
	case totalSize > maxDecisionsSize:
		return errDecisionsTooLarge
	}
	return nil
}

func (r *undoReservation) release() { r.sharedSize.Add(-int64(r.size)) }
