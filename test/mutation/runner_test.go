// Package mutation shows that the tests can fail. It compiles one deliberate bug at a
// time into the production code, with go test -overlay, and requires a test to notice.
//
// By default it only checks that each mutation still applies. CI passes -mutate.
package mutation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

var isMutating = flag.Bool("mutate", false, "compile each mutation and run the tests that must detect it")

// detector is a run of go test that must fail.
type detector struct {
	directory string
	arguments []string
	// expectedText must be in the output, so that an unrelated failure does not count.
	expectedText string
}

var failedTestPattern = regexp.MustCompile(`--- FAIL: (\S+)`)

// requireDetection runs the detectors in order until one fails because of mutated.
func requireDetection(t *testing.T, mutated edit, detectors ...detector) {
	t.Helper()
	if !*isMutating {
		return
	}
	t.Parallel()
	directory := t.TempDir()
	sourcePath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{mutated.path: sourcePath}})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(sourcePath, []byte(mutated.content), 0o600))
	testutil.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	var outputs strings.Builder
	for _, next := range detectors {
		arguments := append([]string{"test", "-count=1", "-vet=off", "-failfast", "."}, next.arguments...)
		command := exec.CommandContext(t.Context(), "go", arguments...)
		// The variable also reaches the builds of the epilog binary that tests start.
		command.Dir, command.Env = next.directory,
			append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlayPath)
		output, _ := command.CombinedOutput() // The output tells a failed test from a failed build.
		if match := failedTestPattern.FindSubmatch(output); match != nil &&
			strings.Contains(string(output), next.expectedText) {
			t.Logf("detected by %s in %s", match[1], filepath.Base(next.directory))
			return
		}
		outputs.Write(output)
	}
	t.Errorf("no test detected the mutation of %s as expected:\n%.4000s", mutated.path, &outputs)
}
