package render

import (
	"os"
	"path/filepath"
	"runtime"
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

func TestNginxReloadScriptFailsIfTheMasterDies(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the script reads /proc")
	}
	directory := t.TempDir()
	pidPath := filepath.Join(directory, "nginx.pid")
	// The script waits for a master that blocks no signal, which grep tells it.
	for file, text := range map[string]string{
		"pgrep": `grep . "$WORKERS"`, "nginx": `: > "$WORKERS"; echo 2 > "$EPILOG_RENDER_FILE"`, "workers": "1\n",
		"grep": `case $2 in ^SigBlk*) exit 1; esac; PATH=${PATH#*:}; exec grep "$@"`,
	} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, file), []byte(text), 0o700))
	}
	command := "echo $$ > " + pidPath + "; WORKERS=" + directory + "/workers PATH=" + directory +
		":$PATH exec ../../../examples/nginx-lua/reload.sh " + pidPath
	err := runCommand(t.Context(), command, pidPath, 20*time.Second)
	if err == nil || !strings.Contains(err.Error(), "is not the running nginx") {
		t.Errorf("error = %v, expected one that names the stale PID", err)
	}
}
