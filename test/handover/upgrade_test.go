//go:build linux

package handover_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

const counterKey, readPause = "counter", 2 * time.Millisecond

// counterWatch checks that a watch delivers the values 1, 2, 3 and so on.
type counterWatch struct {
	name      string
	lastValue atomic.Int64
}

func (w *counterWatch) checkValue(t *testing.T, value []byte) {
	if expected := strconv.FormatInt(w.lastValue.Add(1), 10); string(value) != expected {
		t.Errorf("%s delivers %q, expected %q", w.name, value, expected)
	}
}

// startWatches watches counterKey at node, after index, with the Go client and with etcd's.
func startWatches(t *testing.T, cluster *testcluster.Cluster, node *devcluster.Node, index uint64) []*counterWatch {
	native, etcd := &counterWatch{name: "the watch at " + node.Name}, &counterWatch{name: "etcd's at " + node.Name}
	ctx, connection := t.Context(), cluster.NewClient(node)
	go func() {
		for event, err := range connection.Watch(ctx, counterKey, index+1) {
			if err != nil && ctx.Err() == nil {
				t.Errorf("%s fails: %v", native.name, err)
			}
			for _, op := range event.Ops {
				native.checkValue(t, op.Value)
			}
		}
	}()
	responses := newEtcdClient(t, node, nil).Watch(ctx, counterKey, clientv3.WithRev(int64(index+1)))
	go func() {
		for response := range responses {
			for _, event := range response.Events {
				etcd.checkValue(t, event.Kv.Value)
			}
		}
	}()
	return []*counterWatch{native, etcd}
}

func TestEveryKindOfNodeIsUpgradedUnderLoad(t *testing.T) {
	t.Parallel()
	installed := newInstallation(t)
	cluster := installed.startCluster(3, 1)
	replica := cluster.Nodes[3]
	follower := installed.startFollower(cluster, replica)
	leader := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *devcluster.Node) bool {
		return node.Name == getStatus(t, replica).Leader
	})]
	upgraded := []*devcluster.Node{follower, replica, leader}

	writer, calls := cluster.NewClient(), map[string]func() error{}
	var lastWritten atomic.Int64
	calls["the writer"] = func() error {
		_, err := writer.Put(context.Background(), counterKey, strconv.AppendInt(nil, lastWritten.Add(1), 10))
		return err
	}
	var watches []*counterWatch
	for _, node := range upgraded {
		for name, read := range listReaders(t, node) {
			calls[name+" at "+node.Name] = read
		}
		watches = append(watches, startWatches(t, cluster, node, getStatus(t, leader).AppliedIndex)...)
	}
	clients := startLoad(t, readPause, calls)

	installed.installBinary()
	for _, node := range upgraded {
		status := handOver(t, node)
		if !installed.isRunBy(node) || status.IsLeader || status.StalenessMs == nil {
			t.Errorf("%s runs the new binary: %v; leads: %v; has the staleness %v", node.Name, installed.isRunBy(node),
				status.IsLeader, status.StalenessMs)
		}
		// A wait that had lost the follower would pass without it.
		fleet, err := cluster.NewClient(replica).GetFleetStatus(t.Context())
		testutil.RequireNoError(t, err)
		if count := fleet.Sites[len(fleet.Sites)-1].FollowerCount; count != 1 {
			t.Errorf("the site has %d followers after the handover of %s, expected 1", count, node.Name)
		}
		clients.waitForProgress()
	}
	clients.stop()
	for _, watch := range watches {
		testcluster.WaitUntil(t, watch.name+" has every value", func() bool {
			return watch.lastValue.Load() == lastWritten.Load()
		})
	}
	cluster.RequireCommit("put", "last", "value", "--wait")
}

