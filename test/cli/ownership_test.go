package cli_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestExpiringKeysDoNotDiluteAGuard(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("guard", "set", "--prefix", "b/", "--max-delete-percent", "25", "--max-add-percent", "25",
		"--max-change-percent", "25")
	cluster.RequireSuccess("import", "--prefix", "b/", "--ttl", "1h", writeBlocklist(cluster, "attack.txt", 0, 100))
	const rules = "key,value,ttl\na,1,\nb,1,\nc,1,1h\nd,1,1h\n"
	cluster.RequireSuccess("apply", "--prefix", "b/", cluster.WriteFile("rules.csv", rules))
	for expected, content := range map[string]string{
		"deletes 2 keys where 4 exist":               "key,value,ttl\na,1,\nc,1,1h\n",
		"adds 2 keys where 4 exist":                  rules + "e,1,\nf,1,1h\n",
		"changes the values of 2 keys where 4 exist": "key,value,ttl\na,2,\nb,1,\nc,2,1h\nd,1,1h\n",
	} {
		cluster.RequireExit(6, expected, "apply", "--prefix", "b/", cluster.WriteFile("bad.csv", content))
	}
	cluster.RequireSuccess("import", "--prefix", "b/", "--ttl", "1h", writeBlocklist(cluster, "more.txt", 100, 126))
	cluster.RequireExit(6, "deletes 126 keys where 130 exist", "del", "--prefix", "b/10.", "--yes")
}

func TestRollbackDoesNotOwnTheExpiringKeysThatItRestores(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for prefix, deleteKeys := range map[string]func(prefix string){
		"pruned/":  func(prefix string) { applyText(cluster, prefix, "a: 1\nb: 1\nc: 1\nd: 1\ne: 1\n", "--prune") },
		"deleted/": func(prefix string) { cluster.RequireSuccess("del", "--prefix", prefix, "--yes") },
	} {
		cluster.RequireSuccess("put", prefix+"ban", "1", "--ttl", "1h")
		cluster.RequireSuccess("put", prefix+"lifted", "1", "--ttl", "1h")
		goodIndex := cluster.RequireCommit("apply", "--prefix", prefix,
			cluster.WriteFile("good.csv", "key,value,ttl\na,1,\nb,1,\nc,1,\nd,1,\nown,1,1h\n"))
		cluster.RequireSuccess("del", prefix+"lifted")
		deleteKeys(prefix)
		cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", "previous")
		requireKeys(t, cluster, prefix, "a=1 b=1 ban=1 c=1 d=1 own=1")
		for _, value := range []string{"2", "3"} {
			applyText(cluster, prefix, "a: 1\nb: 1\nc: 1\nd: "+value)
			requireKeys(t, cluster, prefix, "a=1 b=1 ban=1 c=1 d="+value)
		}
		cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", goodIndex)
		requireKeys(t, cluster, prefix, "a=1 b=1 ban=1 c=1 d=1 lifted=1 own=1")
		applyText(cluster, prefix, "a: 1\nb: 1\nc: 1\nd: 1\n")
		requireKeys(t, cluster, prefix, "a=1 b=1 ban=1 c=1 d=1 lifted=1")
	}
}

func TestRollbackRestoresTheOwnerOfAKeyOlderThanTheKeptVersions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	listed := fmt.Sprintf("listed,1,%s\n", time.Now().Add(time.Hour).Format(time.RFC3339))
	applyRows := func(rows string, flags ...string) {
		path := cluster.WriteFile("feed.csv", "key,value,expires_at\n"+rows)
		cluster.RequireSuccess(append([]string{"apply", "--prefix", "b/", path}, flags...)...)
	}
	for revision := range versions.RetainedCount + 2 {
		applyRows(fmt.Sprintf("a,%d,\n%s", revision, listed), "--tag", "good")
	}
	applyRows("a,bad,\n")
	applyRows("a,worse,\n")
	cluster.RequireSuccess("rollback", "--prefix", "b/", "--to", "good")
	requireKeys(t, cluster, "b/", "a=21 listed=1")
	applyRows("a,last,\n")
	requireKeys(t, cluster, "b/", "a=last")
}

func TestExpiryCannotRemovePermanentKeysPastAGuard(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	list := writeBlocklist(cluster, "list.txt", 0, 10)
	cluster.RequireSuccess("apply", "--prefix", "b/", list)
	cluster.RequireExit(6, "is permanent in the rule set", "put", "b/10.0.0.1", "1", "--ttl", "1h")
	cluster.RequireSuccess("diff", "--prefix", "b/", list, "--ttl", "1h")
	cluster.RequireSuccess("put", "b/10.0.0.1", "1", "--ttl", "1h", "--override")
	cluster.RequireSuccess("guard", "set", "--prefix", "b/", "--max-delete-percent", "20")
	for _, command := range []string{"diff", "apply"} {
		cluster.RequireExit(6, "sets an expiry on 9 keys", command, "--prefix", "b/", list, "--ttl", "1h")
	}
}

func TestApplyAsksAboutAddedPermanentKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "b/imported", "1")
	applyText(cluster, "b/", "a: 1\nb: 1\nc: 1\nedited: 1\n", "--tag", "v1")
	cluster.RequireSuccess("put", "b/edited", "2")
	cluster.RequireSuccess("put", "b/manual", "1")
	apply := []string{"apply", "--prefix", "b/", cluster.WriteFile("next.yaml", "a: 2\nb: 1\nc: 1\n")}
	const named = `1 permanent key added since the last apply: "b/manual"`
	cluster.RequireExit(0, named, "diff", "--prefix", "b/", "next.yaml")
	cluster.RequireExit(6, named, apply...)
	cluster.RequireExit(6, "may be truncated",
		"apply", "--prefix", "b/", cluster.WriteFile("short.yaml", "a: 1\n"), "--delete-added")
	requireKeys(t, cluster, "b/", "a=1 b=1 c=1 edited=2 manual=1")
	for _, flag := range []string{"--delete-added", "--yes"} {
		cluster.RequireExit(0, named, append(apply, flag)...)
		requireKeys(t, cluster, "b/", "a=2 b=1 c=1")
		cluster.RequireSuccess("put", "b/manual", "1")
	}
	rollBack := []string{"rollback", "--prefix", "b/", "--to", "v1"}
	cluster.RequireExit(0, `"b/manual"`, append(rollBack, "--dry-run")...)
	cluster.RequireExit(6, `"b/manual"`, rollBack...)
	cluster.RequireExit(0, `"b/manual"`, append(rollBack, "--delete-added")...)
	requireKeys(t, cluster, "b/", "a=1 b=1 c=1 edited=1")
}

func TestRollbackDoesNotReviveALiftedBlock(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for _, key := range []string{"b/listed", "b/pruned"} {
		cluster.RequireSuccess("put", key, "block", "--ttl", "1h")
	}
	applyText(cluster, "b/", "a: 1\n", "--tag", "good")
	cluster.RequireSuccess("del", "b/listed")
	applyText(cluster, "b/", "a: 2\nlisted: 2\n", "--prune")
	cluster.RequireExit(0, "1 added, 1 updated, 1 deleted", "rollback", "--prefix", "b/", "--to", "good")
	requireKeys(t, cluster, "b/", "a=1 pruned=block")
	cluster.RequireSuccess("del", "b/pruned")
	cluster.RequireSuccess("rollback", "--prefix", "b/", "--to", "good")
	requireKeys(t, cluster, "b/", "a=1")
}

func TestRollbackDoesNotReviveAPrunedBlockThatWasPutAgainAndLifted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for _, key := range []string{"b/lifted", "b/pruned"} {
		cluster.RequireSuccess("put", key, "block", "--ttl", "1h")
	}
	applyText(cluster, "b/", "a: 1\n", "--tag", "good")
	applyText(cluster, "b/", "a: 2\n", "--prune")
	applyText(cluster, "b/", "a: 3\n")
	cluster.RequireSuccess("put", "b/lifted", "block", "--ttl", "1h")
	cluster.RequireSuccess("del", "b/lifted")
	for i := range versions.RetainedCount { // These edits displace the deletion's version.
		cluster.RequireSuccess("put", "b/a", strconv.Itoa(i))
	}
	cluster.RequireSuccess("rollback", "--prefix", "b/", "--to", "good")
	requireKeys(t, cluster, "b/", "a=1 pruned=block")
}

func TestOuterRollbackRestoresTheOwnersOfNestedExpiringKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "team/eu/", "x: 1\n", "--ttl", "1h")
	cluster.RequireSuccess("put", "team/eu/ban", "1", "--ttl", "1h")
	applyText(cluster, "team/", "a: 1\n")
	applyText(cluster, "team/", "a: 2\nb: 2\neu/z: 2\n", "--prune")
	cluster.RequireSuccess("rollback", "--prefix", "team/", "--to", "previous", "--prune")
	requireKeys(t, cluster, "team/", "a=1 eu/ban=1 eu/x=1")
	applyText(cluster, "team/eu/", "y: 1\n")
	requireKeys(t, cluster, "team/", "a=1 eu/ban=1 eu/y=1")
}

// startProxy returns the URL of a proxy for the first node. It passes each request to intercept
// before it forwards it, and replaces each JSON response by the result of rewrite.
func startProxy(
	t *testing.T, cluster *testcluster.Cluster, intercept func(*http.Request), rewrite func([]byte) []byte,
) string {
	server := httptest.NewServer(&httputil.ReverseProxy{
		Transport: testutil.HTTPClient.Transport,
		Rewrite: func(request *httputil.ProxyRequest) {
			intercept(request.In)
			request.SetURL(&url.URL{Scheme: "http", Host: cluster.Nodes[0].HTTP})
		},
		ModifyResponse: func(response *http.Response) error {
			body, err := io.ReadAll(response.Body)
			response.Header.Del("Content-Length")
			response.Body = io.NopCloser(bytes.NewReader(rewrite(body)))
			return err
		},
	})
	t.Cleanup(server.Close)
	return server.URL
}

// Sending a million changes takes seconds.
func TestDiffSendsNoChangesUnlessARuleApplies(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	endpoint := startProxy(t, cluster, func(request *http.Request) {
		if request.URL.Path == "/v1/ruleset/check" {
			t.Error("diff sent its changes although no guard or freeze applies")
		}
	}, bytes.Clone)
	cluster.RequireSuccess("freeze", "--prefix", "other/")
	applyText(cluster, "b/", "a: 3\n")
	cluster.RequireSuccess("diff", "--prefix", "b/", cluster.WriteFile("next.yaml", "a: 1\n"), "--endpoints", endpoint)
}

func TestAnAnonymousCheckIsLimited(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	txn := client.Txn{
		RuleSet: &client.Publication{Prefix: "b/"},
		Ops:     []client.Op{{Kind: client.OpPut, Key: "b/a", Value: bytes.Repeat([]byte("x"), 4<<20)}},
	}
	testutil.RequireNoError(t, cluster.NewClient().CheckRuleSet(t.Context(), txn))
	anonymous, err := client.New(client.Config{Endpoints: []string{cluster.Nodes[0].HTTP}})
	testutil.RequireNoError(t, err)
	requireEqual(t, "error code", client.CodeOf(anonymous.CheckRuleSet(t.Context(), txn)), client.TooLarge)
}
