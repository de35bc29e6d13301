// Package docs checks the links and the names of tests in the repository's Markdown files.
package docs

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// contributorAnchor is the only section of a manual page that may link to the design pages.
const contributorAnchor = "for-contributors"

var (
	headingPattern  = regexp.MustCompile(`^#+ +(.*)`)
	codeSpanPattern = regexp.MustCompile("`[^`]*`")
	linkPattern     = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	// punctuationPattern matches what GitHub drops from a heading to form its anchor.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

type link struct {
	lineNumber int
	// section is the anchor of the heading above the link.
	section, target string
}

type page struct {
	anchors []string
	links   []link
}

func parsePage(text string) page {
	var parsed page
	section, isInCodeBlock := "", false
	headingCounts := map[string]int{}
	for i, line := range strings.Split(text, "\n") {
		if strings.HasPrefix(strings.TrimSpace(line), "```") {
			isInCodeBlock = !isInCodeBlock
		}
		if isInCodeBlock {
			continue
		}
		if heading := headingPattern.FindStringSubmatch(line); heading != nil {
			section = strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
			anchor := section
			if count := headingCounts[section]; count > 0 {
				anchor = fmt.Sprintf("%s-%d", section, count)
			}
			headingCounts[section]++
			parsed.anchors = append(parsed.anchors, anchor)
		}
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(line, ""), -1) {
			parsed.links = append(parsed.links, link{i + 1, section, match[1]})
		}
	}
	return parsed
}

func readPages(t *testing.T, repository fs.FS) map[string]page {
	t.Helper()
	pages := map[string]page{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		isUntracked := strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules" || name == "dist"
		if entry.IsDir() && isUntracked {
			return fs.SkipDir
		}
		if path.Ext(name) != ".md" {
			return nil
		}
		text, err := fs.ReadFile(repository, name)
		pages[name] = parsePage(string(text))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return pages
}

// checkLink returns what is wrong with a link of the page source, or "".
func checkLink(repository fs.FS, pages map[string]page, source string, checked link) string {
	address, err := url.Parse(checked.target)
	if err != nil {
		return err.Error()
	}
	if address.IsAbs() {
		return ""
	}
	target := source
	if address.Path != "" {
		target = path.Join(path.Dir(source), address.Path)
	}
	if _, err := fs.Stat(repository, target); err != nil {
		return "no such file"
	}
	if address.Fragment != "" && !slices.Contains(pages[target].anchors, address.Fragment) {
		return "no such heading"
	}
	isShipped := path.Dir(source) == "docs" || path.Dir(source) == "docs/reference" || source == "CHANGELOG.md"
	// The measurements cite their method, which an operator does not need.
	isForContributors := checked.section == contributorAnchor || source == "docs/performance.md"
	if isShipped && strings.HasPrefix(target, "docs/design") && !isForContributors {
		return `packages omit docs/design, so the link belongs under "For contributors"`
	}
	return ""
}

func findBadLinks(t *testing.T, repository fs.FS) (problems []string) {
	t.Helper()
	pages := readPages(t, repository)
	for source, parsed := range pages {
		for _, checked := range parsed.links {
			if problem := checkLink(repository, pages, source, checked); problem != "" {
				problems = append(problems,
					fmt.Sprintf("%s:%d: %s: %s", source, checked.lineNumber, checked.target, problem))
			}
		}
	}
	slices.Sort(problems)
	return problems
}

func TestLinksResolve(t *testing.T) {
	for _, problem := range findBadLinks(t, os.DirFS("../..")) {
		t.Error(problem)
	}
}

func TestPackagedLinksResolve(t *testing.T) {
	directory := t.TempDir()
	if output, err := exec.Command("../../deploy/stage-manual", directory).CombinedOutput(); err != nil {
		t.Fatalf("stage the manual: %v: %s", err, output)
	}
	for _, problem := range findBadLinks(t, os.DirFS(directory)) {
		t.Error(problem)
	}
}

func TestManualIndexListsEveryPage(t *testing.T) {
	pages := readPages(t, os.DirFS("../../docs"))
	for name := range pages {
		isLinkToPage := func(listed link) bool { return listed.target == name }
		if path.Dir(name) != "design" && name != "README.md" &&
			!slices.ContainsFunc(pages["README.md"].links, isLinkToPage) {
			t.Errorf("docs/README.md has no link to %s", name)
		}
	}
}

func TestBadLinksAreFound(t *testing.T) {
	manual := strings.Join([]string{
		"# Manual", "[1](absent.md)", "[2](#absent)", "[3](design/log.md)", "[4](#manual) `[5](code.md)`",
		"```", "[6](code.md)", "```", "## For contributors", "[7](design/log.md#format-version-1) [8](https://a.test)",
	}, "\n")
	actual := findBadLinks(t, fstest.MapFS{
		"docs/manual.md":     {Data: []byte(manual)},
		"docs/design/log.md": {Data: []byte("## `Format`, version 1")},
	})
	expected := []string{
		"docs/manual.md:2: absent.md: no such file",
		"docs/manual.md:3: #absent: no such heading",
		`docs/manual.md:4: design/log.md: packages omit docs/design, so the link belongs under "For contributors"`,
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("problems = %q, expected %q", actual, expected)
	}
}
