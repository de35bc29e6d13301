package service

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/budget"
)

// CheckPublication returns the error with which guards and freezes would refuse request, which has a
// Publication. It needs only the right to read that prefix. It resizes reservation to the memory that it needs.
// It adds request to shares, which holds the earlier parts of the same check.
func (r *Read) CheckPublication(
	ctx context.Context, request *txn.Request, shares *[]txn.ShareCount, reservation *budget.Reservation,
) error {
	keys := kv.PrefixRange(request.Publication.Prefix)
	if err := r.caller.checkRange(keys); err != nil {
		return err
	}
	return r.Guard(func() error {
		size := MeasureMemory(request)
		if request.Publication.IsComplete { // Each stored key may become a delete.
			for item := range r.view.Scan(kv.User, keys) {
				if size += budget.OpMemory + len(item.Key); size > budget.MaxSize {
					break
				}
			}
		}
		if err := reservation.Resize(ctx, size); err != nil {
			return err
		}
		return sequencer.PreviewRules(ctx, r.view, request, time.Now().UnixNano(), r.caller.readGrant, shares,
			func(schemaSize int) error { return reservation.Resize(ctx, min(size+schemaSize, budget.MaxSize)) })
	})
}