func TestConnectionsKeepTheirStateAndUnreadBytes(t *testing.T) {
	t.Parallel()
	installed := newInstallation(t)
	cluster := installed.startCluster(1, 0)
	socketPath := filepath.Join(t.TempDir(), "s")
	node := installed.startFollower(cluster, cluster.Nodes[0], "--resp-socket", socketPath)

	authenticated, waiting := connectRaw(t, "tcp", node.RESP), connectRaw(t, "tcp", node.RESP)
	inMulti, unix := connectRaw(t, "tcp", node.RESP), connectRaw(t, "unix", socketPath)
	testutil.RequireNoError(t, authenticated.sendText("HELLO 3 AUTH default "+cluster.AdminToken+" SETNAME proxy\r\n"))
	for line := ""; line != "*0\r\n"; {
		var err error
		line, err = authenticated.reader.ReadString('\n')
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, waiting.exchangeRESP("EPILOG.MININDEX 1000000 1\r\n", "+OK\r\n"))
	testutil.RequireNoError(t, inMulti.exchangeRESP("MULTI\r\n"+respRequest+"*2\r\n$3\r\nGET\r\n$5\r\npro",
		"+OK\r\n+QUEUED\r\n"))
	testutil.RequireNoError(t, unix.exchangeRESP(respRequest, respReply))
	// One write each, so the answer to the first request proves that the node has read the start of the second.
	partial, chunked := connectRaw(t, "tcp", node.HTTP), connectRaw(t, "tcp", node.HTTP)
	testutil.RequireNoError(t, partial.exchangeHTTP(httpRequest+httpRequest[:35], 1, probeValue))
	testutil.RequireNoError(t, chunked.exchangeHTTP("POST /v1/read HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: "+
		"chunked\r\n\r\n12\r\n{\"keys\":[\"probe\"]}\r\n0\r\n\r\n"+httpRequest[:1], 1, probeValue))
	unused := connectRaw(t, "tcp", node.Etcd)

	// Every client would wait for this read, so it must end with an error and keep its connection.
	endless := connectRaw(t, "tcp", node.RESP)
	testutil.RequireNoError(t, endless.exchangeRESP("EPILOG.MININDEX 1000000 60000\r\n", "+OK\r\n"))
	testutil.RequireNoError(t, endless.sendText(respRequest))

	handOver(t, node)
	handOver(t, node) // A connection that is idle throughout passes through a program that never serves it.

	testutil.RequireNoError(t, authenticated.exchangeRESP("CLIENT GETNAME\r\nGET missing\r\nSET k v\r\n",
		"$5\r\nproxy\r\n_\r\n+OK\r\n"))
	if err := waiting.exchangeRESP(respRequest, respReply); err == nil || !strings.Contains(err.Error(), "1000000") {
		t.Errorf("a read below the connection's minimum index ends with %v", err)
	}
	if reply, err := endless.reader.ReadString('\n'); !strings.HasPrefix(reply, "-") {
		t.Errorf("a read that waits for an index ends with %q, %v", reply, err)
	}
	testutil.RequireNoError(t, endless.exchangeRESP("PING\r\n", "+PONG\r\n"))
	testutil.RequireNoError(t, inMulti.exchangeRESP("be\r\nEXEC\r\n", "+QUEUED\r\n*2\r\n"+respReply+respReply))
	testutil.RequireNoError(t, unix.exchangeRESP(respRequest, respReply))
	testutil.RequireNoError(t, connectRaw(t, "unix", socketPath).exchangeRESP(respRequest, respReply))
	testutil.RequireNoError(t, partial.exchangeHTTP(httpRequest[35:], 1, probeValue))
	testutil.RequireNoError(t, chunked.exchangeHTTP(httpRequest[1:], 1, probeValue))
	testutil.RequireNoError(t, unused.exchangeHTTP("GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n", 1, "true"))

	other := testcluster.ReplaceFlags(node.Command[1:], "--http", "127.0.0.1:0", "--resp", "", "--etcd", "",
		"--resp-socket", socketPath+"2")
	cluster.RequireExit(1, "in use by a running node", other...)
	node.Stop()
	if _, err := os.Lstat(socketPath); err == nil {
		t.Error("the Unix socket remains after a graceful stop")
	}
}

