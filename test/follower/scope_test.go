package follower_test

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/replica"
	"github.com/hulvane/epilog/test/testcluster"
)

// setSitePrefixes adds the site of followers called site, or changes its prefixes.
func setSitePrefixes(cluster *testcluster.Cluster, site string, prefixes ...string) {
	arguments := []string{"site", "add", site, "--region", "europe", "--follower", "--yes"}
	for _, prefix := range prefixes {
		arguments = append(arguments, "--prefix", prefix)
	}
	cluster.RequireSuccess(arguments...)
}

func createToken(cluster *testcluster.Cluster, arguments ...string) string {
	return strings.TrimSpace(cluster.RequireSuccess(append([]string{"token", "create"}, arguments...)...))
}

// startScopedFollower returns a follower of the site "shop", which stores prefixes, once it serves reads.
func startScopedFollower(
	t *testing.T, cluster *testcluster.Cluster, upstream string, prefixes ...string,
) *devcluster.Node {
	t.Helper()
	setSitePrefixes(cluster, "shop", prefixes...)
	follower := cluster.NewFollower("till", createToken(cluster, "tills", "--join", "shop"), upstream)
	testcluster.StartNodes(t, follower)
	return follower
}

// waitForValue waits until follower serves key, which has had the value expected since before index.
// No answer meanwhile may be "not found", or another value.
func waitForValue(t *testing.T, follower *devcluster.Node, key, index, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, follower.Name+" serves "+key, func() bool {
		status, body := fetchPage(t, follower, "/v1/kv/"+key+"?min_index="+index)
		if status == http.StatusNotFound || status == http.StatusOK && body != expected {
			t.Fatalf("%s answers %d %.100q for %s, expected %.100q", follower.Name, status, body, key, expected)
		}
		return status == http.StatusOK
	})
}

// sendRedisCommand returns the first line of the reply.
func sendRedisCommand(t *testing.T, node *devcluster.Node, token, command string) string {
	t.Helper()
	connection, err := net.Dial("tcp", node.RESP)
	testutil.RequireNoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "AUTH %s\r\n%s\r\n", token, command)
	reader := bufio.NewReader(connection)
	_, _ = reader.ReadString('\n') // The command fails if AUTH has.
	line, err := reader.ReadString('\n')
	testutil.RequireNoError(t, err)
	return line
}

// postEtcdRequest returns the first line of the response. body has a %q for each of keys.
func postEtcdRequest(t *testing.T, node *devcluster.Node, path, body string, keys ...string) string {
	t.Helper()
	var encodedKeys []any
	for _, key := range keys {
		encodedKeys = append(encodedKeys, base64.StdEncoding.EncodeToString([]byte(key)))
	}
	response, err := testutil.HTTPClient.Post("http://"+node.Etcd+path, "application/json",
		strings.NewReader(fmt.Sprintf(body, encodedKeys...)))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	line, _ := bufio.NewReader(response.Body).ReadString('\n') // Only a stream ends its lines.
	return line
}

func TestScopedFollowerPassesOnAWriteOutsideItsScope(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	writer := createToken(cluster, "writer", "--write", "routes/", "--write", "block/")
	blocker := createToken(cluster, "blocker", "--read", "routes/", "--write", "block/")
	follower := startScopedFollower(t, cluster, cluster.Nodes[0].HTTP, "routes/")
	cluster.RequireCommit("put", "block/a", "1", "--endpoints", follower.HTTP, "--token", writer)

	if reply := sendRedisCommand(t, follower, writer, "SET block/a 2"); reply != "+OK\r\n" {
		t.Errorf("SET with a token that may write the key = %q", reply)
	}
	cluster.RequireCommit("put", "block/a", "3", "--endpoints", follower.HTTP, "--token", blocker)
	for _, command := range []string{"SET other/a 4", "SET routes/a 4", "DEL routes/absent", "DEL other/a"} {
		if reply := sendRedisCommand(t, follower, blocker, command); !strings.HasPrefix(reply, "-") {
			t.Errorf("%s with a token that may not write the key = %q, expected an error", command, reply)
		}
	}
}

