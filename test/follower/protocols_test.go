package follower_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/replica"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestFollowerOfAFollowerServesEveryProtocol(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	cluster.RequireCommit("put", "routes/a", "before")
	second := cluster.StartFollower("second", cluster.StartFollower("first", cluster.Nodes[1]))
	// A ready follower has every write from before its start.
	if status, body := fetchPage(t, second, "/v1/kv/routes/a"); body != "before" {
		t.Errorf("HTTP answers %d %q", status, body)
	}

	connection, err := net.Dial("tcp", second.RESP)
	testutil.RequireNoError(t, err)
	defer connection.Close()
	fmt.Fprint(connection, "*2\r\n$3\r\nGET\r\n$8\r\nroutes/a\r\n")
	reader := bufio.NewReader(connection)
	_, _ = reader.ReadString('\n') // The length precedes the value.
	if line, err := reader.ReadString('\n'); line != "before\r\n" {
		t.Errorf("Redis answers %q, %v", line, err)
	}
	response, err := testutil.HTTPClient.Post("http://"+second.Etcd+"/v3/kv/range", "application/json",
		strings.NewReader(`{"key":"cm91dGVzL2E="}`))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), `"YmVmb3Jl"`) {
		t.Errorf("etcd answers %s", body)
	}
	if _, metrics := fetchPage(t, second, "/metrics"); !strings.Contains(metrics, "epilog_upstream_connected 1") {
		t.Errorf("the metrics lack the stream:\n%s", metrics)
	}

	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+second.HTTP)
	for _, value := range []string{"v1", "v2"} {
		cluster.WriteFile("rules.json", `{"a": "`+value+`"}`)
		cluster.RequireSuccess("apply", "--prefix", "routes/", "rules.json", "--wait")
	}
	cluster.RequireSuccess("rollback", "--prefix", "routes/", "--to", "previous", "--yes")
	cluster.RequireExit(0, "v1", "get", "routes/a", "--linearizable")
	cluster.RequireSuccess("render", "--prefix", "routes/", "--format", "haproxy-map",
		"--output", "routes.map", "--once")
	if rendered := cluster.ReadFile("routes.map"); !strings.Contains(rendered, "v1") {
		t.Errorf("rendered file = %q", rendered)
	}
	cluster.RequireSuccess("status")
	cluster.RequireSuccess("verify")
	cluster.RequireSuccess("member", "list")
}

func TestWritesThroughAFollowerHaveTheClientsRights(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	follower := cluster.StartFollower("follower", cluster.Nodes[1])
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+follower.HTTP)
	secret := strings.TrimSpace(cluster.RequireSuccess("token", "create", "app", "--write", "app/"))
	cluster.RequireCommit("put", "app/key", "value", "--token", secret)
	cluster.RequireExit(5, "may not write", "put", "other", "value", "--token", secret)
	cluster.RequireExit(0, "app", "history", "--prefix", "app/")

	refused := cluster.NewFollower("refused", secret, cluster.Nodes[1].HTTP)
	testutil.RequireNoError(t, refused.Start())
	testcluster.WaitUntil(t, "the follower reports the refusal", func() bool {
		return strings.Contains(getStatus(t, refused).NotReadyReason, "forbidden")
	})

	cluster.Nodes[1].Kill()
	testcluster.WaitUntil(t, "the follower is cut off", func() bool { return getStatus(t, follower).CutOffMs > 0 })
	result := cluster.RunCommand("put", "app/key", "refused", "--retry-timeout", "1ms")
	if result.ExitCode == 0 || !strings.Contains(result.Stderr, "reaches no upstream") {
		t.Errorf("a write without an upstream = %+v, expected a definite refusal", result)
	}
}

// startTLSBalancer returns an HTTPS reverse proxy of upstream, whose certificate is for example.com.
func startTLSBalancer(t *testing.T, upstream *devcluster.Node) *httptest.Server {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: upstream.HTTP})
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	balancer := httptest.NewTLSServer(proxy)
	t.Cleanup(func() { balancer.CloseClientConnections(); balancer.Close() })
	return balancer
}

