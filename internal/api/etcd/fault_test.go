package etcd

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
)

func TestDiskErrorWhileEncodingFailsOnlyTheCall(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	f.putKeys(100, "a")
	c := &call{
		ctx: f.ctx, server: f.server, service: f.Service, caller: f.Admin,
		stream: &gatewayStream{writer: httptest.NewRecorder()},
	}
	request := &pb.RangeRequest{Key: []byte("a")}
	err := c.useRangeState(request, func(read *service.Read, index uint64) error {
		result, err := c.selectItems(read, request)
		requireError(t, err, nil)
		f.TruncateFiles()
		return getError(protobufEncoding{}.encodeRange(&result, f.server.newHeader(index)))
	})
	if errcode.Of(err) != errcode.NotReady || f.Store.CheckIntegrity() == nil {
		t.Errorf("error = %v and damage = %v, expected not_ready and damage", err, f.Store.CheckIntegrity())
	}
}

func TestPanicFailsOnlyItsCall(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	for kind, expected := range map[methodKind]codes.Code{kindRead: codes.Unknown, kindWrite: codeMayHaveCommitted} {
		request := httptest.NewRequest("POST", "http://localhost/v3/kv/range", nil)
		socket, _ := net.Pipe()
		ctx := context.WithValue(f.ctx, http.LocalAddrContextKey, newConnection(socket, nil, ignoreState).LocalAddr())
		err := f.server.serveCall(ctx, &method{kind: kind, serve: func(*call) error { panic("bug") }},
			&gatewayStream{writer: httptest.NewRecorder(), request: request.WithContext(ctx)})
		if socket.Close(); status.Code(err) != expected {
			t.Errorf("error = %v, expected the code %v", err, expected)
		}
	}
}
