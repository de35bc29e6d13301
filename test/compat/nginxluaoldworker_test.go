package compat

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// setPhaseLocation answers with the value of p/a from a phase that cannot wait.
const setPhaseLocation = `location /set {
	set_by_lua_block $value { return require("epilog").get_rules("p/"):get_value("p/a") } return 200 $value; }
	location / {`

// lostWriteCount exceeds every index of oldWorkerTest.replacement.
const lostWriteCount = 5

// oldWorkerTest is an nginx with requests that it has accepted before a reload, and that are yet to be completed.
type oldWorkerTest struct {
	*mapTest
	directory, address string
	// isDown makes the first endpoint refuse requests, and requestCount counts its scans and watches.
	isDown       atomic.Bool
	requestCount atomic.Int32
	// replacement, once set, is the node behind the first endpoint. It stands for the same cluster at a lower index.
	replacement atomic.Pointer[url.URL]
}

// startOldWorkerTest follows p/ at the first endpoint, with further options. p/a has the value "before".
func startOldWorkerTest(t *testing.T, options string) *oldWorkerTest {
	o := &oldWorkerTest{mapTest: startMapTest(t, "nginx"), directory: t.TempDir()}
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(cmp.Or(o.replacement.Load(), &url.URL{Scheme: "http", Host: o.Nodes[0].HTTP}))
			request.Out.Header.Del("Epilog-Cluster")
		},
		ErrorLog: log.New(io.Discard, "", 0),
		ModifyResponse: func(response *http.Response) error {
			response.Header.Set("Epilog-Cluster", "constant")
			return nil
		},
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			o.requestCount.Add(1)
		}
		query := request.URL.Query()
		index, _ := strconv.Atoi(query.Get("from_index") + query.Get("min_index"))
		switch {
		case o.isDown.Load():
			writer.WriteHeader(http.StatusServiceUnavailable)
		case o.replacement.Load() != nil && index > lostWriteCount:
			http.Error(writer, `{"error":{"code":"history_mismatch"}}`, http.StatusConflict)
		default:
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	o.RequireSuccess("put", "p/a", "before")
	address, config := o.writeLuaMasterConfig("edge",
		fmt.Sprintf("endpoints = {%q}, %s", server.Listener.Addr(), options))
	o.WriteFile("edge.conf", strings.Replace(o.ReadFile("edge.conf"), "location / {", setPhaseLocation, 1))
	o.address = o.startProxy(address, "nginx", "-e", "stderr", "-p", o.directory, "-c", config)
	o.waitForLuaRegistrations(1)
	o.RequireSuccess("put", "p/b", "1", "--wait")
	return o
}

// startRequest sends all but the end of a request for p/a. finish sends the rest, and checks the response.
func (o *oldWorkerTest) startRequest(path string) (finish func(expected string)) {
	connection, err := net.Dial("tcp", o.address)
	testutil.RequireNoError(o.t, err)
	o.t.Cleanup(func() { connection.Close() })
	subject := encodeLookup("get_value", "p/a", "")
	_, err = fmt.Fprintf(connection, "GET %s HTTP/1.0\r\nSubject: %s\r\n", path, subject)
	testutil.RequireNoError(o.t, err)
	waitForLuaValue(o.t, o.address, "p/b", "1") // Connections are accepted in their order.
	return func(expected string) {
		o.t.Helper()
		_, err := io.WriteString(connection, "\r\n")
		testutil.RequireNoError(o.t, err)
		if response, err := io.ReadAll(connection); !strings.Contains(string(response), expected) {
			o.t.Errorf("the old worker answers %.300q, %v, expected %.20q", response, err, expected)
		}
	}
}

// confirmValue puts p/a after a write that ends the watches of the old workers, and waits for nginx.
func (o *oldWorkerTest) confirmValue(value string) {
	o.RequireSuccess("put", "p/b", "1", "--wait")
	index, err := o.client.Txn(o.t.Context(), client.Txn{Ops: []client.Op{buildPut("p/a", value)}})
	testutil.RequireNoError(o.t, err)
	o.RequireSuccess("wait", fmt.Sprint(index), "--prefix", "p/")
}

