package compat

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// runCheck runs a program in a directory of the repository, and fails the test unless it succeeds.
func runCheck(t *testing.T, directory string, environment []string, name string, arguments ...string) {
	t.Helper()
	requireProgram(t, name)
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir, command.Env = filepath.Join(repositoryRoot, directory), append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	t.Logf("%s", output)
}

func TestAlertRules(t *testing.T) {
	runCheck(t, "deploy", nil, "promtool", "check", "rules", "--lint-fatal", "alerts.yml")
	runCheck(t, "deploy", nil, "promtool", "test", "rules", "alerts_test.yml")
}
