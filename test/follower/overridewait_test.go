package follower_test

import (
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestWaitOfAnOverrideFailsAtASiteThatDoesNotStoreIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	startScopedFollower(t, cluster, cluster.Nodes[1].HTTP, "routes/")
	put := func(key string, flags ...string) []string {
		return append([]string{"override", "put", key, "strict", "--wait"}, flags...)
	}
	const unstored = `site shop does not store key "waf/mode"`
	cluster.RequireSuccess(put("routes/mode", "--only=site=shop")...)
	cluster.RequireExit(9, unstored, put("waf/mode", "--only=site=shop")...)
	cluster.RequireExit(9, unstored, put("waf/mode", "--only=site=shop,site=replica-1")...)
	cluster.RequireExit(9, unstored, put("waf/mode", "--only=site=shop", "--site=shop")...)
	cluster.RequireExit(9, unstored, "override", "apply", "--prefix=waf/",
		cluster.WriteFile("waf.yaml", "mode: strict\n"), "--only=site=shop", "--wait")
	cluster.RequireSuccess("override", "del", "waf/mode", "--only=site=shop", "--wait")

	cluster.RequireSuccess("site", "label", "shop", "ring=edge")
	cluster.RequireExit(9, "no selected site stores", put("waf/limit", "--only=ring=edge")...)
	cluster.RequireSuccess("site", "label", "replica-1", "ring=edge")
	cluster.RequireSuccess(put("waf/limit", "--only=ring=edge")...)
}
