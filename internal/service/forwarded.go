package service

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/budget"
)

// maxUnreservedForwardedSize keeps ordinary writes and batches of the whole fleet from queueing for memory.
// The leader's own queues bound those.
const maxUnreservedForwardedSize = 256 << 10

// forwardedWaitTimeout is below the default timeout of a write, so that its client gets Overloaded, not OutcomeUnknown.
const forwardedWaitTimeout = 4 * time.Second

// measureForwardedWrite returns what a write takes from a budget once it is decoded.
func measureForwardedWrite(write forward.WriteSummary) int {
	return write.Size + budget.OpMemory*write.PartCount
}

// MeasureFollowRequest returns what the request of a follower takes from the budget, once ServeFollower has decoded it.
func MeasureFollowRequest(method string, request []byte) int {
	if method != follower.MethodLeader {
		return len(request)
	}
	return max(len(request), measureForwardedWrite(forward.SummarizeCall(request)))
}

// ReserveForwardedWrite charges a write that another node has forwarded to its token.
// That node has reserved its own memory, which says nothing about the leader's. Call release even after an error.
func (s *Service) ReserveForwardedWrite(ctx context.Context, write forward.WriteSummary) (release func(), err error) {
	size := measureForwardedWrite(write)
	if size <= maxUnreservedForwardedSize {
		return func() {}, nil
	}
	reservation := &budget.Reservation{Share: s.Budget.ForwardedWrites}
	if caller, err := s.Authenticate(ctx, write.Token); err == nil { // Otherwise the leader's state decides.
		reservation.Share = s.Budget.ForwardedWrites.GetTokenShare(caller.Name())
	}
	ctx, cancel := context.WithTimeout(ctx, forwardedWaitTimeout)
	defer cancel()
	return reservation.Release, reservation.Grow(ctx, size, size)
}
