package input

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// mountConfigMap returns a directory as the kubelet writes it, with the second version ready beside the first.
func mountConfigMap(t *testing.T) string {
	directory := writeFiles(t, map[string]string{
		"..v1/a.yaml": "a: 1", "..v1/b.yaml": "b: 1",
		"..v2/a.yaml": "a: 2", "..v2/b.yaml": "b: 2", "..v2/c.yaml": "c: 2",
	})
	for link, target := range map[string]string{
		"..data": "..v1", "..data_tmp": "..v2", "a.yaml": "..data/a.yaml", "b.yaml": "..data/b.yaml",
	} {
		testutil.RequireNoError(t, os.Symlink(target, filepath.Join(directory, link)))
	}
	return directory
}

func TestDirectoryThatChangesWhileItIsReadIsRefused(t *testing.T) {
	for name, change := range map[string]func() error{
		"swapped link":  func() error { return os.Rename("..data_tmp", "..data") },
		"replaced file": func() error { return os.Rename("..v2/a.yaml", "..v1/a.yaml") },
		"modified file": func() error { return os.WriteFile("a.yaml", []byte("a: 22"), 0o600) },
		"added file":    func() error { return os.WriteFile("d.yaml", []byte("d: 2"), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(mountConfigMap(t))
			if actual, err := loadPairs(".", Options{}); err != nil || actual != "p/a=1 p/b=1" {
				t.Fatalf("entries = %q, error = %v, expected the first version", actual, err)
			}
			source, _ := OpenSource(".", nil, Options{})
			source.OpenFile = func(path string) (io.ReadCloser, error) {
				if path == "b.yaml" {
					testutil.RequireNoError(t, change())
				}
				return os.Open(path)
			}
			if entries, err := source.Load(); !errors.Is(err, errInputChanged) {
				t.Errorf("entries = %v, error = %v, expected %v", entries, err, errInputChanged)
			}
		})
	}
}

func TestConfigMapWithoutTheLinkOfANewFileIsRefused(t *testing.T) {
	t.Chdir(mountConfigMap(t))
	testutil.RequireNoError(t, os.Rename("..data_tmp", "..data"))
	if actual, err := loadPairs(".", Options{}); !strings.Contains(fmt.Sprint(err), "is being updated") {
		t.Errorf("entries = %q, error = %v, expected a refusal", actual, err)
	}
}

func TestScanReportsKeysWithTwoValues(t *testing.T) {
	t.Chdir(writeFiles(t, map[string]string{
		"a.yaml": "same: 1\n\nx: 1\ny: 1", "b.yaml": "", "c.yaml": "same: 1\nx: 2\ny: 2",
	}))
	var notices []string
	source, _ := OpenSource(".", nil, Options{Notify: func(notice string) { notices = append(notices, notice) }})
	testutil.RequireNoError(t, source.Scan(func(Entry) error { return nil }))
	const expected = "[c.yaml: line 2: duplicate key, also on line 3 of a.yaml with another value; " +
		"the last wins (and 1 more like it)]"
	if fmt.Sprint(notices) != expected {
		t.Errorf("notices = %v, expected %s", notices, expected)
	}
}
