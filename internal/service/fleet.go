package service

import (
	"cmp"
	"context"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// GetFleetStatus returns the status of every node. It works on a node that is not
// ready too, because that is when an operator needs it.
func (s *Service) GetFleetStatus(ctx context.Context) (apitypes.FleetStatus, error) {
	return s.fleet.GetStatus(ctx)
}

// WaitFleet waits up to timeout until every site has applied index.
func (s *Service) WaitFleet(
	ctx context.Context, caller *Caller, index uint64, timeout time.Duration,
) (apitypes.WaitResult, error) {
	read, err := s.OpenRead(ctx, caller, &ReadOptions{})
	if err == nil {
		err = s.checkHistory(read.view, index)
		read.Release()
	}
	if err != nil {
		return apitypes.WaitResult{}, err
	}
	ctx, cancel := s.limitWait(ctx, timeout)
	defer cancel()
	result, err := s.fleet.WaitIndex(ctx, index)
	if !result.Complete && s.draining.Err() != nil {
		err = errDraining
	}
	return result, err
}

// VerifyFleet compares the state of every site. It makes each of them read its
// whole state, so it is reserved for administrators.
func (s *Service) VerifyFleet(
	ctx context.Context, caller *Caller, timeout time.Duration,
) (apitypes.VerifyResult, error) {
	if err := cmp.Or(caller.CheckAdmin(), s.CheckReady()); err != nil {
		return apitypes.VerifyResult{}, err
	}
	ctx, cancel := s.limitWait(ctx, timeout)
	defer cancel()
	result, err := s.fleet.VerifyState(ctx)
	if result.Verdict == apitypes.VerdictIncomplete && s.draining.Err() != nil {
		err = errDraining
	}
	return result, err
}
