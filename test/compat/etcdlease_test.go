package compat

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// normalizeLeaseResponse removes the revisions, because only in Epilog does a grant take one. It also sorts what etcd
// lists in the order of a map.
func normalizeLeaseResponse(response proto.Message) proto.Message {
	_ = protorange.Range(normalizeResponse(response).ProtoReflect(), func(path protopath.Values) error {
		if value, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			switch message := value.Interface().(type) {
			case *pb.ResponseHeader:
				message.Revision = 0
			case *mvccpb.KeyValue:
				message.CreateRevision, message.ModRevision = 0, 0
			case *pb.LeaseTimeToLiveResponse:
				message.TTL = min(message.TTL, 1)
				slices.SortFunc(message.Keys, bytes.Compare)
			case *pb.LeaseLeasesResponse:
				slices.SortFunc(message.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
			}
		}
		return nil
	})
	return response
}

func (g *requestGenerator) drawLeaseCall(ctx context.Context) (any, func(*etcdEndpoint) (proto.Message, error)) {
	switch id, choice := g.drawLeaseID(), g.IntN(100); {
	case choice < 8:
		request := &pb.LeaseGrantRequest{ID: id, TTL: []int64{600, 9_000_000_000, 9_000_000_001}[g.IntN(3)]}
		return request, func(e *etcdEndpoint) (proto.Message, error) { return e.leases.LeaseGrant(ctx, request) }
	case choice < 10:
		request := &pb.LeaseRevokeRequest{ID: id}
		return request, func(e *etcdEndpoint) (proto.Message, error) { return e.leases.LeaseRevoke(ctx, request) }
	case choice < 16:
		request := &pb.LeaseTimeToLiveRequest{ID: id, Keys: g.drawChance(80)}
		return request, func(e *etcdEndpoint) (proto.Message, error) { return e.leases.LeaseTimeToLive(ctx, request) }
	case choice < 18:
		request := &pb.LeaseLeasesRequest{}
		return request, func(e *etcdEndpoint) (proto.Message, error) { return e.leases.LeaseLeases(ctx, request) }
	case choice < 20:
		request := &pb.LeaseKeepAliveRequest{ID: id}
		return request, func(e *etcdEndpoint) (proto.Message, error) {
			stream, err := e.leases.LeaseKeepAlive(ctx)
			if err != nil {
				return request, err
			}
			_, _ = stream.Send(request), stream.CloseSend() // Recv returns the cause of a failure.
			return stream.Recv()
		}
	}
	return g.drawCall(ctx)
}

func TestSameLeaseAnswersAsEtcd(t *testing.T) {
	t.Parallel()
	etcdAddress, cluster, ctx := startEtcd(t), testcluster.Start(t, 1, 0), newEtcdContext(t)
	etcd, epilog := connectEndpoint(ctx, t, etcdAddress, ""),
		connectEndpoint(ctx, t, cluster.Nodes[0].Etcd, cluster.AdminToken)
	// At revision 0 it draws no revision after the first, which both stores share.
	generator := &requestGenerator{Rand: rand.New(rand.NewPCG(*differentialSeed, 0)), usesLeases: true}
	compareAnswers := func(request any, send func(*etcdEndpoint) (proto.Message, error)) {
		expected, expectedErr := send(etcd)
		actual, actualErr := send(epilog)
		if errors.Is(expectedErr, rpctypes.ErrGRPCLeaseNotFound) && errors.Is(actualErr, rpctypes.ErrGRPCKeyNotFound) {
			return // The request names both a missing lease and a missing key.
		}
		if ctx.Err() != nil || fmt.Sprint(actualErr) != fmt.Sprint(expectedErr) ||
			!proto.Equal(normalizeLeaseResponse(actual), normalizeLeaseResponse(expected)) {
			t.Fatalf("seed %d: %T %[2]v\nEpilog: %v, %v\netcd:   %v, %v", *differentialSeed, request, actual, actualErr,
				expected, expectedErr)
		}
	}
	for range *differentialRequestCount / 2 {
		compareAnswers(generator.drawLeaseCall(ctx))
	}
	compareAnswers("progress request", func(e *etcdEndpoint) (proto.Message, error) { return e.receiveProgress() })
	leasedEventCount := 0
	for id, all := range etcd.received {
		compareAnswers(fmt.Sprint("events of watch ", id), func(e *etcdEndpoint) (proto.Message, error) {
			return e.received[id], nil
		})
		for _, event := range all.Events {
			leasedEventCount += int(event.Kv.Lease & 1)
		}
	}
	compareAnswers("grant below the minimum", func(e *etcdEndpoint) (proto.Message, error) {
		return e.leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 9, TTL: -5})
	})
	if leasedEventCount == 0 {
		t.Error("no event has a lease")
	}
}

