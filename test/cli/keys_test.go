package cli_test

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestOrdinaryKeysAreUsedAsWritten(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "pages/example.com", "kept")
	cluster.RequireExit(3, "", "get", "pages/Example.com")
	cluster.RequireSuccess("del", "pages/Example.com")
	cluster.RequireSuccess("put", "cms/blocks/Footer.md", "first", "--if-mod-index", "0")
	cluster.RequireExit(4, "", "put", "cms/blocks/Footer.md", "second", "--if-mod-index", "0")
	cluster.RequireSuccess("apply", "--prefix", "allow/", cluster.WriteFile("scopes.txt", "Orders.Read\nMail.Send\n"))
	cluster.RequireSuccess("import", "--format=consul", cluster.WriteFile("consul.json",
		`[{"key": "tunnels/10.0.0.1-10.0.0.9", "value": "dXA="}, {"key": "tunnels/10.1.2.3/24", "value": "dXA="}]`))
	requireEqual(t, "keys", cluster.RequireSuccess("list", "--linearizable"),
		"allow/Mail.Send\t1\nallow/Orders.Read\t1\ncms/blocks/Footer.md\tfirst\npages/example.com\tkept\n"+
			"tunnels/10.0.0.1-10.0.0.9\tup\ntunnels/10.1.2.3/24\tup\n")
}

func TestGuardAllowsExactKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	connection := cluster.NewClient()
	if _, err := connection.Put(t.Context(), "eth0/10.1.2.3/24", nil); client.CodeOf(err) != client.InvalidRequest {
		t.Errorf("error without a guard = %v, expected invalid_request", err)
	}
	cluster.RequireSuccess("guard", "set", "--prefix", "eth0/", "--exact-keys")
	cluster.RequireSuccess("put", "eth0/10.1.2.4/24", "1")
	if _, err := connection.Put(t.Context(), "eth0/10.1.2.3/24", nil); err != nil {
		t.Errorf("error under the guard = %v, expected none", err)
	}
}

func TestGuardRefusesWideAndProtectedNetworks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	setGuard := []string{"guard", "set", "--prefix", "block/"}
	cluster.RequireExit(2, "such as 8,16", append(setGuard, "--min-prefix-length", "8")...)
	cluster.RequireExit(2, "0 to 32", append(setGuard, "--min-prefix-length", "33,16")...)
	cluster.RequireExit(2, "canonical form", append(setGuard, "--protect", "10.1.2.3/8")...)
	setGuard = append(setGuard, "--min-prefix-length", "8,16", "--protect", "10.1.0.0/16")
	cluster.RequireSuccess(append(setGuard, "--protect", "2001:db8::1")...)
	cluster.RequireExit(6, "pass --yes", setGuard...)

	// Without ExactKeys, the other spellings would be refused before they reach the guard.
	connection, err := client.New(client.Config{
		Endpoints: cluster.ListEndpoints(), Token: cluster.AdminToken, ExactKeys: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	for name, isAllowed := range map[string]bool{
		"11.0.0.0/8": true, "10.2.0.0/16": true, "2002::/16": true, "2001:db8::2": true, "ads.example": true,
		"0.0.0.0/0": false, "12.0.0.0/7": false, "::/0": false, "2002::/15": false, "v4/0.0.0.0/0": false,
		"10.0.0.0/8": false, "10.1.2.3": false, "10.1.2.0/24": false, "2001:DB8::/32": false,
		"::ffff:10.1.2.3": false, "::ffff:0:0/96": false, "::/64": false, "11.1.2.3/1": false,
	} {
		_, err := connection.Put(t.Context(), "block/"+name, []byte("1"))
		if isAllowed && err != nil || !isAllowed && client.CodeOf(err) != client.GuardFailed {
			t.Errorf("put of %s: error = %v, expected allowed = %t", name, err, isAllowed)
		}
	}
}

func TestListOfEveryAddressNeedsConfirmation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	feed := cluster.WriteFile("feed.txt", "192.0.2.1\n0.0.0.0-255.255.255.255\n")
	const consequence = `add "block/0.0.0.0/0", which matches every address`
	cluster.RequireExit(0, consequence, "diff", "--prefix", "block/", feed)
	cluster.RequireExit(6, consequence, "apply", "--prefix", "block/", feed)
	cluster.RequireExit(6, consequence, "import", "--prefix", "block/", feed)
	cluster.RequireExit(6, "::/0", "import", "--prefix", "block/", "--non-atomic", "--skip-invalid", "--exact-keys",
		cluster.WriteFile("v6.txt", "::/0"))
	requireEqual(t, "keys", cluster.RequireSuccess("list", "--linearizable"), "")

	cluster.RequireSuccess("import", "--prefix", "block/", feed, "--yes")
	cluster.RequireSuccess("apply", "--prefix", "block/", feed)
	cluster.RequireSuccess("apply", "--prefix", "geo/", cluster.WriteFile("geo.yaml", "0.0.0.0/0: default"))
}

