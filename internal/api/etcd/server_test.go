package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// These tests cover what etcd has no counterpart for. The differential test in
// test/compat covers the semantics that the two share.

type fixture struct {
	*servicetest.Node
	t         testing.TB
	ctx       context.Context
	server    *Server
	address   string
	clientTLS *tls.Config
}

func startServer(t testing.TB, node *servicetest.Node, config Config) *fixture {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	requireError(t, err, nil)
	config.Service = cmp.Or(config.Service, node.Service)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	f := &fixture{Node: node, t: t, ctx: ctx, server: New(config), address: socket.Addr().String()}
	go func() { _ = f.server.Serve(socket) }()
	t.Cleanup(func() {
		cancel()
		f.server.Close()
	})
	return f
}

func startLoopbackServer(t testing.TB) *fixture {
	return startServer(t, servicetest.Start(t, servicetest.Options{}), Config{IsLoopback: true})
}

func (f *fixture) dialClient(token string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Context: f.ctx, Endpoints: []string{f.address}, TLS: f.clientTLS, Username: "any", Password: token,
		Logger: zap.NewNop(),
	})
}

func (f *fixture) newClient(token string) *clientv3.Client {
	client, err := f.dialClient(token)
	requireError(f.t, err, nil)
	f.t.Cleanup(func() { client.Close() })
	return client
}

// putKeys commits keys in one transaction, each with a value of valueSize bytes.
func (f *fixture) putKeys(valueSize int, keys ...string) int64 {
	ops := make([]kv.Op, len(keys))
	for i, key := range keys {
		ops[i] = kv.Op{Key: []byte(key), Value: []byte(strings.Repeat("v", valueSize))}
	}
	return int64(f.CommitOps(ops...))
}

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error = %v, expected %v", actual, expected)
	}
}

func requireStatus(t testing.TB, err error, code codes.Code, text string) {
	t.Helper()
	if status.Code(err) != code || !strings.Contains(err.Error(), text) {
		t.Fatalf("error = %v, expected code %v and the text %q", err, code, text)
	}
}

func getError[Response any](_ Response, err error) error { return err }

func TestReadMetadata(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	client, request := pb.NewKVClient(f.newClient("").ActiveConnection()), &pb.RangeRequest{Key: []byte("a")}
	f.SetStaleness(7 * time.Second)

	nextIndex := fmt.Sprint(f.Store.Head().Index + 1)
	var group errgroup.Group
	group.Go(func() error {
		var header metadata.MD
		response, err := client.Range(metadata.AppendToOutgoingContext(f.ctx, minIndexKey, nextIndex), request,
			grpc.Header(&header))
		if response.GetCount() != 1 || !slices.Equal(header[stalenessKey], []string{"7000"}) {
			t.Errorf("response = %v with metadata %v, expected the key and a staleness of 7000", response, header)
		}
		return err
	})
	for _, test := range []struct {
		key, value, text string
		code             codes.Code
	}{
		{maxStalenessKey, "5s", "too_stale", codes.Unavailable},
		{maxStalenessKey, "5", maxStalenessKey, codes.InvalidArgument},
		{minIndexKey, "-1", minIndexKey, codes.InvalidArgument},
	} {
		requireStatus(t, getError(client.Range(metadata.AppendToOutgoingContext(f.ctx, test.key, test.value), request)),
			test.code, test.text)
	}
	f.putKeys(1, "a")
	requireError(t, group.Wait(), nil)
}

func TestNotReadyIsNeverAnEmptyAnswer(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	client := f.newClient("")
	f.IsNotReady.Store(true)
	requireStatus(t,
		getError(pb.NewKVClient(client.ActiveConnection()).Range(f.ctx, &pb.RangeRequest{
			Key: []byte("a"), Serializable: true,
		})), codes.Unavailable, "not_ready")
	requireStatus(t, getError(client.Txn(f.ctx).Then(clientv3.OpGet("a")).Commit()), codes.Unavailable, "not_ready")
	requireStatus(t, getError(f.openStream("", &pb.WatchCreateRequest{}).Recv()), codes.Unavailable, "not_ready")
	if response, err := client.Status(f.ctx, f.address); err != nil || len(response.Errors) != 1 {
		t.Errorf("Status = %v, %v, expected one entry in errors", response, err)
	}
}

