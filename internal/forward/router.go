package forward

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/api/apitypes"
	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/syncutil"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/txn"
)

const (
	// leaderTimeout is how long a request waits for a leader. It covers an
	// election, and the news of it reaching a replica.
	leaderTimeout = 2500 * time.Millisecond
	// routePollInterval adds at most this to the write gap at a failover.
	routePollInterval = 20 * time.Millisecond
	// firstRouteCheckDelay exceeds most calls, which then never poll.
	firstRouteCheckDelay = 250 * time.Millisecond
	// callOverhead approximates the bytes that a call takes beyond its request.
	callOverhead = 128
)

// Router is a Leader that passes each operation to the current leader.
type Router struct {
	// Local is used while this node leads. It is nil on a replica.
	Local    Leader
	Endpoint *transport.Endpoint
	GetRoute func() Route

	throttle throttle
	backlog  backlog
}

// Write implements Leader.
func (r *Router) Write(ctx context.Context, request *txn.Request) (result txn.Result, err error) {
	isUnsettled := false
	err = r.callLeader(ctx, func(ctx context.Context, leader Leader) (isRetryable bool, err error) {
		if request.ID == "" && leader != r.Local {
			// The ID makes it safe to retry when the leader's response is lost.
			identified := *request
			identified.ID, request = rand.Text(), &identified
		}
		result, err = r.sendWrite(ctx, leader, request)
		isUnknown := errors.Is(err, errNoResponse) || errcode.Of(err) == errcode.OutcomeUnknown
		isUnsettled = isUnsettled || isUnknown
		return isUnknown && request.ID != "", err
	})
	if err != nil && isUnsettled && errcode.Of(err) != errcode.OutcomeUnknown {
		err = errcode.New(errcode.OutcomeUnknown, "an attempt got no answer from the leader; retry with the same request_id (last attempt: %s)", errcode.From(err).Message)
	}
	return result, err
}

var errCongested = errcode.New(errcode.Overloaded, "the leader answers this node's writes too slowly for the request's timeout; retry later")

// sendWrite makes one attempt. It refuses most of the writes that the leader would
// refuse or answer too late, because only an unsent write has a certain outcome.
func (r *Router) sendWrite(ctx context.Context, leader Leader, request *txn.Request) (txn.Result, error) {
	remote, isRemote := leader.(remoteLeader)
	if !isRemote {
		return leader.Write(ctx, request)
	}
	call := trackedCall{leader: remote.address, startTime: time.Now(), size: request.Size() + callOverhead}
	if err := r.throttle.checkRequest(request.Token, call.size); err != nil {
		return txn.Result{}, err
	}
	if deadline, _ := ctx.Deadline(); r.backlog.startCall(call, deadline) {
		r.throttle.chargeRequest(request.Token, call.size, errCongested)
	}
	result, err := leader.Write(ctx, request)
	if r.backlog.finishCall(call, err == nil); errcode.Of(err) == errcode.Overloaded {
		r.throttle.chargeRequest(request.Token, call.size, err)
	}
	return result, err
}

// ReadPosition implements Leader.
func (r *Router) ReadPosition(ctx context.Context) (position block.Position, err error) {
	err = r.callLeader(ctx, func(ctx context.Context, leader Leader) (isRetryable bool, err error) {
		if position, err = leader.ReadPosition(ctx); errors.Is(err, errNoResponse) {
			err = errcode.New(errcode.NoQuorum, "%v", err)
		}
		return false, err
	})
	return position, err
}

// ChangeMembers implements Leader.
func (r *Router) ChangeMembers(ctx context.Context, change apitypes.MemberChange) (members []apitypes.Member, err error) {
	// The change itself can move the leadership, which must not cancel it.
	err = r.callLeader(ctx, func(_ context.Context, leader Leader) (isRetryable bool, err error) {
		if members, err = leader.ChangeMembers(ctx, change); errors.Is(err, errNoResponse) {
			err = errcode.New(errcode.OutcomeUnknown, "%v; list the members to see whether the change applied", err)
		}
		return false, err
	})
	return members, err
}

type attemptFunc func(ctx context.Context, leader Leader) (isRetryable bool, err error)

// callLeader repeats attempt, for up to leaderTimeout after its first failure,
// while it is retryable or fails with NoQuorum.
func (r *Router) callLeader(ctx context.Context, attempt attemptFunc) error {
	var deadline time.Time
	for {
		isRetryable, err := r.attemptOnce(ctx, attempt)
		if !isRetryable && errcode.Of(err) != errcode.NoQuorum {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(leaderTimeout)
		} else if time.Now().After(deadline) {
			return err
		}
		if !syncutil.Sleep(ctx, routePollInterval) {
			return err
		}
	}
}

func (r *Router) attemptOnce(ctx context.Context, attempt attemptFunc) (isRetryable bool, err error) {
	route := r.GetRoute()
	switch {
	case route == Route{}:
		return false, errcode.New(errcode.NoQuorum, "this node knows no leader: a majority of voters is down or unreachable")
	case route.IsLocal:
		return attempt(ctx, r.Local)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A dead leader never responds, so the call ends when it has a successor.
	defer time.AfterFunc(firstRouteCheckDelay, func() {
		for isActive := true; isActive && !r.hasSuccessor(route); {
			isActive = syncutil.Sleep(ctx, routePollInterval)
		}
		cancel()
	}).Stop()
	return attempt(ctx, remoteLeader{endpoint: r.Endpoint, address: route.Address})
}

// hasSuccessor reports whether a leader other than that of route is known. An
// unknown route proves nothing: a node that misses heartbeats forgets a live leader.
func (r *Router) hasSuccessor(route Route) bool {
	current := r.GetRoute()
	return current != route && current != Route{}
}
