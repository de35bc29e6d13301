package etcd

import (
	"context"
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// maxOpenCalls bounds the goroutines and unmetered messages of all connections.
const maxOpenCalls = 50_000

// method is one supported RPC.
type method struct {
	service, name, gatewayPath string
	serve                      func(*call) error
	// isStreaming is set if it has more than one response, and isPublic if it needs no token.
	isStreaming, isPublic bool
}

func listMethods() []method {
	unary := func(service, name, gatewayPath string, serve func(*call) error) method {
		return method{service: service, name: name, gatewayPath: gatewayPath, serve: serve}
	}
	streaming := func(service, name, gatewayPath string, serve func(*call) error) method {
		return method{service: service, name: name, gatewayPath: gatewayPath, serve: serve, isStreaming: true}
	}
	public := func(service, name, gatewayPath string, serve func(*call) error) method {
		return method{service: service, name: name, gatewayPath: gatewayPath, serve: serve, isPublic: true}
	}
	return []method{
		unary("KV", "Range", "kv/range", adaptRequest((*call).serveRange)),
		streaming("KV", "RangeStream", "kv/rangestream", adaptRequest((*call).serveRangeStream)),
		unary("KV", "Put", "kv/put", adaptUnary((*call).servePut)),
		unary("KV", "DeleteRange", "kv/deleterange", adaptUnary((*call).serveDeleteRange)),
		unary("KV", "Txn", "kv/txn", adaptUnary((*call).serveTxn)),
		streaming("Watch", "Watch", "watch", (*call).serveWatch),
		public("Auth", "Authenticate", "auth/authenticate", adaptUnary((*call).serveAuthenticate)),
		public("Auth", "AuthStatus", "auth/status", adaptUnary((*call).serveAuthStatus)),
		unary("Maintenance", "Status", "maintenance/status", adaptUnary((*call).serveStatus)),
		unary("Maintenance", "Alarm", "maintenance/alarm", adaptUnary((*call).serveAlarm)),
		unary("Cluster", "MemberList", "cluster/member/list", adaptUnary((*call).serveMemberList)),
	}
}

// serveCall authenticates a call before it reads the request, and returns its gRPC status error.
func (s *Server) serveCall(ctx context.Context, m *method, stream stream) error {
	defer s.openCallCount.Add(-1)
	if s.openCallCount.Add(1) > maxOpenCalls {
		return s.finishCall(errcode.New(errcode.Overloaded, "the node is at its limit of %d open calls", maxOpenCalls))
	}
	c := &call{
		ctx: ctx, server: s, service: s.config.Service, stream: stream,
		responseReservation: reservation{budget: &s.responseBudget},
	}
	defer c.responseReservation.release()
	if !m.isPublic {
		if err := c.readMetadata(); err != nil {
			return s.finishCall(err)
		}
	}
	return s.finishCall(m.serve(c))
}

// messagePointer is the pointer type of a generated message.
type messagePointer[Message any] interface {
	*Message
	proto.Message
}

// adaptRequest returns the handler of a method with one request.
func adaptRequest[Message any, Request messagePointer[Message]](serve func(*call, Request) error) func(*call) error {
	return func(c *call) error {
		request, held := Request(new(Message)), reservation{budget: &c.server.requestBudget}
		defer held.release()
		if err := c.stream.receiveRequest(request, &held); errors.Is(err, io.EOF) {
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
	alternative := "see docs/etcd.md"
	for _, row := range [...]struct{ keyword, alternative string }{
		{"lease", "for a key that expires, use `epilog put --ttl`"},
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