func TestClientFailsOverFromAScopedFollowerThatLacksItsToken(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireCommit("put", "catalog/1", "one")
	reader := createToken(cluster, "reader", "--read", "catalog/")
	endpoints := startScopedFollower(t, cluster, cluster.Nodes[0].HTTP, "routes/").HTTP + "," + cluster.Nodes[0].HTTP
	cluster.RequireExit(0, "one", "get", "catalog/1", "--endpoints", endpoints, "--token", reader)
}

// watchAtRevisionOfCopy starts a scoped follower after commit, which returns its revision, and watches from that.
func watchAtRevisionOfCopy(t *testing.T, commit func(*testcluster.Cluster) string) error {
	cluster := testcluster.Start(t, 1, 0)
	setSitePrefixes(cluster, "shop", "routes/")
	follower := cluster.NewFollower("till", createToken(cluster, "tills", "--join", "shop"), cluster.Nodes[0].HTTP)
	revision := commit(cluster)
	testcluster.StartNodes(t, follower)
	waitForValue(t, follower, "routes/a", revision, "1")

	request := fmt.Sprintf(`{"create_request":{"key":%q,"start_revision":%s}}`,
		base64.StdEncoding.EncodeToString([]byte("routes/a")), revision)
	response, err := testutil.HTTPClient.Post("http://"+follower.Etcd+"/v3/watch", "application/json",
		strings.NewReader(request))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if strings.Contains(lines.Text(), `"events"`) {
			return nil
		} else if strings.Contains(lines.Text(), `"compact_revision"`) {
			return fmt.Errorf("watch at revision %s = %s, expected the put", revision, lines.Text())
		}
	}
	t.Fatal("the watch ended without an event or a compact_revision")
	return nil
}

func TestScopedFollowerServesAWatchAtTheRevisionOfItsCopy(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, watchAtRevisionOfCopy(t, func(cluster *testcluster.Cluster) string {
		return cluster.RequireCommit("put", "routes/a", "1")
	}))
}

func TestScopedFollowerServesAWatchAtALargeTransactionThatItHasCopied(t *testing.T) {
	t.Parallel()
	err := watchAtRevisionOfCopy(t, func(cluster *testcluster.Cluster) string {
		rules := fmt.Sprintf("a: \"1\"\nb: %s\n", strings.Repeat("x", 200<<10))
		return cluster.RequireCommit("apply", "--prefix", "routes/", cluster.WriteFile("routes.yaml", rules))
	})
	testutil.ExpectFailure(t, "A scoped follower can cancel an etcd watch at the revision at which it copied its keys",
		func() error { return err })
}

