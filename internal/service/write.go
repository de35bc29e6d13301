package service

import (
	"cmp"
	"context"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// Write commits request as caller. A false condition is reported in the result,
// not as an error. The local node may apply the write after Write returns. If ctx
// has no deadline, one is chosen from the size of request.
func (s *Service) Write(ctx context.Context, caller *Caller, request *txn.Request) (txn.Result, error) {
	if err := cmp.Or(caller.CheckWriter(), request.Validate()); err != nil {
		return txn.Result{}, err
	}
	if request.Overlay != nil {
		if err := s.requireFormat3("a rollout or an override"); err != nil {
			return txn.Result{}, err
		}
	}
	if request.Lease != nil || len(request.ListLeaseIDs()) > 0 {
		if err := s.requireFormat3("a lease"); err != nil {
			return txn.Result{}, err
		}
	}
	if err := s.checkKeySpellings(ctx, request); err != nil {
		return txn.Result{}, err
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		timeout := txn.EstimateTimeout(request.Size(), len(request.Ops)+len(request.ElseOps))
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	request.Token = caller.secret
	if request.Deadline == (requestid.Deadline{}) {
		return s.writeWithOwnDeadline(ctx, *request)
	}
	return s.leader.Write(ctx, request)
}

// WaitForApply waits until the node has applied the write at index, whether or not it is ready for reads.
func (s *Service) WaitForApply(ctx context.Context, index uint64, timeout time.Duration) error {
	return s.waitForIndex(ctx, index, timeout)
}

// MeasureMemory returns what request takes from a budget.
func MeasureMemory(request *txn.Request) int {
	return request.Size() + budget.OpMemory*(len(request.Ops)+len(request.ElseOps)+len(request.Conditions))
}

// RequireUnchanged returns the conditions that keys, which numbered keyCount at
// index, have not changed since: none was put, and so none was deleted either.
func RequireUnchanged(space kv.Space, keys kv.Range, index, keyCount uint64) []txn.Condition {
	return []txn.Condition{
		{Space: space, Keys: keys, Target: txn.ModIndex, Comparison: txn.Less, Number: index + 1},
		{Space: space, Keys: keys, Target: txn.KeyCount, Comparison: txn.Equal, Number: keyCount},
	}
}

// CountKeys returns the number of keys of the base in keys at index.
func (s *Service) CountKeys(
	ctx context.Context, caller *Caller, keys kv.Range, index uint64,
) (keyCount uint64, err error) {
	read, err := s.OpenRead(ctx, caller, &ReadOptions{Index: index, Keys: keys, Site: Base})
	if err != nil {
		return 0, err
	}
	defer read.Release()
	err = read.ScanRecords(keys, func(*chunk.Record) bool {
		keyCount++
		return ctx.Err() == nil
	})
	if err == nil && ctx.Err() != nil {
		err = errcode.New(errcode.Overloaded, "the request ended while the keys from %q were counted", keys.Start)
	}
	return keyCount, err
}
