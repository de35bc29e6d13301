package etcd

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpcpeer "google.golang.org/grpc/peer"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// stalledStream has room for one message. The next waits until the connection ends, as flow control makes it.
type stalledStream struct {
	grpc.ServerStream
	ctx       context.Context
	socket    net.Conn
	sentCount int
}

func (s *stalledStream) Context() context.Context { return s.ctx }

func (s *stalledStream) SendMsg(any) error {
	if s.sentCount++; s.sentCount == 1 {
		return nil
	}
	_, err := s.socket.Read(make([]byte, 1))
	return err
}

func TestStreamThatTakesNoSmallMessageIsDisconnected(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		client, server := net.Pipe()
		requireError(t, client.SetDeadline(time.Now().Add(time.Hour)), nil)
		address := connectionAddress{connection: newConnection(server, nil, ignoreState)}
		ctx := grpcpeer.NewContext(t.Context(), &grpcpeer.Peer{LocalAddr: address})
		stream, startTime := &grpcStream{stream: &stalledStream{ctx: ctx, socket: client}}, time.Now()
		requireError(t, stream.sendResponse([][]byte{{1}}, &budget.Reservation{}), nil)
		requireError(t, stream.sendResponse([][]byte{{1}}, &budget.Reservation{}), io.EOF)
		if duration := time.Since(startTime); duration != 30*time.Second {
			t.Errorf("the connection ended after %v, expected 30 s", duration)
		}
	})
}

func TestReadOnlyTxnTakesNoMemoryOfWrites(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	f := startServerWithBudget(t, 4*size)
	f.putKeys(size, "a")
	held := budget.Reservation{Share: f.Service.Budget.Writes}
	requireError(t, held.Resize(t.Context(), 4*size), nil)
	defer held.Release()
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a")}}}
	client := pb.NewKVClient(f.newClient(servicetest.AdminToken).ActiveConnection())
	requireError(t, getError(client.Txn(f.ctx, &pb.TxnRequest{Success: []*pb.RequestOp{read}})), nil)
}