func (o *oldWorkerTest) quitNginx() {
	masterID := readProcessIDs(o.t, filepath.Join(o.directory, "edge.pid"))[0]
	o.signalLuaMaster(masterID, syscall.SIGQUIT)
}

func TestOldLuaWorkerNeedsNoNodeForAConfirmedChange(t *testing.T) {
	for name, newOption := range map[string]string{
		"same options": "", "new cache_directory": `cache_directory = "%s",`, "new site": `site = "-",`,
	} {
		t.Run(name, func(t *testing.T) {
			o := startOldWorkerTest(t, "")
			values := []string{"watched", "scanned" + strings.Repeat("x", 5<<20), "after two reloads"}
			var requests []func(string)
			for range values {
				requests = append(requests, o.startRequest("/"), o.startRequest("/set"))
			}
			o.reloadLuaMaster(o.directory, "endpoints", strings.Replace(newOption, "%s", t.TempDir(), 1)+"endpoints")
			for i, value := range values {
				if i == 2 {
					o.reloadLuaMaster(o.directory, "", "")
				}
				o.confirmValue(value)
				o.isDown.Store(true)
				requestCount := o.requestCount.Load()
				requests[2*i](value)
				requests[2*i+1](value)
				if actual := o.requestCount.Load() - requestCount; actual > 0 && i == 0 {
					t.Errorf("the lookups have made %d requests, expected none", actual)
				}
				o.isDown.Store(false)
			}
		})
	}
}

func TestOldLuaWorkerHasAChangeAfterAReloadDuringAnOutage(t *testing.T) {
	o := startOldWorkerTest(t, "")
	duringOutage, afterOutage := o.startRequest("/"), o.startRequest("/")
	o.Nodes[0].Kill()
	requestCount := o.requestCount.Load()
	testcluster.WaitUntil(t, "every worker has failed", func() bool { return o.requestCount.Load() > requestCount+12 })
	o.reloadLuaMaster(o.directory, "", "")
	duringOutage("before")
	testcluster.StartNodes(t, o.Nodes[0])
	testcluster.WaitUntil(t, "nginx has confirmed a write", func() bool {
		return o.RunCommand("put", "p/b", "1", "--wait").ExitCode == 0
	})
	o.confirmValue("after")
	afterOutage("after")
}

func TestOldLuaWorkerMeetsMaxStalenessInAnIdleCluster(t *testing.T) {
	o := startOldWorkerTest(t, "max_staleness = 3")
	first, second := o.startRequest("/"), o.startRequest("/")
	o.quitNginx()
	quitAt := time.Now()
	testcluster.WaitUntil(t, "max_staleness has passed", func() bool { return time.Since(quitAt) > 4*time.Second })
	first("before")
	second("before")
}

func TestOldLuaWorkerStaysAtTheEndpointThatWorks(t *testing.T) {
	o := startOldWorkerTest(t, "")
	o.reloadLuaMaster(o.directory, `"}, `, fmt.Sprintf(`", %q}, site = "-", `, o.Nodes[0].HTTP))
	o.reloadLuaMaster(o.directory, "worker_processes 3", "worker_processes 1")
	var requests []func(string)
	for range 4 {
		requests = append(requests, o.startRequest("/"))
	}
	o.quitNginx()
	o.isDown.Store(true)
	requestCount := o.requestCount.Load()
	for i, finish := range requests {
		value := fmt.Sprint("value-", i)
		o.RequireSuccess("put", "p/a", value)
		o.RequireSuccess("put", "p/b", "1")
		finish(value)
	}
	if actual := o.requestCount.Load() - requestCount; actual > 1 {
		t.Errorf("the lookups have asked the failed endpoint %d times, expected at most once", actual)
	}
}

