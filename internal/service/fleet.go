package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// writePathTimeout covers a search for a path to the leader through another voter, and the call itself.
const writePathTimeout = 2500 * time.Millisecond

// GetFleetStatus returns the status of the selected nodes. It works on a node that is
// not ready too, because that is when an operator needs it.
func (s *Service) GetFleetStatus(ctx context.Context, query apitypes.StatusQuery) (apitypes.FleetStatus, error) {
	if err := checkUnscoped(s.store.GetScope(), subjectFleet); err != nil {
		return apitypes.FleetStatus{}, err
	}
	// Polls use the gossip port, so they do not show that the path of a write is open.
	probeContext, cancel := context.WithTimeout(ctx, writePathTimeout)
	defer cancel()
	probeResult := make(chan error, 1)
	go func() {
		_, err := s.leader.ReadPosition(probeContext)
		probeResult <- err
	}()
	status, err := s.fleet.GetStatus(ctx, query)
	if writes := &status.Writes; err == nil && writes.Available {
		if err := <-probeResult; errcode.Of(err) == errcode.NoQuorum || errors.Is(err, context.DeadlineExceeded) {
			writes.Available = false
			writes.Message = fmt.Sprintf("Writes are unavailable at %s: the leader %s does not answer it on the "+
				"voters' second UDP port, so they may work at other nodes", status.Node.Name, status.Leader)
		}
	}
	return status, err
}

// CheckTokenAtVoters authenticates secret for a node that is catching up, and so
// does not know every token. It grants no right to stored data.
func (s *Service) CheckTokenAtVoters(ctx context.Context, secret string) error {
	if !s.tokenLookups.Allow() {
		return errcode.New(errcode.Overloaded, "the node is catching up, and checks at most %d tokens a second",
			tokenLookupsPerSecond)
	}
	return s.fleet.CheckToken(ctx, secret)
}

// WaitFleet waits up to timeout until the sites of query have its index.
func (s *Service) WaitFleet(
	ctx context.Context, caller *Caller, query apitypes.WaitQuery, timeout time.Duration,
) (apitypes.WaitResult, error) {
	if err := checkUnscoped(s.store.GetScope(), subjectFleet); err != nil {
		return apitypes.WaitResult{}, err
	}
	// The result shows whether a renderer's prefix overlaps this one, which would spell it out byte by byte.
	if prefix := query.RenderPrefix; prefix != nil && *prefix != "" {
		if err := caller.checkPrefix([]byte(*prefix)); err != nil {
			return apitypes.WaitResult{}, err
		}
	}
	if err := s.CheckRead(ctx, caller, &ReadOptions{}); err != nil {
		return apitypes.WaitResult{}, err
	}
	ctx, cancel := s.limitWait(ctx, timeout)
	defer cancel()
	for {
		history := s.store.Head().History
		if err := s.CheckIndex(query.Index); err != nil {
			return apitypes.WaitResult{}, err
		}
		result, err := s.fleet.WaitIndex(ctx, query)
		if s.store.Head().History != history {
			continue // The new history may have lost the index, and other sites count in it.
		}
		if !result.Complete && s.draining.Err() != nil {
			err = errDraining
		}
		return result, err
	}
}

// VerifyFleet compares the state of the selected sites. It loads each of them, and with isFull makes it read
// its whole state, so it is reserved for administrators.
func (s *Service) VerifyFleet(
	ctx context.Context, caller *Caller, selector apitypes.SiteSelector, isFull bool, timeout time.Duration,
) (apitypes.VerifyResult, error) {
	if err := cmp.Or(caller.CheckAdmin(), checkUnscoped(s.store.GetScope(), subjectFleet), s.CheckReady()); err != nil {
		return apitypes.VerifyResult{}, err
	}
	ctx, cancel := s.limitWait(ctx, timeout)
	defer cancel()
	result, err := s.fleet.VerifyState(context.WithValue(ctx, callerKey{}, caller), selector, isFull)
	if result.Verdict == apitypes.VerdictIncomplete && s.draining.Err() != nil {
		err = errDraining
	}
	return result, err
}
