package follower_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestScopedFollowerReplacesAStateThatFillsOverHalfOfItsDisk(t *testing.T) {
	t.Parallel()
	const diskSize, valueSize, valueCount = 24 << 20, 1 << 20, 14
	cluster := testcluster.Start(t, 1, 0)
	writer, value, random := cluster.NewClient(), make([]byte, valueSize), rand.NewChaCha8([32]byte{})
	for i := range valueCount {
		_, _ = random.Read(value) // It never fails.
		_, err := writer.Put(t.Context(), fmt.Sprint("routes/", i), value)
		testutil.RequireNoError(t, err)
	}
	setSitePrefixes(cluster, "shop", "routes/")
	follower := cluster.NewFollower("till", createToken(cluster, "tills", "--join", "shop"), cluster.Nodes[0].HTTP)
	follower.Command = append(follower.Command, "--log-retention", "2s")
	testutil.RequireNoError(t, os.MkdirAll(follower.DataDirectory, 0o700))
	if err := unix.Mount("tmpfs", follower.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", diskSize)); err != nil {
		t.Skipf("mount a tmpfs: %v", err)
	}
	t.Cleanup(func() {
		follower.Kill()
		testutil.RequireNoError(t, unix.Unmount(follower.DataDirectory, unix.MNT_DETACH))
	})
	testcluster.StartNodes(t, follower)

	setSitePrefixes(cluster, "shop", "routes/", "catalog/")
	waitForValue(t, follower, "catalog/a", cluster.RequireCommit("put", "catalog/a", "1"), "1")
	// The first snapshot, the one that was measured, the last, and what the socket held of the refused ones.
	const maxReceivedSize = 4 * valueCount * valueSize
	if received := getStatus(t, follower).Counters.BytesReceived; received > maxReceivedSize {
		t.Errorf("the follower has received %d bytes, expected at most %d", received, maxReceivedSize)
	}
}
