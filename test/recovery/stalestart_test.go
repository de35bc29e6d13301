package recovery_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestServeStaleOnStartServesOnlyCompleteState(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	index := cluster.RequireCommit("put", "key", "stored value")
	cluster.RequireSuccess("get", "key", "--endpoints", replica.HTTP, "--min-index", index)
	testcluster.WaitUntil(t, "the replica records that it has caught up", func() bool {
		_, err := os.Stat(filepath.Join(replica.DataDirectory, "caught-up"))
		return err == nil
	})
	replica.Command = append(replica.Command, "--serve-stale-on-start")
	requireBody := func(query, expected string) {
		t.Helper()
		var body []byte
		testcluster.WaitUntil(t, "the replica responds", func() bool {
			response, err := http.Get("http://" + replica.HTTP + "/v1/kv/key" + query)
			if err == nil {
				defer response.Body.Close()
				body, err = io.ReadAll(response.Body)
			}
			return err == nil
		})
		if !strings.Contains(string(body), expected) {
			t.Errorf("read with query %q = %q, expected %q", query, body, expected)
		}
	}

	killNodes(cluster)
	testutil.RequireNoError(t, replica.Start())
	requireBody("", "stored value")
	requireBody("?max_staleness=1h", "too_stale")

	replica.Kill()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "store")))
	testutil.RequireNoError(t, replica.Start())
	requireBody("", "not_ready")
}