func TestFollowerPassesAnHTTPProxyAndATLSBalancer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	balancer := startTLSBalancer(t, cluster.Nodes[0])
	var tunnelCount atomic.Int64
	// The proxy connects every tunnel to the balancer, so the name never resolves.
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		outbound, err := net.Dial("tcp", balancer.Listener.Addr().String())
		if err != nil {
			return
		}
		defer outbound.Close()
		inbound, _, err := http.NewResponseController(writer).Hijack()
		if err != nil || request.Method != http.MethodConnect {
			return
		}
		defer inbound.Close()
		tunnelCount.Add(1)
		fmt.Fprint(inbound, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(outbound, inbound); outbound.Close() }()
		_, _ = io.Copy(inbound, outbound)
	}))
	t.Cleanup(proxy.Close)
	authorityPath := filepath.Join(t.TempDir(), "ca.pem")
	testutil.RequireNoError(t, os.WriteFile(authorityPath,
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: balancer.Certificate().Raw}), 0o600))

	follower := cluster.NewFollower("shop", cluster.AdminToken, "example.com:443")
	follower.Command = append(append([]string{"env", "HTTPS_PROXY=" + proxy.URL, "NO_PROXY=", "no_proxy="},
		follower.Command...), "--tls-ca", authorityPath)
	testcluster.StartNodes(t, follower)
	requireReplication(t, cluster, "through the proxy", follower)
	cluster.RequireCommit("put", "key", "value", "--endpoints", follower.HTTP)
	if tunnelCount.Load() == 0 {
		t.Error("the follower has opened no tunnel")
	}
}

// A store ends the threads of its background work, and a node stops when the thread that has started it ends. So this
// test runs alone, and starts its cluster from a thread that nothing else uses.
func TestEmbeddedFollowerReadsItsIndex(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cluster := testcluster.Start(t, 1, 0)
	balancer, roots := startTLSBalancer(t, cluster.Nodes[0]), x509.NewCertPool()
	roots.AddCert(balancer.Certificate())
	embedded, err := replica.OpenFollower(replica.FollowerConfig{
		Upstreams: []string{balancer.URL}, Token: cluster.AdminToken, TLS: &tls.Config{RootCAs: roots},
		DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, embedded.Close()) }()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	testutil.RequireNoError(t, embedded.WaitReady(ctx))
	index, err := strconv.ParseUint(cluster.RequireCommit("put", "key", "value"), 10, 64)
	testutil.RequireNoError(t, err)
	view, err := embedded.ViewWith(ctx, replica.ViewOptions{MinIndex: index, Timeout: time.Minute})
	testutil.RequireNoError(t, err)
	if value, found, err := view.Get("key"); !found || value.String() != "value" {
		t.Errorf("value = %q, %t, %v", value.String(), found, err)
	}
}

func TestFollowerRefusesAnotherCluster(t *testing.T) {
	t.Parallel()
	own, other := testcluster.Start(t, 1, 0), testcluster.Start(t, 1, 0)
	follower := own.StartFollower("moved", own.Nodes[0])
	follower.Stop()
	moved := other.NewFollower("moved", other.AdminToken, other.Nodes[0].HTTP)
	moved.Command = testcluster.ReplaceFlags(moved.Command, "--data-dir", follower.DataDirectory)
	pinned := other.NewFollower("pinned", other.AdminToken, other.Nodes[0].HTTP)
	pinned.Command = append(pinned.Command, "--cluster-ca",
		filepath.Join(bundle.BuildPath(devcluster.BuildDeploymentPath(own.Directory), own.Nodes[0].Name), "ca.pem"))
	for _, refusing := range []*devcluster.Node{moved, pinned} {
		testutil.RequireNoError(t, refusing.Start())
		testcluster.WaitUntil(t, refusing.Name+" names the other cluster", func() bool {
			return strings.Contains(getStatus(t, refusing).NotReadyReason, "belongs to cluster")
		})
	}
}
