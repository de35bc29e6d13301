package follower_test

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestScopedFollowerCallsATokenUnknownOnlyIfItsUpstreamDoes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	reader := createToken(cluster, "reader", "--read", "catalog/")
	backup := createToken(cluster, "nightly", "--backup")
	follower := startScopedFollower(t, cluster, cluster.Nodes[0].HTTP, "routes/")
	cluster.RequireSuccess("backup", "--output", filepath.Join(t.TempDir(), "relayed.backup"),
		"--endpoints", follower.HTTP, "--token", backup)
	requireStatus := func(path, token string, expected int) {
		t.Helper()
		if actual := sendRequest(t, follower, path, token); actual.status != expected {
			t.Fatalf("GET %s = %+v, expected status %d", path, actual, expected)
		}
	}
	requireStatus("/v1/backup", reader, http.StatusForbidden)
	requireStatus("/v1/backup", "unknown", http.StatusUnauthorized)
	for range 200 {
		requireStatus("/v1/kv/catalog/1", reader, http.StatusMisdirectedRequest)
	}
	cluster.Nodes[0].Kill()
	requireStatus("/v1/kv/catalog/1", reader, http.StatusMisdirectedRequest)
}
