package follower_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/replica"
	"github.com/hulvane/epilog/test/testcluster"
)

// The new version changes one key, removes one, and adds a network whose prefix length the old one lacks.
const oldRules = `{"origin": "old", "10.0.0.0/8": "old", "retired": "old"}`

var newRules = map[string]string{"r/origin": "new", "r/10.0.0.0/8": "old", "r/10.1.0.0/16": "new"}

// startRuleSet returns a voter and two sites with oldRules under "r/". The first site is the canary.
func startRuleSet(t *testing.T) (cluster *testcluster.Cluster, canary, other *devcluster.Node) {
	cluster = testcluster.Start(t, 1, 2)
	cluster.RequireSuccess("site", "label", cluster.Nodes[1].Name, "ring=canary")
	cluster.RequireSuccess("apply", "--prefix", "r/", cluster.WriteFile("old.json", oldRules), "--wait")
	return cluster, cluster.Nodes[1], cluster.Nodes[2]
}

func encodeBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

// scanByPages returns the keys and values under "r/", one page for each. Every later page comes from nextNode.
func scanByPages(t *testing.T, node, nextNode *devcluster.Node) (pairs []string) {
	for path := "/v1/scan?prefix=r/&limit=1"; path != ""; node = nextNode {
		var page struct {
			Items  []struct{ Key, Value string }
			Cursor string
		}
		_, body := fetchPage(t, node, path)
		if json.Unmarshal([]byte(body), &page) != nil || len(page.Items) != 1 {
			t.Fatalf("GET %s at %s = %s", path, node.Name, body)
		}
		if pairs, path = append(pairs, page.Items[0].Key+"="+page.Items[0].Value), ""; page.Cursor != "" {
			path = "/v1/scan?limit=1&cursor=" + url.QueryEscape(page.Cursor)
		}
	}
	return pairs
}

// requireVersion requires that each protocol of nodes shows version, "old" or "new", whole.
func requireVersion(t *testing.T, cluster *testcluster.Cluster, index, version string, nodes ...*devcluster.Node) {
	t.Helper()
	pairs, network := []string{"r/10.0.0.0/8=old", "r/origin=old", "r/retired=old"}, "10.0.0.0/8"
	retiredReply := ":1\r\n"
	if version == "new" {
		pairs, network = []string{"r/10.0.0.0/8=old", "r/10.1.0.0/16=new", "r/origin=new"}, "10.1.0.0/16"
		retiredReply = ":0\r\n"
	}
	for _, node := range nodes {
		waitForValue(t, node, "r/origin", index, version)
		waitForValue(t, cluster.Nodes[0], "r/10.0.0.0/8", index, "old")
		if actual := scanByPages(t, node, cluster.Nodes[0]); !slices.Equal(actual, pairs) {
			t.Errorf("a scan that starts at %s = %q, expected %q", node.Name, actual, pairs)
		}
		_, body := fetchPage(t, node, "/v1/match/cidr?prefix=r/&address=10.1.2.3")
		if !strings.Contains(body, network) {
			t.Errorf("the match at %s = %s, expected %s", node.Name, body, network)
		}
		if reply := sendRedisCommand(t, node, cluster.AdminToken, "SISMEMBER r retired"); reply != retiredReply {
			t.Errorf("SISMEMBER at %s = %q, expected %q", node.Name, reply, retiredReply)
		}
		if reply := postEtcdRequest(t, node, "/v3/kv/txn", `{"success":[{"request_range":{"key":%q,"range_end":%q}}]}`,
			"r/o", "r/p"); !strings.Contains(reply, encodeBase64(version)) {
			t.Errorf("the etcd transaction at %s = %s, expected version %s", node.Name, reply, version)
		}
	}
}

// listEvents returns the first count transactions of "r/" at node after index.
func listEvents(t *testing.T, connection *client.Client, index string, count int) (events []string) {
	start, _ := strconv.ParseUint(index, 10, 64)
	for event, err := range connection.Watch(t.Context(), "r/", start+1) {
		testutil.RequireNoError(t, err)
		var ops []string
		for _, op := range event.Ops {
			ops = append(ops, fmt.Sprintf("%s %s=%s", op.Kind, op.Key, op.Value))
		}
		if !event.Progress {
			events = append(events, strings.Join(ops, ", "))
		}
		if len(events) == count {
			break
		}
	}
	return events
}

