package compat

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// startLuaWorker is startLuaLookups in directory, so that it finds what an earlier one has left there, as the new
// workers of a reload do.
func (m *mapTest) startLuaWorker(directory, options string, endpoints ...string) (address string) {
	return m.startLuaProxyIn(directory, fmt.Sprintf(luaLookupServer,
		fmt.Sprintf(`endpoints = {"%s"}, %s`, strings.Join(endpoints, `", "`), options)))
}

func requireLuaValue(t *testing.T, address, key, expected string) {
	t.Helper()
	if actual := fetchValue(address, encodeLookup("get_value", key, "")); !strings.Contains(actual, expected) {
		t.Fatalf("nginx answers %.200q for %s, expected %q", actual, key, expected)
	}
}

func TestNewLuaWorkerHasTheLastRulesWhileTheNodeIsDown(t *testing.T) {
	m := startMapTest(t, "nginx")
	directory, node := t.TempDir(), m.Nodes[0].HTTP
	commitOps := func(ops ...client.Op) {
		_, err := m.client.Txn(t.Context(), client.Txn{Ops: ops})
		testutil.RequireNoError(t, err)
	}
	commitOps(buildPut("p/\xff\x00", "\n\"\xfe"), buildPut("p/d/1", "1"), buildPut("p/e", "1"))
	address := m.startLuaWorker(directory, "max_staleness = 600", node)
	waitForLuaValue(t, address, "p/e", "1")
	for i := range 6 { // Together these make the worker write the file again.
		commitOps(buildPut("p/large", fmt.Sprint(i, strings.Repeat("x", 1<<20))))
	}
	commitOps(client.Op{Kind: client.OpDeletePrefix, Key: "p/d/"}, client.Op{Kind: client.OpDelete, Key: "p/e"},
		buildPut("p/a", "watched"))
	waitForLuaValue(t, address, "p/a", "watched")
	m.Nodes[0].Kill()

	next := m.startLuaWorker(directory, "max_staleness = 600", node)
	for key, expected := range map[string]string{
		"p/a": "watched", "p/\xff\x00": "\n\"\xfe", "p/d/1": noMatch, "p/e": noMatch, "p/large": "5x",
	} {
		requireLuaValue(t, next, key, expected)
	}
	requireLuaValue(t, m.startLuaWorker(directory, "max_staleness = 0.001", node), "p/a", "over the max_staleness")

	// Another user could have written the rules in such a directory.
	caches, err := filepath.Glob(filepath.Join(directory, "epilog-rules-*"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Chmod(caches[0], 0o777))
	options := fmt.Sprintf("cache_directory = %q", directory)
	requireLuaValue(t, m.startLuaWorker(directory, options, node), "p/a", "is not loaded")
}

func TestNewLuaWorkerDoesNotReturnToAnOlderIndex(t *testing.T) {
	requireProgram(t, "nginx")
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	m := &mapTest{Cluster: cluster, t: t, client: cluster.NewClient(cluster.Nodes[0])}
	directory, voter, replica := t.TempDir(), cluster.Nodes[0], cluster.Nodes[1]
	m.RequireSuccess("put", "p/a", "old", "--wait")
	address := m.startLuaWorker(directory, formatSiteOption(replica.Name), replica.HTTP, voter.HTTP)
	waitForLuaValue(t, address, "p/a", "old")
	testutil.RequireNoError(t, cluster.SetIsolated(replica.Name, true))
	isolated := cluster.NewClient(replica)
	testcluster.WaitUntil(t, "the replica is stale", func() bool {
		_, err := isolated.Get(t.Context(), "p/a", client.WithMaxStaleness(client.FreshnessLimit))
		return client.CodeOf(err) == client.TooStale
	})
	_, err := m.client.Put(t.Context(), "p/a", []byte("new"))
	testutil.RequireNoError(t, err)
	waitForLuaValue(t, address, "p/a", "new")
	voter.Kill()
	next := m.startLuaWorker(directory, formatSiteOption(replica.Name), replica.HTTP, voter.HTTP)
	requireLuaValue(t, next, "p/a", "new")
	reordered := m.startLuaWorker(directory, formatSiteOption(replica.Name), voter.HTTP, replica.HTTP)
	requireLuaValue(t, reordered, "p/a", "new")
}

func TestNewLuaWorkerAsksEveryEndpointBeforeItServesTheCache(t *testing.T) {
	m := startMapTest(t, "nginx")
	directory, node := t.TempDir(), m.Nodes[0].HTTP
	var isHanging atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isHanging.Load() || request.URL.Path == "/v1/watch" {
			<-request.Context().Done()
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	first, site := server.Listener.Addr().String(), formatSiteOption("-")
	m.RequireSuccess("put", "p/a", "old")
	waitForLuaValue(t, m.startLuaWorker(directory, site, first), "p/a", "old") // Its watch gets no change.
	isHanging.Store(true)
	m.RequireSuccess("put", "p/a", "new")
	requireLuaValue(t, m.startLuaWorker(directory, site+", load_timeout = 1", first), "p/a", "old")
	slow := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(100 * time.Millisecond) // As the scan of a large prefix.
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(slow.Close)
	requireLuaValue(t, m.startLuaWorker(directory, site, first, slow.Listener.Addr().String()), "p/a", "new")
}

// startDelayedEndpoint relays to node, and passes the body of each watch through relay.
func startDelayedEndpoint(
	t *testing.T, node string, scanCount *atomic.Int32, relay func(to io.Writer, from io.Reader),
) (address string) {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	proxy.ModifyResponse = func(response *http.Response) error {
		if request := response.Request; request.URL.Path == "/v1/scan" && !request.URL.Query().Has("cursor") {
			scanCount.Add(1)
		} else if body := response.Body; request.URL.Path == "/v1/watch" && request.Method == http.MethodGet {
			reader, writer := io.Pipe()
			response.Body = reader
			go func() {
				relay(writer, body)
				writer.Close()
				body.Close()
			}()
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close) // After nginx has ended its watch.
	return server.Listener.Addr().String()
}

func TestLuaModuleScansInsteadOfApplyingASeriesOfRanges(t *testing.T) {
	m := startMapTest(t, "nginx")
	var ops []client.Op
	for i := range 100_000 {
		ops = append(ops, buildPut(fmt.Sprint("p/k", i), "1"))
	}
	_, err := m.client.Txn(t.Context(), client.Txn{Ops: ops})
	testutil.RequireNoError(t, err)
	var scanCount atomic.Int32
	address := m.startLuaLookups("", startDelayedEndpoint(t, m.Nodes[0].HTTP, &scanCount,
		func(to io.Writer, from io.Reader) { _, _ = io.Copy(to, from) }))
	waitForLuaValue(t, address, "p/k0", "1")
	var last string
	for i := 0; i < 2000 && scanCount.Load() < 2; i++ {
		last = fmt.Sprint("p/k", 90_000+i)
		_, err := m.client.Txn(t.Context(), client.Txn{Ops: []client.Op{{Kind: client.OpDeletePrefix, Key: last}}})
		testutil.RequireNoError(t, err)
	}
	if waitForLuaValue(t, address, last, noMatch); scanCount.Load() < 2 {
		t.Error("the worker has visited every key for each of 2,000 ranges, expected a scan instead")
	}
}

func TestLuaMaxStalenessCountsTheBacklogOfTheWatch(t *testing.T) {
	m := startMapTest(t, "nginx")
	m.RequireSuccess("put", "p/a", "old")
	address := m.startLuaLookups("max_staleness = 5", startDelayedEndpoint(t, m.Nodes[0].HTTP, new(atomic.Int32),
		func(to io.Writer, from io.Reader) {
			for _, err := io.CopyN(to, from, 1); err == nil; _, err = io.CopyN(to, from, 1) {
				time.Sleep(time.Millisecond) // A link that carries about three transactions a second.
			}
		}))
	waitForLuaValue(t, address, "p/a", "old")
	for range 100 {
		_, err := m.client.Put(t.Context(), "p/b", []byte(strings.Repeat("x", 200)))
		testutil.RequireNoError(t, err)
	}
	m.RequireSuccess("put", "p/a", "new")
	committedAt := time.Now()
	testcluster.WaitUntil(t, "max_staleness has passed", func() bool { return time.Since(committedAt) > 5*time.Second })
	if actual := fetchValue(address, encodeLookup("get_value", "p/a", "")); actual == "old" {
		t.Errorf("nginx answers %q %s after the change, expected an error", actual, time.Since(committedAt))
	}
}
