package compat

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// preparePool starts a backend that answers with its name, and returns the path of
// the example's rule set with that backend's address.
func preparePool(t *testing.T, shell *testcluster.Shell, name string) string {
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, name)
	}))
	t.Cleanup(backend.Close)
	rules, err := os.ReadFile(getExamplePath("traefik/" + name + ".yaml"))
	if err != nil {
		t.Fatal(err)
	}
	return shell.WriteFile(name+".yaml",
		regexp.MustCompile(`http://\S+`).ReplaceAllString(string(rules), backend.URL))
}

// fetchPool returns the backend that served a request. A header from the other rule
// set would mean that Traefik saw a mixture of the two.
func fetchPool(browser *http.Client, address string) (string, error) {
	response, err := browser.Get("http://" + address)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if label := response.Header.Get("X-Pool"); response.StatusCode != http.StatusOK || label != string(body) {
		return "", fmt.Errorf("status %d with body %q and X-Pool %q", response.StatusCode, body, label)
	}
	return string(body), err
}

// sendTraffic requests address continuously until the returned function is called.
func sendTraffic(t *testing.T, address string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	var requestCount atomic.Int64
	for range 4 {
		clients.Go(func() {
			browser := &http.Client{Transport: &http.Transport{}, Timeout: testcluster.Timeout}
			defer browser.CloseIdleConnections()
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				requestCount.Add(1)
				if _, err := fetchPool(browser, address); err != nil {
					t.Errorf("request failed: %v", err)
					return
				}
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
		t.Logf("sent %d requests", requestCount.Load())
	}
}

func TestTraefikRoutesThroughSwapsAndRestarts(t *testing.T) {
	t.Parallel()
	requireProgram(t, "traefik")
	cluster := testcluster.Start(t, 1, 1, func(options *devcluster.Options) { options.LogRetention = time.Second })
	replica, address := cluster.Nodes[1], testcluster.FormatAddress(testcluster.ReservePorts(t))
	ruleSets := map[string]string{
		"blue": preparePool(t, cluster.Shell, "blue"), "green": preparePool(t, cluster.Shell, "green"),
	}
	active, standby := "green", "blue"
	swapPools := func() {
		active, standby = standby, active
		cluster.RequireSuccess("apply", "--prefix", "traefik/", ruleSets[active], "--endpoints", cluster.Nodes[0].HTTP)
	}
	waitForActivePool := func() {
		testcluster.WaitUntil(t, "Traefik routes to "+active, func() bool {
			pool, _ := fetchPool(testutil.HTTPClient, address)
			return pool == active
		})
	}
	swapPools()
	startProgram(t, []string{"LISTEN_ADDRESS=" + address, "REPLICA_ETCD=" + replica.Etcd},
		getExamplePath("traefik/run.sh"))
	waitForActivePool()
	defer sendTraffic(t, address)()

	for _, stopReplica := range []func(){replica.Stop, replica.Kill, func() { runEmptyAndIsolated(t, cluster) }} {
		for range 10 {
			swapPools()
			waitForActivePool()
		}
		stopReplica()
		if pool, err := fetchPool(testutil.HTTPClient, address); pool != active {
			t.Fatalf("pool without a replica = %q, %v, expected %q", pool, err, active)
		}
		swapPools()
		startStoppedNode(t, replica)
		waitForActivePool()
	}
}

// runEmptyAndIsolated runs the replica without data or peers for long enough that
// Traefik reconnects, and then stops it. An empty answer would remove every route.
// Meanwhile the revision from which Traefik will resume its watch is compacted.
func runEmptyAndIsolated(t *testing.T, cluster *testcluster.Cluster) {
	const reconnectTime = 3 * time.Second
	replica := cluster.Nodes[1]
	replica.Kill()
	err := errors.Join(os.RemoveAll(replica.DataDirectory), cluster.SetIsolated(replica.Name, true), replica.Start())
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(reconnectTime)
	voter := newEtcdClient(t, cluster.Nodes[0].Etcd, "")
	missedRevision, _ := strconv.ParseInt(cluster.RequireCommit("put", "other", "1", "--endpoints",
		cluster.Nodes[0].HTTP), 10, 64)
	testcluster.WaitUntil(t, "the missed revision is compacted", func() bool {
		cluster.RequireCommit("put", "other", "2", "--endpoints", cluster.Nodes[0].HTTP)
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		return (<-voter.Watch(ctx, "other", clientv3.WithRev(missedRevision))).CompactRevision > 0
	})
	replica.Stop()
	if err := cluster.SetIsolated(replica.Name, false); err != nil {
		t.Fatal(err)
	}
}
