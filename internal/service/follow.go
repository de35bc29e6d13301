package service

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// These are for the adapter that carries the requests of followers.
const (
	FollowPathPrefix       = follower.PathPrefix
	FollowTimeoutParameter = follower.TimeoutParameter
)

var errScopedChunks = errcode.New(errcode.Forbidden, "a scoped follower gets no chunk, since one may hold any key")

// WithFollowHeader returns the context in which to call ServeFollower for a request with header.
func WithFollowHeader(ctx context.Context, header http.Header) context.Context {
	return follower.WithCallers(ctx, header)
}

// authorizeScope returns what the follower of caller may store now, or nil for all data. It fails if that is
// more than this node stores, or is the scope of another site.
func (s *Service) authorizeScope(caller *Caller) (scope *system.Scope, err error) {
	membership, err := s.AuthorizeFollower(caller)
	if err != nil {
		return nil, err
	}
	return membership.storedScope, follower.CheckCoverage(s.store.GetScope(), membership.storedScope)
}

// FollowMethod describes a method of ServeFollower.
type FollowMethod struct {
	MaxRequestSize int64
	// IsStream is set if the response is large or has no end. Its request needs no memory once it is decoded.
	IsStream bool
	// IsEndless is set if it normally lasts until the connection ends.
	IsEndless bool
}

// DescribeFollowMethod returns the zero FollowMethod if there is none of that name.
func DescribeFollowMethod(name string) FollowMethod {
	switch name {
	case follower.MethodStream: // It names the follower's scope.
		return FollowMethod{MaxRequestSize: 4 << 20, IsStream: true, IsEndless: true}
	case follower.MethodChunks, follower.MethodCheckpoint:
		return FollowMethod{MaxRequestSize: 64 << 10, IsStream: true}
	case follower.MethodPoll, follower.MethodFleet, follower.MethodRenderers, follower.MethodReceipt:
		return FollowMethod{MaxRequestSize: 1 << 20}
	case follower.MethodOffer:
		return FollowMethod{MaxRequestSize: follower.MaxOfferSize}
	case follower.MethodLeader:
		return FollowMethod{MaxRequestSize: min(kv.MaxTransactionSize*5/4, budget.MaxSize)}
	default:
		return FollowMethod{}
	}
}

// ServeFollower writes the frames that answer a request of a follower. It returns an error only if the request has
// had no effect and nothing was written, which is how a follower knows that a write was not attempted.
// bulkOutput leads to the same response as output. It takes snapshots, and may make them wait for other traffic.
// caller is nil only after AdmitUnknownFollower.
func (s *Service) ServeFollower(
	ctx context.Context, caller *Caller, method string, request []byte, output, bulkOutput io.Writer,
) error {
	if s.source == nil {
		return errcode.New(errcode.NotFound, "this node serves no followers")
	} else if s.draining.Err() != nil {
		return errDraining
	}
	var scope *system.Scope
	var err error
	if isAdmittedOffer := caller == nil && method == follower.MethodOffer; !isAdmittedOffer {
		if scope, err = s.authorizeScope(caller); err != nil {
			return err
		}
	}
	var result []byte
	stream := authorizedWriter{service: s, caller: caller, scope: scope, output: output}
	bulkStream := authorizedWriter{service: s, caller: caller, scope: scope, output: bulkOutput}
	switch method {
	case follower.MethodPoll:
		var report follower.PollRequest
		if err := decodeFollowRequest(request, &report); err != nil {
			return err
		}
		digestRequests, err := s.recordPoll(caller, &report)
		if err != nil {
			return err
		}
		return s.source.ServePoll(&report, digestRequests, output)
	case follower.MethodStream:
		return streamToFollower(ctx, stream, request, func(ctx context.Context, decoded follower.StreamRequest) error {
			hello := follower.Hello{Scope: scope, Site: overlay.Site{Name: caller.token.Join}}
			if hello.IsUpstreamSite = caller.token.Join == ""; hello.IsUpstreamSite {
				hello.Site = s.GetSite()
				stream.site = new(hello.Site)
			}
			return s.source.ServeStream(ctx, decoded, hello, stream, bulkStream)
		})
	case follower.MethodChunks:
		if scope != nil {
			return errScopedChunks
		}
		return streamToFollower(ctx, stream, request, func(ctx context.Context, decoded follower.ChunkRequest) error {
			return s.source.ServeChunks(ctx, decoded, bulkStream)
		})
	case follower.MethodCheckpoint:
		if scope != nil {
			return errScopedChunks
		}
		serve := func(ctx context.Context, decoded follower.CheckpointRequest) error {
			return s.source.ServeCheckpoint(ctx, decoded, bulkStream)
		}
		return streamToFollower(ctx, stream, request, serve)
	case follower.MethodLeader:
		result, err = forward.AnswerFollower(ctx, followerLeader{s.leader, s}, request)
	case follower.MethodRenderers:
		result, err = s.answerRendererQuery(ctx, caller, request)
	case follower.MethodOffer:
		if node, acceptsOffers := s.node.(OfferReceiver); acceptsOffers {
			result, err = node.AcceptOffer(request)
		}
	case follower.MethodReceipt:
		err = s.relayReceipt(ctx, request)
	case follower.MethodFleet:
		result, err = s.answerFleetCall(ctx, scope, request)
	default:
		return errcode.New(errcode.NotFound, "no method of followers is called %.40q", method)
	}
	// Writing fails only if the follower has disconnected.
	if err != nil {
		_ = follower.WriteError(output, err)
	} else {
		_ = follower.WriteFrame(output, follower.FrameResult, result)
	}
	return nil
}

