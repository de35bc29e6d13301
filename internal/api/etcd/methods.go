package etcd

import (
	"context"
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/budget"
)

// maxOpenCalls bounds the goroutines and unmetered messages of all connections.
const maxOpenCalls = 50_000

type methodKind uint8

const (
	kindRead   methodKind = iota
	kindWrite             // May write.
	kindStream            // Reads, and has more than one response.
	kindPublic            // Needs no token.
)

// method is one supported RPC.
type method struct {
	service, name, gatewayPath string
	kind                       methodKind
	serve                      func(*call) error
}

func listMethods() []method {
	return []method{
		{"KV", "Range", "kv/range", kindRead, adaptRequest((*call).serveRange)},
		{"KV", "RangeStream", "kv/rangestream", kindStream, adaptRequest((*call).serveRangeStream)},
		{"KV", "Put", "kv/put", kindWrite, adaptUnary((*call).servePut)},
		{"KV", "DeleteRange", "kv/deleterange", kindWrite, adaptUnary((*call).serveDeleteRange)},
		{"KV", "Txn", "kv/txn", kindWrite, adaptUnary((*call).serveTxn)},
		{"Watch", "Watch", "watch", kindStream, (*call).serveWatch},
		{"Lease", "LeaseGrant", "lease/grant", kindWrite, adaptUnary((*call).serveLeaseGrant)},
		{"Lease", "LeaseRevoke", "lease/revoke", kindWrite, adaptUnary((*call).serveLeaseRevoke)},
		{"Lease", "LeaseKeepAlive", "lease/keepalive", kindStream, (*call).serveLeaseKeepAlive},
		{"Lease", "LeaseTimeToLive", "lease/timetolive", kindRead, adaptUnary((*call).serveLeaseTimeToLive)},
		{"Lease", "LeaseLeases", "lease/leases", kindRead, adaptUnary((*call).serveLeaseLeases)},
		{"Auth", "Authenticate", "auth/authenticate", kindPublic, adaptUnary((*call).serveAuthenticate)},
		{"Auth", "AuthStatus", "auth/status", kindPublic, adaptUnary((*call).serveAuthStatus)},
		{"Maintenance", "Status", "maintenance/status", kindRead, adaptUnary((*call).serveStatus)},
		{"Maintenance", "Alarm", "maintenance/alarm", kindRead, adaptUnary((*call).serveAlarm)},
		{"Cluster", "MemberList", memberListPath, kindRead, adaptUnary((*call).serveMemberList)},
	}
}

// serveCall authenticates a call before it reads the request, and returns its gRPC status error.
func (s *Server) serveCall(ctx context.Context, m *method, stream stream) error {
	client := stream.getConnection()
	client.updateCounts(1, 0)
	defer client.updateCounts(-1, 0)
	if m.kind == kindPublic {
		defer s.publicCalls.addCall(client)()
	} else {
		defer s.openCallCount.Add(-1)
		switch count := s.openCallCount.Add(1); {
		case count > maxOpenCalls:
			return s.finishCall(
				errcode.New(errcode.Overloaded, "the node is at its limit of %d open calls", maxOpenCalls))
		case !s.config.Service.Budget.Limit.AdmitsCount(count, streamWindowSize):
			return s.finishCall(budget.ErrPressure)
		}
	}
	c := &call{ctx: ctx, server: s, service: s.config.Service, stream: stream, isStreaming: m.kind == kindStream}
	c.reservation.Share = c.service.Budget.Reads
	defer c.reservation.Release()
	if m.kind != kindPublic {
		if err := c.readMetadata(); err != nil {
			return s.finishCall(err)
		}
		c.reservation.Share = c.getReadShare()
	}
	if m.kind == kindWrite && c.caller.CheckWriter() == nil {
		c.reservation.Share = c.service.Budget.Writes.GetTokenShare(c.caller.Name())
	}
	if err := stream.startCall(c); err != nil {
		return s.finishCall(err)
	}
	err := syncutil.CatchPanic(func() error { return m.serve(c) })
	if err != nil && m.kind == kindWrite {
		err = convertWriteError(err)
	}
	return s.finishCall(err)
}

// messagePointer is the pointer type of a generated message.
type messagePointer[Message any] interface {
	*Message
	proto.Message
}

// adaptRequest returns the handler of a method with one request.
func adaptRequest[Message any, Request messagePointer[Message]](serve func(*call, Request) error) func(*call) error {
	return func(c *call) error {
		request := Request(new(Message))
		if err := c.stream.receiveRequest(request, &c.reservation); errors.Is(err, io.EOF) {
			return newDecodingError(io.ErrUnexpectedEOF)
		} else if err != nil {
			return err
		}
		return serve(c, request)
	}
}

// adaptUnary returns the handler of a method with one request and one response.
func adaptUnary[Message any, Request messagePointer[Message], Response proto.Message](
	serve func(*call, Request) (Response, error),
) func(*call) error {
	return adaptRequest(func(c *call, request Request) error {
		response, err := serve(c, request)
		if err != nil {
			return err
		}
		return c.sendMessage(response)
	})
}

// newUnsupportedError names the alternative to a gRPC method, gateway path or option.
func newUnsupportedError(feature string) error {
	alternative := "see docs/reference/etcd.md"
	for _, row := range [...]struct{ keyword, alternative string }{
		{"compact", "each node compacts by itself after --log-retention"},
		{"auth", "use `epilog token`, and pass a token as the password"},
		{"member", "use `epilog member`"},
		{"leader", "use `epilog member`"},
		{"snapshot", "use `epilog backup`"},
		{"hash", "use `epilog verify`"},
		{"defragment", "the store needs no defragmentation"},
	} {
		if strings.Contains(strings.ToLower(feature), row.keyword) {
			alternative = row.alternative
			break
		}
	}
	return status.Errorf(codes.Unimplemented, "epilog: %.100s is not supported; %s", feature, alternative)
}
