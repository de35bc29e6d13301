package follower_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// Without its site, a follower would serve the base, or the overrides of another site.
func TestFollowerWithADamagedSiteFileServesOnlyOnceAnUpstreamNamesItsSite(t *testing.T) {
	t.Parallel()
	for name, replacement := range map[string][2]string{
		"invalid JSON": {"{", "z"}, "another site": {"replica-1", "replica-0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 1, 1)
			voter := cluster.Nodes[0]
			cluster.RequireCommit("put", "origin", "base")
			index := cluster.PutOverrides("site=replica-1", map[string]string{"origin": "own"})
			token := createToken(cluster, "servers", "--join", "replica-1")
			follower := cluster.NewFollower("server", token, voter.HTTP)
			follower.Command = append(follower.Command, "--serve-stale-on-start")
			testcluster.StartNodes(t, follower)
			waitForValue(t, follower, "origin", index, "own")
			follower.Stop()
			path := filepath.Join(follower.DataDirectory, "site.json")
			content, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			content = bytes.Replace(content, []byte(replacement[0]), []byte(replacement[1]), 1)
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))

			voter.Stop()
			testutil.RequireNoError(t, follower.Start())
			testcluster.WaitUntil(t, "the follower listens", func() bool { return getStatus(t, follower).Name != "" })
			if status, body := fetchPage(t, follower, "/v1/kv/origin"); status != http.StatusServiceUnavailable {
				t.Errorf("GET without a known site returned %d %q, expected 503", status, body)
			}
			testcluster.StartNodes(t, voter)
			waitForValue(t, follower, "origin", index, "own")

			// The file is intact again, so the follower needs no upstream at its next start.
			follower.Stop()
			voter.Stop()
			testcluster.StartNodes(t, follower)
			waitForValue(t, follower, "origin", index, "own")
		})
	}
}
