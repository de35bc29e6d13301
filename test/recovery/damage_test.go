package recovery_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// The damaged voters are a majority. Their Raft logs are intact, but start after
// the heads of their stores.
func TestVotersRecoverBlocksThatRaftHasCompacted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	damaged, connection := cluster.Nodes[1:], cluster.NewClient()
	readMarker := func(index int) string {
		content, err := os.ReadFile(filepath.Join(damaged[index].DataDirectory, "raft", "marker"))
		testutil.RequireNoError(t, err)
		return string(content)
	}
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "before"))
	initialMarkers := []string{readMarker(0), readMarker(1)}
	value, random := make([]byte, 4<<20), rand.NewChaCha8([32]byte{})
	testcluster.WaitUntil(t, "Raft has compacted", func() bool {
		_, _ = random.Read(value) // It never fails.
		_, err := connection.Put(t.Context(), "large", value)
		testutil.RequireNoError(t, err)
		return readMarker(0) != initialMarkers[0] && readMarker(1) != initialMarkers[1]
	})
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "large", "replaced"))
	killNodes(cluster)
	for _, voter := range damaged {
		segments, err := filepath.Glob(filepath.Join(voter.DataDirectory, "store", "*", "log", "*.log"))
		testutil.RequireNoError(t, err)
		content, err := os.ReadFile(segments[0])
		testutil.RequireNoError(t, err)
		content[1<<20] ^= 1
		testutil.RequireNoError(t, os.WriteFile(segments[0], content, 0o600))
	}
	testcluster.StartNodes(t, cluster.Nodes...)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "after"))
	cluster.RequireExit(0, "all 3 nodes are equal", "verify")
}
