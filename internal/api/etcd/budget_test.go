package etcd

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// startServerWithBudget returns a loopback server whose reads and writes each have one tier of size bytes.
func startServerWithBudget(t *testing.T, size int) *fixture {
	node, tier := servicetest.Start(t, servicetest.Options{}), budget.Tier{MaxSize: size, Capacity: size}
	node.Service.Budget.Reads, node.Service.Budget.Writes = budget.NewShare(tier), budget.NewShare(tier)
	return startServer(t, node, Config{IsLoopback: true})
}

func (f *fixture) waitUntilReleased() {
	f.WaitUntil("the budget is released", func() bool { return f.Service.Stats().ReservedBytes == 0 })
}

func TestStalledWatcherIsDisconnectedWhenAnotherNeedsItsMemory(t *testing.T) {
	t.Parallel()
	const valueSize, keyCount = 1 << 20, 12
	for name, stallWatch := range map[string]func(f *fixture, revision int64) (readRest func() error){
		"gateway": func(f *fixture, revision int64) func() error {
			rest := f.stallGatewayWatch("", revision)
			return func() error { return getError(io.Copy(io.Discard, rest)) }
		},
		"gRPC": func(f *fixture, revision int64) func() error {
			stream := f.stallGRPCWatch(revision)
			return func() error { return getError(stream.Recv()) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startServerWithBudget(t, 3*keyCount*valueSize/2)
			readRest := stallWatch(f, f.putKeys(valueSize, listKeys("a", keyCount)...))
			f.WaitUntil("the revision is encoded", func() bool {
				return f.Service.Stats().ReservedBytes >= keyCount*valueSize
			})

			f.requireRevision("b", f.putKeys(valueSize, listKeys("b", keyCount)...), keyCount)
			if readRest() == nil {
				t.Error("the stalled watch continued, expected a broken connection")
			}
			f.waitUntilReleased()
		})
	}
}

func TestRevisionOverTheBudgetCancelsOnlyWatchesOfAllOfIt(t *testing.T) {
	t.Parallel()
	f := startServerWithBudget(t, 2*chunkSize)
	revision := f.putKeys(chunkSize, "a1", "a2", "a3")
	response := <-f.newClient("").Watch(f.ctx, "a", clientv3.WithPrefix(), clientv3.WithRev(revision))
	if response.CompactRevision != revision+1 || len(response.Events) > 0 {
		t.Errorf("response has %d events and compact revision %d, expected none and %d",
			len(response.Events), response.CompactRevision, revision+1)
	}
	f.requireRevision("a2", revision, 1)
}

func TestRequestsOverTheBudgetWaitForIt(t *testing.T) {
	t.Parallel()
	const valueSize = 200 << 10
	f := startServerWithBudget(t, 5*valueSize)
	client := f.newClient(servicetest.AdminToken)
	var group errgroup.Group
	for _, key := range listKeys("", 20) {
		group.Go(func() error { return getError(client.Put(f.ctx, key, strings.Repeat("v", valueSize))) })
	}
	requireError(t, group.Wait(), nil)
	f.waitUntilReleased()
}

// Each request grows once it is decoded, and together they are more than their tier holds.
func TestRequestsThatFillTheBudgetCanStillBeDecoded(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{})
	node.Service.Budget.Writes = budget.NewShare(budget.Tier{MaxSize: 1 << 20, Capacity: 1 << 20},
		budget.Tier{MaxSize: 2 << 20, Capacity: 2 << 20})
	f, request := startServer(t, node, Config{}), &pb.TxnRequest{}
	for _, key := range listKeys("", 1000) {
		put := &pb.PutRequest{Key: []byte(key), Value: make([]byte, 200)}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	client := pb.NewKVClient(f.newClient(servicetest.AdminToken).ActiveConnection())
	var group errgroup.Group
	for range 12 {
		group.Go(func() error { return getError(client.Txn(f.ctx, request)) })
	}
	requireError(t, group.Wait(), nil)
	f.waitUntilReleased()
}

func TestIncompleteRequestIsDisconnectedWhenAnotherNeedsItsMemory(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	for path, isGRPC := range map[string]bool{pb.KV_Put_FullMethodName: true, "/v3/kv/put": false} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			f := startServerWithBudget(t, 3*size/2)

			// The body has gRPC's prefix of a message, and then nothing.
			rest, restWriter := io.Pipe()
			body := io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32([]byte{0}, size)), rest)
			request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, "http://"+f.address+path, body)
			requireError(t, err, nil)
			request.ContentLength = size
			request.Header.Set("Content-Type", "application/grpc")
			request.Header.Set("Authorization", servicetest.AdminToken)
			transport := &http.Transport{Protocols: &http.Protocols{}}
			transport.Protocols.SetUnencryptedHTTP2(isGRPC)
			transport.Protocols.SetHTTP1(!isGRPC)
			var group errgroup.Group
			group.Go(func() error {
				return getError(transport.RoundTrip(request)) //nolint:bodyclose // It gets no response.
			})
			f.WaitUntil("the request is admitted", func() bool { return f.Service.Stats().ReservedBytes > 0 })

			_, err = f.newClient(servicetest.AdminToken).Put(f.ctx, "a", strings.Repeat("v", size))
			requireError(t, err, nil)
			f.waitUntilReleased()
			restWriter.CloseWithError(errors.ErrUnsupported)
			if group.Wait() == nil {
				t.Errorf("the incomplete request to %s got a response", path)
			}
		})
	}
}

