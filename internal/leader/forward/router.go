package forward

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// leaderTimeout is how long a request waits for a leader. It covers an
	// election, and the news of it reaching a replica.
	leaderTimeout = 2500 * time.Millisecond
	// slowCallDuration exceeds most calls, which then cause no search for a path.
	slowCallDuration = 250 * time.Millisecond
)

var (
	errNoLeader = errcode.New(errcode.NoQuorum,
		"this node knows no leader: a majority of voters is down or unreachable")
	errSilent = errcode.New(errcode.NoQuorum,
		"the leader does not answer this node, directly or through another voter")
)

// Config connects a Router to its node.
type Config struct {
	// Local is used while this node leads. It is nil on a replica.
	Local    LocalLeader
	Endpoint *transport.Endpoint
	GetRoute func() Route
	// ListVoters returns the consensus addresses of the other voters.
	ListVoters func() []netip.AddrPort
	// ListTunnels, if set, returns their tunnel addresses, which are the last resort.
	ListTunnels func() []netip.AddrPort
	// TunnelEndpoint, if set on a voter, also answers forwarded calls.
	TunnelEndpoint *transport.Endpoint
	// ReserveWrite, if set, admits each forwarded write before it is decoded. release is called even after an error.
	ReserveWrite func(context.Context, WriteSummary) (release func(), err error)

	callUpstream UpstreamCaller
}

// Router is a Leader that passes each operation to the current leader.
type Router struct {
	requestIDs   requestid.Generator
	local        LocalLeader
	endpoint     *transport.Endpoint
	callUpstream UpstreamCaller
	reserveWrite func(context.Context, WriteSummary) (release func(), err error)
	finder       pathFinder
	limiter      limiter
}

// NewRouter returns a Router. On a voter, it also answers the calls that other nodes
// forward to config.Endpoint.
func NewRouter(config Config) *Router {
	r := &Router{
		local: config.Local, endpoint: config.Endpoint, callUpstream: config.callUpstream,
		reserveWrite: config.ReserveWrite,
	}
	r.finder = pathFinder{
		getRoute: config.GetRoute, listVoters: config.ListVoters, listTunnels: config.ListTunnels,
		probePath: r.probePath, watched: map[path]watchedPath{},
	}
	if r.local != nil {
		r.endpoint.HandleCalls(transport.ChannelForward, r.serveCall)
	}
	if config.TunnelEndpoint != nil {
		config.TunnelEndpoint.HandleCalls(transport.ChannelForward, r.serveCall)
	}
	return r
}

// Write implements Leader.
func (r *Router) Write(ctx context.Context, request *txn.Request) (result txn.Result, err error) {
	isUnsettled := false
	err = r.callLeader(ctx, func(ctx context.Context, through path) (isRetryable bool, err error) {
		if through.IsLocal {
			r.local.CountWrite("")
			result, err = r.local.Write(ctx, request)
		} else {
			if request.ID == "" {
				// The ID makes it safe to retry when the leader's response is lost.
				identified := *request
				identified.ID, request = r.requestIDs.GenerateID(), &identified
			}
			result, err = r.sendWrite(ctx, through, request)
		}
		isUnsettled = isUnsettled || isOutcomeUnknown(err)
		return isOutcomeUnknown(err) && request.ID != "", err
	})
	if err != nil && isUnsettled && errcode.Of(err) != errcode.OutcomeUnknown {
		err = errcode.New(errcode.OutcomeUnknown,
			"an attempt got no answer from the leader; retry with the same request_id (last attempt: %s)",
			errcode.From(err).Message)
	}
	return result, err
}

func isOutcomeUnknown(err error) bool {
	return errors.Is(err, errNoResponse) || errcode.Of(err) == errcode.OutcomeUnknown
}

// sendWrite makes one attempt.
func (r *Router) sendWrite(ctx context.Context, through path, request *txn.Request) (txn.Result, error) {
	deadline, _ := ctx.Deadline()
	call, err := r.limiter.startWrite(through.Address, request, deadline)
	if err != nil {
		return txn.Result{}, err
	}
	result, err := r.getLeader(through).Write(ctx, request)
	r.limiter.finishWrite(call, err)
	return result, err
}

// ReadPosition implements Leader.
func (r *Router) ReadPosition(ctx context.Context) (block.Position, error) {
	return queryLeader(ctx, r, Leader.ReadPosition)
}

