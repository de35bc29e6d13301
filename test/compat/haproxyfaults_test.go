package compat

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// restartWithLines restarts HAProxy with further lines in its global section and at the end of its frontend.
func (p *liveProxy) restartWithLines(globalLines, frontendLines string, arguments ...string) {
	p.killServer()
	p.WriteFile("live.cfg", strings.Replace(p.ReadFile("live.cfg"), " nbthread 4", globalLines, 1)+frontendLines)
	p.startServer(arguments...)
	p.waitForRender()
}

func TestFirstKeyOfAnEmptyMapMatchesASubjectThatWasJustLookedUp(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map_sub")
	p.restartWithLines(" nbthread 1", "") // Each thread has its own cache of lookups.
	var clients sync.WaitGroup
	var isDone atomic.Bool
	defer clients.Wait()
	defer isDone.Store(true)
	for range 2 {
		clients.Go(func() {
			for !isDone.Load() {
				fetchValue(p.address, "a BadBot")
			}
		})
	}
	for range 30 {
		p.commitOps(buildPut("p/BadBot", "1"))
		p.waitForRender()
		p.requireValue("a BadBot", "1")
		p.commitOps(client.Op{Kind: client.OpDelete, Key: "p/BadBot"})
		p.waitForRender()
	}
}

func TestWaitFailsWhileAReloadHasReadAnEarlierFile(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map")
	// HAProxy reads this map after the rendered one, and waits for it while it is a pipe.
	gate := p.WriteFile("gate.map", "")
	p.killServer()
	p.WriteFile("live.cfg", p.ReadFile("live.cfg")+"    http-request set-var(txn.gate) path,map("+gate+")\n")
	startProgram(t, nil, "haproxy", "-W", "-db", "-f", filepath.Join(p.WorkingDirectory, "live.cfg"),
		"-p", filepath.Join(p.WorkingDirectory, "master.pid"))
	p.waitForValue("a", noMatch)
	p.RequireSuccess("put", "p/a", "1", "--wait")
	masterID, err := strconv.Atoi(strings.TrimSpace(p.ReadFile("master.pid")))
	testutil.RequireNoError(t, err)

	testutil.RequireNoError(t, os.Remove(gate))
	testutil.RequireNoError(t, syscall.Mkfifo(gate, 0o600))
	testutil.RequireNoError(t, syscall.Kill(masterID, syscall.SIGUSR2))
	pipe, err := os.OpenFile(gate, os.O_WRONLY, 0) // It returns once HAProxy has opened the other end.
	testutil.RequireNoError(t, err)
	defer pipe.Close()
	index := p.RequireCommit("put", "p/b", "1")
	p.waitForValue("b", "1")
	p.RequireExit(9, "", "wait", index, "--prefix", "p/", "--timeout", "2s")

	pipe.Close()
	p.RequireSuccess("wait", index, "--prefix", "p/")
	testutil.HTTPClient.CloseIdleConnections()
	p.requireValue("b", "1")
}

func TestStrictRenderRepairsTheMapWithItsLastGoodState(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map", "--min-interval", "1h", "--strict")
	p.commitOps(buildPut("p/a", "1"))
	p.waitForValue("a", "1")
	p.commitOps(buildPut("p/b", "botnet\n"))
	p.RequireExit(9, "", "wait", p.RequireCommit("put", "p/c", "1"), "--prefix", "p/", "--timeout", "1s")
	p.killServer()
	p.startServer()
	p.waitForValue("a", "1")
	p.requireValue("c", noMatch)
}

func TestCrashedRenderDoesNotTakeTheMapBackToAStaleEndpoint(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map", "--min-interval", "1h")
	index := p.RequireCommit("put", "p/a", "1")
	p.waitForValue("a", "1")
	p.render.Kill()
	minIndexes := make(chan string, 100)
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.Nodes[0].HTTP})
	endpoint := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/scan" {
			minIndexes <- request.URL.Query().Get("min_index")
		}
		node.ServeHTTP(writer, request)
	}))
	defer endpoint.Close()
	p.startRender("--endpoints", endpoint.URL)
	defer p.render.Kill()
	if actual := <-minIndexes; actual != index {
		t.Errorf("the scan has min_index=%s, expected %s, which only HAProxy has", actual, index)
	}
}

func TestFileStaysLoadableAndCurrentWhileHAProxyIsDown(t *testing.T) {
	p := startLiveProxy(t, "haproxy-ip-map", "map_ip_int")
	waitForLine := func(line string) {
		t.Helper()
		testcluster.WaitUntil(t, "the file has "+line, func() bool { return strings.Contains(p.readMapFile(), line) })
	}
	p.RequireSuccess("put", "p/192.0.2.1", "5", "--wait")
	p.RequireExit(9, "the proxy does not confirm", "put", "p/192.0.2.2", "many", "--wait")
	p.commitOps(buildPut("p/192.0.2.3", "7"))
	p.waitForValue("192.0.2.3", "7")

	p.render.Terminate()
	p.killServer()
	p.commitOps(buildPut("p/192.0.2.1", "few"))
	p.RequireExit(9, `"few"`, "render", "--once", "--prefix", "p/", "--format", p.format, "--output", p.mapPath)
	p.startRender()
	p.commitOps(buildPut("p/192.0.2.4", "8"))
	waitForLine("192.0.2.4/128 8\n")
	p.commitOps(buildPut("p/192.0.2.2", "6"))
	waitForLine("192.0.2.2/128 6\n")
	p.startServer()
	p.requireValue("192.0.2.1", "5")
}

