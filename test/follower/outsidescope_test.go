package follower_test

import (
	"net/http"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestScopedFollowerCallsATokenUnknownOnlyIfItsUpstreamDoes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	reader := createToken(cluster, "reader", "--read", "catalog/")
	follower := startScopedFollower(t, cluster, cluster.Nodes[0].HTTP, "routes/")
	requireStatus := func(path, token string, expected int) {
		t.Helper()
		if actual := sendRequest(t, follower, path, token); actual.status != expected {
			t.Fatalf("GET %s = %+v, expected status %d", path, actual, expected)
		}
	}
	requireStatus("/v1/backup", "unknown", http.StatusUnauthorized)
	for range 200 {
		requireStatus("/v1/kv/catalog/1", reader, http.StatusMisdirectedRequest)
	}
	cluster.Nodes[0].Kill()
	requireStatus("/v1/kv/catalog/1", reader, http.StatusMisdirectedRequest)
}
