package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestKeyCommands(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	first := cluster.RequireCommit("put", "a/../b c", "one\x1b[2J\n", "--if-mod-index", "0")
	replicaValue := cluster.RequireSuccess("get", "a/../b c", "--endpoints", cluster.Nodes[1].HTTP, "--min-index",
		first, "--timeout", "30s")
	requireEqual(t, "piped value", replicaValue, "one\x1b[2J\n")
	requireEqual(t, "listing", cluster.RequireSuccess("list", "a/"), "a/../b c\tone\\x1b[2J\\n\n")
	cluster.RequireExit(0, `"mod_index":`+first+`,"index":`, "get", "a/../b c", "--json")
	cluster.RequireExit(4, "condition_failed", "put", "a/../b c", "two", "--if-mod-index", "0")
	cluster.RequireExit(3, "not_found", "get", "absent")
	cluster.RequireExit(2, "no endpoint has the path", "get", "a/../b c", "--endpoints",
		"http://"+cluster.Nodes[0].HTTP+"/v1")
	cluster.RequireExit(2, "after the command", "--json", "get", "absent")
	cluster.RequireExit(2, "is missing", "put", "a/no-value")
	cluster.RequireExit(5, "unauthenticated", "put", "a/x", "1", "--token", "wrong")

	txn := cluster.WriteFile("txn.json",
		`{"request_id": "once", "ops": [{"op": "put", "key": "a/x", "value": ""}, {"op": "delete", "key": "a/../b c"}]}`)
	requireEqual(t, "index of the repeated transaction", cluster.RequireCommit("txn", txn),
		cluster.RequireCommit("txn", txn))
	cluster.RequireExit(2, `"condition"`, "txn", cluster.WriteFile("misspelled.json", `{"condition": [], "ops": []}`))
	cluster.RequireExit(0, "  delete a/../b c\n", "watch", "a/", "--from-index", first, "--count", "2")

	binary := cluster.RequireCommit("put", "\xff", "\xfe")
	cluster.RequireExit(0, `{"key_base64":"/w==","value_base64":"/g=="`, "get", "\xff", "--json", "--min-index", binary)
	cluster.RequireSuccess("del", "\xff", "--if-mod-index", binary)

	cluster.RequireExit(6, "--yes", "del", "--prefix", "a/")
	requireEqual(t, "keys", cluster.RequireSuccess("list", "--keys-only", "--linearizable"), "a/x\n")
	last := cluster.RequireCommit("del", "--prefix", "a/", "--yes")
	requireEqual(t, "keys", cluster.RequireSuccess("list", "--min-index", last), "")
}

func TestImportAndExportRoundTrip(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	var lines strings.Builder
	for i := range 12_000 {
		fmt.Fprintf(&lines, `{"key":"k/%05d","value":"%d"}`+"\n", i, i)
	}
	lines.WriteString(`{"key_base64":"/w==","value_base64":"/gA="}` + "\n")
	cluster.RequireExit(2, "line 12002", "import", cluster.WriteFile("truncated.jsonl", lines.String()+`{"key":`))
	requireEqual(t, "export after a failed import", cluster.RequireSuccess("export", "--linearizable"), "")

	requireEqual(t, "exit code", cluster.StartCommand(lines.String(), "import", "--non-atomic").Wait().ExitCode, 0)
	index := cluster.RequireCommit("export", "--linearizable", "--output", "dump.json")
	requireEqual(t, "export equals input", cluster.ReadFile("dump.json") == lines.String(), true)
	cluster.RequireExit(0, "at all 2 nodes", "wait", index)

	cluster.RequireSuccess("del", "--prefix", "", "--yes")
	cluster.RequireSuccess("wait", cluster.RequireCommit("import", "dump.json"))
	for _, node := range cluster.Nodes {
		requireEqual(t, "export of "+node.Name+" equals input",
			cluster.RequireSuccess("export", "--endpoints", node.HTTP) == lines.String(), true)
	}
	cluster.RequireExit(0, "12001 keys", "verify")
}

func TestTokenRights(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	tokenFile := cluster.WriteFile("token", cluster.RequireSuccess("token", "create", "bot", "--write", "routes/"))
	rules := cluster.WriteFile("rules.yaml", "a: 1")
	cluster.RequireSuccess("wait",
		cluster.RequireCommit("apply", "--prefix", "routes/", rules, "--token-file", tokenFile))
	cluster.RequireExit(5, "forbidden", "put", "limits/a", "1", "--token-file", tokenFile)
	cluster.RequireExit(0, `write "routes/"`, "token", "list")
	cluster.RequireExit(0, `"author":"bot"`, "history", "--prefix", "routes/", "--json")
	windowsFile := cluster.WriteFile("windows", "\ufeff"+strings.TrimSpace(cluster.ReadFile("token"))+"\r\n")
	cluster.RequireSuccess("put", "routes/b", "1", "--token-file", windowsFile)
	cluster.RequireExit(2, "is empty", "put", "routes/b", "1", "--token-file", cluster.WriteFile("empty", "\n"))
	cluster.RequireSuccess("token", "revoke", "bot")
	cluster.RequireExit(5, "unauthenticated", "put", "routes/a", "2", "--token-file", tokenFile)
}

func TestRemovingProtectionNeedsConfirmation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("history", "mark", "--prefix", "r/")
	cluster.RequireSuccess("guard", "set", "--prefix", "r/", "--max-value-size", "10")
	cluster.RequireSuccess("guard", "set", "--prefix", "r/", "--max-value-size", "20", "--no-empty-values")
	for _, arguments := range [][]string{
		{"guard", "set", "--prefix", "r/", "--max-delete-percent", "20"},
		{"history", "unmark", "--prefix", "r/"},
		{"token", "create", "bot", "--write", ""},
	} {
		cluster.RequireExit(6, "--yes", arguments...)
		cluster.RequireSuccess(append(arguments, "--yes")...)
	}
}

func TestImportWaitsWithATokenThatMayNotReadTheCommonPrefix(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	token := cluster.WriteFile("token",
		cluster.RequireSuccess("token", "create", "bot", "--write", "routes/", "--write", "rates/"))
	records := cluster.WriteFile("rules.jsonl", `{"key":"routes/a","value":"1"}`+"\n"+`{"key":"rates/a","value":"1"}`)
	cluster.RequireExit(0, "is applied at", "import", records, "--wait", "--token-file", token)
}