func TestOldLuaWorkerFailsIfItsSuccessorCannotWriteTheCache(t *testing.T) {
	o := startOldWorkerTest(t, "")
	canWait, cannotWait := o.startRequest("/"), o.startRequest("/set")
	records, err := filepath.Glob(filepath.Join(o.directory, "epilog-rules-*", "*.worker-1-*"))
	testutil.RequireNoError(t, err)
	temporaryPath := strings.Replace(records[0], ".worker-1-", ".new-", 1)
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(temporaryPath, "obstacle"), 0o700))
	o.reloadLuaMaster(o.directory, "", "")
	o.confirmValue("after")
	cannotWait("500 Internal Server Error")
	canWait("after")
}

func TestOldLuaWorkerFollowsItsSuccessorToALowerIndex(t *testing.T) {
	for _, isReloadedAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("isReloadedAgain=", isReloadedAgain), func(t *testing.T) {
			checkOldWorkerAfterRestore(t, isReloadedAgain)
		})
	}
}

func checkOldWorkerAfterRestore(t *testing.T, isReloadedAgain bool) {
	o, restored := startOldWorkerTest(t, ""), testcluster.Start(t, 1, 0)
	finish := o.startRequest("/set")
	for range lostWriteCount {
		o.RequireSuccess("put", "p/b", "1")
	}
	o.reloadLuaMaster(o.directory, "worker_processes 3", "worker_processes 1")
	o.confirmValue("lost")
	restored.RequireSuccess("put", "p/a", "restored")
	o.replacement.Store(&url.URL{Scheme: "http", Host: restored.Nodes[0].HTTP})
	o.Nodes[0].Kill()
	waitForLuaValue(t, o.address, "p/a", "restored")
	testcluster.WaitUntil(t, "nginx has registered", func() bool {
		status, err := restored.NewClient(restored.Nodes[0]).GetStatus(t.Context())
		return err == nil && len(status.Renderers) == 1
	})
	if isReloadedAgain {
		restored.RequireSuccess("put", "p/b", "1", "--wait")
		o.reloadLuaMaster(o.directory, "", "")
	}
	restored.RequireSuccess("put", "p/a", "confirmed", "--wait")
	finish("confirmed")
}

func TestOldLuaWorkerReadsTheCacheOfAMiddleReload(t *testing.T) {
	o, middleDirectory := startOldWorkerTest(t, ""), t.TempDir()
	finish := o.startRequest("/set")
	o.reloadLuaMaster(o.directory, "endpoints", fmt.Sprintf("cache_directory = %q, endpoints", middleDirectory))
	o.confirmValue("confirmed")
	o.isDown.Store(true)
	o.reloadLuaMaster(o.directory, middleDirectory, t.TempDir())
	waitForLuaValue(t, o.address, "p/a", "is not loaded")
	finish("confirmed")
}

func TestOldLuaWorkerFailsIfItsSuccessorHasAnotherUser(t *testing.T) {
	if err := os.Chown(t.TempDir(), 65534, 65534); err != nil || os.Geteuid() != 0 {
		t.Skipf("nginx's workers cannot get another user: uid %d, %v", os.Geteuid(), err)
	}
	o := startOldWorkerTest(t, "")
	canWait, cannotWait := o.startRequest("/"), o.startRequest("/set")
	testutil.RequireNoError(t, os.Chmod(filepath.Dir(o.directory), 0o755))
	testutil.RequireNoError(t, os.Chmod(o.directory, 0o777))
	// The master loads the module, which the other user may be unable to read.
	o.WriteFile("edge.conf",
		strings.Replace(o.ReadFile("edge.conf"), "server {", `init_by_lua_block { require "epilog" } server {`, 1))
	o.reloadLuaMaster(o.directory, "user root;", "user nobody nogroup;")
	o.confirmValue("after")
	cannotWait("500 Internal Server Error")
	canWait("after")
}