func TestEveryKindOfNodeServesItsSiteThroughARollout(t *testing.T) {
	t.Parallel()
	cluster, canary, other := startRuleSet(t)
	voter := cluster.Nodes[0]
	// A follower belongs to the site of its token, wherever its upstream is.
	full := cluster.NewFollower("full", createToken(cluster, "servers", "--join", canary.Name), other.HTTP)
	testcluster.StartNodes(t, full)
	scoped, implied := startScopedFollower(t, cluster, canary.HTTP, "r/"), cluster.StartFollower("implied", canary)
	start := cluster.RequireCommit("put", "unrelated", "1")

	rollout := cluster.StartRollout("r/", "ring=canary", newRules)
	canaryIndex := rollout.Index
	requireVersion(t, cluster, rollout.Index, "new", canary, full, implied)
	requireVersion(t, cluster, rollout.Index, "old", voter, other, scoped)
	requireVersion(t, cluster, cluster.RequireCommit("site", "label", "shop", "ring=canary"), "new", scoped)
	cluster.RequireSuccess("verify")
	rollout.Change("abort")
	requireVersion(t, cluster, rollout.Index, "old", canary, full, implied, scoped)
	if _, body := fetchPage(t, full, "/v1/kv/r/origin?index="+canaryIndex); body != "new" {
		t.Errorf("the canary's value at index %s = %q after the abort", canaryIndex, body)
	}

	rollout = cluster.StartRollout("r/", "ring=canary", newRules)
	rollout.Change("promote", "site="+other.Name)
	requireVersion(t, cluster, rollout.Index, "new", other)
	rollout.Change("finish")
	requireVersion(t, cluster, rollout.Index, "new", voter, canary, other, full, implied, scoped)
	cluster.RequireSuccess("verify")

	cluster.RequireCommit("put", "r/last", "1")
	const forward = "put r/10.1.0.0/16=new, put r/origin=new, delete r/retired="
	const backward = "delete r/10.1.0.0/16=, put r/origin=old, put r/retired=old"
	for node, expected := range map[*devcluster.Node][]string{
		canary: {forward, backward, forward, "put r/last=1"}, full: {forward, backward, forward, "put r/last=1"},
		scoped: {forward, backward, forward, "put r/last=1"}, other: {forward, "put r/last=1"},
	} {
		if actual := listEvents(t, cluster.NewClient(node), start, len(expected)); !slices.Equal(actual, expected) {
			t.Errorf("the watch at %s = %q, expected %q", node.Name, actual, expected)
		}
	}
}

// Caddy passes its client's headers on. Each of these selects another state in any other read.
func TestProxyClientCannotEvadeABlockOfItsSite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	cluster.RequireSuccess("override", "put", "block/192.0.2.1", "1", "--only", "site="+replica.Name, "--wait")
	for name, value := range map[string]string{"Accept": apitypes.OwnerPageType, "Epilog-Site": apitypes.BaseSite} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet,
			"http://"+replica.HTTP+"/v1/authorize?deny=block/&address=192.0.2.1", nil)
		request.Header.Set(name, value)
		response, err := testutil.HTTPClient.Do(request)
		testutil.RequireNoError(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusForbidden {
			t.Errorf("status with %s: %s = %d, expected 403", name, value, response.StatusCode)
		}
	}
}

