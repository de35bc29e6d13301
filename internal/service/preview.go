package service

import (
	"cmp"
	"context"

	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/budget"
)

// CheckPublication returns the error with which guards and freezes would refuse request, which has a
// Publication. It needs only the right to read that prefix. The total of MeterMemory includes request.
// It adds request to shares, which holds the earlier parts of the same check.
func (r *Read) CheckPublication(ctx context.Context, request *txn.Request, shares *[]txn.ShareCount) error {
	keys := kv.PrefixRange(request.Publication.Prefix)
	if err := r.checkVersions(keys); err != nil {
		return err
	}
	defer r.paceScans().finishSlice()
	return r.Guard(func() error {
		size := MeasureMemory(request)
		if request.Publication.IsComplete { // Each stored key may become a delete.
			for record := range r.view.ScanRecords(kv.User, keys) {
				if size += budget.OpMemory + len(record.Key); size > budget.MaxSize {
					break
				}
			}
		}
		if err := r.meter.reserveRetained(size); err != nil {
			return err
		}
		facts, err := migration.LoadFacts(r.view, nil) // A guard may count keys outside the prefix.
		if err != nil {
			return err
		}
		readGrant := r.caller.getGrants().read
		err = sequencer.PreviewRules(ctx, facts.Wrap(r.view), request, r.view.GetTime(), readGrant, shares,
			func(schemaSize int) error { return r.meter.reserveRetained(min(size+schemaSize, budget.MaxSize)) })
		return cmp.Or(r.Err(), err)
	})
}
