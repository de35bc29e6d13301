package docs

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

var (
	knownIssuePattern      = regexp.MustCompile(`(?m)^- \*\*(.+?)\.\*\*`)
	expectedFailurePattern = regexp.MustCompile(`testutil\.ExpectFailure\(t,\s+"([^"]+)"`)
)

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	repository := os.DirFS("../..")
	page, err := fs.ReadFile(repository, "docs/known-issues.md")
	testutil.RequireNoError(t, err)
	listed, tested := map[string]bool{}, map[string]bool{}
	addMatches := func(titles map[string]bool, pattern *regexp.Regexp, text string) {
		for _, match := range pattern.FindAllStringSubmatch(text, -1) {
			titles[strings.ToLower(strings.ReplaceAll(match[1], "`", ""))] = true
		}
	}
	addMatches(listed, knownIssuePattern, string(page))
	for _, entry := range strings.Split(string(page), "\n- **")[1:] {
		if title, _, _ := strings.Cut(entry, "**"); !testReferencePattern.MatchString(entry) {
			t.Errorf("docs/known-issues.md names no test for %q", title)
		}
	}
	testutil.RequireNoError(t, fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(repository, name)
		addMatches(tested, expectedFailurePattern, string(text))
		return err
	}))
	if !maps.Equal(listed, tested) {
		t.Errorf("docs/known-issues.md lists the known issues %q, but the expected failures are %q",
			slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(tested)))
	}
}
