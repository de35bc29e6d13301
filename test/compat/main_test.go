// Package compat tests unmodified third-party clients against real clusters, using
// the files under examples/. It is a module of its own, so that the clients are not
// dependencies of Epilog. .ci/install-clients installs the programs that it runs.
package compat

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/test/testcluster"
)

// terminationTimeout is how long a program may take to exit before it is killed.
const terminationTimeout = 2 * time.Second

var repositoryRoot string

func TestMain(m *testing.M) {
	var err error
	if repositoryRoot, err = filepath.Abs("../.."); err != nil {
		panic(err)
	}
	// The epilog binary is built with the main module's dependencies.
	if err := os.Chdir(repositoryRoot); err != nil {
		panic(err)
	}
	os.Setenv("PATH", filepath.Join(repositoryRoot, ".tools", "bin")+":"+os.Getenv("PATH"))
	os.Exit(testcluster.Main(m))
}

// getExamplePath returns the absolute path of a file under examples/.
func getExamplePath(name string) string { return filepath.Join(repositoryRoot, "examples", name) }

// requireProgram skips the test if a program is missing, or fails it if
// EPILOG_REQUIRE_CLIENTS is set, as it is in CI.
func requireProgram(t testing.TB, name string) {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		reportMissingClient(t, name)
	}
}

func reportMissingClient(t testing.TB, name string) {
	t.Helper()
	if os.Getenv("EPILOG_REQUIRE_CLIENTS") != "" {
		t.Fatalf("%s is not installed", name)
	}
	t.Skipf("%s is not installed; run .ci/install-clients", name)
}

// startProgram runs a server with additional environment variables until the test
// ends. If the test has failed, it then prints the end of the server's output.
func startProgram(t testing.TB, environment []string, name string, arguments ...string) {
	t.Helper()
	requireProgram(t, name)
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), output, output
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) },
		terminationTimeout
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Wait()
		if t.Failed() {
			text, _ := os.ReadFile(output.Name())
			t.Logf("output of %s:\n%s", name, text[max(0, len(text)-4096):])
		}
	})
}
