package cli_test

import (
	"net/netip"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestStoredBlocksMatch(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	feed := cluster.WriteFile("feed.txt",
		"192.0.2.1-192.0.2.4\n192.0.2.1\n198.51.100.0/255.255.255.0\n0.0.0.0 Ads.Example\n")
	cluster.RequireExit(0, `is stored as "block/ads.example" (and 2 more`, "apply", "--prefix", "block/", feed)
	cluster.RequireExit(0, `guard set --prefix "block/" --network-keys --host-keys`, "apply", "--prefix", "block/", feed)
	cluster.RequireSuccess("guard", "set", "--prefix", "block/", "--network-keys", "--host-keys")
	cluster.RequireSuccess("diff", "--prefix", "block/", feed, "--exit-code")
	cluster.RequireSuccess("import", cluster.WriteFile("record.jsonl", `{"key":"block/2001:DB8:1::/48","value":"1"}`))
	cluster.RequireSuccess("put", "block/203.0.113.8-203.0.113.10", "1")
	cluster.RequireSuccess("txn", cluster.WriteFile("txn.json",
		`{"ops": [{"op": "put", "key": "block/[2001:db8:2::0001]", "value": "1"}]}`))
	cluster.RequireExit(6, "write 10.0.0.0/8, or pass --widen", "put", "block/10.1.2.3/8", "1")
	cluster.RequireExit(6, "pattern for subdomains", "del", "block/.ads.example")
	cluster.RequireExit(6, "no lookup would match it", "put", "block/Ads.Example", "1", "--exact-keys")
	cluster.RequireExit(4, "", "put", "block/ADS.example", "2", "--if-mod-index", "0")

	connection := cluster.NewClient(cluster.Nodes[0])
	requireMatches := func(expected bool, addresses ...string) {
		t.Helper()
		for _, address := range addresses {
			page, err := connection.MatchCIDR(t.Context(), "block/", netip.MustParseAddr(address),
				client.WithLinearizable())
			requireEqual(t, "error", err, nil)
			requireEqual(t, "match of "+address, len(page.Items) == 1, expected)
		}
	}
	requireMatches(true, "192.0.2.1", "192.0.2.3", "192.0.2.4", "198.51.100.255", "2001:db8:1::7", "2001:db8:2::1",
		"203.0.113.8", "203.0.113.10")
	requireMatches(false, "192.0.2.0", "192.0.2.5", "203.0.113.11", "10.1.2.3")
	for _, key := range []string{"block/ads.example", "block/Ads.Example.", "block/2001:DB8:1::/48"} {
		requireEqual(t, "value of "+key, cluster.RequireSuccess("get", key), "1")
	}
	cluster.RequireSuccess("del", "block/203.0.113.8-203.0.113.10")
	requireMatches(false, "203.0.113.8", "203.0.113.10")
}

func TestExactKeysSurviveExportAndImport(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	listKeys := func() string { return cluster.RequireSuccess("list", "--linearizable") }
	cluster.RequireExit(2, "--exact-keys", "put", "block/2001:DB8::/32", "ambiguous")
	cluster.RequireSuccess("put", "block/2001:db8::/32", "canonical")
	cluster.RequireSuccess("put", "block/2001:DB8::/32", "exact", "--exact-keys")
	cluster.RequireSuccess("put", "block/192.0.2.7/24", "exact", "--exact-keys")
	const expected = "block/192.0.2.7/24\texact\nblock/2001:DB8::/32\texact\nblock/2001:db8::/32\tcanonical\n"
	requireEqual(t, "keys", listKeys(), expected)

	cluster.RequireSuccess("export", "--linearizable", "--output", "dump.jsonl")
	cluster.RequireSuccess("del", "--prefix", "block/", "--yes")
	cluster.RequireSuccess("import", "dump.jsonl")
	requireEqual(t, "imported keys", listKeys(), expected)

	// Removing a misspelled key must not lift the block that works.
	cluster.RequireSuccess("del", "block/2001:DB8::/32")
	cluster.RequireSuccess("del", "block/192.0.2.7/24")
	requireEqual(t, "remaining keys", listKeys(), "block/2001:db8::/32\tcanonical\n")
}

func TestInputFlagsReachTheParser(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	consul := cluster.WriteFile("consul.json", `[{"key": "p/api", "flags": 0, "value": "cG9vbC1h"}]`)
	cluster.RequireExit(2, "--format=consul", "import", consul)
	cluster.RequireSuccess("import", consul, "--format=consul")
	cluster.RequireSuccess("import", "--prefix", "p/", "--flatten",
		cluster.WriteFile("nested.yaml", "http: {rule: [r]}"))
	cluster.RequireSuccess("import", "--prefix", "p/", "--no-header", cluster.WriteFile("table.csv", "row,v"))
	cluster.RequireExit(0, "skipped", "import", "--prefix", "p/", "--widen", "--skip-invalid",
		cluster.WriteFile("urls.txt", "https://url.example/a\n@@||a.example^"))
	requireEqual(t, "keys", cluster.RequireSuccess("list", "--linearizable"),
		"p/api\tpool-a\np/http/rule/0\tr\np/row\tv\np/url.example\t1\n")
}
