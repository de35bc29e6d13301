package handover_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

var previousPath = flag.String("previous", "", "Path of the epilog program of the previous release")

// mixedFleet has an open rollout to the site of replica-1, whose followers are full, and an override for that of
// replica-2, whose follower is scoped.
type mixedFleet struct {
	*testcluster.Cluster
	t *testing.T
	// servers holds the followers, the replicas and the voters, in that order.
	servers []*devcluster.Node
	rollout *testcluster.Rollout
	// routes is the value of routes/api that each server must serve.
	routes map[string]string
}

func startMixedFleet(t *testing.T, installed *installation) *mixedFleet {
	cluster := installed.startCluster(3, 2)
	f := &mixedFleet{Cluster: cluster, t: t, routes: map[string]string{}}
	canary, other := cluster.Nodes[3], cluster.Nodes[4]
	startFollower := func(name string, upstream *devcluster.Node, tokenFlags ...string) *devcluster.Node {
		token := cluster.RequireSuccess(append([]string{"token", "create", name}, tokenFlags...)...)
		follower := cluster.NewFollower(name, strings.TrimSpace(token), upstream.HTTP)
		follower.Command[0] = installed.path
		testcluster.StartNodes(t, follower)
		return follower
	}
	full := startFollower("full", canary, "--join", canary.Name)
	chained := startFollower("chained", full, "--join", canary.Name)
	scoped := startFollower("scoped", other, "--join", other.Name, "--read", "routes/")
	f.servers = slices.Concat([]*devcluster.Node{chained, full, scoped, canary, other}, cluster.Nodes[:3])

	cluster.RequireCommit("apply", "--prefix", "routes/", cluster.WriteFile("routes.yaml", "api: base\n"))
	cluster.PutOverrides("site="+other.Name, map[string]string{"routes/api": "overridden"})
	f.rollout = cluster.StartRollout("routes/", "site="+canary.Name, map[string]string{"routes/api": "staged"})
	f.expectRoute("base", cluster.Nodes[:3]...)
	f.expectRoute("staged", canary, full, chained)
	f.expectRoute("overridden", other, scoped)
	return f
}

func (f *mixedFleet) expectRoute(value string, servers ...*devcluster.Node) {
	for _, server := range servers {
		f.routes[server.Name] = value
	}
}

// checkServers writes through a follower, and requires every server to have that write and its own site's state.
func (f *mixedFleet) checkServers(step string) {
	f.t.Helper()
	timeout := testcluster.Timeout.String()
	index := f.RequireCommit("put", "steps/last", step, "--endpoints", f.servers[0].HTTP)
	f.RequireExit(0, "3 followers", "wait", index, "--timeout", timeout)
	for _, server := range f.servers {
		code, value := fetchPage(server, "/v1/kv/routes/api?min_index="+index)
		if code != http.StatusOK || value != f.routes[server.Name] {
			f.t.Fatalf("%s: %s serves %d %q, expected %q", step, server.Name, code, value, f.routes[server.Name])
		}
	}
	f.RequireSuccess("verify", "--full")
}

// startWriters puts new keys through each server, until stop returns how many were acknowledged.
func (f *mixedFleet) startWriters() (stop func() (keyCount int)) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	counts := make([]int, len(f.servers))
	for offset, server := range f.servers {
		connection := f.NewClient(server)
		group.Go(func() {
			// A second application would fail the condition.
			for ; syncutil.Sleep(ctx, 20*time.Millisecond); counts[offset]++ {
				key := fmt.Sprintf("load/%s/%d", server.Name, counts[offset])
				if _, err := connection.Txn(f.t.Context(), client.Txn{
					Conditions: []client.Condition{{Key: key}},
					Ops:        []client.Op{{Kind: client.OpPut, Key: key}},
				}); err != nil {
					f.t.Errorf("put %s: %v", key, err)
					return
				}
			}
		})
	}
	f.t.Cleanup(group.Wait)
	return func() (keyCount int) {
		cancel()
		group.Wait()
		for _, count := range counts {
			keyCount += count
		}
		return keyCount
	}
}

func TestFleetRollsFromThePreviousReleaseAndBack(t *testing.T) {
	if *previousPath == "" {
		t.Skip("-previous must name the epilog program of the previous release")
	}
	previous, err := os.ReadFile(*previousPath)
	testutil.RequireNoError(t, err)
	installed := newInstallation(t)
	installed.installFile(string(previous))
	f := startMixedFleet(t, installed)
	f.checkServers("before the upgrade")
	stopWriters := f.startWriters()
	rollServers := func(direction string, servers []*devcluster.Node) {
		for _, server := range servers {
			if handOver(t, server); !installed.isRunBy(server) {
				t.Fatalf("%s does not run the installed program after its %s", server.Name, direction)
			}
			f.checkServers(direction + " of " + server.Name)
		}
	}

	installed.installBinary()
	rollServers("upgrade", f.servers[:len(f.servers)-1])
	// Each release leads while both run.
	for _, leader := range slices.Backward(f.Nodes[:3]) {
		testcluster.WaitUntil(t, leader.Name+" leads", func() bool {
			return f.RunCommand("member", "transfer", leader.Name).ExitCode == 0
		})
		f.checkServers("transfer to " + leader.Name)
	}
	rollServers("upgrade", f.servers[len(f.servers)-1:])

	f.rollout.Change("finish")
	for name, value := range f.routes {
		if value == "base" {
			f.routes[name] = "staged"
		}
	}
	f.checkServers("finish")
	installed.installFile(string(previous))
	reversed := slices.Clone(f.servers)
	slices.Reverse(reversed)
	rollServers("downgrade", reversed)

	expectedCount, actualCount := stopWriters(), 0
	for _, err := range f.NewClient().Scan(t.Context(), "load/", client.WithLinearizable()) {
		testutil.RequireNoError(t, err)
		actualCount++
	}
	if actualCount != expectedCount {
		t.Errorf("%d keys exist, expected the %d that were acknowledged", actualCount, expectedCount)
	}
}