func TestTLSClientsReconnectOnce(t *testing.T) {
	t.Parallel()
	installed := newInstallation(t)
	cluster := installed.startCluster(1, 0)
	deployment := devcluster.BuildDeploymentPath(filepath.Dir(filepath.Dir(cluster.Nodes[0].LogPath)))
	cluster.RequireSuccess("cert", "tls", "server", "--host", "localhost", "--dir", deployment)
	certificatePath := filepath.Join(deployment, "servers", "server", "tls.crt")
	node := cluster.NewFollower("server", cluster.AdminToken, cluster.Nodes[0].HTTP)
	node.Command = append(node.Command, "--tls-cert", certificatePath, "--tls-key",
		strings.TrimSuffix(certificatePath, "crt")+"key")
	testutil.RequireNoError(t, node.Start())
	certificate, err := os.ReadFile(certificatePath)
	testutil.RequireNoError(t, err)
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost"}
	tlsConfig.RootCAs.AppendCertsFromPEM(certificate)
	secured, err := client.New(client.Config{Endpoints: []string{node.HTTP}, TLS: tlsConfig})
	testutil.RequireNoError(t, err)
	defer secured.Close()
	var before client.Status
	testcluster.WaitUntil(t, "the follower is ready", func() bool {
		before, err = secured.GetStatus(t.Context())
		return err == nil && before.Ready
	})

	reconnectOnce := func(address string, read func(*rawConnection) error) func() error {
		connection, err := dialRaw("tcp", address, tlsConfig)
		testutil.RequireNoError(t, err)
		hasReconnected := false
		return func() error {
			err := read(connection)
			if err != nil && !hasReconnected && !strings.Contains(err.Error(), "expected \"") {
				hasReconnected = true
				connection.Close()
				if connection, err = dialRaw("tcp", address, tlsConfig); err == nil {
					err = read(connection)
				}
			}
			return err
		}
	}
	etcd := newEtcdClient(t, node, tlsConfig)
	clients := startLoad(t, readPause, map[string]func() error{
		"HTTP":  reconnectOnce(node.HTTP, readOverHTTP),
		"Redis": reconnectOnce(node.RESP, readOverRESP),
		"etcd":  func() error { return readOverGRPC(etcd) },
	})
	node.Signal(syscall.SIGHUP)
	testcluster.WaitUntil(t, "the follower has handed over", func() bool {
		after, err := secured.GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		return !after.StartedAt.Equal(before.StartedAt)
	})
	clients.waitForProgress()
	clients.stop()
}

func TestCutOffSiteKeepsItsBoundButNotAfterACrash(t *testing.T) {
	t.Parallel()
	installed := newInstallation(t)
	cluster := installed.startCluster(1, 1)
	replica := cluster.Nodes[1]
	follower := installed.startFollower(cluster, replica)
	testutil.RequireNoError(t, cluster.SetIsolated(replica.Name, true))
	testcluster.WaitUntil(t, "the site is cut off", func() bool { return getStatus(t, replica).CutOffMs > 0 })
	_, err := cluster.NewClient(cluster.Nodes[0]).Put(t.Context(), "unseen", nil)
	testutil.RequireNoError(t, err)
	outdatedAt := time.Now()

	for _, node := range []*devcluster.Node{follower, replica, follower} {
		clients := startLoad(t, readPause, listReaders(t, node))
		handOver(t, node)
		clients.waitForProgress()
		clients.stop()
		minimum := time.Since(outdatedAt).Milliseconds()
		if staleness := getStatus(t, node).StalenessMs; staleness == nil || *staleness < minimum {
			t.Errorf("the staleness of %s is %v, expected at least %d ms", node.Name, staleness, minimum)
		}
		if code, body := fetchPage(node, "/v1/kv/"+probeKey+"?max_staleness=1h"); code != http.StatusOK {
			t.Errorf("a read at %s that needs a proven bound gets %d %s", node.Name, code, body)
		}
	}

	replica.Kill()
	testutil.RequireNoError(t, replica.Start())
	code, body := 0, ""
	testcluster.WaitUntil(t, "the replica answers", func() bool {
		code, body = fetchPage(replica, "/v1/kv/"+probeKey)
		return code != 0
	})
	if code != http.StatusServiceUnavailable {
		t.Errorf("a read after a crash gets %d %s, expected 503", code, body)
	}
	testutil.RequireNoError(t, cluster.SetIsolated(replica.Name, false))
	testcluster.WaitUntil(t, "the follower is current again", func() bool {
		code, _ := fetchPage(follower, "/v1/kv/unseen?max_staleness=3s")
		return code == http.StatusOK
	})
}

func TestLongReplayIsShortenedByACheckpoint(t *testing.T) {
	t.Parallel()
	cluster := newInstallation(t).startCluster(1, 1)
	var bulk client.Txn
	for i := range 20_000 {
		bulk.Ops = append(bulk.Ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint("bulk/", i), Value: []byte("v")})
	}
	replica := cluster.Nodes[1]
	index, err := cluster.NewClient().Txn(t.Context(), bulk)
	testutil.RequireNoError(t, err)
	testcluster.WaitUntil(t, "the replica has the keys", func() bool {
		return getStatus(t, replica).AppliedIndex >= index
	})
	handOver(t, replica)
	log, err := os.ReadFile(replica.LogPath)
	testutil.RequireNoError(t, err)
	before, _, _ := strings.Cut(string(log), `msg="handing over"`)
	if !slices.ContainsFunc(strings.Split(before, "\n"), func(line string) bool {
		return strings.Contains(line, "wrote checkpoint") && strings.Contains(line, fmt.Sprintf(" index=%d ", index))
	}) {
		t.Errorf("the replica wrote no checkpoint at index %d before the handover", index)
	}
}
