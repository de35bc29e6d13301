package etcdapi

import (
	"context"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/hulvane/epilog/internal/api/apitypes"
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/service"
)

// Metadata keys. At the gateway they are HTTP headers.
const (
	minIndexKey     = "epilog-min-index"
	maxStalenessKey = "epilog-max-staleness"
	stalenessKey    = "epilog-staleness-ms"
)

// call is one authenticated RPC.
type call struct {
	ctx     context.Context
	server  *Server
	service *service.Service
	caller  *service.Caller
	// minIndex and maxStaleness come from the metadata.
	minIndex     uint64
	maxStaleness time.Duration
	// responseSize counts the bytes of the response so far, and reservedSize those
	// taken from Server.responseBudget.
	responseSize, reservedSize int64
}

func (s *Server) startCall(ctx context.Context) (c *call, err error) {
	c = &call{ctx: ctx, server: s, service: s.config.Service}
	if c.caller, err = s.identifyCaller(ctx); err != nil {
		return nil, err
	}
	if text := getMetadata(ctx, minIndexKey); text != "" {
		if c.minIndex, err = strconv.ParseUint(text, 10, 63); err != nil {
			return nil, errcode.New(errcode.InvalidRequest, "%s is %.40q, expected an index", minIndexKey, text)
		}
	}
	if text := getMetadata(ctx, maxStalenessKey); text != "" {
		if c.maxStaleness, err = time.ParseDuration(text); err != nil || c.maxStaleness <= 0 {
			return nil, errcode.New(errcode.InvalidRequest, "%s is %.40q, expected a positive duration such as 5s", maxStalenessKey, text)
		}
	}
	return c, nil
}

func getMetadata(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[len(values)-1]
	}
	return ""
}

func (s *Server) identifyCaller(ctx context.Context) (*service.Caller, error) {
	secret := getMetadata(ctx, rpctypes.TokenFieldNameGRPC)
	if secret == "" {
		secret = strings.TrimPrefix(getMetadata(ctx, rpctypes.TokenFieldNameSwagger), "Bearer ")
	}
	switch {
	case secret != "":
		return s.config.Service.Authenticate(ctx, secret)
	case s.config.IsLoopback:
		return service.Anonymous, nil
	default:
		return nil, rpctypes.ErrGRPCUserEmpty
	}
}

// serveAuthenticate ignores the user name and returns the password itself as the
// session token, which is therefore valid at every node and across restarts.
func (s *Server) serveAuthenticate(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) { //nolint:revive // grpc.MethodHandler fixes the order.
	var request pb.AuthenticateRequest
	err := decode(&request)
	if err == nil {
		_, err = s.config.Service.Authenticate(ctx, request.Password)
	}
	if errcode.Of(err) == errcode.Unauthenticated {
		err = rpctypes.ErrGRPCAuthFailed
	}
	return &pb.AuthenticateResponse{Header: s.newCurrentHeader(), Token: request.Password}, s.finishCall(err)
}

func (s *Server) newHeader(index uint64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: clusterID, MemberId: s.memberID, Revision: int64(index)}
}

func (s *Server) newCurrentHeader() *pb.ResponseHeader {
	return s.newHeader(s.config.Service.GetFreshness().Index)
}

// openRead returns the current state for a request that reads revisions up to
// maxRevision, and reports its staleness in the response metadata.
func (c *call) openRead(isSerializable bool, maxRevision int64) (service.Read, error) {
	options := service.ReadOptions{MinIndex: c.minIndex, MaxStaleness: c.maxStaleness}
	if c.server.config.Mode != Cache {
		options.Linearizable = !isSerializable
	} else if !isSerializable && maxRevision > 0 {
		// The client may have the revision from a node that is ahead of this one.
		options.MinIndex = max(c.minIndex, uint64(maxRevision))
	}
	read, err := c.service.OpenRead(c.ctx, c.caller, &options)
	if err == nil {
		c.reportStaleness(read.Freshness)
	} else if errcode.Of(err) == errcode.IndexNotReached && options.MinIndex > c.minIndex {
		err = rpctypes.ErrGRPCFutureRev
	}
	return read, err
}

func (c *call) reportStaleness(freshness service.Freshness) {
	text := "unknown"
	if milliseconds := apitypes.ToMilliseconds(freshness.Staleness, freshness.IsStalenessKnown); milliseconds != nil {
		text = strconv.FormatInt(*milliseconds, 10)
	}
	_ = grpc.SetHeader(c.ctx, metadata.MD{stalenessKey: {text}}) // It fails only if the client has left.
}
