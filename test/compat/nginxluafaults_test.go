package compat

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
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
			_, _ = io.Copy(io.Discard, request.Body) // Until a report is read, the server misses its disconnection.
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

// startLuaMaster runs luaLookupServer in three workers, with the configuration name in directory.
func (m *mapTest) startLuaMaster(directory, name, options string) (address string) {
	address, config := m.writeLuaMasterConfig(name, options)
	return m.startProxy(address, "nginx", "-e", "stderr", "-p", directory, "-c", config)
}

func (m *mapTest) writeLuaMasterConfig(name, options string) (address, path string) {
	address = testcluster.FormatAddress(testcluster.ReservePorts(m.t))
	account, err := user.Current()
	testutil.RequireNoError(m.t, err)
	server := strings.Replace(fmt.Sprintf(luaLookupServer, options), "listen 8080", "listen "+address, 1)
	return address, m.WriteFile(name+".conf", fmt.Sprintf(`load_module %[1]s/ndk_http_module.so;
		load_module %[1]s/ngx_http_lua_module.so; daemon off; worker_processes 3; user %s; pid %s.pid; events {}
		http { access_log off; client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
		uwsgi_temp_path temp; scgi_temp_path temp; lua_package_path "%s/lua/?.lua;;"; %s }`,
		luaModulesDirectory, account.Username, name, repositoryRoot, server))
}

func (m *mapTest) waitForLuaRegistrations(expected int) {
	testcluster.WaitUntil(m.t, fmt.Sprintf("the node has %d registrations", expected), func() bool {
		status, err := m.client.GetStatus(m.t.Context())
		return err == nil && len(status.Renderers) == expected
	})
}

func readProcessIDs(t *testing.T, path string) (ids []int) {
	text, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	for field := range strings.FieldsSeq(string(text)) {
		id, err := strconv.Atoi(field)
		testutil.RequireNoError(t, err)
		ids = append(ids, id)
	}
	return ids
}

