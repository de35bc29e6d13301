package render

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestNginxReloadScriptFailsForAStalePIDFile(t *testing.T) {
	for name, test := range map[string]struct{ pid, pgrep string }{
		"no process":                      {"999999999", "exit 1"},
		"reused PID, and then a new file": {"$$", `echo 2 > "$EPILOG_RENDER_FILE"; exit 1`},
	} {
		directory := t.TempDir()
		pidPath := filepath.Join(directory, "nginx.pid")
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "pgrep"), []byte(test.pgrep), 0o700))
		command := "echo " + test.pid + " > " + pidPath + "; PATH=" + directory +
			":$PATH exec ../../../examples/nginx-lua/reload.sh " + pidPath
		err := runCommand(t.Context(), command, pidPath, 20*time.Second)
		if err == nil || !strings.Contains(err.Error(), "is not the running nginx") {
			t.Errorf("%s: error = %v, expected one that names the stale PID", name, err)
		}
	}
}