func TestOversizedRequestsLeaveTheConnectionUsable(t *testing.T) {
	t.Parallel()
	f := startServerWithBudget(t, 16*maxRequestSize)
	client := pb.NewKVClient(f.newClient(servicetest.AdminToken).ActiveConnection())
	unlimited := grpc.MaxCallSendMsgSize(2 * maxRequestSize)
	_, err := client.Put(f.ctx, &pb.PutRequest{Key: []byte("a"), Value: make([]byte, maxRequestSize)}, unlimited)
	requireStatus(t, err, codes.ResourceExhausted, "over the limit")
	// Each comparison takes two bytes of the request, and far more once it is decoded.
	_, err = client.Txn(f.ctx, &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{}}, maxRequestSize/3)}, unlimited)
	requireStatus(t, err, codes.InvalidArgument, "memory budget")
	requireError(t, getError(client.Put(f.ctx, &pb.PutRequest{Key: []byte("a")})), nil)

	stream := f.openStream("", &pb.WatchCreateRequest{Key: make([]byte, maxWatchRequestSize)}, &pb.WatchCreateRequest{})
	refused, created := f.receiveResponse(stream), f.receiveResponse(stream)
	if !strings.Contains(refused.CancelReason, "too large") || !created.Created || created.Canceled {
		t.Errorf("responses = %v and %v, expected a refusal and a creation", refused, created)
	}
	f.waitUntilReleased()
}

func TestShutdownFinishesOpenCalls(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	client := pb.NewKVClient(f.newClient("").ActiveConnection())
	ctx := metadata.AppendToOutgoingContext(f.ctx, minIndexKey, "2")
	var group errgroup.Group
	group.Go(func() error { return getError(client.Range(ctx, &pb.RangeRequest{Key: []byte("a")})) })
	f.WaitUntil("the call is open", func() bool { return f.server.openCallCount.Load() == 1 })
	group.Go(func() error { return f.server.Shutdown(f.ctx) })
	<-f.server.stopping.Done()
	f.putKeys(1, "a")
	requireError(t, group.Wait(), nil)
}

func TestValuesThatOnlySortAreChargedToTheBudget(t *testing.T) {
	t.Parallel()
	f := startServerWithBudget(t, 4<<20)
	f.putKeys(1, listKeys("a", 8)...)
	f.putKeys(1<<20, listKeys("b", 8)...)
	for _, option := range []clientv3.OpOption{clientv3.WithLimit(0), clientv3.WithLimit(8)} {
		err := getError(f.newClient("").Get(f.ctx, "a", clientv3.WithFromKey(), clientv3.WithKeysOnly(), option,
			clientv3.WithSort(clientv3.SortByValue, clientv3.SortAscend)))
		requireStatus(t, err, codes.InvalidArgument, "memory budget")
	}
}

// Streams that kept a reservation while they waited for a larger one would wait for each other.
func TestRangeStreamHoldsNoMemoryWhileItWaits(t *testing.T) {
	t.Parallel()
	const capacity = 8 * chunkSize
	f := startServerWithBudget(t, capacity)
	f.putKeys(chunkSize/2, "a")
	f.putKeys(2*chunkSize, "b")
	held := budget.Reservation{Share: f.Service.Budget.Reads}
	requireError(t, held.Resize(f.ctx, capacity/2), nil)
	// A stalled transfer gives way only to a waiter.
	defer held.AbortOnStall(&budget.ProgressClock{}, 0, func() {
		if size := f.Service.Stats().ReservedBytes - capacity/2; size != 0 {
			t.Errorf("the waiting stream holds %d bytes, expected none", size)
		}
		held.Release()
	})()
	response := f.callGateway(f.ctx, "POST", "http://localhost/v3/kv/rangestream", "",
		`{"key":"YQ==","range_end":"AA=="}`)
	if text := response.Body.String(); strings.Count(text, `"key"`) != 2 || !strings.Contains(text, `"count":"2"`) {
		t.Errorf("response = %.200s, expected 2 keys", text)
	}
}
