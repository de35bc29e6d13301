package service

import (
	"context"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
)

// maxDeadlineStateAge is the age of the node's newest block up to which the node issues deadlines itself.
const maxDeadlineStateAge = 3 * time.Second

// IssueDeadline returns the deadline of an attempt that starts now. A node whose state is old asks the leader, for up
// to timeout. The result is zero while a voter of protocol version 4 leads, which would refuse a request with a
// deadline.
func (s *Service) IssueDeadline(ctx context.Context, timeout time.Duration) (requestid.Deadline, error) {
	if deadline := s.issueLocalDeadline(); deadline != (requestid.Deadline{}) {
		return deadline, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	deadline, err := s.leader.IssueDeadline(ctx)
	if errors.Is(err, forward.ErrLeaderOutdated) {
		return requestid.Deadline{}, nil
	}
	return deadline, err
}

// issueLocalDeadline returns the zero Deadline unless the node's newest block is recent. An old block is safe, since
// its deadline only passes sooner, but it could have passed already. So a wrong wall clock cannot make a retry unsafe.
func (s *Service) issueLocalDeadline() requestid.Deadline {
	view := s.store.Acquire()
	defer view.Release()
	if !view.Stamp().IsAfterSwitch() || time.Since(view.GetTime().GetWallTime()).Abs() > maxDeadlineStateAge {
		return requestid.Deadline{}
	}
	return requestid.NewDeadline(view.Position().History, view.Elapsed())
}

// writeWithOwnDeadline commits a write whose client has sent no deadline. The node retries such a write itself, and an
// attempt can wait in a paused upstream or in a proxy in front of one.
func (s *Service) writeWithOwnDeadline(ctx context.Context, request txn.Request) (txn.Result, error) {
	end, _ := ctx.Deadline()
	deadline, err := s.IssueDeadline(ctx, time.Until(end))
	if err != nil {
		return txn.Result{}, err
	}
	request.Deadline = deadline.Extend(time.Until(end), 0)
	result, err := s.leader.Write(ctx, &request)
	if errcode.Of(err) != errcode.NotReady || request.Deadline == (requestid.Deadline{}) {
		return result, err
	}
	// Nothing was applied. The deadline was the cause if it is from before a restore, a vouch or a long outage.
	issued, issueErr := s.leader.IssueDeadline(ctx)
	leaderElapsed := issued.Elapsed - int64(requestid.AttemptLifetime)
	if issueErr != nil || request.Deadline.Check(issued.History, leaderElapsed) == nil {
		return result, err
	}
	repeated := request
	repeated.Deadline = issued.Extend(time.Until(end), 0)
	return s.leader.Write(ctx, &repeated)
}