func waitForLeader(t testing.TB, cluster *testcluster.Cluster, voters []*devcluster.Node) (leader *devcluster.Node) {
	testcluster.WaitUntil(t, "a voter leads", func() bool {
		for _, leader = range voters {
			if status, err := cluster.NewClient(leader).GetStatus(t.Context()); err == nil && status.IsLeader {
				return true
			}
		}
		return false
	})
	return leader
}

// startLinearizableFollower returns a follower of all nodes that serves leases.
func startLinearizableFollower(t *testing.T, cluster *testcluster.Cluster, token string) *devcluster.Node {
	follower := cluster.NewFollower("server", token, cluster.ListEndpoints()...)
	follower.Command = testcluster.ReplaceFlags(follower.Command, "--etcd-mode", "linearizable")
	testcluster.StartNodes(t, follower)
	return follower
}

func requireValue[T any](t testing.TB) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		testutil.RequireNoError(t, err)
		return value
	}
}

func TestEtcdLocksAndElectionsOutlastTheLeader(t *testing.T) {
	t.Parallel()
	const sessionSeconds = 15
	ctx, cluster := newEtcdContext(t), testcluster.Start(t, 3, 0)
	leader := waitForLeader(t, cluster, cluster.Nodes)
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node == leader })
	var sessions []*concurrency.Session
	for _, node := range append(others, startLinearizableFollower(t, cluster, cluster.AdminToken)) {
		sessions = append(sessions, requireValue[*concurrency.Session](t)(concurrency.NewSession(
			newEtcdClient(t, node.Etcd, cluster.AdminToken), concurrency.WithTTL(sessionSeconds))))
	}
	first, second := concurrency.NewElection(sessions[0], "election"), concurrency.NewElection(sessions[2], "election")
	testutil.RequireNoError(t, first.Campaign(ctx, "first"))
	var successor, lockers errgroup.Group
	var hasSuccessor atomic.Bool
	successor.Go(func() error {
		defer hasSuccessor.Store(true)
		return second.Campaign(ctx, "second")
	})

	var holderCount, lockCount atomic.Int64
	var isStopping atomic.Bool
	for _, session := range sessions {
		lockers.Go(func() error {
			for mutex := concurrency.NewMutex(session, "locks/a"); !isStopping.Load() && ctx.Err() == nil; {
				if mutex.Lock(ctx) != nil {
					continue // As with etcd, a request fails while there is no leader.
				}
				if count := holderCount.Add(1); count != 1 {
					return fmt.Errorf("%d sessions hold the mutex", count)
				}
				time.Sleep(time.Millisecond)
				holderCount.Add(-1)
				for lockCount.Add(1); mutex.Unlock(ctx) != nil && ctx.Err() == nil; {
					time.Sleep(time.Millisecond)
				}
			}
			return ctx.Err()
		})
	}
	waitForLocks := func() {
		expected := lockCount.Load() + 30
		testcluster.WaitUntil(t, "the mutex has changed hands", func() bool { return lockCount.Load() >= expected })
	}
	waitForLocks()
	// Nobody renews this lease. Only the next leader can end it, and must count its whole TTL.
	observer := sessions[1].Client()
	abandoned := requireValue[*clientv3.LeaseGrantResponse](t)(observer.Grant(ctx, 5))
	events := observer.Watch(ctx, "abandoned/", clientv3.WithPrefix(), clientv3.WithFilterPut(),
		clientv3.WithRev(abandoned.Revision))
	requireValue[*clientv3.TxnResponse](t)(observer.Txn(ctx).Then(
		clientv3.OpPut("abandoned/a", "", clientv3.WithLease(abandoned.ID)),
		clientv3.OpPut("abandoned/b", "", clientv3.WithLease(abandoned.ID))).Commit())
	killTime := time.Now()
	leader.Kill()
	if ended := <-events; len(ended.Events) != 2 || time.Since(killTime) < 5*time.Second {
		t.Errorf("events = %v, %v, %v after the leader's death; expected two deletes after 5 s", ended.Events,
			ended.Err(), time.Since(killTime))
	}
	waitForLocks()
	isStopping.Store(true)
	testutil.RequireNoError(t, lockers.Wait())

	for i, session := range sessions {
		testutil.RequireNoError(t, session.Ctx().Err())
		if _, err := session.Client().KeepAliveOnce(ctx, session.Lease()); err != nil {
			t.Fatalf("session %d: %v", i, err)
		}
	}
	if err := first.Proclaim(ctx, "still first"); err != nil || hasSuccessor.Load() {
		t.Fatalf("proclamation = %v, and the second campaign has ended: %t", err, hasSuccessor.Load())
	}
	testutil.RequireNoError(t, sessions[0].Close())
	testutil.RequireNoError(t, successor.Wait())
	elected := requireValue[*clientv3.GetResponse](t)(second.Leader(ctx)).Kvs[0]
	if string(elected.Value) != "second" || elected.Lease != int64(sessions[2].Lease()) {
		t.Errorf("elected = %v, expected the second session with lease %d", elected, sessions[2].Lease())
	}
}

