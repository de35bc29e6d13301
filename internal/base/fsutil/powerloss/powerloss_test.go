package powerloss

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// describeImage lists the files of an image as name=content.
func describeImage(t *testing.T, snapshot *Snapshot, survives Survival) string {
	paths, err := filepath.Glob(filepath.Join(snapshot.WriteImage(t, survives), "*"))
	testutil.RequireNoError(t, err)
	var files []string
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		files = append(files, filepath.Base(path)+"="+string(content))
	}
	return fmt.Sprint(files)
}

func TestOnlySyncedChangesAreDurable(t *testing.T) {
	disk := NewDisk(t)
	first, second := filepath.Join(disk.Root, "a"), filepath.Join(disk.Root, "b")
	syncPath := func(path string) error {
		file, err := os.Open(path)
		return errors.Join(err, file.Sync(), file.Close())
	}
	for _, step := range []struct {
		name                    string
		run                     func() error
		synced, withEntriesKept string
		unsynced                []string
	}{
		{"create", func() error { return os.WriteFile(first, []byte("1"), 0o600) }, "[]", "[a=]", []string{"a"}},
		{"sync the file", func() error { return syncPath(first) }, "[]", "[a=1]", []string{"a"}},
		{"sync the directory", func() error { return syncPath(disk.Root) }, "[a=1]", "[a=1]", nil},
		{"overwrite", func() error { return os.WriteFile(first, []byte("2"), 0o600) }, "[a=1]", "[a=1]", []string{"a"}},
		{"rename", func() error { return os.Rename(first, second) }, "[a=1]", "[b=1]", []string{"b"}},
		{"sync the renamed file", func() error { return syncPath(second) }, "[a=2]", "[b=2]", []string{"b"}},
		{"remove", func() error { return os.Remove(second) }, "[a=2]", "[]", nil},
	} {
		testutil.RequireNoError(t, step.run())
		snapshot := disk.TakeSnapshot()
		synced, withEntriesKept := describeImage(t, snapshot, KeepSynced), describeImage(t, snapshot, KeepEntries)
		if synced != step.synced || withEntriesKept != step.withEntriesKept {
			t.Errorf("%s: images are %s and %s, expected %s and %s",
				step.name, synced, withEntriesKept, step.synced, step.withEntriesKept)
		}
		if unsynced := snapshot.ListUnsynced(); !slices.Equal(unsynced, step.unsynced) {
			t.Errorf("%s: unsynced paths are %v, expected %v", step.name, unsynced, step.unsynced)
		}
	}
}
