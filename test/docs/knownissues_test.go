package docs

import (
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

const (
	knownIssuesPath = "docs/known-issues.md"
	// untestedMarker ends an entry whose bug no test shows.
	untestedMarker = "It has no test yet."
)

var (
	updatesReadme = flag.Bool("update", false, "rewrite the README's known issues from "+knownIssuesPath)

	knownIssuePattern          = regexp.MustCompile(`^- \*\*(.+?)\.\*\*`)
	expectedFailurePattern     = regexp.MustCompile(`testutil\.ExpectFailure\(t,\s+"([^"]+)"`)
	reproducerReferencePattern = regexp.MustCompile("Reproducer: `([^`]+)`")
	reproducerRowPattern       = regexp.MustCompile(`(?m)^\t\{"([^"]+)",`)
	readmeListPattern          = regexp.MustCompile(`(?s)\n## Known issues\n.*?\n(### .*?\n)\n## `)
)

func readFile(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile("../../" + name)
	testutil.RequireNoError(t, err)
	return string(text)
}

func addMatches(names map[string]bool, pattern *regexp.Regexp, text string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names[strings.ToLower(strings.ReplaceAll(match[1], "`", ""))] = true
	}
}

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	// An entry is known by its title if it names a Go test, and by the name of each of its reproducers.
	listed, tested := map[string]bool{}, map[string]bool{}
	for _, entry := range strings.Split(readFile(t, knownIssuesPath), "\n- **")[1:] {
		hasTest := testReferencePattern.MatchString(entry)
		if hasTest {
			addMatches(listed, knownIssuePattern, "- **"+entry)
		}
		addMatches(listed, reproducerReferencePattern, entry)
		if (hasTest || reproducerReferencePattern.MatchString(entry)) == strings.Contains(entry, untestedMarker) {
			title, _, _ := strings.Cut(entry, "**")
			t.Errorf("%s: %q must name a test or a reproducer, or else say %q", knownIssuesPath, title, untestedMarker)
		}
	}
	addMatches(tested, reproducerRowPattern, readFile(t, "test/reproducers/table_test.go"))
	repository := os.DirFS("../..")
	testutil.RequireNoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if name == toolDirectory && entry.IsDir() {
			return fs.SkipDir
		} else if err == nil && strings.HasSuffix(name, "_test.go") {
			addMatches(tested, expectedFailurePattern, readFile(t, name))
		}
		return err
	}))
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if !tested[name] {
			t.Errorf("%s lists %q, which is no expected failure", knownIssuesPath, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(tested)) {
		if !listed[name] {
			t.Errorf("%s does not list the expected failure %q", knownIssuesPath, name)
		}
	}
}

// The README has a heading for each area of the page, and a line for each group with the titles of its entries.
func TestReadmeListsEveryKnownIssue(t *testing.T) {
	var list strings.Builder
	for line := range strings.Lines(readFile(t, knownIssuesPath)) {
		line = strings.TrimSpace(line)
		if area, isArea := strings.CutPrefix(line, "## "); isArea {
			fmt.Fprintf(&list, "\n\n### %s\n", area)
		} else if group, isGroup := strings.CutPrefix(line, "### "); isGroup {
			fmt.Fprintf(&list, "\n- [%s](%s#%s):", group, knownIssuesPath, parsePage(line).anchors[0])
		} else if match := knownIssuePattern.FindStringSubmatch(line); match != nil {
			fmt.Fprintf(&list, " %s.", match[1])
		}
	}
	expected := strings.TrimSpace(list.String()) + "\n"
	if strings.Contains(expected, "):\n") {
		t.Errorf("%s has a heading without entries", knownIssuesPath)
	}
	readme := readFile(t, "README.md")
	bounds := readmeListPattern.FindStringSubmatchIndex(readme)
	if bounds == nil {
		t.Fatal(`README.md has no list under "Known issues"`)
	}
	if *updatesReadme {
		readme = readme[:bounds[2]] + expected + readme[bounds[3]:]
		testutil.RequireNoError(t, os.WriteFile("../../README.md", []byte(readme), 0o644))
	} else if readme[bounds[2]:bounds[3]] != expected {
		t.Errorf("the known issues of README.md differ from %s: run `go test ./test/docs -update`", knownIssuesPath)
	}
}
