package compat

import (
	"context"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/api/etcd"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/test/testcluster"
)

// laggingReplica serves the etcd protocol in this process. It applies the leader's blocks only
// in applyBlocks and at a read barrier, so its lag does not depend on timing.
type laggingReplica struct {
	*servicetest.Node
	store      *store.Store
	address    string
	applyMutex sync.Mutex
	writeCount atomic.Int64
}

func startLaggingReplica(t *testing.T, leader *servicetest.Node, mode etcd.Mode) *laggingReplica {
	opened, err := store.Open(store.Options{Directory: t.TempDir(), Retention: time.Hour})
	testutil.RequireNoError(t, err)
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	r := &laggingReplica{Node: leader, store: opened, address: socket.Addr().String()}
	testutil.RequireNoError(t, r.applyBlocks())
	server := etcd.New(etcd.Config{
		Mode: mode, IsLoopback: true,
		Service: service.New(service.Config{Store: opened, Node: leader, Leader: r, AnonymousRead: []string{""}}),
	})
	go func() { _ = server.Serve(socket) }()
	t.Cleanup(func() {
		server.Close()
		opened.Close()
	})
	return r
}

func (r *laggingReplica) applyBlocks() error {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	blocks, err := r.Store.ReadBlocks(r.store.Head().Sequence+1, 1<<30)
	for i := 0; i < len(blocks) && err == nil; i++ {
		err = r.store.Apply(blocks[i])
	}
	return err
}

func (r *laggingReplica) ReadPosition(context.Context) (block.Position, error) {
	return r.Store.Head(), r.applyBlocks()
}

func (r *laggingReplica) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	r.writeCount.Add(1)
	return r.Node.Write(ctx, request)
}

// Traefik gets a watch event from one endpoint, and may read its keys again at the other.
func TestTraefikWithTwoEndpointsKeepsNoOldRoute(t *testing.T) {
	t.Parallel()
	requireProgram(t, "traefik")
	leader, shell := servicetest.Start(t, servicetest.Options{}), testcluster.NewShell(t)
	leader.SetStaleness(service.DefaultReadTimeout)
	pools, opsByPool := []string{"blue", "green"}, map[string][]kv.Op{}
	for _, pool := range pools {
		rules, err := os.ReadFile(preparePool(t, shell, pool))
		testutil.RequireNoError(t, err)
		for line := range strings.Lines(string(rules)) {
			if key, value, found := strings.Cut(strings.TrimSpace(line), ": "); found {
				opsByPool[pool] = append(opsByPool[pool], kv.Op{Key: []byte("traefik/" + key), Value: []byte(value)})
			}
		}
	}
	leader.CommitOps(opsByPool[pools[1]]...)
	replicas := []*laggingReplica{
		startLaggingReplica(t, leader, etcd.Cache), startLaggingReplica(t, leader, etcd.Cache),
	}
	address := testcluster.FormatAddress(testcluster.ReservePorts(t))
	startProgram(t, []string{
		"LISTEN_ADDRESS=" + address, "REPLICA_ETCD=" + replicas[0].address + "," + replicas[1].address,
	}, getExamplePath("traefik/run.sh"))
	waitForPool := func(expected string) {
		testcluster.WaitUntil(t, "Traefik routes to "+expected, func() bool {
			pool, _ := fetchPool(testutil.HTTPClient, address)
			return pool == expected
		})
	}
	waitForPool(pools[1])
	// Each replica is ahead for several rounds, because the endpoints of the watch and of the read are unknown.
	for round := range 12 {
		pool, ahead, behind := pools[round%2], replicas[round/3%2], replicas[1-round/3%2]
		leader.CommitOps(opsByPool[pool]...)
		testutil.RequireNoError(t, ahead.applyBlocks())
		time.Sleep(100 * time.Millisecond) // The lag. A shorter one only weakens the test.
		testutil.RequireNoError(t, behind.applyBlocks())
		waitForPool(pool)
	}
}

func TestEtcd3DoesNotRepeatAnAppliedPut(t *testing.T) {
	t.Parallel()
	replica := startLaggingReplica(t, servicetest.Start(t, servicetest.Options{}), etcd.Linearizable)
	output, err := newEtcd3Command(t, "put.js", replica.address, servicetest.AdminToken, "a").CombinedOutput()
	if count := replica.writeCount.Load(); err != nil || count != 1 ||
		!strings.Contains(string(output), "was applied at revision") {
		t.Errorf("%d writes with output %q and error %v, expected one that reports its revision", count, output, err)
	}
}
