package cli_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestAuthorizeTellsAnEmptyListFromAMisspelledOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	admin := cluster.NewClient()
	requireList := func(connection *client.Client, prefix string, isList bool) {
		t.Helper()
		isAllowed, err := connection.Authorize(t.Context(), prefix, "", netip.MustParseAddr("198.51.100.1"))
		if isAllowed != isList || !isList && !strings.Contains(err.Error(), "never seen an address") {
			t.Errorf("deny=%s: isAllowed = %t, error = %v, expected a list: %t", prefix, isAllowed, err, isList)
		}
	}
	cluster.RequireSuccess("put", "edge/block/192.0.2.1", "1")
	cluster.RequireSuccess("put", "edge/v6/fe80::/10", "1")
	cluster.RequireSuccess("guard", "set", "--prefix", "guarded/", "--network-keys")
	cluster.RequireSuccess("guard", "set", "--prefix", "edge/", "--max-value-size", "100")
	for prefix, isList := range map[string]bool{
		"edge/block/": true, "edge/v6/": true, "guarded/": true,
		"edge/block": false, "edge/": false, "edge/blokc/": false, "guarded": false,
		"edge/blok/": false, "edge/blocks/": false, "edge/blick/": false, "Edge/Block/": false, "/edge/block/": false,
		"edge/block:": false, "edge/v4/": false, "edge/block6/": false, "banned/": false, "granted/": false,
	} {
		requireList(admin, prefix, isList)
	}

	token, err := admin.CreateToken(t.Context(),
		client.Token{Name: "proxy", ReadPrefixes: []string{"granted/", "edge", "edge/"}})
	testutil.RequireNoError(t, err)
	proxy, err := client.New(client.Config{Endpoints: []string{cluster.Nodes[0].HTTP}, Token: token.Secret})
	testutil.RequireNoError(t, err)
	defer proxy.Close()
	requireList(proxy, "granted/", false)
	requireList(proxy, "edge", false)
	requireList(proxy, "edge/", false)
	requireList(proxy, "edge/block/", true)

	cluster.RequireSuccess("del", "edge/block/192.0.2.1")
	cluster.RequireSuccess("put", "edge/block/tenant/192.0.2.1", "1")
	cluster.RequireSuccess("put", "guarded/192.0.2.1", "1")
	cluster.Nodes[0].Kill()
	testcluster.StartNodes(t, cluster.Nodes[0])
	requireList(admin, "edge/block/", true)
	requireList(admin, "banned/", false)

	// The data directory of an earlier release has no record of the prefixes that its proxies ask for.
	cluster.Nodes[0].Kill()
	testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.Nodes[0].DataDirectory, "deny-lists")))
	testcluster.StartNodes(t, cluster.Nodes[0])
	requireList(admin, "empty/", true)
	cluster.Nodes[0].Kill()
	testcluster.StartNodes(t, cluster.Nodes[0])
	requireList(admin, "empty/", true)
	requireList(admin, "banned/", false)
}

func TestAuthorizeFindsAnAddressBehindManyHostNames(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	admin := cluster.NewClient()
	ops := []client.Op{{Kind: client.OpPut, Key: "v4/192.0.2.1"}, {Kind: client.OpPut, Key: "v6/fe80::/10"}}
	for i := range 1000 {
		for _, stem := range []string{"v4/0day-", "v6/ads-", "names/0day-"} {
			ops = append(ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint(stem, i, ".example")})
		}
	}
	_, err := admin.Txn(t.Context(), client.Txn{Ops: ops})
	testutil.RequireNoError(t, err)
	isAllowed := func(prefix string) bool {
		isAllowed, _ := admin.Authorize(t.Context(), prefix, "", netip.MustParseAddr("198.51.100.1"))
		return isAllowed
	}
	for prefix, expected := range map[string]bool{"v4/": true, "v6/": true, "names/": false} {
		requireEqual(t, "the decision for "+prefix, isAllowed(prefix), expected)
	}
	cluster.RequireSuccess("put", "names/192.0.2.1", "1")
	testcluster.WaitUntil(t, "the first address makes the prefix a list", func() bool { return isAllowed("names/") })
}