func TestWaitCoversEveryLuaWorker(t *testing.T) {
	m := startMapTest(t, "nginx")
	token, err := m.client.CreateToken(t.Context(), client.Token{Name: "nginx", ReadPrefixes: []string{"p/"}})
	testutil.RequireNoError(t, err)
	directory := t.TempDir()
	options := fmt.Sprintf("endpoints = {%q}, token_file = %q", m.Nodes[0].HTTP, m.WriteFile("token", token.Secret))
	m.startLuaMaster(directory, "unregistered", options+", is_registered = false")
	address := m.startLuaMaster(directory, "edge", options)
	m.waitForLuaRegistrations(1)
	m.RequireSuccess("put", "p/a", "first", "--wait")
	requireLuaValue(t, address, "p/a", "first")

	masterID := readProcessIDs(t, filepath.Join(directory, "edge.pid"))[0]
	workerID := readProcessIDs(t, fmt.Sprintf("/proc/%d/task/%[1]d/children", masterID))[2]
	testutil.RequireNoError(t, syscall.Kill(workerID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(workerID, syscall.SIGCONT) }()
	index := m.RequireCommit("put", "p/a", "second")
	m.RequireExit(9, "edge.conf#lua-", "wait", index, "--prefix", "p/", "--timeout", "1s")
	testutil.RequireNoError(t, syscall.Kill(workerID, syscall.SIGCONT))
	m.RequireSuccess("wait", index, "--prefix", "p/")

	testutil.RequireNoError(t, syscall.Kill(masterID, syscall.SIGHUP))
	m.RequireSuccess("put", "p/a", "third", "--wait")
	m.waitForLuaRegistrations(1)

	m.RequireSuccess("token", "revoke", "nginx", "--yes")
	index = m.RequireCommit("put", "p/a", "last")
	m.RequireExit(9, "edge.conf#lua-", "wait", index, "--prefix", "p/", "--timeout", "1s")
	m.RequireSuccess("put", "other/a", "1", "--wait")
}

func TestEphemeralLuaRegistrationEndsWithNginx(t *testing.T) {
	m := startMapTest(t, "nginx")
	directory := t.TempDir()
	m.startLuaMaster(directory, "edge", fmt.Sprintf("endpoints = {%q}, ephemeral = 3", m.Nodes[0].HTTP))
	m.waitForLuaRegistrations(1)
	masterID := readProcessIDs(t, filepath.Join(directory, "edge.pid"))[0]
	testutil.RequireNoError(t, syscall.Kill(masterID, syscall.SIGTERM))
	m.waitForLuaRegistrations(0)
}

// The instances have one prefix directory, and differ in -c and in their endpoints.
func TestLuaWorkerDoesNotServeTheCacheOfAnotherInstance(t *testing.T) {
	m := startMapTest(t, "nginx")
	directory, options := t.TempDir(), formatSiteOption("-")+", endpoints = {%q}"
	m.RequireSuccess("put", "p/a", "staging")
	waitForLuaValue(t, m.startLuaMaster(directory, "staging", fmt.Sprintf(options, m.Nodes[0].HTTP)), "p/a", "staging")
	testcluster.WaitUntil(t, "the cache is written", func() bool {
		caches, _ := filepath.Glob(filepath.Join(directory, "epilog-rules-*", strings.Repeat("?", 32)))
		return len(caches) > 0
	})
	stoppedNode := testcluster.FormatAddress(testcluster.ReservePorts(t))
	production := m.startLuaMaster(directory, "production", fmt.Sprintf(options, stoppedNode))
	requireLuaValue(t, production, "p/a", "is not loaded")
}

// reloadLuaMaster replaces oldText in edge.conf, and returns once only new workers accept connections.
func (m *mapTest) reloadLuaMaster(directory, oldText, newText string) {
	m.WriteFile("edge.conf", strings.Replace(m.ReadFile("edge.conf"), oldText, newText, 1))
	m.signalLuaMaster(readProcessIDs(m.t, filepath.Join(directory, "edge.pid"))[0], syscall.SIGHUP)
}

// signalLuaMaster returns once the workers that ran before signal are shutting down.
func (m *mapTest) signalLuaMaster(masterID int, signal syscall.Signal) {
	workerIDs := readProcessIDs(m.t, fmt.Sprintf("/proc/%d/task/%[1]d/children", masterID))
	testutil.RequireNoError(m.t, syscall.Kill(masterID, signal))
	for _, workerID := range workerIDs {
		testcluster.WaitUntil(m.t, "the old worker is shutting down", func() bool {
			title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", workerID))
			return len(title) == 0 || strings.Contains(string(title), "shutting down")
		})
	}
}

func TestOldLuaWorkerAnswersFromAConfirmedChange(t *testing.T) {
	m := startMapTest(t, "nginx")
	directory := t.TempDir()
	m.RequireSuccess("put", "p/a", "before")
	address := m.startLuaMaster(directory, "edge", fmt.Sprintf("endpoints = {%q}", m.Nodes[0].HTTP))
	m.waitForLuaRegistrations(1)
	var connections []net.Conn
	for range 3 {
		connection, err := net.Dial("tcp", address)
		testutil.RequireNoError(t, err)
		defer connection.Close()
		_, err = io.WriteString(connection, "GET / HTTP/1.0\r\n")
		testutil.RequireNoError(t, err)
		connections = append(connections, connection)
	}
	waitForLuaValue(t, address, "p/a", "before") // Connections are accepted in their order.
	m.reloadLuaMaster(directory, "", "")
	m.RequireSuccess("put", "p/a", "the last line of the old watch", "--wait")
	// The second value makes a worker scan again.
	for i, value := range []string{"watched", "scanned" + strings.Repeat("x", 5<<20), "last"} {
		index, err := m.client.Txn(t.Context(), client.Txn{Ops: []client.Op{buildPut("p/a", value)}})
		testutil.RequireNoError(t, err)
		m.RequireSuccess("wait", fmt.Sprint(index), "--prefix", "p/")
		_, err = fmt.Fprintf(connections[i], "Subject: %s\r\n\r\n", encodeLookup("get_value", "p/a", ""))
		testutil.RequireNoError(t, err)
		if response, err := io.ReadAll(connections[i]); !strings.HasSuffix(string(response), value) {
			t.Errorf("the old worker answers %.300q, %v, expected %.20q", response, err, value)
		}
	}
}

func TestLuaRegistrationOutlastsANewCacheDirectory(t *testing.T) {
	m := startMapTest(t, "nginx")
	var fileIDs sync.Map
	var reportCount atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: m.Nodes[0].HTTP})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/renderers" {
			_, isKnown := fileIDs.LoadOrStore(request.Header.Get("Epilog-File-Id"), true)
			if !isKnown && reportCount.Load() > 0 {
				t.Error("nginx reports with a second file ID, expected one")
			}
			reportCount.Add(1)
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	directory := t.TempDir()
	address, config := m.writeLuaMasterConfig("edge", fmt.Sprintf("endpoints = {%q}", server.Listener.Addr()))
	// The workers cannot read other processes' directories, as with hidepid=2.
	m.WriteFile("edge.conf", strings.Replace(m.ReadFile("edge.conf"), "server {", `init_by_lua_block {
		local open = io.open
		io.open = function(path, mode) return open(path:gsub("^/proc/%d+", "/proc/hidden"), mode) end
	} server {`, 1))
	m.startProxy(address, "nginx", "-e", "stderr", "-p", directory, "-c", config)
	m.waitForLuaRegistrations(1)
	m.reloadLuaMaster(directory, "endpoints", fmt.Sprintf("cache_directory = %q, endpoints", t.TempDir()))
	m.RequireSuccess("put", "p/a", "1", "--wait")
}

func TestNewLuaWorkerKeepsTheFormerNameOfItsSite(t *testing.T) {
	requireProgram(t, "nginx")
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	m := &mapTest{Cluster: cluster, t: t, client: cluster.NewClient(cluster.Nodes[0])}
	directory, replica := t.TempDir(), cluster.Nodes[1]
	m.RequireSuccess("put", "p/a", "old", "--wait")
	waitForLuaValue(t, m.startLuaWorker(directory, formatSiteOption(replica.Name), replica.HTTP), "p/a", "old")
	m.RequireSuccess("site", "label", replica.Name, "site=edge-1")
	next := m.startLuaWorker(directory, formatSiteOption(replica.Name), replica.HTTP)
	requireLuaValue(t, next, "p/a", "old")
	m.RequireSuccess("put", "p/a", "new")
	waitForLuaValue(t, next, "p/a", "new")
	requireLuaValue(t, m.startLuaWorker(directory, formatSiteOption("egde-1"), replica.HTTP), "p/a", "is not loaded")
}

func TestLuaInstancesWithRelativePathsRegisterSeparately(t *testing.T) {
	m := startMapTest(t, "nginx")
	for range 2 {
		directory := t.TempDir()
		address, config := m.writeLuaMasterConfig("edge", fmt.Sprintf("endpoints = {%q}", m.Nodes[0].HTTP))
		testutil.RequireNoError(t, os.Rename(config, filepath.Join(directory, "nginx.conf")))
		m.startProxy(address, "env", "-C", directory, "nginx", "-e", "stderr", "-p", ".", "-c", "nginx.conf")
	}
	m.waitForLuaRegistrations(2)
}
