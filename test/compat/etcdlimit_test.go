package compat

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestLargeRevisionFailsAWatchWithGRPCsDefaultLimitAsInEtcd(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize, defaultLimit = 5, 1_000_000, 4 << 20
	etcdAddress, cluster, ctx := startEtcd(t), testcluster.Start(t, 1, 0), newEtcdContext(t)
	for name, client := range map[string]*clientv3.Client{
		"etcd":   newEtcdClient(t, etcdAddress, ""),
		"Epilog": newEtcdClient(t, cluster.Nodes[0].Etcd, cluster.AdminToken),
	} {
		requireSuccess := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		for i := range keyCount {
			requireSuccess(client.Put(ctx, fmt.Sprint("a", i), strings.Repeat("v", valueSize)))
		}
		stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx, grpc.MaxCallRecvMsgSize(defaultLimit))
		requireSuccess(nil, err)
		requireSuccess(nil, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("b"), PrevKv: true},
		}}))
		requireSuccess(stream.Recv())
		requireSuccess(client.Delete(ctx, "a", clientv3.WithPrefix()))
		if _, err := stream.Recv(); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("%s: error = %v, expected ResourceExhausted for the whole revision", name, err)
		}
	}
}
