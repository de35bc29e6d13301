package etcd

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func listKeys(prefix string, count int) []string {
	keys := make([]string, count)
	for i := range keys {
		keys[i] = fmt.Sprint(prefix, i)
	}
	return keys
}

// stallGatewayWatch watches the keys from start on, and stops reading within its first events.
func (f *fixture) stallGatewayWatch(start string, revision int64) io.Reader {
	socket, err := net.Dial("tcp", f.address)
	requireError(f.t, err, nil)
	f.t.Cleanup(func() { socket.Close() })
	body := fmt.Sprintf(`{"create_request":{"key":%q,"range_end":"AA==","start_revision":%d}}`,
		base64.StdEncoding.EncodeToString([]byte(start)), revision)
	_, err = fmt.Fprintf(socket, "POST /v3/watch HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s",
		len(body), body)
	requireError(f.t, err, nil)
	response, err := http.ReadResponse(bufio.NewReader(socket), nil) //nolint:bodyclose // The socket is closed.
	requireError(f.t, err, nil)
	lines := bufio.NewReader(response.Body)
	requireError(f.t, getError(lines.ReadString('[')), nil)
	return lines
}

// dialWithStaticWindow returns a connection that takes a large message only while the client receives it.
func (f *fixture) dialWithStaticWindow() *grpc.ClientConn {
	connection, err := grpc.NewClient(f.address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	requireError(f.t, err, nil)
	f.t.Cleanup(func() { connection.Close() })
	return connection
}

// stallGRPCWatch watches every key from revision, and reads only the created response.
func (f *fixture) stallGRPCWatch(revision int64) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(f.dialWithStaticWindow()).Watch(f.ctx)
	requireError(f.t, err, nil)
	request := &pb.WatchCreateRequest{RangeEnd: []byte{0}, StartRevision: revision}
	requireError(f.t,
		stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}), nil)
	f.receiveResponse(stream)
	return stream
}

// requireRevision requires that a new watch of prefix gets revision as one response of eventCount events.
func (f *fixture) requireRevision(prefix string, revision int64, eventCount int) {
	f.t.Helper()
	client := f.newClient("")
	defer client.Close()
	response := <-client.Watch(f.ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
	if len(response.Events) != eventCount || response.Header.GetRevision() != revision {
		f.t.Fatalf("watch of %q got %d events with header %v and error %v, expected %d at revision %d",
			prefix, len(response.Events), response.Header, response.Err(), eventCount, revision)
	}
	for _, event := range response.Events {
		if !strings.HasPrefix(string(event.Kv.Key), prefix) {
			f.t.Fatalf("watch of %q got the key %q", prefix, event.Kv.Key)
		}
	}
}

func TestStalledWatchersShareOneCopyOfARevision(t *testing.T) {
	const stalledCount, keyCount, valueSize = 8, 4000, 4000
	f := startLoopbackServer(t)
	revision := f.putKeys(valueSize, listKeys("block/", keyCount)...)
	heapSize := testutil.MeasureHeapSize()
	for i := range stalledCount {
		f.stallGRPCWatch(revision)
		f.stallGatewayWatch(strings.Repeat("a", stalledCount-i), revision) // Each range is wider than those before.
	}
	// The store's cache of fragments, one copy in each encoding, and the connections.
	if growth, limit := testutil.MeasureHeapSize()-heapSize, 5*keyCount*valueSize; growth > limit {
		t.Errorf("the heap grew by %d bytes, expected at most %d", growth, limit)
	}
	f.requireRevision("block/", revision, keyCount)
	f.requireRevision("block/2", revision, 1111)
}

func TestConcurrentLargePutsSucceed(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	client := f.newClient(servicetest.AdminToken)
	for putCount, valueSize := range map[int]int{1000: 50 << 10, 200: 256 << 10} {
		var group errgroup.Group
		value := strings.Repeat("v", valueSize)
		for _, key := range listKeys("", putCount) {
			group.Go(func() error { return getError(client.Put(f.ctx, key, value)) })
		}
		requireError(t, group.Wait(), nil)
	}
}

// overloadedLeader refuses the first attempts of its writes.
type overloadedLeader struct {
	*servicetest.Node
	remainingRefusals atomic.Int32
}

func (l *overloadedLeader) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	if l.remainingRefusals.Add(-1) >= 0 {
		return txn.Result{}, errcode.New(errcode.Overloaded, "over the write rate")
	}
	return l.Node.Write(ctx, request)
}

func TestWriteOutlastsABriefOverload(t *testing.T) {
	t.Parallel()
	leader := &overloadedLeader{Node: servicetest.Start(t, servicetest.Options{})}
	leader.remainingRefusals.Store(2)
	overloaded := service.New(service.Config{Store: leader.Store, Node: leader, Leader: leader})
	f := startServer(t, leader.Node, Config{Service: overloaded})
	expected := int64(f.Store.Head().Index + 1)
	response, err := f.newClient(servicetest.AdminToken).Put(f.ctx, "a", "")
	if err != nil || response.Header.Revision != expected {
		t.Errorf("Put = %v, %v, expected revision %d", response, err, expected)
	}
}