func TestDiffAnswersAsApplyDoes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	const base = "192.0.2.1\n192.0.2.2\n192.0.2.3\n192.0.2.4\n"
	cluster.RequireSuccess("apply", "--prefix", "edge/block/", cluster.WriteFile("feed.txt", base))
	cluster.RequireSuccess("guard", "set", "--prefix", "edge/block/", "--network-keys", "--min-prefix-length", "8,16",
		"--max-delete-percent", "25")
	cluster.RequireSuccess("guard", "set", "--prefix", "edge/", "--max-add-percent", "50")
	reader := strings.TrimSpace(cluster.RequireSuccess("token", "create", "reader", "--read", "edge/block/"))
	requireAnswer := func(exitCode int, message, content string) {
		t.Helper()
		feed := cluster.WriteFile("feed.txt", content)
		before := cluster.RequireSuccess("export", "--linearizable")
		cluster.RequireExit(exitCode, message, "diff", "--prefix", "edge/block/", feed, "--token", reader,
			"--endpoints", cluster.Nodes[1].HTTP)
		requireEqual(t, "keys after diff", cluster.RequireSuccess("export", "--linearizable"), before)
		cluster.RequireExit(exitCode, message, "apply", "--prefix", "edge/block/", feed, "--yes")
	}
	requireAnswer(6, "wider than the limit of /8", base+"0.0.0.0/0\n")
	requireAnswer(6, `line 5: guard on prefix "edge/block/"`, base+"ads.example\n")
	requireAnswer(6, "deletes 2 keys where 4 exist", "192.0.2.1\n192.0.2.2\n")
	requireAnswer(6, "deletes 4 keys where 4 exist", "192.0.2.9\n")
	requireAnswer(6, `guard on prefix "edge/": transaction adds 3 keys`, base+"192.0.2.5\n192.0.2.6\n192.0.2.7\n")
	requireAnswer(0, "", base+"192.0.2.5\n")
	cluster.RequireSuccess("freeze", "--prefix", "edge/", "--reason", "incident")
	requireAnswer(6, "is frozen", base)
	requireAnswer(0, "", base+"192.0.2.5\n")

	other := client.Txn{RuleSet: &client.Publication{Prefix: "edge/", Complete: true}}
	connection, err := client.New(client.Config{Endpoints: cluster.ListEndpoints(), Token: reader})
	requireEqual(t, "error", err, nil)
	defer connection.Close()
	err = connection.CheckRuleSet(t.Context(), other)
	requireEqual(t, "code for an unreadable prefix", client.CodeOf(err), client.Forbidden)
}

func TestGuardRefusalCountsOnlyReadableKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "team/other/", "a: 1\nb: 1\nc: 1\n")
	cluster.RequireSuccess("guard", "set", "--prefix", "team/", "--max-add-percent", "10")
	file := cluster.WriteFile("own.yaml", "a: 1\n")
	for name, expected := range map[string]string{
		"own": "adds 1 key, over the limit of 10%", "all": "adds 1 key where 3 exist, over the limit of 10%",
	} {
		readPrefix := map[string]string{"own": "team/own/", "all": "team/"}[name]
		token := strings.TrimSpace(
			cluster.RequireSuccess("token", "create", name, "--write", "team/own/", "--read", readPrefix))
		cluster.RequireExit(6, expected, "put", "team/own/a", "1", "--token", token)
		cluster.RequireExit(6, expected, "diff", "--prefix", "team/own/", file, "--token", token)
	}
}