// OfferReceiver is a Node from which a vouch can take writes.
type OfferReceiver interface {
	// AcceptOffer answers follower.MethodOffer. An empty response declines.
	AcceptOffer(request []byte) ([]byte, error)
	// AdmitUnknownFollower is follower.OfferReceiver.AdmitUnknownFollower.
	AdmitUnknownFollower(followerHead block.Position) bool
}

// AdmitUnknownFollower reports whether ServeFollower answers method without a caller, for a request with header whose
// token was refused. It does so only for an offer of later writes during a vouch.
func (s *Service) AdmitUnknownFollower(method string, header http.Header) bool {
	node, acceptsOffers := s.node.(OfferReceiver)
	if !acceptsOffers || method != follower.MethodOffer {
		return false
	}
	head, isValid := follower.ParseHeadHeader(header, s.GetClusterID())
	return isValid && node.AdmitUnknownFollower(head)
}

// ReceiptRelay is a Node that can have the leader repeat a revocation which a vouch or a restore has lost.
type ReceiptRelay interface {
	SendReceipt(ctx context.Context, receipt system.RevocationReceipt) error
}

// relayReceipt needs no right beyond that to follow, because the leader verifies the receipt's signature.
func (s *Service) relayReceipt(ctx context.Context, request []byte) error {
	relay, isRelay := s.node.(ReceiptRelay)
	if !isRelay {
		return errcode.New(errcode.NotFound, "this node passes on no receipt")
	}
	var receipt system.RevocationReceipt
	if err := decodeFollowRequest(request, &receipt); err != nil {
		return err
	}
	return relay.SendReceipt(ctx, receipt)
}

// decodeFollowRequest ignores unknown members, which a newer follower may send.
func decodeFollowRequest(request []byte, target any) error {
	if err := json.Unmarshal(request, target); err != nil {
		return errcode.New(errcode.InvalidRequest, "decode the request of a follower: %.200v", err)
	}
	return nil
}

// streamToFollower ends the response when the node drains, or the follower loses its right.
func streamToFollower[Request any](
	ctx context.Context, stream authorizedWriter, encoded []byte, serve func(context.Context, Request) error,
) error {
	var request Request
	if err := decodeFollowRequest(encoded, &request); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(stream.service.draining, func() { cancel(errDraining) })()
	if err := serve(ctx, request); err != nil {
		_ = follower.WriteError(stream.output, err) // It fails only if the follower has disconnected.
	}
	return nil
}

// authorizedWriter checks the follower's token after the data was read and before it leaves. So the
// follower gets no block that was committed after the revocation of that token, or after a change of its scope.
type authorizedWriter struct {
	service *Service
	caller  *Caller
	scope   *system.Scope
	// site is the node's own, if the follower has taken that. It learns of a change only from a new stream.
	site   *overlay.Site
	output io.Writer
}

func (w authorizedWriter) Write(data []byte) (int, error) {
	if scope, err := w.service.authorizeScope(w.caller); err != nil {
		return 0, err
	} else if !scope.Equal(w.scope) {
		return 0, errcode.New(errcode.NotReady, "the follower's scope has changed to %v", scope)
	} else if w.site != nil && *w.site != w.service.GetSite() {
		return 0, errcode.New(errcode.NotReady, "the upstream has moved to another site")
	}
	return w.output.Write(data)
}

// followerLeader is the leader as a follower reaches it. The follower's own token grants
// nothing there: a write holds the token of its client, which the leader authorizes.
type followerLeader struct {
	forward.Leader
	service *Service
}

// Write refuses what this node would refuse its own clients, before that takes the leader's link.
func (l followerLeader) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	writer, err := l.service.Authenticate(ctx, request.Token)
	if err == nil {
		err = writer.CheckWriter()
	}
	if err != nil {
		return txn.Result{}, err
	}
	return l.Leader.Write(ctx, request)
}
