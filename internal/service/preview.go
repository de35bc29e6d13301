package service

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/budget"
)

// CheckedOpMemory is the memory that CheckPublication needs for an operation, beside its key and value.
const CheckedOpMemory = 320

// CheckPublication returns the error with which guards and freezes would refuse request, which has a
// Publication. It needs only the right to read that prefix. It resizes reservation to the memory that it needs.
func (r *Read) CheckPublication(ctx context.Context, request *txn.Request, reservation *budget.Reservation) error {
	keys := kv.PrefixRange(request.Publication.Prefix)
	if err := r.caller.checkRange(keys); err != nil {
		return err
	}
	return r.Guard(func() error {
		size := request.Size() + CheckedOpMemory*len(request.Ops)
		if request.Publication.IsComplete { // Each stored key may become a delete.
			for item := range r.view.Scan(kv.User, keys) {
				if size += CheckedOpMemory + len(item.Key); size > budget.MaxSize {
					break
				}
			}
		}
		if err := reservation.Resize(ctx, size); err != nil {
			return err
		}
		return sequencer.PreviewRules(r.view, request, time.Now().UnixNano(), r.caller.readGrant)
	})
}
