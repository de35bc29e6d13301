package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	testDeclarationPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	testReferencePattern   = regexp.MustCompile("`(Test[A-Z]\\w+)`")
)

// toolDirectory has the source of the previous release after a run of CI.
const toolDirectory = ".tools"

// The journal is not checked, because its entries describe earlier commits.
func TestNamedTestsExist(t *testing.T) {
	repository := os.DirFS("../..")
	isDeclared, referencingPages := map[string]bool{}, map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if name == toolDirectory && entry.IsDir() {
			return fs.SkipDir
		}
		isPage := strings.HasPrefix(name, "docs/") && path.Ext(name) == ".md"
		if err != nil || !isPage && !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(repository, name)
		if isPage {
			for _, match := range testReferencePattern.FindAllSubmatch(text, -1) {
				referencingPages[string(match[1])] = name
			}
			return err
		}
		for _, match := range testDeclarationPattern.FindAllSubmatch(text, -1) {
			isDeclared[string(match[1])] = true
		}
		return err
	})
	if err != nil || len(referencingPages) == 0 {
		t.Fatalf("found %d names of tests in docs/, error = %v", len(referencingPages), err)
	}
	for testName, pageName := range referencingPages {
		if !isDeclared[testName] {
			t.Errorf("%s names %s, which no test file declares", pageName, testName)
		}
	}
}
