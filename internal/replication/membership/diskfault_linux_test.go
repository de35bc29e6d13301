package membership

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestRememberedPeersOutlastAReadError(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		fleet := startFleet(t, 3, 0)
		fleet.waitForAliveCount(fleet.nodes, 3, time.Minute)
		for _, node := range fleet.nodes {
			node.stop()
		}
		time.Sleep(time.Second) // A packet in flight would tell a restarted node about the others.
		first, path := fleet.nodes[0], filepath.Join(fleet.nodes[0].directory, peersFileName)
		intactPath, linkPath := filepath.Join(t.TempDir(), "intact"), filepath.Join(t.TempDir(), "link")
		// Offset 0 is not mapped, so a read fails with EIO.
		testutil.RequireNoError(t, errors.Join(os.Rename(path, intactPath), os.Symlink(linkPath, path),
			os.Symlink("/proc/self/mem", linkPath)))
		// Only the unreadable file names the last node.
		for _, node := range fleet.nodes[1:] {
			testutil.RequireNoError(t, os.Remove(filepath.Join(node.directory, peersFileName)))
			node.start()
		}
		first.start(fleet.nodes[1].info)
		fleet.waitForAliveCount(fleet.nodes[:2], 2, time.Minute)

		// A lasting error does not keep the node from saving new peers.
		first.stop()
		first.start()
		if memberCount := len(first.Members()); memberCount != 2 {
			t.Fatalf("%d members after a restart, expected 2", memberCount)
		}
		time.Sleep(time.Minute)
		testutil.RequireNoError(t, os.Rename(intactPath, linkPath))
		fleet.waitForAliveCount(fleet.nodes, 3, 2*time.Minute)
		time.Sleep(2 * saveInterval)
		if entries, err := os.ReadDir(first.directory); len(entries) != 1 {
			t.Errorf("files = %v, %v, expected only %s", entries, err, peersFileName)
		}
	})
}
