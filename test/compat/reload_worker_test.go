package compat

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// The script's nginx kills the only worker instead of signalling the master, which thus keeps its configuration.
func TestNginxReloadScriptIgnoresARespawnedWorker(t *testing.T) {
	requireProgram(t, "nginx")
	t.Parallel()
	directory := t.TempDir()
	for name, content := range map[string]string{
		"nginx.conf": "daemon off; pid nginx.pid; events {}",
		"nginx":      `kill -KILL $(pgrep -P "$(cat ` + directory + `/nginx.pid)")`,
	} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o700))
	}
	startProgram(t, nil, "nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf")
	testcluster.WaitUntil(t, "nginx has a worker", func() bool {
		return exec.CommandContext(t.Context(), "sh", "-c", `pgrep -P "$(cat `+directory+`/nginx.pid)"`).Run() == nil
	})
	reload := "PATH=" + directory + ":$PATH timeout 3 " + formatNginxReload(directory, nil)
	if exec.CommandContext(t.Context(), "sh", "-c", reload).Run() == nil {
		t.Error("exit code = 0, although the master has loaded no configuration")
	}
}
