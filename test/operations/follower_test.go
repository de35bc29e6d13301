package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestRestoreMovesFollowersToTheNewHistory(t *testing.T) {
	r := startRecovery(t, 1, 1)
	voter := r.Nodes[0]
	running := r.StartFollower("running", r.Nodes[1])
	stopped := r.StartFollower("stopped", running)
	r.RequireCommit("put", "key", "kept")
	r.RequireSuccess("backup", "--output", backupFile)
	r.RequireSuccess("site", "add", "edge", "--follower")
	secret := strings.TrimSpace(r.RequireSuccess("token", "create", "servers", "--join", "edge", "--yes"))
	refused := r.NewFollower("refused", secret, voter.HTTP)
	testcluster.StartNodes(t, refused)
	belowRefused := r.StartFollower("below-refused", refused)
	behindRefused := r.StartFollower("behind-refused", refused)
	behindRefused.Stop()
	lostIndex := r.RequireCommit("put", "key", "discarded")
	r.RequireSuccess("get", "key", "--min-index", lostIndex, "--endpoints", refused.HTTP)
	r.RequireSuccess("get", "key", "--min-index", lostIndex, "--endpoints", stopped.HTTP)
	stopped.Stop()
	waitForWatchError := openWatch(t, r.NewClient(running))

	r.createPlan("plan.json")
	r.restoreVoters("plan.json", voter)
	testcluster.StartNodes(t, voter)
	index := r.RequireCommit("put", "other", "value", "--endpoints", voter.HTTP, "--retry-timeout", "1m")
	testcluster.StartNodes(t, stopped)
	r.RequireExit(0, "kept", "get", "key", "--endpoints", stopped.HTTP)
	r.RequireExit(0, "kept", "get", "key", "--min-index", index, "--endpoints", running.HTTP)
	if result := r.RunCommand("get", "key", "--min-index", lostIndex, "--endpoints", running.HTTP); !strings.
		Contains(result.Stderr, "restore") {
		t.Errorf("a read at the discarded index = %+v, expected history_mismatch", result)
	}
	if err := waitForWatchError(); client.CodeOf(err) != client.HistoryMismatch {
		t.Errorf("the watch ends with %v, expected history_mismatch", err)
	}
	for _, endpoint := range []string{refused.HTTP, belowRefused.HTTP} {
		testcluster.WaitUntil(t, "a follower whose token was lost refuses reads", func() bool {
			result := r.RunCommand("get", "key", "--endpoints", endpoint, "--retry-timeout", "1ms")
			return strings.Contains(result.Stderr, "differs from the cluster's")
		})
	}
	testutil.RequireNoError(t, behindRefused.Start())
	testcluster.WaitUntil(t, "a follower that is behind a refused one records the divergence", func() bool {
		_, err := os.Stat(filepath.Join(behindRefused.DataDirectory, "diverged"))
		return err == nil
	})
}
