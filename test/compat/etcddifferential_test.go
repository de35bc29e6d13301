package compat

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hulvane/epilog/test/testcluster"
)

var (
	differentialSeed         = flag.Uint64("etcd.seed", 1, "seed of the differential test")
	differentialRequestCount = flag.Int("etcd.requests", 3000, "number of requests in the differential test")
)

// etcdEndpoint is one side of the differential test.
type etcdEndpoint struct {
	kv     pb.KVClient
	leases pb.LeaseClient
	stream pb.Watch_WatchClient
	// received holds all the events of each watch, by ID.
	received map[int64]*pb.WatchResponse
}

func connectEndpoint(ctx context.Context, t *testing.T, address, token string) *etcdEndpoint {
	connection := newEtcdClient(t, address, token).ActiveConnection()
	stream, err := pb.NewWatchClient(connection).Watch(ctx, grpc.WaitForReady(true))
	if err != nil {
		t.Fatal(err)
	}
	return &etcdEndpoint{
		kv: pb.NewKVClient(connection), leases: pb.NewLeaseClient(connection), stream: stream,
		received: map[int64]*pb.WatchResponse{},
	}
}

// receiveControlResponse records events until a response without any arrives.
func (e *etcdEndpoint) receiveControlResponse() (*pb.WatchResponse, error) {
	for {
		response, err := e.stream.Recv()
		if len(response.GetEvents()) == 0 {
			if response.GetCreated() && !response.Canceled {
				e.received[response.WatchId] = &pb.WatchResponse{}
			}
			return response, err
		}
		all := e.received[response.WatchId]
		count := len(all.Events)
		if count > 0 && all.Events[count-1].Kv.ModRevision >= response.Events[0].Kv.ModRevision {
			return nil, fmt.Errorf("response %v splits or repeats a revision", response)
		}
		all.Events = append(all.Events, response.Events...)
	}
}

func (e *etcdEndpoint) createWatch(request *pb.WatchCreateRequest) (*pb.WatchResponse, error) {
	if err := e.stream.Send(&pb.WatchRequest{
		RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request},
	}); err != nil {
		return nil, err
	}
	response, err := e.receiveControlResponse()
	if request.StartRevision != 0 && err == nil {
		response.Header = nil // etcd sends its current revision, and Epilog the one before the start.
	}
	return response, err
}

// receiveProgress repeats its request, because etcd ignores it while a watch is behind.
func (e *etcdEndpoint) receiveProgress() (*pb.WatchResponse, error) {
	go func() {
		for e.stream.Send(&pb.WatchRequest{
			RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}},
		}) == nil {
			time.Sleep(200 * time.Millisecond)
		}
	}()
	return e.receiveControlResponse()
}

// normalizeResponse removes what identifies a server, and the headers of nested
// transactions, which etcd leaves empty.
func normalizeResponse(response proto.Message) proto.Message {
	_ = protorange.Range(response.ProtoReflect(), func(path protopath.Values) error {
		if value, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			switch message := value.Interface().(type) {
			case *pb.ResponseHeader:
				message.ClusterId, message.MemberId, message.RaftTerm = 0, 0, 0
			case *pb.ResponseOp:
				if nested := message.GetResponseTxn(); nested != nil {
					nested.Header = nil
				}
			}
		}
		return nil
	})
	return response
}

// drawCall returns a request and the function that sends it.
func (g *requestGenerator) drawCall(ctx context.Context) (proto.Message, func(*etcdEndpoint) (proto.Message, error)) {
	switch choice := g.IntN(100); {
	case choice < 2:
		request := g.drawWatch()
		return request, func(e *etcdEndpoint) (proto.Message, error) { return e.createWatch(request) }
	case choice < 35:
		request := g.drawRange()
		return request, func(e *etcdEndpoint) (proto.Message, error) { return e.kv.Range(ctx, request) }
	case choice < 55:
		request := g.drawPut()
		return request, func(e *etcdEndpoint) (proto.Message, error) { return e.kv.Put(ctx, request) }
	case choice < 61:
		request := g.drawDeleteRange()
		return request, func(e *etcdEndpoint) (proto.Message, error) { return e.kv.DeleteRange(ctx, request) }
	default:
		request := g.drawTxn(0, true)
		return request, func(e *etcdEndpoint) (proto.Message, error) { return e.kv.Txn(ctx, request) }
	}
}

func startEtcd(t *testing.T) (address string) {
	port := testcluster.ReservePorts(t)
	address = testcluster.FormatAddress(port)
	peerURL := "http://" + testcluster.FormatAddress(port+1)
	startProgram(t, nil, "etcd", "--data-dir", t.TempDir(), "--unsafe-no-fsync", "--log-level", "error",
		"--listen-client-urls", "http://"+address, "--advertise-client-urls", "http://"+address,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster",
		"default="+peerURL)
	return address
}

func TestSameAnswersAsEtcd(t *testing.T) {
	t.Parallel()
	etcdAddress, cluster, ctx := startEtcd(t), testcluster.Start(t, 1, 0), newEtcdContext(t)
	etcd, epilog := connectEndpoint(ctx, t, etcdAddress, ""),
		connectEndpoint(ctx, t, cluster.Nodes[0].Etcd, cluster.AdminToken)
	generator := &requestGenerator{Rand: rand.New(rand.NewPCG(*differentialSeed, 0)), revision: 1}
	errorCount, eventCount := 0, 0
	compareAnswers := func(request any, send func(*etcdEndpoint) (proto.Message, error)) {
		expected, expectedErr := send(etcd)
		actual, actualErr := send(epilog)
		if ctx.Err() != nil || fmt.Sprint(actualErr) != fmt.Sprint(expectedErr) ||
			!proto.Equal(normalizeResponse(actual), normalizeResponse(expected)) {
			t.Fatalf("seed %d, revision %d: %T %[3]v\nEpilog: %v, %v\netcd:   %v, %v", *differentialSeed,
				generator.revision, request, actual, actualErr, expected, expectedErr)
		}
		if expectedErr != nil {
			errorCount++
		}
		header := expected.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader()
		generator.revision = max(generator.revision, header.GetRevision())
	}
	for range *differentialRequestCount {
		compareAnswers(generator.drawCall(ctx))
	}
	compareAnswers("progress request", func(e *etcdEndpoint) (proto.Message, error) { return e.receiveProgress() })
	for id, all := range etcd.received {
		compareAnswers(fmt.Sprint("events of watch ", id), func(e *etcdEndpoint) (proto.Message, error) {
			return e.received[id], nil
		})
		eventCount += len(all.Events)
	}
	t.Logf("%d revisions, %d equal errors, %d watches, %d events", generator.revision, errorCount, len(etcd.received),
		eventCount)
	if errorCount > *differentialRequestCount/2 || eventCount == 0 {
		t.Error("the requests are mostly invalid or cause no events")
	}
}
