package follower_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestRestartOfAFollowerKeepsItsSilentNamesakeRegistered(t *testing.T) {
	t.Parallel()
	for _, isReload := range []bool{true, false} {
		cluster := testcluster.Start(t, 1, 0)
		silent, restarted := cluster.StartFollower("till", cluster.Nodes[0]), cluster.NewFollower("other", "")
		restarted.Command = slices.Clone(silent.Command)
		for flag, value := range map[string]string{
			"--data-dir": restarted.DataDirectory, "--http": restarted.HTTP, "--resp": restarted.RESP,
			"--etcd": restarted.Etcd,
		} {
			restarted.Command[slices.Index(restarted.Command, flag)+1] = value
		}
		testcluster.StartNodes(t, restarted)
		time.Sleep(1500 * time.Millisecond) // The registry takes a shorter overlap for a succession.
		testcluster.WaitUntil(t, "the wait counts both followers", func() bool {
			return strings.Contains(cluster.RequireSuccess("put", "key", "1", "--wait"), "2 followers")
		})
		silent.Kill()
		if startedAt := getStatus(t, restarted).StartedAt; isReload {
			restarted.Signal(syscall.SIGHUP)
			testcluster.WaitUntil(t, "the follower has reloaded", func() bool {
				return getStatus(t, restarted).StartedAt.After(startedAt)
			})
		} else {
			restarted.Stop()
			testcluster.StartNodes(t, restarted)
		}
		cluster.RequireExit(9, "till", "put", "key", "2", "--wait", "--timeout", "2500ms")
	}
}