// unreachableLeader commits each write, but none of its responses arrives.
type unreachableLeader struct{ *servicetest.Node }

func (l unreachableLeader) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	_, err := l.Node.Write(ctx, request)
	return txn.Result{}, cmp.Or(err, errcode.New(errcode.OutcomeUnknown, "no response"))
}

func (unreachableLeader) ReadPosition(context.Context) (block.Position, error) {
	return block.Position{}, errcode.New(errcode.NoQuorum, "no response")
}

func TestModesWithoutLeader(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{})
	isolated := service.New(service.Config{Store: node.Store, Node: node, Leader: unreachableLeader{node}})
	f := startServer(t, node, Config{Service: isolated, Mode: Linearizable})
	linearizable := f.newClient(servicetest.AdminToken)
	cache := startServer(t, node, Config{Service: isolated, Mode: Cache}).newClient(servicetest.AdminToken)

	requireStatus(t, getError(linearizable.Put(f.ctx, "a", "1")), codes.DataLoss, "outcome_unknown")
	requireError(t, getError(linearizable.Txn(f.ctx).Then(clientv3.OpGet("a")).Commit()), rpctypes.ErrNoLeader)
	requireError(t, getError(linearizable.Get(f.ctx, "a", clientv3.WithSerializable())), nil)
	for path, expected := range map[string]int{
		"/readyz": 503, "/readyz?exclude=linearizable_read": 200, "/livez": 200,
	} {
		if actual := f.callGateway(f.ctx, "GET", path, "", ""); actual.Code != expected {
			t.Errorf("GET %s = %d %s, expected %d", path, actual.Code, actual.Body, expected)
		}
	}

	requireStatus(t, getError(cache.Put(f.ctx, "a", "2")), codes.FailedPrecondition, "voter-1 at voter-1.invalid")
	requireError(t, cache.Sync(f.ctx), nil)
	revision := f.putKeys(1, "a") - 1
	// confd reads this way. Version 1 shows that the client did not repeat its Put.
	response, err := cache.Txn(f.ctx).Then(clientv3.OpGet("a", clientv3.WithPrefix(),
		clientv3.WithRev(revision))).Commit()
	if err != nil || response.Responses[0].GetResponseRange().Kvs[0].Version != 1 {
		t.Fatalf("read-only Txn = %v, %v, expected version 1", response, err)
	}
	requireError(t, getError(cache.Get(f.ctx, "a", clientv3.WithRev(revision+10))), rpctypes.ErrFutureRev)
}