func TestReadOutsideTheScopeIsNotStoredInEveryProtocol(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireCommit("put", "routes/a", "inside")
	index := cluster.RequireCommit("put", "block/192.0.2.7", "deny")
	reader := createToken(cluster, "reader", "--read", "routes/", "--read", "block/")
	follower := startScopedFollower(t, cluster, cluster.Nodes[0].HTTP, "routes/")
	waitForValue(t, follower, "routes/a", index, "inside")
	if status, body := fetchPage(t, follower, "/v1/kv/routes/absent"); status != http.StatusNotFound {
		t.Errorf("an absent key inside the scope = %d %s", status, body)
	}

	for _, path := range []string{
		"/v1/kv/block/192.0.2.7", "/v1/kv/absent", "/v1/kv/routes", "/v1/kv/block/192.0.2.7?index=" + index,
		"/v1/scan?prefix=block/", "/v1/scan", "/v1/scan?prefix=routes", "/v1/watch?prefix=block/", "/v1/watch",
		"/v1/match/cidr?prefix=block/&address=192.0.2.7", "/v1/match/prefix?prefix=rou&subject=tes/a",
		"/v1/history?prefix=routes/",
	} {
		if status, body := fetchPage(t, follower, path); status != http.StatusMisdirectedRequest ||
			!strings.Contains(body, "not_stored") {
			t.Errorf("GET %s = %d %s", path, status, body)
		}
	}
	for _, lists := range []string{"deny=block/", "deny=routes/&allow=block/"} {
		status, body := fetchPage(t, follower, "/v1/authorize?address=192.0.2.7&"+lists)
		if status != http.StatusServiceUnavailable || !strings.Contains(body, "not_stored") {
			t.Errorf("authorize with %s = %d %s, expected 503 with not_stored", lists, status, body)
		}
	}
	for _, command := range []string{
		"GET block/192.0.2.7", "MGET routes/a block/192.0.2.7", "EXISTS block/192.0.2.7", "TTL block/192.0.2.7",
		"TYPE block", "SISMEMBER block 192.0.2.7", "SMEMBERS block", "HGET block 192.0.2.7", "SCARD block",
		"KEYS *", "SCAN 0", "SSCAN block 0", "DBSIZE", "STRLEN block/192.0.2.7",
	} {
		if reply := sendRedisCommand(t, follower, reader, command); !strings.HasPrefix(reply, "-ERR not_stored") {
			t.Errorf("%s = %q", command, reply)
		}
	}
	if reply := sendRedisCommand(t, follower, reader, "SISMEMBER routes a"); reply != ":1\r\n" {
		t.Errorf("a member inside the scope = %q", reply)
	}
	for _, response := range []string{
		postEtcdRequest(t, follower, "/v3/kv/range", `{"key":%q}`, "block/192.0.2.7"),
		postEtcdRequest(t, follower, "/v3/kv/range", `{"key":%q,"range_end":%q,"count_only":true}`, "routes/", "s"),
		postEtcdRequest(t, follower, "/v3/kv/txn", `{"compare":[{"key":%q,"target":"VERSION"}]}`, "block/192.0.2.7"),
		postEtcdRequest(t, follower, "/v3/watch", `{"create_request":{"key":%q}}`, "block/192.0.2.7"),
	} {
		if !strings.Contains(response, "does not store") {
			t.Errorf("etcd answers %s", response)
		}
	}

	if _, err := cluster.NewClient(follower).Read(t.Context(), []string{"routes/a", "absent"}); client.CodeOf(err) !=
		client.NotStored {
		t.Errorf("a read that is partly outside the scope = %v", err)
	}
	// A client with several endpoints moves on to one that stores the key.
	if _, err := cluster.NewClient(follower, cluster.Nodes[0]).Get(t.Context(), "block/192.0.2.7"); err != nil {
		t.Errorf("a read with a second endpoint = %v", err)
	}
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+follower.HTTP)
	cluster.WriteFile("rules.json", `{"b": "2"}`)
	for _, command := range []string{
		"get block/192.0.2.7", "render --prefix block/ --format haproxy-map --output block.map --once",
		"diff --prefix block/ rules.json", "apply --prefix block/ rules.json", "history --prefix block/",
	} {
		cluster.RequireExit(1, "not_stored", strings.Fields(command)...)
	}
	cluster.RequireCommit("put", "routes/b", "written")
	cluster.RequireExit(0, "written", "get", "routes/b", "--linearizable", "--token", reader)
	cluster.RequireSuccess("render", "--prefix", "routes/", "--format", "haproxy-map", "--output", "routes.map",
		"--once", "--token", reader)
}

// It runs alone for the reason of TestEmbeddedFollowerReadsItsIndex.
func TestEmbeddedReadOutsideTheScopeIsNotStored(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cluster := testcluster.Start(t, 1, 0)
	setSitePrefixes(cluster, "shop", "routes/")
	embedded, err := replica.OpenFollower(replica.FollowerConfig{
		Upstreams: []string{cluster.Nodes[0].HTTP}, Token: createToken(cluster, "tills", "--join", "shop"),
		DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, embedded.Close()) }()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	testutil.RequireNoError(t, embedded.WaitReady(ctx))
	view, err := embedded.View()
	testutil.RequireNoError(t, err)
	_, _, getErr := view.Get("block/192.0.2.7")
	_, _, matchErr := view.MatchCIDR("block/", netip.MustParseAddr("192.0.2.7"))
	for i, err := range []error{
		getErr, matchErr, view.GetBatch([]replica.Lookup{{Key: []byte("routes/a")}, {Key: []byte("block/a")}}),
		getFirstError(view.Scan("")), getFirstError(embedded.Watch(ctx, "block/", 0)),
	} {
		if replica.CodeOf(err) != replica.NotStored {
			t.Errorf("read %d = %v", i, err)
		}
	}
}

