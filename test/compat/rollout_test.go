package compat

import (
	"context"
	"os"
	"strconv"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// followRollouts takes the rule set of prefix to next at two sites: through a start, a stage, an abort, and a second
// rollout that finishes. showsNext reports which version the proxy of a site uses.
func followRollouts(
	t *testing.T, cluster *testcluster.Cluster, prefix string, next map[string]string,
	showsNext func(site int) (isNext, isKnown bool),
) {
	first, second := "site="+cluster.Nodes[1].Name, "site="+cluster.Nodes[2].Name
	waitForVersions := func(step string, expected ...bool) {
		t.Helper()
		for site := range expected {
			testcluster.WaitUntil(t, "the proxy of site "+strconv.Itoa(site)+" follows "+step, func() bool {
				isNext, isKnown := showsNext(site)
				return isKnown && isNext == expected[site]
			})
		}
	}
	waitForVersions("the first version", false, false)
	rollout := cluster.StartRollout(prefix, first, next)
	cluster.RequireSuccess("wait", rollout.Index)
	waitForVersions("the start", true, false)
	rollout.Change("promote", second)
	waitForVersions("the stage", true, true)
	rollout.Change("abort")
	waitForVersions("the abort", false, false)
	rollout = cluster.StartRollout(prefix, second, next)
	waitForVersions("the second start", false, true)
	rollout.Change("finish")
	cluster.RequireSuccess("wait", rollout.Index)
	waitForVersions("the finish", true, true)
}

// readRuleSet returns the keys and values that `apply` makes of path under prefix.
func readRuleSet(t *testing.T, cluster *testcluster.Cluster, prefix, path string) map[string]string {
	const scratch = "scratch/"
	cluster.RequireSuccess("apply", "--prefix", scratch, path)
	values := map[string]string{}
	for item, err := range cluster.NewClient(cluster.Nodes[0]).Scan(t.Context(), scratch) {
		testutil.RequireNoError(t, err)
		values[prefix+strings.TrimPrefix(item.Key, scratch)] = string(item.Value)
	}
	return values
}

// watchRevisions fails the test if an etcd watch of prefix at node sees a revision that does not grow.
func watchRevisions(t *testing.T, node *devcluster.Node, prefix string) (countRevisions func() int) {
	connection := newEtcdClient(t, node.Etcd, "")
	start, err := connection.Get(t.Context(), prefix)
	testutil.RequireNoError(t, err)
	return func() (count int) {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		last := start.Header.Revision
		for response := range connection.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(last+1)) {
			for _, event := range response.Events {
				if revision := event.Kv.ModRevision; revision < last || revision > response.Header.Revision {
					t.Errorf("key %s has revision %d after %d", event.Kv.Key, revision, last)
				} else if revision > last {
					last, count = revision, count+1
				}
				if string(event.Kv.Key) == prefix+"end" {
					return count - 1
				}
			}
		}
		return -1
	}
}

func TestTraefikFollowsARollout(t *testing.T) {
	t.Parallel()
	requireProgram(t, "traefik")
	cluster, port := testcluster.Start(t, 1, 2), testcluster.ReservePorts(t)
	cluster.RequireSuccess("apply", "--prefix", "traefik/", preparePool(t, cluster.Shell, "blue"), "--wait")
	green := readRuleSet(t, cluster, "traefik/", preparePool(t, cluster.Shell, "green"))
	countRevisions := watchRevisions(t, cluster.Nodes[1], "traefik/")
	for site, node := range cluster.Nodes[1:] {
		address := testcluster.FormatAddress(port + site)
		startProgram(t, []string{"LISTEN_ADDRESS=" + address, "REPLICA_ETCD=" + node.Etcd},
			getExamplePath("traefik/run.sh"))
		testcluster.WaitUntil(t, "Traefik routes", func() bool {
			_, err := fetchPool(testutil.HTTPClient, address)
			return err == nil
		})
		defer sendTraffic(t, address)() // It fails on a mixture of the two versions.
	}
	followRollouts(t, cluster, "traefik/", green, func(site int) (isNext, isKnown bool) {
		pool, err := fetchPool(testutil.HTTPClient, testcluster.FormatAddress(port+site))
		return pool == "green", err == nil
	})
	cluster.RequireSuccess("put", "traefik/end", "1")
	if count := countRevisions(); count != 3 {
		t.Errorf("the first site's watch has %d revisions, expected the start, the abort and the finish", count)
	}
}

func TestCoreDNSFollowsARollout(t *testing.T) {
	t.Parallel()
	requireProgram(t, "coredns")
	cluster, port := testcluster.Start(t, 1, 2), testcluster.ReservePorts(t)
	records, err := os.ReadFile(getExamplePath("coredns/records.yaml"))
	testutil.RequireNoError(t, err)
	cluster.RequireSuccess("apply", "--prefix", "/skydns/", getExamplePath("coredns/records.yaml"), "--wait")
	next := readRuleSet(t, cluster, "/skydns/",
		cluster.WriteFile("next.yaml", strings.ReplaceAll(string(records), "192.0.2.11", "192.0.2.99")))
	delete(next, "/skydns/test/edge/api/1")
	for site, node := range cluster.Nodes[1:] {
		startProgram(t, []string{"DNS_PORT=" + strconv.Itoa(port+site), "REPLICA_ETCD=" + node.Etcd},
			getExamplePath("coredns/run.sh"))
	}
	followRollouts(t, cluster, "/skydns/", next, func(site int) (isNext, isKnown bool) {
		answer := resolveName(testcluster.FormatAddress(port+site), "api.edge.test.")
		isNext = answer == "NOERROR 192.0.2.99"
		if isKnown = isNext || answer == "NOERROR 192.0.2.10 192.0.2.11"; !isKnown && strings.HasPrefix(answer, "NO") {
			t.Errorf("site %d answers %q, which is neither version", site, answer)
		}
		return isNext, isKnown
	})
}
