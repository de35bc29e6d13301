package etcd

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestMisspelledAddressIsRefusedInEitherBranch(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	writer, put := f.newClient(servicetest.AdminToken), clientv3.OpPut("block/2001:DB8::1", "1")
	isPresent := []clientv3.Cmp{clientv3.Compare(clientv3.Version("absent"), ">", 0)}
	for _, op := range []clientv3.Op{put, clientv3.OpTxn(isPresent, nil, []clientv3.Op{put})} {
		requireStatus(t, getError(writer.Do(f.ctx, op)), codes.InvalidArgument, "lookups spell 2001:db8::1")
	}
}

func TestGatewayRefusesHTTPPreconditions(t *testing.T) {
	t.Parallel()
	f, response := startLoopbackServer(t), httptest.NewRecorder()
	request := httptest.NewRequest("POST", "http://localhost/v3/kv/put", strings.NewReader(`{"key":"YQ=="}`))
	request.Header = http.Header{"Authorization": {servicetest.AdminToken}, "If-None-Match": {"*"}}
	f.serveGatewayRequest(response, request)
	if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), "If-None-Match") {
		t.Errorf("response %d %s, expected 400 that names the header", response.Code, response.Body)
	}
}

func TestWatchAtAFutureRevisionWaitsOnlyWhileTheNodeLags(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	revision := f.putKeys(1, "a")
	f.SetStaleness(time.Hour)
	stream := f.openStream("", &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: revision + 2},
		&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: revision + 100})
	f.receiveResponse(stream)
	f.receiveResponse(stream)
	time.Sleep(apitypes.WatchProgressInterval * 3 / 2)
	f.putKeys(1, "a")
	revision = f.putKeys(1, "a")
	if response := f.receiveResponse(stream); len(response.Events) != 1 || response.Header.Revision != revision {
		t.Fatalf("response at a lagging node = %v, expected the event of revision %d", response, revision)
	}
	f.SetStaleness(0)
	if response := f.receiveResponse(stream); response.WatchId != 1 || response.CompactRevision != revision {
		t.Fatalf("response = %v, expected the cancellation of watch 1 at revision %d", response, revision)
	}
}

// The request of a resumed watch has only a revision, so two clusters must not share any.
func TestWatchResumedInAnotherClusterIsCanceled(t *testing.T) {
	t.Parallel()
	foundCluster := func(clockOffset time.Duration) *fixture {
		options := servicetest.Options{HasClockIndexes: true, LogTimeOffset: clockOffset}
		return startServer(t, servicetest.Start(t, options), Config{IsLoopback: true})
	}
	oldClusters := map[string]*fixture{"from 1": startLoopbackServer(t), "by clock": foundCluster(-time.Second)}
	for name, old := range oldClusters {
		oldRevision, rebuilt := old.putKeys(2, "a"), foundCluster(0)
		rebuilt.putKeys(1, "a")
		revision := rebuilt.putKeys(5, "other")
		stream := rebuilt.openStream("", &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: oldRevision + 1})
		rebuilt.receiveResponse(stream)
		rebuilt.putKeys(1, "a")
		if response := rebuilt.receiveResponse(stream); !response.Canceled || response.CompactRevision < revision {
			t.Errorf("%s: response = %v, expected a cancellation at revision %d or later", name, response, revision)
		}
	}
}
