package forward

import (
	"context"
	"errors"
	"fmt"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/wire"
)

var errNoUpstream = errcode.New(errcode.NoQuorum, "this follower reaches no upstream")

// UpstreamCaller passes request to AnswerFollower at the node called upstream. An error with a code is that
// function's, or else says that nothing was applied. After any other error the request may have reached the leader.
type UpstreamCaller func(ctx context.Context, upstream string, request []byte) ([]byte, error)

// NewFollowerRouter returns the Router of a follower, for which the way to the leader is its current upstream. It
// repeats a write across a move as any Router does across an election. getUpstream returns "" if there is none.
func NewFollowerRouter(getUpstream func() string, call UpstreamCaller) *Router {
	return NewRouter(Config{
		GetRoute: func() Route { return Route{Upstream: getUpstream()} }, callUpstream: call,
	})
}

func (l remoteLeader) exchangeWithUpstream(ctx context.Context, request []byte) ([]byte, error) {
	response, err := l.callUpstream(ctx, l.path.Upstream, request)
	if _, hasCode := errors.AsType[*errcode.Error](err); err == nil || hasCode {
		return response, err
	}
	return nil, fmt.Errorf("%w through %s: %w", errNoResponse, l.path.Upstream, err)
}

// AnswerFollower performs the request of a follower's Router on leader.
func AnswerFollower(ctx context.Context, leader Leader, request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	_, method := readHeader(reader)
	reachesLeader := func() bool {
		_, err := leader.ReadPosition(ctx)
		return err == nil
	}
	return answerCall(ctx, leader, reachesLeader, method, reader)
}