func TestReaderNamesASite(t *testing.T) {
	t.Parallel()
	cluster, canary, other := startRuleSet(t)
	cluster.StartRollout("r/", "ring=canary", newRules)
	cluster.PutOverrides("site="+other.Name, map[string]string{"r/origin": "own"})
	token := createToken(cluster, "proxy", "--read", "r/", "--site", canary.Name)
	cluster.RequireSuccess("put", "r/retired", "incident", "--ttl", "1h", "--override", "--wait")
	cluster.RequireExit(0, "as site "+canary.Name, "token", "list")

	for _, test := range []struct{ path, header, token, expectedBody, expectedSite string }{
		{"/v1/kv/r/origin", "", "", "own", other.Name},
		{"/v1/kv/r/origin?site=" + canary.Name, "", "", "new", canary.Name},
		{"/v1/kv/r/origin?site=-", "", token, "old", "-"},
		{"/v1/kv/r/origin", canary.Name, "", "new", canary.Name},
		{"/v1/kv/r/origin", "", token, "new", canary.Name},
		{"/v1/kv/r/retired", "", token, "incident", canary.Name},
		{"/v1/kv/outside", "", "", "not_found", ""},
		{"/v1/kv/outside", "?", "", "not_found", other.Name},
		{"/v1/kv/r/origin?site=typo", "", "", "invalid_request", ""},
		// The client of a proxy must not choose the list that judges it.
		{"/v1/authorize?deny=r/&address=192.0.2.1", canary.Name, "", "", other.Name},
	} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+other.HTTP+test.path, nil)
		if request.Header.Set("Epilog-Site", test.header); test.token != "" {
			request.Header.Set("Authorization", "Bearer "+test.token)
		}
		response, err := testutil.HTTPClient.Do(request)
		testutil.RequireNoError(t, err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if site := response.Header.Get("Epilog-Site"); !strings.Contains(string(body), test.expectedBody) ||
			site != test.expectedSite {
			t.Errorf("%+v = %s from site %q", test, body, site)
		}
	}

	cluster.RequireExit(0, "r/origin\tnew", "list", "r/", "--as-site", canary.Name, "--endpoints", other.HTTP)
	cluster.RequireExit(0, `is set by the override of "r/origin" for site=`+other.Name, "get", "r/origin", "--explain",
		"--endpoints", other.HTTP)
	cluster.RequireExit(0, `is a temporary key, which hides the rollout of "r/" for ring=canary`, "get", "r/retired",
		"--explain", "--endpoints", canary.HTTP)
	cluster.RequireExit(3, "does not exist; no rollout", "get", "r/10.1.0.0/16", "--explain", "--as-site=-",
		"--endpoints", canary.HTTP)
	if output := cluster.RequireSuccess("export", "r/", "--endpoints", canary.HTTP); strings.Contains(output, "new") {
		t.Errorf("export at the canary = %s, expected the base", output)
	}
	// The reads inside a write use the base, which lacks this key.
	if reply := sendRedisCommand(t, canary, cluster.AdminToken, "SADD r 10.1.0.0/16"); reply != ":1\r\n" {
		t.Errorf("SADD of a staged member = %q, expected 1", reply)
	}
}

func TestReadersKeepTheirSiteAcrossAFailover(t *testing.T) {
	t.Parallel()
	cluster, canary, other := startRuleSet(t)
	follower := cluster.NewFollower("full", createToken(cluster, "servers", "--join", canary.Name), canary.HTTP)
	follower.Command = append(follower.Command, "--serve-stale-on-start")
	testcluster.StartNodes(t, follower)
	startRenderer := func(output string) *testcluster.Process {
		return cluster.StartCommand("", "render", "--prefix", "r/", "--format", "haproxy-map", "--output", output,
			"--endpoints", canary.HTTP+","+other.HTTP)
	}
	waitForFile := func(output, version string) {
		t.Helper()
		testcluster.WaitUntil(t, output+" has version "+version, func() bool {
			return strings.Contains(cluster.ReadFile(output), "origin "+version)
		})
	}
	connection, renderer := cluster.NewClient(canary, other), startRenderer("r.map")
	_, err := connection.Get(t.Context(), "r/origin") // No overlay exists yet.
	testutil.RequireNoError(t, err)
	waitForFile("r.map", "old")
	index := cluster.PutOverrides("site="+canary.Name, map[string]string{"own/key": "own", "own/192.0.2.1": "deny"})
	waitForValue(t, follower, "own/key", index, "own")

	canary.Kill()
	rollout := cluster.StartRollout("r/", "ring=canary", newRules)
	waitForFile("r.map", "new")
	startIndex, _ := strconv.ParseUint(rollout.Index, 10, 64)
	if result, err := connection.Get(t.Context(), "r/origin", client.WithMinIndex(startIndex)); err != nil ||
		string(result.Item.Value) != "new" {
		t.Errorf("Get after the failover = %q, %v", result.Item.Value, err)
	}
	isAllowed, err := connection.Authorize(t.Context(), "own/", "", netip.MustParseAddr("192.0.2.1"))
	if isAllowed || err != nil {
		t.Errorf("Authorize after the failover = %t, %v", isAllowed, err)
	}

	// Both know their site after a restart, although none of its replicas answers.
	follower.Stop()
	testcluster.StartNodes(t, follower)
	waitForValue(t, follower, "own/key", index, "own")
	renderer.Kill()
	cluster.PutOverrides("site="+canary.Name, map[string]string{"r/origin": "pinned"})
	renderer = startRenderer("r.map")
	waitForFile("r.map", "pinned")

	// Without its record, render has to take another site's state, and leaves that once its own node is back.
	renderer.Kill()
	cluster.WriteFile(".r.map.state", "{}")
	startRenderer("r.map")
	waitForFile("r.map", "old")
	testcluster.StartNodes(t, canary)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "unrelated", "1"), "--site", canary.Name,
		"--prefix", "r/")
	if content := cluster.ReadFile("r.map"); !strings.Contains(content, "pinned") {
		t.Errorf("wait has passed while the file is %s", content)
	}
}

