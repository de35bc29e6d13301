package etcdapi

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/hulvane/epilog/internal/api/grpcserver"
)

// method is one supported RPC. Exactly one of its handlers is set.
type method struct {
	service, name, gatewayPath string
	unary                      grpc.MethodHandler
	stream                     grpc.StreamHandler
}

func (s *Server) listMethods() []method {
	return []method{
		{"KV", "Range", "kv/range", adaptUnary(s, (*call).serveRange), nil},
		{"KV", "RangeStream", "kv/rangestream", nil, s.adaptStream((*call).serveRangeStream)},
		{"KV", "Put", "kv/put", adaptUnary(s, (*call).servePut), nil},
		{"KV", "DeleteRange", "kv/deleterange", adaptUnary(s, (*call).serveDeleteRange), nil},
		{"KV", "Txn", "kv/txn", adaptUnary(s, (*call).serveTxn), nil},
		{"Watch", "Watch", "watch", nil, s.adaptStream((*call).serveWatch)},
		{"Auth", "Authenticate", "auth/authenticate", s.serveAuthenticate, nil},
		{"Maintenance", "Status", "maintenance/status", adaptUnary(s, (*call).serveStatus), nil},
		{"Maintenance", "Alarm", "maintenance/alarm", adaptUnary(s, (*call).serveAlarm), nil},
		{"Cluster", "MemberList", "cluster/member/list", adaptUnary(s, (*call).serveMemberList), nil},
	}
}

func (s *Server) newGRPCServer(methods []method) *grpcserver.Server {
	server := &grpcserver.Server{Methods: map[string]*grpcserver.Method{}, Unknown: grpcserver.Method{Stream: s.refuseUnsupportedMethod}}
	for _, m := range methods {
		server.Methods["/etcdserverpb."+m.service+"/"+m.name] = &grpcserver.Method{Unary: m.unary, Stream: m.stream}
	}
	server.Methods[pb.KV_Range_FullMethodName].Inline = s.answerRangeInline
	return server
}

func adaptUnary[Request, Response any](s *Server, serve func(*call, *Request) (Response, error)) grpc.MethodHandler {
	return func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		c, err := s.startCall(ctx)
		if err != nil {
			return nil, s.finishCall(err)
		}
		request := new(Request)
		if err := decode(request); err != nil {
			return nil, s.finishCall(err)
		}
		response, err := serve(c, request)
		return response, s.finishCall(err)
	}
}

func (s *Server) adaptStream(serve func(*call, grpc.ServerStream) error) grpc.StreamHandler {
	return func(_ any, stream grpc.ServerStream) error {
		c, err := s.startCall(stream.Context())
		if err == nil {
			err = serve(c, stream)
		}
		return s.finishCall(err)
	}
}

func (s *Server) refuseUnsupportedMethod(_ any, stream grpc.ServerStream) error {
	name, _ := grpc.MethodFromServerStream(stream)
	return s.finishCall(newUnsupportedError(name))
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