func TestEntryOverHAProxyBufferIsWithheldWithoutRetries(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map")
	p.restartWithLines(" tune.bufsize 12288", "")
	p.commitOps(buildPut("p/a", "1"), buildPut("p/b", "1"))
	p.RequireExit(9, "the proxy does not confirm", "put", "p/large", strings.Repeat("x", 14_000), "--wait")
	p.commitOps(buildPut("p/c", "1"))
	p.waitForValue("c", "1")
	testcluster.WaitUntil(t, "the file has p/c", func() bool { return strings.Contains(p.readMapFile(), "c 1") })
	count := regexp.MustCompile(`entry_cnt=\d+`).FindString(p.sendCommand("show map"))
	if count != "entry_cnt=3" || strings.Contains(p.readMapFile(), "large") {
		t.Errorf("HAProxy has %s, expected 3, and a file without the large entry", count)
	}
}

// Each publication gives two keys its number, so a pair that differs is half of a transaction.
func TestHAProxyServesWholeConfirmedTransactionsThroughRandomFaults(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map_str_int")
	var published, confirmed int
	faultyKey := ""
	for step := 1; step <= 40; step++ {
		number := fmt.Sprint(step)
		switch choice := p.random.IntN(10); {
		case choice == 0:
			p.render.Kill()
			p.startRender()
		case choice == 1:
			p.killServer()
			p.startServer()
		case choice == 2:
			p.startServer("-st", fmt.Sprint(p.haproxy.Process.Pid))
		case choice == 3:
			p.Nodes[0].Kill()
			testcluster.StartNodes(t, p.Nodes[0])
		case choice < 6 && faultyKey == "":
			faulty := []client.Op{buildPut("p/a b", "1"), buildPut("p/c", "many")}[choice-4]
			p.commitOps(buildPut("p/x", number), buildPut("p/y", number), faulty)
			faultyKey = faulty.Key
		case choice == 8:
			p.RequireSuccess("put", "p/temporary", number, "--ttl", "1h")
			p.waitForValue("temporary", number)
			p.RequireSuccess("put", "p/temporary", number, "--ttl", "1s")
			p.waitForValue("temporary", "0")
		case choice == 9:
			p.sendMapCommand("set map", "block 0")
		default:
			ops := []client.Op{buildPut("p/x", number), buildPut("p/y", number)}
			if faultyKey != "" {
				ops = append(ops, client.Op{Kind: client.OpDelete, Key: faultyKey})
			}
			p.commitOps(ops...)
			p.waitForRender()
			published, confirmed, faultyKey = step, step, ""
		}
		if x, err := strconv.Atoi(fetchValue(p.address, "x")); err == nil && x < confirmed {
			t.Fatalf("step %d: x = %d, expected the confirmed %d", step, x, confirmed)
		}
		p.commitOps(buildPut("p/block", number))
		p.waitForValue("block", number)
		p.requireValue("x", fmt.Sprint(published))
		p.requireValue("y", fmt.Sprint(published))
	}
}

func TestExactMapGetsAKeyThatAWithheldOneContains(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map")
	p.commitOps(buildPut("p/my example.com", "feed"))
	p.commitOps(buildPut("p/example.com", "urgent"))
	p.waitForValue("example.com", "urgent")
}

func TestWordMapGetsNoKeyThatOverlapsAWithheldOne(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map_dir")
	p.commitOps(buildPut("p/board minutes", "deny"))
	p.commitOps(buildPut("p/files", "allow"))
	p.commitOps(buildPut("p/urgent", "deny"))
	p.waitForValue("/urgent/", "deny")
	p.requireValue("/files/board minutes/a.pdf", noMatch)
}

func TestPrefixMapGetsAKeyThatAWithheldOneDoesNotContain(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map_beg")
	p.commitOps(buildPut("p//board minutes", "deny"))
	p.commitOps(buildPut("p//files", "allow"))
	p.waitForValue("/files/a", "allow")
}

func TestWaitPassesOnlyAfterAForeignValueIsRepaired(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map")
	p.commitOps(buildPut("p/a", "1"), buildPut("p/empty", ""), buildPut("p/long", strings.Repeat("x y", 5300)))
	p.waitForRender()
	version := p.readVersion()
	p.RequireSuccess("put", "p/b", "two  words", "--wait")
	if actual := p.readVersion(); actual != version {
		t.Errorf("the map has %s without a foreign change, expected %s", actual, version)
	}
	for range 3 {
		p.sendMapCommand("set map", "a maintenance")
		p.RequireSuccess("put", "p/a", "1", "--wait")
		p.requireValue("a", "1")
	}
	p.sendMapCommand("set map", "a maintenance")
	p.waitForValue("a", "1")
}

func TestApplyWithoutChangesPassesOnlyAfterAForeignValueIsRepaired(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map")
	apply := []string{"apply", "--prefix", "p/", p.WriteFile("rules.yaml", "a: pool-a\n"), "--yes", "--wait"}
	p.RequireSuccess(apply...)
	p.waitForRender()
	for i := range 3 {
		if i == 1 { // The next apply then commits a version, but no key.
			p.RequireSuccess("put", "p/a", "pool-a", "--wait")
		}
		p.sendMapCommand("set map", "a maintenance")
		p.RequireSuccess(apply...)
		p.requireValue("a", "pool-a")
	}
}
