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
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/service/servicetest"
)

func getUsedSize(budget *memoryBudget) int {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return budget.usedSize
}

// leaveAvailable reserves all but size bytes of budget. The returned function waits until
// every other reservation has been released.
func (f *fixture) leaveAvailable(budget *memoryBudget, size int) (waitUntilReleased func()) {
	held := reservation{budget: budget}
	requireError(f.t, held.resize(f.ctx, budget.largeCapacity-size), nil)
	return func() { f.WaitUntil("the budget is released", func() bool { return getUsedSize(budget) == held.size }) }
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
			f := startLoopbackServer(t)
			budget := &f.server.responseBudget
			waitUntilReleased := f.leaveAvailable(budget, 3*keyCount*valueSize/2)
			usedSize := getUsedSize(budget)
			readRest := stallWatch(f, f.putKeys(valueSize, listKeys("a", keyCount)...))
			f.WaitUntil("the revision is encoded", func() bool {
				return getUsedSize(budget) >= usedSize+keyCount*valueSize
			})

			f.requireRevision("b", f.putKeys(valueSize, listKeys("b", keyCount)...), keyCount)
			if readRest() == nil {
				t.Error("the stalled watch continued, expected a broken connection")
			}
			waitUntilReleased()
		})
	}
}

func TestRevisionOverTheBudgetCancelsOnlyWatchesOfAllOfIt(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	f.server.responseBudget.largeCapacity = 2 * chunkSize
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
	f := startLoopbackServer(t)
	waitUntilReleased := f.leaveAvailable(&f.server.requestBudget, 10*valueSize)
	client := f.newClient(servicetest.AdminToken)
	var group errgroup.Group
	for _, key := range listKeys("", 20) {
		group.Go(func() error { return getError(client.Put(f.ctx, key, strings.Repeat("v", valueSize))) })
	}
	requireError(t, group.Wait(), nil)
	waitUntilReleased()
}

func TestRequestThatFillsTheBudgetCanStillBeDecoded(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	request := &pb.TxnRequest{}
	for _, key := range listKeys("", 1000) {
		put := &pb.PutRequest{Key: []byte(key), Value: make([]byte, 200)}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	waitUntilReleased := f.leaveAvailable(&f.server.requestBudget, 2*proto.Size(request)+messageOverhead)
	client := pb.NewKVClient(f.newClient(servicetest.AdminToken).ActiveConnection())
	requireError(t, getError(client.Txn(f.ctx, request)), nil)
	waitUntilReleased()
}

func TestIncompleteRequestIsDisconnectedWhenAnotherNeedsItsMemory(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	for path, isGRPC := range map[string]bool{pb.KV_Put_FullMethodName: true, "/v3/kv/put": false} {
		f := startLoopbackServer(t)
		budget := &f.server.requestBudget
		budget.stallTimeout = time.Second
		waitUntilReleased := f.leaveAvailable(budget, 3*size)
		usedSize := getUsedSize(budget)

		// The body has gRPC's prefix of a message, and then nothing.
		rest, restWriter := io.Pipe()
		body := io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32([]byte{0}, size)), rest)
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, "http://"+f.address+path, body)
		requireError(t, err, nil)
		request.ContentLength = size
		request.Header.Set("Content-Type", "application/grpc")
		transport := &http.Transport{Protocols: &http.Protocols{}}
		transport.Protocols.SetUnencryptedHTTP2(isGRPC)
		transport.Protocols.SetHTTP1(!isGRPC)
		var group errgroup.Group
		group.Go(func() error {
			return getError(transport.RoundTrip(request)) //nolint:bodyclose // It gets no response.
		})
		f.WaitUntil("the request is admitted", func() bool { return getUsedSize(budget) > usedSize })

		requireError(t, getError(f.newClient(servicetest.AdminToken).Put(f.ctx, "a", strings.Repeat("v", size))), nil)
		waitUntilReleased()
		restWriter.CloseWithError(errors.ErrUnsupported)
		if group.Wait() == nil {
			t.Errorf("the incomplete request to %s got a response", path)
		}
	}
}

func TestOversizedRequestsLeaveTheConnectionUsable(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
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
	f.WaitUntil("the budget is released", func() bool { return getUsedSize(&f.server.requestBudget) == 0 })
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