func TestDeposedLeaderRenewsNoRevokedLease(t *testing.T) {
	t.Parallel()
	ctx, cluster := newEtcdContext(t), testcluster.Start(t, 3, 0)
	leader := waitForLeader(t, cluster, cluster.Nodes)
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node == leader })
	holder := newEtcdClient(t, leader.Etcd, cluster.AdminToken)
	id := requireValue[*clientv3.LeaseGrantResponse](t)(holder.Grant(ctx, 600)).ID
	stream := requireValue[pb.Lease_LeaseKeepAliveClient](t)(
		pb.NewLeaseClient(holder.ActiveConnection()).LeaseKeepAlive(ctx))
	testutil.RequireNoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}))
	requireValue[*pb.LeaseKeepAliveResponse](t)(stream.Recv())

	leader.Signal(syscall.SIGSTOP)
	successor := newEtcdClient(t, waitForLeader(t, cluster, others).Etcd, cluster.AdminToken)
	requireValue[*clientv3.LeaseRevokeResponse](t)(successor.Revoke(ctx, id))
	testutil.RequireNoError(t, cluster.SetIsolated(leader.Name, true))
	testutil.RequireNoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}))
	leader.Signal(syscall.SIGCONT)
	if response, err := stream.Recv(); response.GetTTL() != 0 || ctx.Err() != nil {
		t.Errorf("renewal at the deposed leader = %v, %v, expected an error or no TTL", response, err)
	}
}

