package restore

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/node"
)

// readFiles returns the content of each file under directory, by path.
func readFiles(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func TestReadingAStoreChangesNoFile(t *testing.T) {
	content, saved := readVersion1Backup(t)
	plan, err := CreatePlan(bytes.NewReader(content), Options{TrustBackup: true}, saved.Time)
	testutil.RequireNoError(t, err)
	for _, test := range []struct {
		name, writtenPath string
		isReadable        bool
	}{
		{"unlisted chunk", "generation-1/chunks/unlisted", true},
		{"unlisted generation", "generation-9/chunks/unlisted", true},
		{"damaged catalog", "catalog", true},
		{"damaged manifest", "generation-1/manifests/*", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			dataDirectory := t.TempDir()
			storeDirectory := filepath.Join(dataDirectory, node.StoreDirectoryName)
			testutil.RequireNoError(t, plan.createStore(storeDirectory, bytes.NewReader(content)))
			path := filepath.Join(storeDirectory, test.writtenPath)
			if matches, _ := filepath.Glob(path); len(matches) > 0 {
				path = matches[0]
			}
			testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			testutil.RequireNoError(t, os.WriteFile(path, []byte("invalid content"), 0o600))
			expected := readFiles(t, dataDirectory)

			state, err := ReadDirectoryAccess(dataDirectory)
			isRead := err == nil && state.Index == plan.FirstIndex && len(state.tokens) > 0
			if isRead != test.isReadable {
				t.Errorf("state = %+v, error = %v, expected isReadable = %t", state, err, test.isReadable)
			}
			testutil.RequireNoError(t, plan.checkExistingStore(storeDirectory, true))
			if actual := readFiles(t, dataDirectory); !maps.Equal(actual, expected) {
				t.Errorf("the directory has changed: it has %d files, and had %d", len(actual), len(expected))
			}
		})
	}
}
