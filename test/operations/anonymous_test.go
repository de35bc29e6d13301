package operations

import (
	"bufio"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// restartWithFlags restarts node without the anonymous-read of `epilog dev`.
func restartWithFlags(t *testing.T, node *devcluster.Node, flags ...string) {
	t.Helper()
	node.Stop()
	if position := slices.Index(node.Command, "--anonymous-read"); position >= 0 {
		node.Command = slices.Delete(node.Command, position, position+2)
	}
	node.Command = append(node.Command, flags...)
	testcluster.StartNodes(t, node)
}

func sendRedisCommand(t *testing.T, network, address, command string) string {
	t.Helper()
	connection, err := net.Dial(network, address)
	testutil.RequireNoError(t, err)
	defer connection.Close()
	testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(testcluster.Timeout)))
	_, err = io.WriteString(connection, command+"\r\nQUIT\r\n")
	testutil.RequireNoError(t, err)
	reply, err := io.ReadAll(connection)
	testutil.RequireNoError(t, err)
	return string(reply)
}

// fetchFirstLine returns the first line of the response to a request without a
// token. A request with a body is a POST.
func fetchFirstLine(t *testing.T, url, body string) string {
	t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	testutil.RequireNoError(t, err)
	response, err := (&http.Client{Transport: testutil.HTTPClient.Transport, Timeout: testcluster.Timeout}).Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	line, _ := bufio.NewReader(response.Body).ReadString('\n') // The last line may have no terminator.
	return line
}

// readInEveryWay returns, by request, the responses to reads of prefix+"key".
func readInEveryWay(t *testing.T, node *devcluster.Node, prefix string) map[string]string {
	t.Helper()
	key, responses := prefix+"key", map[string]string{}
	for path, body := range map[string]string{
		"kv/" + key: "", "read": `{"keys": ["` + key + `"]}`, "scan?prefix=" + prefix: "",
		"watch?from_index=2&prefix=" + prefix: "", "history?prefix=" + prefix: "",
		"match/prefix?subject=key&prefix=" + prefix: "", "match/cidr?address=192.0.2.1&prefix=" + prefix: "",
	} {
		responses["HTTP "+path] = fetchFirstLine(t, "http://"+node.HTTP+"/v1/"+path, body)
	}
	etcdKey := fmt.Sprintf(`{"key": %q}`, base64.StdEncoding.EncodeToString([]byte(key)))
	for path, body := range map[string]string{
		"kv/range": etcdKey, "kv/txn": `{"success": [{"request_range": ` + etcdKey + `}]}`,
		"watch": `{"create_request": ` + etcdKey + `}`,
	} {
		responses["etcd "+path] = fetchFirstLine(t, "http://"+node.Etcd+"/v3/"+path, body)
	}
	for _, command := range []string{
		"GET " + key, "MGET " + key, "EXISTS " + key, "KEYS " + prefix + "*", "SCAN 0 MATCH " + prefix + "*",
		"EPILOG.MATCHPREFIX " + prefix + "k ey", "MULTI\r\nGET " + key + "\r\nEXEC",
	} {
		responses["Redis "+command] = sendRedisCommand(t, "tcp", node.RESP, command)
	}
	return responses
}

func expectRefusals(t *testing.T, responses map[string]string, isRefusalExpected bool) {
	t.Helper()
	for request, response := range responses {
		if strings.Contains(response, "anonymous-read") != isRefusalExpected {
			t.Errorf("%q returned %q, expected a refusal that names anonymous-read: %t", request, response,
				isRefusalExpected)
		}
	}
}

