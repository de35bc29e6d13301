package etcd

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// advancedLeader is one commit ahead of the node, which applies that soon after a read barrier
// and never after a write.
type advancedLeader struct{ *servicetest.Node }

func (l advancedLeader) ReadPosition(context.Context) (block.Position, error) {
	position := l.Store.Head()
	position.Index++
	time.AfterFunc(50*time.Millisecond, func() { l.CommitOps(kv.Op{Key: []byte("a"), Value: []byte("new")}) })
	return position, nil
}

func (l advancedLeader) Write(context.Context, *txn.Request) (txn.Result, error) {
	return txn.Result{Index: l.Store.Head().Index + 1, Modified: true}, nil
}

func startLaggingServer(t *testing.T, mode Mode) *fixture {
	node := servicetest.Start(t, servicetest.Options{})
	node.CommitOps(kv.Op{Key: []byte("a"), Value: []byte("old")})
	lagging := service.New(service.Config{Store: node.Store, Node: node, Leader: advancedLeader{node}})
	return startServer(t, node, Config{Service: lagging, Mode: mode})
}

func TestCacheReadIsCurrentUnlessTheSiteIsCutOff(t *testing.T) {
	t.Parallel()
	f := startLaggingServer(t, Cache)
	client := f.newClient(servicetest.AdminToken)
	for _, test := range []struct {
		staleness time.Duration
		options   []clientv3.OpOption
		expected  string
	}{
		{time.Minute, nil, "old"},
		{servicetest.UnknownStaleness, nil, "old"},
		{3 * time.Second, []clientv3.OpOption{clientv3.WithSerializable()}, "old"},
		{3 * time.Second, nil, "new"},
	} {
		f.SetStaleness(test.staleness)
		response, err := client.Get(f.ctx, "a", test.options...)
		requireError(t, err, nil)
		if actual := string(response.Kvs[0].Value); actual != test.expected {
			t.Errorf("at a staleness of %v, value = %q, expected %q", test.staleness, actual, test.expected)
		}
	}
}

func TestLocalModeNeverWaitsForTheLeader(t *testing.T) {
	t.Parallel()
	f := startLaggingServer(t, Local)
	client := f.newClient(servicetest.AdminToken)
	f.SetStaleness(3 * time.Second)
	response, err := client.Get(f.ctx, "a")
	requireError(t, err, nil)
	if actual := string(response.Kvs[0].Value); actual != "old" {
		t.Errorf("value = %q, expected the local one", actual)
	}
	requireStatus(t, getError(client.Put(f.ctx, "a", "new")), codes.FailedPrecondition, "read-only cache")
}

func TestPutIsNotAcknowledgedBeforeItsLocalApply(t *testing.T) {
	t.Parallel()
	f := startLaggingServer(t, Linearizable)
	err := getError(f.newClient(servicetest.AdminToken).Put(f.ctx, "a", "new"))
	requireStatus(t, err, codes.DataLoss, "was applied at revision")
}

func TestMemberListDoesNotHoldAClientAtANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	for mode, expected := range map[Mode]error{Linearizable: rpctypes.ErrGRPCNoLeader, Cache: nil, Local: nil} {
		f := startServer(t, servicetest.Start(t, servicetest.Options{}), Config{Mode: mode})
		c := &call{ctx: f.ctx, server: f.server, service: f.Service, caller: f.Admin}
		requireError(t, getError(c.serveMemberList(nil)), nil)
		f.SetStaleness(time.Minute)
		requireError(t, getError(c.serveMemberList(nil)), expected)
	}
}

func TestRequireLeaderEndsAWatchThatIsCutOff(t *testing.T) {
	t.Parallel()
	for mode, expected := range map[Mode]error{Linearizable: rpctypes.ErrNoLeader, Cache: nil, Local: nil} {
		f := startServer(t, servicetest.Start(t, servicetest.Options{}), Config{Mode: mode})
		responses := f.newClient(servicetest.AdminToken).Watch(clientv3.WithRequireLeader(f.ctx), "a",
			clientv3.WithCreatedNotify(), clientv3.WithProgressNotify())
		<-responses
		f.SetStaleness(time.Minute)
		response := <-responses
		requireError(t, response.Err(), expected)
	}
}