func TestTLSAndTokens(t *testing.T) {
	t.Parallel()
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	f := startServer(t, servicetest.Start(t, servicetest.Options{}), Config{TLS: certificateSource.TLS})
	f.clientTLS = certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	token := f.CreateToken(apitypes.Token{Name: "team", WritePrefixes: []string{"team/"}})

	requireError(t, getError(f.dialClient("wrong")), rpctypes.ErrAuthFailed)
	requireError(t, getError(f.newClient("").Get(f.ctx, "team/a")), rpctypes.ErrUserEmpty)
	client := f.newClient(token)
	requireError(t, getError(client.Put(f.ctx, "team/a", "1")), nil)
	index, put := f.Store.Head().Index, clientv3.OpPut("team/a", "2")
	for _, err := range []error{
		getError(client.Get(f.ctx, "team", clientv3.WithPrefix())),
		getError(client.Put(f.ctx, "other", "1")),
		getError(client.Txn(f.ctx).Then(put, clientv3.OpGet("other")).Commit()),
		getError(client.Txn(f.ctx).If(clientv3.Compare(clientv3.Version("other"), "=", 0)).Commit()),
	} {
		requireError(t, err, rpctypes.ErrPermissionDenied)
	}
	if actual := f.Store.Head().Index; actual != index {
		t.Errorf("index after refused writes = %d, expected %d", actual, index)
	}
	refusal := f.receiveResponse(f.openStream(token, &pb.WatchCreateRequest{Key: []byte("other")}))
	if !strings.Contains(refusal.CancelReason, "permission denied") {
		t.Errorf("watch of another key = %v, expected a refusal", refusal)
	}

	// Like curl, this client offers both HTTP versions.
	transport := &http.Transport{TLSClientConfig: f.clientTLS.Clone(), ForceAttemptHTTP2: true}
	for secret, expected := range map[string]int{
		token: http.StatusOK, "": http.StatusBadRequest, "wrong": http.StatusUnauthorized,
	} {
		request, _ := http.NewRequest(http.MethodPost, "https://"+f.address+"/v3/kv/range",
			strings.NewReader(`{"key":"dGVhbS9h"}`))
		request.Header.Set("Authorization", secret)
		response, err := transport.RoundTrip(request)
		requireError(t, err, nil)
		response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("gateway status with token %q = %d, expected %d", secret, response.StatusCode, expected)
		}
	}

	stream := f.openStream(token, &pb.WatchCreateRequest{Key: []byte("team/a")})
	f.receiveResponse(stream)
	requireError(t, getError(f.Service.RevokeToken(f.ctx, f.Admin, "team")), nil)
	f.putKeys(1, "team/a")
	requireError(t, getError(stream.Recv()), rpctypes.ErrGRPCPermissionDenied)
	requireError(t, getError(client.Get(f.ctx, "team/a")), rpctypes.ErrAuthFailed)
}

func TestNestedTxnIsAtomicUnderContention(t *testing.T) {
	t.Parallel()
	const writerCount, finalVersion = 4, 20
	f := startLoopbackServer(t)
	client := f.newClient(servicetest.AdminToken)
	winners := make(chan int, writerCount*finalVersion)
	var group errgroup.Group
	for writer := range writerCount {
		group.Go(func() error {
			for version := range finalVersion {
				swap := clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version("a"), "=", version)},
					[]clientv3.Op{clientv3.OpPut("a", "")}, nil)
				response, err := client.Txn(f.ctx).Then(swap).Commit()
				if err != nil {
					return err
				} else if response.Responses[0].GetResponseTxn().Succeeded {
					winners <- writer
				}
			}
			return nil
		})
	}
	requireError(t, group.Wait(), nil)
	if response, err := client.Get(f.ctx, "a"); err != nil || response.Kvs[0].Version != finalVersion ||
		len(winners) != finalVersion {
		t.Fatalf("%d swaps succeeded and left %v, %v, expected %d of them", len(winners), response, err, finalVersion)
	}
}

func TestLargeRanges(t *testing.T) {
	t.Parallel()
	f := startServerWithBudget(t, 4*chunkSize)
	f.putKeys(chunkSize/2, "a", "b", "c", "d", "e", "f")
	client, request := pb.NewKVClient(f.newClient("").ActiveConnection()),
		&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte{0}, Limit: 5}
	expected, err := client.Range(f.ctx, request)
	requireError(t, err, nil)
	// This succeeds only once the first response has returned its reservation.
	held := budget.Reservation{Share: f.Service.Budget.Reads}
	requireError(t, held.Resize(f.ctx, 4*chunkSize), nil)
	requireStatus(t, getError(client.Range(t.Context(), request)), codes.ResourceExhausted, "memory budget")
	requireError(t, getError(client.Range(f.ctx, &pb.RangeRequest{Key: []byte("a"), KeysOnly: true})), nil)
	held.Release()

	stream, err := client.RangeStream(f.ctx, request)
	requireError(t, err, nil)
	merged, chunkCount := &pb.RangeResponse{}, 0
	for chunk, err := stream.Recv(); !errors.Is(err, io.EOF); chunk, err = stream.Recv() {
		requireError(t, err, nil)
		proto.Merge(merged, chunk.RangeResponse)
		chunkCount++
	}
	if chunkCount != 3 || !proto.Equal(merged, expected) {
		t.Errorf("RangeStream sent %d keys in %d chunks, expected the response of Range in 3", len(merged.Kvs),
			chunkCount)
	}
}