func TestLoopbackReadsOnlyThePrefixesOfAnonymousRead(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	cluster.RequireCommit("put", "public/key", "public value")
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "secret/key", "secret value"))
	socketDirectory, err := os.MkdirTemp("", "resp") // The path of t.TempDir can exceed the limit of a socket's.
	testutil.RequireNoError(t, err)
	defer os.RemoveAll(socketDirectory)
	socketPath := filepath.Join(socketDirectory, "socket")
	expectRosterHidden := func() {
		t.Helper()
		for _, path := range []string{"/v1/fleet/status", "/v1/fleet/wait?index=2", "/v1/sites", "/v1/members"} {
			requirePage(t, replica.HTTP, path, "", http.StatusUnauthorized)
			requirePage(t, replica.HTTP, path, cluster.AdminToken, http.StatusOK)
		}
		members := fetchFirstLine(t, "http://"+replica.Etcd+"/v3/cluster/member/list", "{}")
		if !strings.Contains(members, replica.Name) || strings.Contains(members, cluster.Nodes[0].Name) {
			t.Errorf("etcd's member list is %s, expected only %s", members, replica.Name)
		}
	}

	restartWithFlags(t, replica, "--resp-socket", socketPath)
	expectRefusals(t, readInEveryWay(t, replica, "public/"), true)
	expectRosterHidden()
	for _, path := range []string{"/v1/guards", "/v1/freezes", "/v1/versioned"} {
		requirePage(t, replica.HTTP, path, "", http.StatusUnauthorized)
	}
	for _, path := range []string{"/", "/healthz", "/readyz", "/v1/status", "/metrics"} {
		requirePage(t, replica.HTTP, path, "", http.StatusOK)
	}
	if reply := sendRedisCommand(t, "unix", socketPath, "GET secret/key"); !strings.Contains(reply, "secret value") {
		t.Errorf("the Unix socket returned %q, expected the value", reply)
	}

	restartWithFlags(t, replica, "--anonymous-read", "public/")
	expectRefusals(t, readInEveryWay(t, replica, "public/"), false)
	expectRefusals(t, readInEveryWay(t, replica, "secret/"), true)
	expectRefusals(t, readInEveryWay(t, replica, ""), true)
	expectRosterHidden()
	requirePage(t, replica.HTTP, "/v1/kv/secret/key", cluster.AdminToken, http.StatusOK)
}

func TestEmptyNodeReportsItsStatusToAToken(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	cluster.Nodes[0].Kill()
	replica.Kill()
	testutil.RequireNoError(t, os.RemoveAll(replica.DataDirectory))
	testutil.RequireNoError(t, replica.Start())
	testcluster.WaitUntil(t, "the replica listens", func() bool {
		status, _ := fetchPage(t, replica.HTTP, "/healthz", "")
		return status == http.StatusOK
	})
	for _, path := range []string{"/v1/status", "/metrics"} {
		requirePage(t, replica.HTTP, path, cluster.AdminToken, http.StatusOK)
	}
}

func TestWildcardListenersAdmitLocalReaders(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	node, deployment := cluster.Nodes[0], devcluster.BuildDeploymentPath(cluster.Directory)
	cluster.RequireCommit("put", "routes/key", "pool-a")
	cluster.RequireSuccess("cert", "tls", node.Name, "--host", "127.0.0.1", "--dir", deployment)
	files := bundle.BuildPath(deployment, node.Name)
	getTLS, err := bundle.FollowClientTLS(filepath.Join(deployment, bundle.TLSAuthorityFile))
	testutil.RequireNoError(t, err)
	node.Stop()
	for _, flag := range []string{"--http", "--resp", "--etcd"} {
		address := &node.Command[slices.Index(node.Command, flag)+1]
		*address = strings.Replace(*address, "127.0.0.1", "0.0.0.0", 1)
	}
	node.Command = append(node.Command,
		"--tls-cert", filepath.Join(files, "tls.crt"), "--tls-key", filepath.Join(files, "tls.key"))
	testutil.RequireNoError(t, node.Start())

	rangeBody := fmt.Sprintf(`{"key": %q}`, base64.StdEncoding.EncodeToString([]byte("routes/key")))
	const headers = " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
	for address, request := range map[string]string{
		node.HTTP: "GET /v1/kv/routes/key" + headers + "\r\n",
		node.RESP: "GET routes/key\r\nQUIT\r\n",
		node.Etcd: fmt.Sprintf("POST /v3/kv/range%sContent-Length: %d\r\n\r\n%s", headers, len(rangeBody), rangeBody),
	} {
		readsValue := func(target string) bool {
			config := getTLS().Clone()
			config.ServerName = "127.0.0.1"
			connection, err := tls.Dial("tcp", target, config)
			if err != nil {
				return false
			}
			defer connection.Close()
			_ = connection.SetDeadline(time.Now().Add(testcluster.Timeout))
			_, _ = io.WriteString(connection, request) // A failure leaves the reply empty.
			reply, _ := io.ReadAll(connection)
			return strings.Contains(string(reply), "pool-a") || strings.Contains(string(reply), "cG9vbC1h")
		}
		testcluster.WaitUntil(t, address+" answers without a token", func() bool { return readsValue(address) })
		ownAddresses, err := net.InterfaceAddrs()
		testutil.RequireNoError(t, err)
		_, port, _ := net.SplitHostPort(address)
		for _, own := range ownAddresses {
			if ip := own.(*net.IPNet).IP; ip.IsGlobalUnicast() && readsValue(net.JoinHostPort(ip.String(), port)) {
				t.Errorf("port %s answers without a token at %v", port, ip)
			}
		}
	}
}
