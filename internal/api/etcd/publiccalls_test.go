package etcd

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestRequestWithoutATokenNeedsNoReservation(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	_, err := pb.NewAuthClient(f.newClient("").ActiveConnection()).
		Authenticate(f.ctx, &pb.AuthenticateRequest{Password: strings.Repeat("p", unmeteredSize)})
	requireStatus(t, err, codes.ResourceExhausted, "over the limit")
}

func TestUnfinishedCallsWithoutATokenKeepNoClientOut(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	f.server.openCallCount.Store(maxOpenCalls - 1)
	oldest, err := f.newClient("").ActiveConnection().
		NewStream(f.ctx, &grpc.StreamDesc{ClientStreams: true}, pb.Auth_Authenticate_FullMethodName)
	requireError(t, err, nil)
	calls := &f.server.publicCalls
	f.WaitUntil("the call is open", func() bool {
		calls.mutex.Lock()
		defer calls.mutex.Unlock()
		isOpen := calls.connections.Len() > 0
		for isOpen && calls.connections.Len() < maxPublicCalls {
			calls.connections.PushBack(calls.connections.Front().Value)
		}
		return isOpen
	})

	requireError(t, getError(f.newClient(servicetest.AdminToken).Get(f.ctx, "a")), nil)
	if err := oldest.RecvMsg(&pb.AuthenticateResponse{}); status.Code(err) != codes.Unavailable {
		t.Errorf("error of the oldest call = %v, expected a closed connection", err)
	}
}
