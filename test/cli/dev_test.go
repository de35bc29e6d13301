package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// startDev runs `epilog dev` and waits for its description.
func startDev(
	t *testing.T, shell *testcluster.Shell, directory string, flags ...string,
) (*testcluster.Process, *devcluster.Description) {
	t.Helper()
	requireEqual(t, "removal error", os.RemoveAll(filepath.Join(directory, devcluster.DescriptionFile)), nil)
	process := shell.StartCommand("", append([]string{"dev", "--data-dir", directory}, flags...)...)
	var description *devcluster.Description
	testcluster.WaitUntil(t, "cluster.json exists", func() bool {
		var err error
		description, err = devcluster.ReadDescription(directory)
		return err == nil
	})
	return process, description
}

func TestDevCluster(t *testing.T) {
	t.Parallel()
	shell, directory := testcluster.NewShell(t), t.TempDir()
	dev, description := startDev(t, shell, directory, "--voters", "1", "--replicas", "1", "--base-port",
		strconv.Itoa(testcluster.ReservePorts(t)))
	info, _ := os.Stat(filepath.Join(directory, devcluster.DescriptionFile))
	requireEqual(t, "mode of cluster.json", info.Mode(), 0o600)
	shell.RequireExit(1, "another `epilog dev` is running", "dev", "--data-dir", directory)

	foreign := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if authorization := request.Header.Get("Authorization"); authorization != "" {
			t.Errorf("a foreign endpoint received the authorization %q", authorization)
		}
		fmt.Fprint(writer, `{"index": 77}`)
	}))
	defer foreign.Close()
	requireEqual(t, "index",
		shell.RequireCommit("put", "k", "0", "--endpoints", foreign.URL+","+description.Nodes[0].HTTP), "77")

	shell.RequireSuccess("dev", "isolate", "replica-1")
	testcluster.WaitUntil(t, "status reports the replica", func() bool {
		return strings.Contains(shell.RunCommand("status", "--stale").Stderr, "not current: replica-1")
	})
	index := shell.RequireCommit("put", "k", "1")
	shell.RequireExit(9, "replica-1", "wait", index, "--timeout", "300ms")
	shell.RequireExit(7, "index_not_reached", "get", "k", "--node", "replica-1", "--min-index", index, "--timeout",
		"50ms")
	shell.RequireSuccess("dev", "heal", "replica-1")
	shell.RequireSuccess("wait", index)
	shell.RequireExit(0, index+" applied", "status", "--site", "replica-1")

	requireEqual(t, "exit code", dev.Terminate().ExitCode, 0)
	for _, node := range description.Nodes {
		requireEqual[error](t, "error of a null signal to "+node.Name, syscall.Kill(node.PID, 0), syscall.ESRCH)
	}
	shell.RequireExit(1, "no local cluster is running", "dev", "heal", "replica-1")
	shell.RequireExit(1, "holds a cluster of 1 voter and", "dev", "--data-dir", directory, "--voters", "3")
	dev, _ = startDev(t, shell, directory)
	requireEqual(t, "value after resuming", shell.RequireSuccess("get", "k", "--node", "replica-1"), "1")
	dev.Terminate()
}