// A site may have no roster entry of its own name. It keeps its labels when its first replica leaves.
func TestScopedFollowerTakesTheLabelsOfItsSitesReplica(t *testing.T) {
	t.Parallel()
	cluster, canary, other := startRuleSet(t)
	cluster.RequireSuccess("site", "label", canary.Name, "site=fra")
	cluster.RequireSuccess("site", "label", other.Name, "site=fra")
	token := createToken(cluster, "dns", "--join", "fra", "--read", "r/")
	scoped := cluster.NewFollower("dns", token, cluster.Nodes[0].HTTP)
	testcluster.StartNodes(t, scoped)
	index := cluster.StartRollout("r/", "ring=canary", newRules).Index
	requireVersion(t, cluster, index, "new", canary, other, scoped)
	if status, body := fetchPage(t, scoped, "/v1/kv/r/origin?site=elsewhere"); !strings.Contains(body, "not_stored") {
		t.Errorf("another site's state at a scoped follower = %d %s", status, body)
	}
	index = cluster.RequireCommit("site", "label", canary.Name, "site=ams")
	requireVersion(t, cluster, index, "new", canary, other, scoped)
	index = cluster.RequireCommit("site", "label", other.Name, "ring-")
	requireVersion(t, cluster, index, "new", canary)
	requireVersion(t, cluster, index, "old", other, scoped)
}

// It runs alone for the reason of TestEmbeddedFollowerReadsItsIndex.
func TestEmbeddedFollowerFollowsARollout(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cluster := testcluster.Start(t, 1, 0)
	setSitePrefixes(cluster, "shop", "r/")
	cluster.RequireSuccess("apply", "--prefix", "r/", cluster.WriteFile("old.json", oldRules))
	embedded, err := replica.OpenFollower(replica.FollowerConfig{
		Upstreams: []string{cluster.Nodes[0].HTTP}, Token: createToken(cluster, "tills", "--join", "shop"),
		DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, embedded.Close()) }()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	testutil.RequireNoError(t, embedded.WaitReady(ctx))

	rollout := cluster.StartRollout("r/", "site=shop", newRules)
	startIndex, _ := strconv.ParseUint(rollout.Index, 10, 64)
	view, err := embedded.ViewWith(ctx, replica.ViewOptions{MinIndex: startIndex, Timeout: testcluster.Timeout})
	testutil.RequireNoError(t, err)
	rollout.Change("abort")
	for event, err := range embedded.Watch(ctx, "r/origin", startIndex+1) {
		if err != nil || len(event.Changes) != 1 || string(event.Changes[0].Value) != "old" {
			t.Errorf("the abort = %+v, %v", event, err)
		}
		break
	}
	// The view from before the abort keeps its state.
	network, _, err := view.MatchCIDR("r/", netip.MustParseAddr("10.1.2.3"))
	if err != nil || !network.Value.Equal("new") {
		t.Errorf("the match during the rollout = %v, %v", network.Matched, err)
	}
}