func TestTraefikDropsABackendWhoseLeaseEnds(t *testing.T) {
	t.Parallel()
	requireProgram(t, "traefik")
	ctx, cluster := newEtcdContext(t), testcluster.Start(t, 1, 1)
	cluster.RequireSuccess("apply", "--prefix", "traefik/http/routers/",
		cluster.WriteFile("routers.yaml", "site/rule: PathPrefix(`/`)\nsite/service: web\n"))
	client, address := newEtcdClient(t, cluster.Nodes[0].Etcd, cluster.AdminToken),
		testcluster.FormatAddress(testcluster.ReservePorts(t))
	var sessions []*concurrency.Session
	for i, name := range []string{"first", "second"} {
		backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("X-Pool", name)
			fmt.Fprint(writer, name)
		}))
		t.Cleanup(backend.Close)
		session := requireValue[*concurrency.Session](t)(concurrency.NewSession(client, concurrency.WithTTL(30-24*i)))
		key := "traefik/http/services/web/loadBalancer/servers/" + name + "/url"
		requireValue[*clientv3.PutResponse](t)(client.Put(ctx, key, backend.URL, clientv3.WithLease(session.Lease())))
		sessions = append(sessions, session)
	}
	startProgram(t, []string{"LISTEN_ADDRESS=" + address, "REPLICA_ETCD=" + cluster.Nodes[1].Etcd},
		getExamplePath("traefik/run.sh"))
	waitForBackends := func(expected ...string) {
		testcluster.WaitUntil(t, fmt.Sprint("Traefik routes to ", expected), func() bool {
			var reached []string
			for range 20 {
				name, _ := fetchPool(testutil.HTTPClient, address)
				reached = append(reached, name)
			}
			slices.Sort(reached)
			return slices.Equal(slices.Compact(reached), expected)
		})
	}
	waitForBackends("first", "second")
	sessions[1].Orphan() // The backend still answers, but no longer renews.
	waitForBackends("first")
}

func TestApplyTakesOverALeasedKey(t *testing.T) {
	t.Parallel()
	ctx, cluster := newEtcdContext(t), testcluster.Start(t, 1, 0)
	client := newEtcdClient(t, cluster.Nodes[0].Etcd, cluster.AdminToken)
	id := requireValue[*clientv3.LeaseGrantResponse](t)(client.Grant(ctx, 600)).ID
	for _, key := range []string{"new/same", "new/changed", "marked/same", "plain", "leased"} {
		requireValue[*clientv3.PutResponse](t)(client.Put(ctx, key, "1", clientv3.WithLease(id)))
	}
	cluster.RequireSuccess("apply", "--prefix", "new/", cluster.WriteFile("new.yaml", "same: 1\nchanged: 2\n"))
	cluster.RequireSuccess("history", "mark", "--prefix", "marked/")
	cluster.RequireSuccess("apply", "--prefix", "marked/", cluster.WriteFile("marked.yaml", "same: 1\n"))
	cluster.RequireSuccess("put", "plain", "1")
	requireValue[*clientv3.LeaseRevokeResponse](t)(client.Revoke(ctx, id))
	remaining := requireValue[*clientv3.GetResponse](t)(client.Get(ctx, "", clientv3.WithPrefix()))
	if remaining.Count != 4 {
		t.Errorf("keys after the revocation = %v, expected all but \"leased\"", remaining.Kvs)
	}
}

