package cli_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestInterruptEndsACommandThatReadsANamedPipe(t *testing.T) {
	t.Parallel()
	cluster, path := testcluster.Start(t, 1, 0), filepath.Join(t.TempDir(), "rules.yaml")
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	for _, arguments := range [][]string{{"apply", "--prefix", "r/", path}, {"txn", path}} {
		process := cluster.StartCommand("", arguments...)
		writer, err := os.OpenFile(path, os.O_WRONLY, 0) // It returns once the command has opened the pipe.
		testutil.RequireNoError(t, err)
		if result := process.Interrupt(); result.ExitCode != 130 {
			t.Errorf("epilog %q exited with %d, expected 130: %s", arguments, result.ExitCode, result.Stderr)
		}
		testutil.RequireNoError(t, writer.Close())
	}
}