// FindPosition implements Leader.
func (r *Router) FindPosition(ctx context.Context, sequence uint64) (block.Position, error) {
	return queryLeader(ctx, r, func(leader Leader, ctx context.Context) (block.Position, error) {
		return leader.FindPosition(ctx, sequence)
	})
}

// FetchTime implements Leader.
func (r *Router) FetchTime(ctx context.Context) (time.Time, error) {
	return queryLeader(ctx, r, Leader.FetchTime)
}

// IssueDeadline implements Leader.
func (r *Router) IssueDeadline(ctx context.Context) (requestid.Deadline, error) {
	return queryLeader(ctx, r, Leader.IssueDeadline)
}

// QueryLeases implements Leader.
func (r *Router) QueryLeases(ctx context.Context, queries []txn.LeaseQuery) ([]txn.LeaseAnswer, error) {
	return queryLeader(ctx, r, func(leader Leader, ctx context.Context) ([]txn.LeaseAnswer, error) {
		return leader.QueryLeases(ctx, queries)
	})
}

// queryLeader calls query, which must be safe to repeat.
func queryLeader[Result any](
	ctx context.Context, r *Router, query func(Leader, context.Context) (Result, error),
) (result Result, err error) {
	err = r.callLeader(ctx, func(ctx context.Context, through path) (isRetryable bool, err error) {
		result, err = query(r.getLeader(through), ctx)
		if isOutcomeUnknown(err) {
			err = errcode.New(errcode.NoQuorum, "%v", err)
		}
		return false, err
	})
	return result, err
}

// ChangeMembers implements Leader.
func (r *Router) ChangeMembers(ctx context.Context, change peer.MemberChange) ([]peer.Member, error) {
	var members []peer.Member
	// The change itself can move the leadership, which must not cancel it.
	err := r.callLeader(ctx, func(_ context.Context, through path) (isRetryable bool, err error) {
		members, err = r.getLeader(through).ChangeMembers(ctx, change)
		if errors.Is(err, errNoResponse) {
			err = errcode.New(errcode.OutcomeUnknown, "%v; list the members to see whether the change applied", err)
		}
		return false, err
	})
	return members, err
}

func (r *Router) getLeader(through path) Leader {
	if through.IsLocal {
		return r.local
	}
	return r.getRemoteLeader(through)
}

func (r *Router) getRemoteLeader(through path) remoteLeader {
	return remoteLeader{endpoint: r.endpoint, callUpstream: r.callUpstream, path: through}
}

func (r *Router) probePath(ctx context.Context, through path) bool {
	if through.IsLocal {
		return r.local.IsLeading()
	}
	return r.getRemoteLeader(through).sendProbe(ctx) == nil
}

type attemptFunc func(ctx context.Context, through path) (isRetryable bool, err error)

// callLeader repeats attempt, for up to leaderTimeout after its first failure,
// while it is retryable or fails with NoQuorum.
func (r *Router) callLeader(ctx context.Context, attempt attemptFunc) error {
	var deadline time.Time
	for {
		through, startTime := r.finder.getPath(), time.Now()
		isRetryable, err := r.attemptOnce(ctx, through, attempt)
		// Late answers mean congestion only if the leader is there. A probe decides.
		isLate := errors.Is(err, errCongested)
		if !isRetryable && !isLate && errcode.Of(err) != errcode.NoQuorum {
			return err
		}
		if deadline.IsZero() && through.Upstream != "" && errcode.Of(err) == errcode.NoQuorum {
			// The upstream has already waited for a leader. Each follower in a chain would add as much again.
			deadline = startTime.Add(leaderTimeout)
		} else if deadline.IsZero() {
			deadline = time.Now().Add(leaderTimeout)
		}
		waitContext, cancel := context.WithDeadline(ctx, deadline)
		hasPath := r.finder.waitForPath(waitContext, through)
		cancel()
		switch {
		case !hasPath && isLate:
			return errSilent
		case !hasPath, isLate && r.finder.getPath() == through:
			return err
		}
	}
}

// attemptOnce runs attempt, and cancels it if it is slow and another path is found.
func (r *Router) attemptOnce(ctx context.Context, through path, attempt attemptFunc) (isRetryable bool, err error) {
	switch {
	case through == path{} && r.callUpstream != nil:
		return false, errNoUpstream
	case through == path{}:
		return false, errNoLeader
	case through.IsLocal:
		return attempt(ctx, through)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(slowCallDuration, func() {
		r.finder.waitForReplacement(ctx, through)
		cancel()
	}).Stop()
	return attempt(ctx, through)
}