func getFirstError[T any](results iter.Seq2[T, error]) error {
	for _, err := range results {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestScopeChangesWhileTheFollowerRuns(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for _, key := range []string{"a/key", "b/key", "c/key"} {
		cluster.RequireCommit("put", key, "old")
	}
	follower := startScopedFollower(t, cluster, cluster.Nodes[0].HTTP, "a/")
	for _, prefixes := range [][]string{{"a/", "b/"}, {"b/"}, {""}, {"c/"}} {
		setSitePrefixes(cluster, "shop", prefixes...)
		for _, key := range []string{"a/key", "b/key", "c/key"} {
			if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
				waitForValue(t, follower, key, "1", "old")
				waitForValue(t, follower, key+"2", cluster.RequireCommit("put", key+"2", prefixes[0]+"new"),
					prefixes[0]+"new")
				continue
			}
			testcluster.WaitUntil(t, "the follower drops "+key, func() bool {
				status, _ := fetchPage(t, follower, "/v1/kv/"+key)
				if status == http.StatusNotFound {
					t.Fatalf("%s is not found on the way to %q", key, prefixes)
				}
				return status == http.StatusMisdirectedRequest
			})
		}
	}
	if prefixes := getStatus(t, follower).Prefixes; !slices.Equal(prefixes, []string{"c/"}) {
		t.Errorf("the status has the prefixes %q", prefixes)
	}

	// A watch of a prefix that leaves the scope must not look like one of a prefix without changes.
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	hasNarrowed := false
	for _, err := range cluster.NewClient(follower).Watch(ctx, "c/", 0) {
		if err != nil && client.CodeOf(err) != client.NotStored {
			t.Errorf("the watch ends with %v", err)
		} else if !hasNarrowed {
			setSitePrefixes(cluster, "shop", "a/")
			hasNarrowed = true
		}
	}
}

func TestScopedUpstreamFeedsOnlyItsOwnScope(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	setSitePrefixes(cluster, "shop", "a/", "b/", "c/")
	setSitePrefixes(cluster, "partner", "a/")
	upstream := cluster.NewFollower("gateway",
		createToken(cluster, "gateway", "--join", "shop", "--read", "a/", "--read", "b/"), cluster.Nodes[0].HTTP)
	narrow := cluster.NewFollower("narrow", createToken(cluster, "narrow", "--join", "shop", "--read", "a/"),
		upstream.HTTP, cluster.Nodes[0].HTTP)
	refusedTokens := map[string]string{
		"wider":   createToken(cluster, "wider", "--join", "shop"),
		"partner": createToken(cluster, "partner", "--join", "partner"), "full": cluster.AdminToken,
	}
	testcluster.StartNodes(t, upstream)
	testcluster.StartNodes(t, narrow)
	waitForValue(t, narrow, "a/key", cluster.RequireCommit("put", "a/key", "first"), "first")
	for name, token := range refusedTokens {
		refused := cluster.NewFollower(name, token, upstream.HTTP)
		testutil.RequireNoError(t, refused.Start())
		testcluster.WaitUntil(t, name+" reports the refusal", func() bool {
			reason := getStatus(t, refused).NotReadyReason
			return strings.Contains(reason, "cannot supply") || strings.Contains(reason, "unauthenticated")
		})
		refused.Kill()
	}
	upstream.Kill()
	waitForValue(t, narrow, "a/key", cluster.RequireCommit("put", "a/key", "second"), "second")
	if count := getStatus(t, narrow).SnapshotsInstalled; count != 1 {
		t.Errorf("%d snapshots, expected none for the move to a full upstream", count)
	}
}

func TestScopedFollowerRecovers(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*testing.T, *testcluster.Cluster, *devcluster.Node){
		"from a log that lacks blocks": func(t *testing.T, cluster *testcluster.Cluster, node *devcluster.Node) {
			// A scoped upstream that starts later has no log from before its snapshot.
			cluster.RequireCommit("put", "routes/missed", "1")
			gateway := cluster.NewFollower("gateway", createToken(cluster, "gateway", "--join", "shop"),
				cluster.Nodes[0].HTTP)
			testcluster.StartNodes(t, gateway)
			node.Command = testcluster.ReplaceFlags(node.Command, "--upstream", gateway.HTTP)
		},
		"from a damaged chunk": func(t *testing.T, _ *testcluster.Cluster, node *devcluster.Node) {
			damageFiles(t, node, "generation-*/chunks/*")
		},
		"from a damaged manifest": func(t *testing.T, _ *testcluster.Cluster, node *devcluster.Node) {
			damageFiles(t, node, "generation-*/manifests/*")
		},
		"from a damaged log": func(t *testing.T, _ *testcluster.Cluster, node *devcluster.Node) {
			damageFiles(t, node, "generation-*/log/*.log")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 1, 0)
			cluster.RequireCommit("put", "routes/a", "in the snapshot")
			follower := startScopedFollower(t, cluster, cluster.Nodes[0].HTTP, "routes/")
			waitForValue(t, follower, "routes/b", cluster.RequireCommit("put", "routes/b", "in the log"), "in the log")
			follower.Stop()
			disturb(t, cluster, follower)
			index := cluster.RequireCommit("put", "routes/c", "missed")
			testutil.RequireNoError(t, follower.Start())
			waitForValue(t, follower, "routes/a", "1", "in the snapshot")
			waitForValue(t, follower, "routes/b", "1", "in the log")
			waitForValue(t, follower, "routes/c", index, "missed")
			if status, body := fetchPage(t, follower, "/v1/kv/absent"); status != http.StatusMisdirectedRequest {
				t.Errorf("a key outside the scope = %d %s", status, body)
			}
		})
	}
}

