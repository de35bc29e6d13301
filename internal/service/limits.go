package service

import (
	"cmp"
	"context"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
)

// GetLimits returns the guaranteed rate, and the link that it needs.
func (r *Read) GetLimits() (apitypes.Limits, error) {
	if err := r.checkUnscoped(subjectRecords); err != nil {
		return apitypes.Limits{}, err
	}
	return apitypes.DescribeLimits(system.ReadGuaranteedRate(r.view)), r.Err()
}

// GetGuaranteedRate returns the rate in force, whether or not the node is ready.
func (s *Service) GetGuaranteedRate() system.GuaranteedRate { return store.ReadGuaranteedRate(s.store) }

// SetGuaranteedRate changes the members of the guaranteed rate that are not 0 in change.
func (s *Service) SetGuaranteedRate(ctx context.Context, caller *Caller, change system.GuaranteedRate) (uint64, error) {
	return updateTable(ctx, s, caller, system.GuaranteedRates, "set limits", func(state kv.Reader) ([]kv.Op, error) {
		if change == (system.GuaranteedRate{}) {
			return nil, errcode.New(errcode.InvalidRequest, "expected changes_per_second, bytes_per_second, or both")
		}
		current := system.ReadGuaranteedRate(state)
		rate := system.GuaranteedRate{
			ChangesPerSecond: cmp.Or(change.ChangesPerSecond, current.ChangesPerSecond),
			BytesPerSecond:   cmp.Or(change.BytesPerSecond, current.BytesPerSecond),
		}
		if err := rate.Validate(); err != nil {
			return nil, errcode.New(errcode.InvalidRequest, "%v", err)
		} else if rate == current {
			return nil, nil
		}
		return []kv.Op{system.GuaranteedRates.Put("", rate)}, s.requireFormat3("a guaranteed rate")
	})
}
