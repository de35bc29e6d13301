package sites_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestClusterThatIsFoundedAgainRefusesTheOldIndexes(t *testing.T) {
	t.Parallel()
	shell, address := testcluster.NewShell(t), testcluster.FormatAddress(testcluster.ReservePorts(t))
	shell.WriteFile("voters.csv", "name,address\nvoter-1,"+address+"\n")
	shell.RequireSuccess("init", "--dir", "d", "--voters", "voters.csv")
	shell.Environment = append(shell.Environment, "EPILOG_ENDPOINTS="+address, "EPILOG_TOKEN_FILE=d/admin-token")
	foundCluster := func(name string) *testcluster.Process {
		flags := []string{"--config", "d/nodes/voter-1/epilog.yaml", "--data-dir", name}
		testutil.RequireNoError(t, os.Mkdir(filepath.Join(shell.WorkingDirectory, name+"-witness"), 0o700))
		shell.RequireSuccess(append([]string{"member", "found"}, flags...)...)
		return shell.StartCommand("", append([]string{"voter", "--http", address}, flags...)...)
	}
	putValue := func(value string) string {
		return shell.RequireCommit("put", "routes/api", value, "--retry-timeout", testcluster.Timeout.String())
	}

	lost := foundCluster("lost")
	oldIndex := putValue("old")
	lost.Kill()
	foundCluster("rebuilt")
	firstIndex := putValue("first")
	for count := range 3 { // The new cluster has had more writes than the lost one.
		putValue(strconv.Itoa(count))
	}

	const refusal = "is not of this cluster"
	for _, arguments := range [][]string{
		{"get", "routes/api", "--min-index", oldIndex},
		{"get", "routes/api", "--index", oldIndex},
		{"wait", oldIndex},
		{"rollback", "--prefix", "routes/", "--to", oldIndex, "--yes"},
	} {
		result := shell.RunCommand(arguments...)
		if result.ExitCode == 0 || !strings.Contains(result.Stderr, refusal) {
			t.Errorf("%q = %+v, expected the refusal %q", arguments, result, refusal)
		}
	}
	shell.RequireExit(0, "first", "get", "routes/api", "--index", firstIndex)
	shell.RequireExit(0, firstIndex, "history", "--prefix", "routes/")
	shell.RequireSuccess("verify")
}
