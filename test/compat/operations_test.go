package compat

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

// runCheck runs a program in a directory of the repository, and fails the test unless it succeeds.
func runCheck(t *testing.T, directory string, environment []string, name string, arguments ...string) {
	t.Helper()
	requireProgram(t, name)
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir, command.Env = filepath.Join(repositoryRoot, directory), append(os.Environ(), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
}

func TestDashboard(t *testing.T) {
	requireProgram(t, "chromium")
	requireProgram(t, filepath.Join(repositoryRoot, "internal/node/dashboard/node_modules/.bin/playwright-core"))
	cluster := testcluster.Start(t, 3, 2)
	runCheck(t, "internal/node/dashboard",
		[]string{"EPILOG_CLUSTER=" + filepath.Join(cluster.Directory, "cluster.json")}, "npm", "test")
}

func TestAlertRules(t *testing.T) {
	runCheck(t, "deploy", nil, "promtool", "check", "rules", "--lint-fatal", "alerts.yml")
	runCheck(t, "deploy", nil, "promtool", "test", "rules", "alerts_test.yml")
}
