package etcd

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

// Metadata keys. At the gateway they are HTTP headers.
const (
	minIndexKey     = "epilog-min-index"
	maxStalenessKey = "epilog-max-staleness"
	stalenessKey    = "epilog-staleness-ms"
)

// call is one RPC.
type call struct {
	ctx     context.Context
	server  *Server
	service *service.Service
	stream  stream
	// isStreaming is set in a method of kindStream.
	isStreaming bool
	// caller is nil in a public method.
	caller *service.Caller
	// minIndex, maxStaleness and requiresLeader come from the metadata.
	requiresLeader bool
	minIndex       uint64
	maxStaleness   time.Duration
	// reservation covers the larger of the request and the response.
	reservation budget.Reservation
	// responseSize counts the bytes of the response so far; see growResponse.
	responseSize int
	// task covers the values of single keys in one attempt of buildWithinBudget.
	task timeslice.Task
}

// readMetadata authenticates the call and parses its options.
func (c *call) readMetadata() (err error) {
	if c.caller, err = c.identifyCaller(); err != nil {
		return err
	}
	if text := getMetadata(c.ctx, minIndexKey); text != "" {
		if c.minIndex, err = strconv.ParseUint(text, 10, 63); err != nil {
			return errcode.New(errcode.InvalidRequest, "%s is %.40q, expected an index", minIndexKey, text)
		}
	}
	if text := getMetadata(c.ctx, maxStalenessKey); text != "" {
		if c.maxStaleness, err = time.ParseDuration(text); err != nil || c.maxStaleness <= 0 {
			return errcode.New(errcode.InvalidRequest, "%s is %.40q, expected a positive duration such as 5s",
				maxStalenessKey, text)
		}
	}
	c.requiresLeader = !c.server.config.Mode.isReadOnly() &&
		getMetadata(c.ctx, rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader
	return c.checkLeader()
}

func (c *call) getMaxRequestSize() int {
	if c.caller == nil {
		return maxPublicRequestSize
	}
	return maxRequestSize
}

func (c *call) getReadShare() *budget.Share {
	return c.service.Budget.Reads.GetTokenShare(c.caller.Name())
}

// chargeAsRead moves the reservation of a request that turns out not to write.
func (c *call) chargeAsRead() error {
	moved := budget.Reservation{Share: c.getReadShare()}
	if moved.Share == c.reservation.Share {
		return nil
	}
	// It does not wait, because reads would then delay the writes that need its memory.
	ended, cancel := context.WithCancel(c.ctx)
	cancel()
	if err := moved.Resize(ended, c.reservation.Size()); err != nil {
		return err
	}
	c.reservation.Release()
	c.reservation = moved
	return nil
}

func getMetadata(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[len(values)-1]
	}
	return ""
}

func (c *call) identifyCaller() (*service.Caller, error) {
	secret := cmp.Or(getMetadata(c.ctx, rpctypes.TokenFieldNameGRPC),
		getMetadata(c.ctx, rpctypes.TokenFieldNameSwagger))
	switch {
	case secret != "":
		return c.service.Authenticate(c.ctx, strings.TrimPrefix(secret, "Bearer "))
	case c.server.config.IsLoopback,
		c.server.config.IsWildcard && apitypes.IsLoopbackHost(c.stream.getConnection().LocalAddr().String()):
		return c.service.GetLoopbackCaller(), nil
	default:
		return nil, rpctypes.ErrGRPCUserEmpty
	}
}

// serveAuthenticate ignores the user name and returns the password itself as the
// session token, which is therefore valid at every node and across restarts.
func (c *call) serveAuthenticate(request *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	_, err := c.service.Authenticate(c.ctx, request.Password)
	if errcode.Of(err) == errcode.Unauthenticated {
		err = rpctypes.ErrGRPCAuthFailed
	}
	return &pb.AuthenticateResponse{Header: c.server.newCurrentHeader(), Token: request.Password}, err
}

// serveAuthStatus reports a constant revision, because no session token ever has to be renewed.
func (c *call) serveAuthStatus(*pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	return &pb.AuthStatusResponse{Header: c.server.newCurrentHeader(), Enabled: true, AuthRevision: 1}, nil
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
	if mode := c.server.config.Mode; !mode.isReadOnly() {
		options.Linearizable = !isSerializable
	} else if mode == Cache && !isSerializable {
		c.waitUntilCurrent()
	}
	if !options.Linearizable && maxRevision > 0 {
		// The client may have the revision from a node that is ahead of this one.
		options.MinIndex = max(c.minIndex, uint64(maxRevision))
	}
	read, err := c.service.OpenRead(c.ctx, c.caller, &options)
	if err == nil {
		c.stream.setStaleness(formatStaleness(read.Freshness))
	} else if errcode.Of(err) == errcode.IndexNotReached && options.MinIndex > c.minIndex {
		err = rpctypes.ErrGRPCFutureRev
	}
	return read, err
}

// waitUntilCurrent leaves half of the call's time for an answer from an older state.
func (c *call) waitUntilCurrent() {
	ctx := c.ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	c.service.WaitUntilCurrent(ctx)
}

// checkLeader fails a call that requires a leader while the node is cut off. A cache keeps serving.
func (c *call) checkLeader() error {
	if c.requiresLeader && !c.service.IsConnected() {
		return rpctypes.ErrGRPCNoLeader
	}
	return nil
}

func formatStaleness(freshness service.Freshness) string {
	if milliseconds := apitypes.ToMilliseconds(freshness.Staleness, freshness.IsStalenessKnown); milliseconds != nil {
		return strconv.FormatInt(*milliseconds, 10)
	}
	return "unknown"
}