func TestLeaseOfAScopedFollowerOutlastsARestore(t *testing.T) {
	t.Parallel()
	ctx, cluster := newEtcdContext(t), testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	cluster.RequireSuccess("site", "add", "shop", "--follower", "--prefix", "shop/")
	joinToken := strings.TrimSpace(cluster.RequireSuccess("token", "create", "tills", "--join", "shop"))
	follower := startLinearizableFollower(t, cluster, joinToken)
	client := newEtcdClient(t, follower.Etcd,
		strings.TrimSpace(cluster.RequireSuccess("token", "create", "till", "--write", "shop/")))
	id := requireValue[*clientv3.LeaseGrantResponse](t)(client.Grant(ctx, 600)).ID
	requireValue[*clientv3.PutResponse](t)(client.Put(ctx, "shop/till", "up", clientv3.WithLease(id)))
	requireValue[*clientv3.LeaseKeepAliveResponse](t)(client.KeepAliveOnce(ctx, id))
	keylessID := requireValue[*clientv3.LeaseGrantResponse](t)(client.Grant(ctx, 600)).ID
	cluster.RequireSuccess("backup", "--output", "state.backup")
	requireValue[*clientv3.LeaseRevokeResponse](t)(client.Revoke(ctx, id))

	cluster.RequireSuccess("restore", "plan", "state.backup", "--output", "plan.json")
	voter.Kill()
	bundlePath := bundle.BuildPath(devcluster.BuildDeploymentPath(cluster.Directory), voter.Name)
	cluster.RequireSuccess("restore", "state.backup", "--plan", "plan.json", "--overwrite", "--yes",
		"--config", filepath.Join(bundlePath, bundle.ConfigFile), "--data-dir", voter.DataDirectory)
	testcluster.StartNodes(t, voter)
	testcluster.WaitUntil(t, "the follower has the key with its lease", func() bool {
		response, err := client.Get(ctx, "shop/till")
		return err == nil && response.Count == 1 && response.Kvs[0].Lease == int64(id)
	})
	requireValue[*clientv3.LeaseKeepAliveResponse](t)(client.KeepAliveOnce(ctx, id))
	if _, err := client.KeepAliveOnce(ctx, keylessID); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("error of a renewal without a restored key = %v, expected %v", err, rpctypes.ErrLeaseNotFound)
	}
	described := requireValue[*clientv3.LeaseTimeToLiveResponse](t)(
		client.TimeToLive(ctx, id, clientv3.WithAttachedKeys()))
	requireValue[*clientv3.LeaseRevokeResponse](t)(client.Revoke(ctx, id))
	remaining := requireValue[*clientv3.GetResponse](t)(client.Get(ctx, "shop/till"))
	if len(described.Keys) != 1 || remaining.Count != 0 {
		t.Errorf("the lease had the keys %q, and its revocation left %v; expected one, and none", described.Keys,
			remaining.Kvs)
	}
}

func TestNodeThatHeldALostKeyEndsTheRenewalsOfItsLease(t *testing.T) {
	t.Parallel()
	ctx, cluster := newEtcdContext(t), testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	replica.Stop()
	replica.Command = testcluster.ReplaceFlags(replica.Command, "--etcd-mode", "linearizable")
	testcluster.StartNodes(t, replica)
	client := newEtcdClient(t, replica.Etcd, cluster.AdminToken)
	putKey := func(key string, id clientv3.LeaseID) {
		response := requireValue[*clientv3.PutResponse](t)(client.Put(ctx, key, "holder", clientv3.WithLease(id)))
		cluster.RequireSuccess("wait", fmt.Sprint(response.Header.Revision))
	}
	damagedID := requireValue[*clientv3.LeaseGrantResponse](t)(client.Grant(ctx, 600)).ID
	intactID := requireValue[*clientv3.LeaseGrantResponse](t)(client.Grant(ctx, 600)).ID
	putKey("locks/first", damagedID)
	putKey("locks/other", intactID)
	cluster.RequireSuccess("backup", "--output", "state.backup", "--endpoints", voter.HTTP)
	putKey("locks/second", damagedID)
	putKey("locks/other", intactID)

	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+voter.HTTP)
	voter.Kill()
	cluster.RequireSuccess("restore", "plan", "state.backup", "--output", "plan.json", "--trust-backup")
	bundlePath := bundle.BuildPath(devcluster.BuildDeploymentPath(cluster.Directory), voter.Name)
	cluster.RequireSuccess("restore", "state.backup", "--plan", "plan.json", "--overwrite", "--yes",
		"--config", filepath.Join(bundlePath, bundle.ConfigFile), "--data-dir", voter.DataDirectory)
	testcluster.StartNodes(t, voter)
	testcluster.WaitUntil(t, "the replica follows the restore", func() bool {
		response, err := client.Get(ctx, "locks/second", clientv3.WithSerializable())
		return err == nil && response.Count == 0
	})
	requireValue[*clientv3.LeaseKeepAliveResponse](t)(client.KeepAliveOnce(ctx, intactID))
	if _, err := client.KeepAliveOnce(ctx, damagedID); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("error of a renewal with a lost key = %v, expected %v", err, rpctypes.ErrLeaseNotFound)
	}
}
