package server

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	etcdapi "github.com/hulvane/epilog/internal/api/etcd"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/node/metrics"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestEtcdWatchesAndIdleConnectionsDoNotBlockANewOne(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{})
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	shared := &backend{service: node.Service, metrics: metrics.NewRegistry(nil), logger: slog.Default()}
	served := (&Config{}).newEtcdFrontend(shared, &listener{isLoopback: true}).(etcdFrontend)
	served.maxConnections = 2
	go func() { _ = served.Serve(socket) }()
	defer served.Close()
	dialServer := func() *grpc.ClientConn {
		client, err := grpc.NewClient(socket.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { client.Close() })
		return client
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	key := []byte("routes/a")
	var streams []pb.Watch_WatchClient
	for range 5 {
		_, err := pb.NewKVClient(dialServer()).Range(ctx, &pb.RangeRequest{Key: key, Serializable: true})
		testutil.RequireNoError(t, err)
		stream, err := pb.NewWatchClient(dialServer()).Watch(ctx)
		testutil.RequireNoError(t, err)
		request := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}
		testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: request}))
		_, err = stream.Recv()
		testutil.RequireNoError(t, err)
		streams = append(streams, stream)
	}
	node.CommitOps(kv.Op{Key: key})
	for _, stream := range streams {
		if response, err := stream.Recv(); len(response.GetEvents()) != 1 {
			t.Fatalf("got %v and the error %v, expected one event", response, err)
		}
	}
}

func TestEtcdConnectionIsIdleAfterAHealthCheck(t *testing.T) {
	t.Parallel()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	server := etcdapi.New(etcdapi.Config{
		Service: servicetest.Start(t, servicetest.Options{}).Service, IsLoopback: true, Logger: slog.Default(),
	})
	defer server.Close()
	states := make(chan http.ConnState, 10)
	go func() {
		_ = server.ServeWithObserver(socket, func(_ net.Conn, state http.ConnState) { states <- state })
	}()
	response, err := testutil.HTTPClient.Get("http://" + socket.Addr().String() + "/livez")
	testutil.RequireNoError(t, err)
	_, err = io.Copy(io.Discard, response.Body)
	testutil.RequireNoError(t, errors.Join(err, response.Body.Close()))
	// Without StateActive, only the timeout of the handshake has made it idle.
	if first := <-states; first != http.StateActive || <-states != http.StateIdle {
		t.Errorf("the first state is %v, expected active and then idle", first)
	}
}
