package cli_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestPutDelAndTxnWaitForSitesAndRenderers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	site := cluster.Nodes[1]
	cluster.RequireExit(2, "select what --wait checks", "put", "r/a", "first", "--site", site.Name)
	cluster.RequireExit(3, "not on the roster", "put", "r/a", "first", "--wait", "--site", "typo")
	cluster.RequireExit(3, "", "get", "r/a", "--linearizable")
	cluster.RequireExit(0, "at all 2 nodes", "put", "r/a", "first", "--wait")

	renderer := cluster.StartCommand("", "render", "--prefix", "r/", "--format", "haproxy-map", "--output", "r.map",
		"--endpoints", site.HTTP, "--check", `sleep 0.2; ! grep rejected "$EPILOG_RENDER_FILE"`)
	testcluster.WaitUntil(t, "the site lists the file", func() bool {
		return strings.Contains(cluster.RequireSuccess("status", "--site", site.Name), "r.map at index")
	})
	// The token may not read the common prefix of its two keys.
	token, err := cluster.NewClient().CreateToken(t.Context(), client.Token{
		Name: "writer", WritePrefixes: []string{"r/", "rates/"},
	})
	testutil.RequireNoError(t, err)
	cluster.RequireExit(0, "at all 2 nodes", "txn", "--wait", "--token", token.Secret, cluster.WriteFile("txn.json",
		`{"ops":[{"op":"put","key":"rates/a","value":"1"},{"op":"put","key":"r/b","value":"second"}]}`))
	if content := cluster.ReadFile("r.map"); !strings.Contains(content, "second") {
		t.Errorf("txn --wait returned while the file held %q", content)
	}
	cluster.RequireExit(9, "its check command rejects the file", "put", "r/c", "rejected", "--wait")
	cluster.RequireExit(0, "at all 2 nodes", "put", "other/a", "1", "--wait")
	var result struct {
		Index uint64
		Wait  client.WaitResult
	}
	output := cluster.RequireSuccess("del", "--prefix", "r/", "--yes", "--wait", "--json")
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &result))
	content := cluster.ReadFile("r.map")
	if result.Index == 0 || !result.Wait.Complete || strings.Contains(content, "second") {
		t.Errorf("del --wait printed %s while the file held %q", output, content)
	}
	renderer.Interrupt()

	testutil.RequireNoError(t, cluster.SetIsolated(site.Name, true))
	voter := "--endpoints=" + cluster.Nodes[0].HTTP
	testcluster.WaitUntil(t, "put --wait names the cut-off site", func() bool {
		result := cluster.RunCommand("put", "other/a", "2", "--wait", "--timeout=300ms", voter)
		return strings.Contains(result.Stderr, "is committed, but") && strings.Contains(result.Stderr, site.Name)
	})
	cluster.RequireExit(0, "1 of 2 nodes", "del", "other/a", "--wait", "--min-percent=50", voter)
}

func TestShortWaitNamesOnlyTheSitesThatAreBehind(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 4)
	cluster.Nodes[1].Kill()
	index := cluster.RequireCommit("put", "a", "1")
	const expected = "1 of 5 nodes have not confirmed"
	testcluster.WaitUntil(t, "the running nodes have reported", func() bool {
		return strings.Contains(cluster.RequireExit(9, "", "wait", index, "--timeout", "1ms").Stderr, expected)
	})
	// The reports are then too recent to be renewed at the start of the next wait, and expire before its end.
	time.Sleep(time.Second)
	cluster.RequireExit(9, expected, "wait", index, "--timeout", "2s")
}
