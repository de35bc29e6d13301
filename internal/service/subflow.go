package service

import (
	"context"
	"io"

	"github.com/hulvane/epilog/internal/base/subflow"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/follower"
)

// These are for the adapter that spreads a follower's stream over several connections.
const (
	FollowSubflowsHeader = follower.SubflowsHeader
	FollowSubflowsAtOnce = follower.SubflowsAtOnce
	FollowSubflowMethod  = follower.MethodSubflow
)

// StartSegments returns the output for a stream of ServeFollower whose request has FollowSubflowsHeader, and what to
// call after that stream.
func (s *Service) StartSegments(
	ctx context.Context, caller *Caller, output io.Writer, isLossBound subflow.LossCheck,
) (_ io.Writer, finish func()) {
	if s.source == nil {
		return output, func() {}
	}
	sender := s.source.StartSegments(ctx, caller.Name(), output, isLossBound)
	return sender, sender.Close
}

// ServeSubflow answers FollowSubflowMethod. It sends only what ServeFollower has written for the same token, which has
// checked that token's rights. It returns an error only if it has written nothing.
func (s *Service) ServeSubflow(ctx context.Context, caller *Caller, encoded []byte, output io.Writer) error {
	var request subflow.Request
	if s.source == nil {
		return errcode.New(errcode.NotFound, "this node serves no followers")
	} else if _, err := s.authorizeScope(caller); err != nil {
		return err
	} else if err := decodeFollowRequest(encoded, &request); err != nil {
		return err
	}
	return s.source.ServeSubflow(ctx, caller.Name(), request, output)
}
