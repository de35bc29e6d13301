package mutation

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// sourceFile is a Go file that is not a test.
type sourceFile struct {
	path, content string
	syntax        *ast.File
}

// sourceTree finds packages by their directories' names, so that mutations survive a move.
type sourceTree struct {
	root  string
	files []sourceFile
	// directories holds every directory with a Go file, tests included.
	directories []string
}

func loadSourceTree(t *testing.T) *sourceTree {
	root, err := filepath.Abs("../..")
	testutil.RequireNoError(t, err)
	tree := &sourceTree{root: root}
	addFile := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.Contains(path, "/node_modules/") {
			return err
		}
		tree.directories = append(tree.directories, filepath.Dir(path))
		if strings.HasSuffix(path, "_test.go") {
			return nil
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		syntax, err := parser.ParseFile(token.NewFileSet(), path, content, parser.SkipObjectResolution)
		tree.files = append(tree.files, sourceFile{path, string(content), syntax})
		return err
	}
	for _, name := range []string{"internal", "test"} {
		testutil.RequireNoError(t, filepath.WalkDir(filepath.Join(root, name), addFile))
	}
	slices.Sort(tree.directories)
	tree.directories = slices.Compact(tree.directories)
	return tree
}

// findDirectory returns the only package directory whose path ends in name.
func (s *sourceTree) findDirectory(t *testing.T, name string) string {
	t.Helper()
	matches := slices.DeleteFunc(slices.Clone(s.directories), func(directory string) bool {
		return !strings.HasSuffix(strings.TrimPrefix(directory, s.root), "/"+name)
	})
	if len(matches) != 1 {
		t.Fatalf("the packages named %s are %q, expected one", name, matches)
	}
	return matches[0]
}

// getSpan returns the byte offsets of node.
func (f sourceFile) getSpan(node ast.Node) (start, end int) {
	return int(node.Pos() - f.syntax.FileStart), int(node.End() - f.syntax.FileStart)
}

// edit is the new content of one file.
type edit struct{ path, content string }

// applyMutation requires m.pattern to match exactly once in the package.
func (s *sourceTree) applyMutation(t *testing.T, m mutation) edit {
	t.Helper()
	directory := s.findDirectory(t, m.packageName)
	pattern := regexp.MustCompile(strings.ReplaceAll(m.pattern, " ", `\s+`))
	var edits []edit
	for _, file := range s.files {
		if filepath.Dir(file.path) != directory {
			continue
		}
		for range pattern.FindAllString(file.content, -1) {
			edits = append(edits, edit{file.path, pattern.ReplaceAllString(file.content, m.replacement)})
		}
	}
	if len(edits) != 1 {
		t.Fatalf("pattern `%s` matches %d times in package %s, expected once; adapt the mutation to the code",
			m.pattern, len(edits), m.packageName)
	}
	return edits[0]
}
