package cli_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestRenderAsProcessOneReapsDaemonsAndForwardsSignals(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "r/a", "1")
	// kill -0 also succeeds for a zombie, so the command ends only once the daemon is reaped.
	const reload = `daemon=$(sleep 0.1 >/dev/null 2>&1 & echo $!)
		while kill -0 $daemon 2>/dev/null; do sleep 0.05; done; echo reaped >result`
	token := cluster.RequireSuccess("token", "create", "edge", "--read", "r/")
	command := exec.CommandContext(t.Context(), testcluster.GetExecutable(), slices.Concat(
		buildRenderCommand("--reload", reload), []string{"--endpoints", cluster.Nodes[0].HTTP, "--token", token})...)
	command.Dir, command.SysProcAttr = cluster.WorkingDirectory, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	if err := command.Start(); err != nil {
		t.Skipf("cannot create a PID namespace: %v", err)
	}
	testcluster.WaitUntil(t, "the daemon is reaped", func() bool { return cluster.ReadFile("result") != "" })
	testutil.RequireNoError(t, command.Process.Signal(os.Interrupt))
	testutil.RequireNoError(t, command.Wait())
	status := cluster.RequireSuccess("status", "--site", cluster.Nodes[0].Name)
	requireEqual(t, "the file is registered after SIGINT", strings.Contains(status, "Rendered"), false)
}