// damageFiles inverts the middle half of each file in the store of node that matches pattern.
func damageFiles(t *testing.T, node *devcluster.Node, pattern string) {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "store", pattern)) // The pattern is valid.
	if len(paths) == 0 {
		t.Fatalf("no file matches %s", pattern)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		for i := len(content) / 4; i < len(content)*3/4; i++ {
			content[i] ^= 0xff
		}
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	}
}

func TestScopedFollowerServesItsDiskAndFollowsARestore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	follower := startScopedFollower(t, cluster, voter.HTTP, "routes/")
	cluster.RequireCommit("put", "routes/a", "saved")
	cluster.RequireSuccess("backup", "--output", "state.backup")
	lostIndex := cluster.RequireCommit("put", "routes/a", "lost")
	waitForValue(t, follower, "routes/a", lostIndex, "lost")
	cluster.RequireSuccess("restore", "plan", "state.backup", "--output", "plan.json")
	voter.Kill()

	follower.Stop()
	follower.Command = append(follower.Command, "--serve-stale-on-start")
	testcluster.StartNodes(t, follower)
	waitForValue(t, follower, "routes/a", lostIndex, "lost")
	if status, body := fetchPage(t, follower, "/v1/kv/absent"); status != http.StatusMisdirectedRequest {
		t.Errorf("a key outside the scope of a cut-off follower = %d %s", status, body)
	}

	configPath := filepath.Join(bundle.BuildPath(devcluster.BuildDeploymentPath(cluster.Directory), voter.Name),
		bundle.ConfigFile)
	cluster.RequireSuccess("restore", "state.backup", "--plan", "plan.json", "--config", configPath,
		"--data-dir", voter.DataDirectory, "--overwrite", "--yes")
	testcluster.StartNodes(t, voter)
	index, err := cluster.NewClient(voter).Put(t.Context(), "routes/b", []byte("new"))
	testutil.RequireNoError(t, err)
	waitForValue(t, follower, "routes/a", strconv.FormatUint(index, 10), "saved")
	if status, body := fetchPage(t, follower, "/v1/kv/routes/a?min_index="+lostIndex); status != http.StatusConflict {
		t.Errorf("a read at the lost index = %d %s", status, body)
	}
}
