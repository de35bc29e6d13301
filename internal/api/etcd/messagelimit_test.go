package etcd

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

func TestWatchOfALargeRevisionWithGRPCsDefaultLimit(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	revision := f.putKeys(1<<20, listKeys("a", 5)...)
	connection, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireError(t, err, nil)
	defer connection.Close()
	stream, err := pb.NewWatchClient(connection).Watch(f.ctx)
	requireError(t, err, nil)
	requireError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("b"), StartRevision: revision},
	}}), nil)
	requireError(t, getError(stream.Recv()), nil)
	// A revision is never divided unless the client asks for fragments, so it gets an error and no part of it.
	if response, err := stream.Recv(); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("%d events and error %v, expected ResourceExhausted", len(response.GetEvents()), err)
	}
}
