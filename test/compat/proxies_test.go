package compat

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// exampleProxy is a cluster of a voter and a replica, and the port of a proxy that reads from it.
type exampleProxy struct {
	*testcluster.Cluster
	t       *testing.T
	replica *devcluster.Node
	port    int
}

func prepareProxy(t *testing.T, prefix, rulesPath string) *exampleProxy {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	cluster.RequireSuccess("apply", "--prefix", prefix, getExamplePath(rulesPath), "--wait")
	return &exampleProxy{cluster, t, cluster.Nodes[1], testcluster.ReservePorts(t)}
}

// startScript runs an example with a token that can read only readPrefixes.
func (p *exampleProxy) startScript(path string, readPrefixes ...string) {
	token, err := p.NewClient().CreateToken(p.t.Context(), client.Token{Name: "proxy", ReadPrefixes: readPrefixes})
	testutil.RequireNoError(p.t, err)
	p.RequireSuccess("wait", fmt.Sprint(token.Index))
	startProgram(p.t, []string{
		"PATH=" + filepath.Dir(p.replica.Command[0]) + ":" + os.Getenv("PATH"), "PROXY_PORT=" + strconv.Itoa(p.port),
		"REPLICA_RESP=" + p.replica.RESP, "EPILOG_ENDPOINTS=" + p.replica.HTTP, "EPILOG_TOKEN=" + token.Secret,
	}, getExamplePath(path))
}

// fetchAnswer returns the body of a success, the target of a redirect, or else the status.
func (p *exampleProxy) fetchAnswer(target string) string {
	host, path, _ := strings.Cut(target, "/")
	request, err := http.NewRequestWithContext(p.t.Context(), http.MethodGet,
		"http://"+testcluster.FormatAddress(p.port)+"/"+path, nil)
	if err != nil {
		return err.Error()
	}
	request.Host, request.Close = host, true
	response, err := testutil.HTTPClient.Transport.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode == http.StatusOK {
		return strings.TrimSpace(string(body))
	} else if location := response.Header.Get("Location"); location != "" {
		return location
	}
	return strconv.Itoa(response.StatusCode)
}

// waitForAnswer fails at any answer other than expected and previous, if that is given.
func (p *exampleProxy) waitForAnswer(target, expected string, previous ...string) {
	p.t.Helper()
	testcluster.WaitUntil(p.t, fmt.Sprintf("%s answers %s", target, expected), func() bool {
		actual := p.fetchAnswer(target)
		if actual != expected && previous != nil && !slices.Contains(previous, actual) {
			p.t.Fatalf("%s answers %q, expected %q", target, actual, expected)
		}
		return actual == expected
	})
}

func (p *exampleProxy) requireAnswer(target, expected string) {
	p.t.Helper()
	p.waitForAnswer(target, expected, expected)
}

func (p *exampleProxy) commitEverywhere(arguments ...string) {
	p.RequireSuccess("wait", p.RequireCommit(arguments...))
}

// checkEdgeRules exercises the routes and the blocklist of nginx-lua/rules.jsonl.
func (p *exampleProxy) checkEdgeRules() {
	p.waitForAnswer("shop.test/", "blue")
	for range 50 { // Enough for a pooled connection to move to an event loop.
		p.requireAnswer("shop.test/api/orders", "green")
		p.requireAnswer("other.test/", "404")
	}
	for _, key := range []string{"edge/blocklist/127.0.0.1", "edge/blocklist/127.0.0.0/8"} {
		p.commitEverywhere("put", key, "")
		p.requireAnswer("shop.test/", "403")
		p.commitEverywhere("del", key)
		p.requireAnswer("shop.test/", "blue")
	}
}

func TestNginxRoutesWithLuaAndARenderedMap(t *testing.T) {
	requireProgram(t, "nginx")
	p := prepareProxy(t, "edge/", "nginx-lua/rules.jsonl")
	p.startScript("nginx-lua/run.sh", "edge/")
	p.checkEdgeRules()

	p.requireAnswer("shop.test/sale", "https://shop.test/offers")
	p.requireAnswer("shop.test/SALE", "blue")
	const location = `https://shop.test/"; include other; #`
	p.RequireSuccess("put", "edge/redirects//sale", location)
	p.waitForAnswer("shop.test/sale", location, "https://shop.test/offers")

	// A replica with an empty disk must cause errors, never a missing route.
	p.replica.Kill()
	if err := errors.Join(os.RemoveAll(p.replica.DataDirectory), p.replica.Start()); err != nil {
		t.Fatal(err)
	}
	p.waitForAnswer("shop.test/", "blue", "503")
}

func TestHAProxyFollowsARenderedMap(t *testing.T) {
	requireProgram(t, "haproxy")
	requireProgram(t, "socat")
	p := prepareProxy(t, "hosts/", "haproxy/routes.yaml")
	p.startScript("haproxy/run.sh", "hosts/", "block/")
	p.waitForAnswer("api.test/", "green")
	p.requireAnswer("other.test/", "404")
	for i, pools := 0, [2]string{"blue", "green"}; i < 3; i++ {
		p.RequireSuccess("put", "hosts/shop.test", pools[1-i%2])
		p.waitForAnswer("shop.test/", pools[1-i%2], pools[i%2])
	}

	// The route changes while HAProxy is still loading a large blocklist.
	blocks := []client.Op{{Kind: client.OpPut, Key: "block/127.0.0.0/8"}}
	for i := range 50_000 {
		blocks = append(blocks, client.Op{Kind: client.OpPut, Key: fmt.Sprintf("block/10.0.%d.%d", i/256, i%256)})
	}
	_, err := p.NewClient().Txn(t.Context(), client.Txn{Ops: blocks})
	testutil.RequireNoError(t, err)
	p.RequireSuccess("put", "hosts/shop.test", "blue")
	p.waitForAnswer("shop.test/", "403", "green", "blue")
	p.RequireSuccess("del", "--prefix", "block/", "--yes")
	p.waitForAnswer("shop.test/", "blue", "403", "green")
}

func TestEmbeddedReplicaIsASiteOfTheFleet(t *testing.T) {
	p := prepareProxy(t, "edge/", "nginx-lua/rules.jsonl")
	program, deployment := filepath.Join(t.TempDir(), "proxy"), devcluster.BuildDeploymentPath(p.Directory)
	output, err := exec.Command("go", "-C", repositoryRoot, "build", "-buildvcs=false", "-o", program,
		"./examples/embedded-replica").CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	p.RequireSuccess("site", "add", "proxy-1", "--dir", deployment, "--address", testcluster.FormatAddress(p.port+1))
	startProgram(t, nil, program, "-config", filepath.Join(deployment, "nodes/proxy-1/epilog.yaml"), "-data-dir",
		t.TempDir(), "-listen", testcluster.FormatAddress(p.port))
	p.checkEdgeRules()
	for _, node := range p.Nodes {
		node.Kill()
	}
	p.requireAnswer("shop.test/", "blue")
}
