// Package reproducers runs the scripts of the open bugs in docs/known-issues.md as expected failures.
//
// A script starts its own cluster from $REPRO_BINARY. It exits with 1 while its bug is present, with 0 once the bug
// is fixed, and with 2 if its set-up fails. Its argument --control leaves out the trigger, and must give 0.
package reproducers

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

var (
	runsReliable = flag.Bool("reproduce", false, "run the scripts that have no skipReason; needs root and Python")
	runsAll      = flag.Bool("reproduce-all", false, "run every script; needs root and Python")
	attemptCount = flag.Int("attempts", 4, "the number of runs after which a script's bug counts as fixed")
)

// These only turn a hang into a failed attempt.
const reliableScriptTimeout, scriptTimeout = 2 * time.Minute, 10 * time.Minute

type reproducer struct {
	name string
	// skipReason says why only -reproduce-all runs the script. CI runs it if this is empty.
	skipReason string
}

func TestMain(m *testing.M) {
	flag.Parse()
	if *runsReliable || *runsAll {
		os.Exit(testcluster.Main(m))
	}
	os.Exit(m.Run())
}

func TestTableListsEveryScript(t *testing.T) {
	paths, err := filepath.Glob("scripts/*.py")
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		if !slices.ContainsFunc(reproducers, func(r reproducer) bool { return r.getPath() == filepath.ToSlash(path) }) {
			t.Errorf("table_test.go has no row for %s: add one, or delete the script", path)
		}
	}
	for _, script := range reproducers {
		if _, err := os.Stat(script.getPath()); err != nil {
			t.Errorf("table_test.go has a row without a script: %v", err)
		}
	}
}

func TestReproducers(t *testing.T) {
	if !*runsReliable && !*runsAll {
		t.Skip("needs -reproduce or -reproduce-all")
	}
	for _, script := range reproducers {
		t.Run(script.name, func(t *testing.T) {
			if script.skipReason != "" && !*runsAll {
				t.Skipf("needs -reproduce-all, because it %s", script.skipReason)
			}
			t.Parallel()
			testutil.ExpectFailure(t, script.name, func() error { return script.reproduce(t) })
		})
	}
}

func (r reproducer) getPath() string { return "scripts/" + r.name + ".py" }

// reproduce returns the output of the first attempt that shows the bug, or nil if every attempt passes.
func (r reproducer) reproduce(t *testing.T) error {
	setupFailureCount := 0
	for attempt := 1; attempt <= *attemptCount; attempt++ {
		output, err := r.runScript(t)
		var exitError *exec.ExitError
		// Python also exits with 1 after an uncaught exception.
		if errors.As(err, &exitError) && exitError.ExitCode() == 1 && !bytes.Contains(output, []byte("Traceback")) {
			return fmt.Errorf("attempt %d: %s", attempt, bytes.TrimSpace(output))
		}
		t.Logf("attempt %d did not show the bug, error = %v:\n%s", attempt, err, output)
		if err != nil {
			setupFailureCount++
		}
	}
	if setupFailureCount > 0 {
		t.Fatalf("the set-up of %s failed in %d of %d attempts", r.getPath(), setupFailureCount, *attemptCount)
	}
	return nil
}

// runScript runs the script in the root of the repository, in new namespaces. Its network has only loopback, and
// every process that it has started ends with it.
func (r reproducer) runScript(t *testing.T) (output []byte, err error) {
	// The path of t.TempDir is too long for the scripts' Unix sockets.
	directory, err := os.MkdirTemp("", "repro")
	testutil.RequireNoError(t, err)
	defer os.RemoveAll(directory)
	path, err := filepath.Abs(r.getPath())
	testutil.RequireNoError(t, err)
	timeout := reliableScriptTimeout
	if r.skipReason != "" {
		timeout = scriptTimeout
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	// The shell stays as process 1, and reaps orphans. A failure of unshare itself would exit with 1 as well.
	const startMarker = "started"
	command := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--mount-proc", "--kill-child",
		"bash", "-c", `ip link set lo up && echo "$1" && python3 -B "$2"; exit`, "bash", startMarker, path)
	command.Dir = "../.."
	command.Env = append(os.Environ(), "REPRO_BINARY="+testcluster.GetExecutable(), "TMPDIR="+directory)
	output, err = command.CombinedOutput()
	_, scriptOutput, hasStarted := strings.Cut(string(output), startMarker+"\n")
	if !hasStarted {
		t.Fatalf("create the namespaces, which needs root, unshare and ip: %v: %s", err, output)
	}
	return []byte(scriptOutput), err
}
