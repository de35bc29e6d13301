package service

import (
	"context"
	"net/http"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// IsScoped reports whether the node is a follower that stores only some prefixes.
func (s *Service) IsScoped() bool { return s.store.GetScope() != nil }

// RelayRequest sends the upstream a client's HTTP request that has failed here with ErrNeedsFullState.
func (s *Service) RelayRequest(
	ctx context.Context, method, target string, header http.Header, body []byte,
) (*http.Response, error) {
	upstream, isFollower := s.fleet.(UpstreamFleet)
	if !isFollower {
		return nil, errcode.New(errcode.NotStored, "this node has no upstream that could answer")
	}
	return upstream.Runner.RelayRequest(ctx, method, target, header, body)
}
