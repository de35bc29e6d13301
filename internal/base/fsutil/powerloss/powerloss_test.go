package powerloss

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func syncPaths(t *testing.T, paths ...string) {
	for _, path := range paths {
		file, err := os.Open(path)
		testutil.RequireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	}
}

func TestTornImageMixesSectors(t *testing.T) {
	const sectorCount = 64
	disk := NewDisk(t)
	path, oldSector, newSector := filepath.Join(disk.Root, "a"), strings.Repeat("o", 512), strings.Repeat("n", 512)
	testutil.RequireNoError(t, os.WriteFile(path, []byte(strings.Repeat(oldSector, sectorCount)), 0o600))
	syncPaths(t, path)
	testutil.RequireNoError(t, os.WriteFile(path, []byte(strings.Repeat(newSector, sectorCount)), 0o600))
	content, err := os.ReadFile(filepath.Join(disk.TakeSnapshot().WriteTornImage(t, 1), "a"))
	oldCount, newCount := strings.Count(string(content), oldSector), strings.Count(string(content), newSector)
	if err != nil || oldCount == 0 || newCount == 0 || oldCount+newCount != sectorCount {
		t.Errorf("%d old and %d new sectors (error %v), expected a mix of %d", oldCount, newCount, err, sectorCount)
	}
}

func TestChangesStayUnsyncedAcrossACrash(t *testing.T) {
	disk := NewDisk(t)
	removed := filepath.Join(disk.Root, "a")
	testutil.RequireNoError(t, os.WriteFile(removed, []byte("1"), 0o600))
	syncPaths(t, removed, disk.Root)
	testutil.RequireNoError(t,
		errors.Join(os.Remove(removed), os.WriteFile(filepath.Join(disk.Root, "b"), []byte("2"), 0o600)))
	restarted := disk.TakeSnapshot().CrashProcess(t)
	if actual := describeImage(t, restarted.TakeSnapshot(), KeepSynced); actual != "[a=1]" {
		t.Errorf("image = %s, expected [a=1]", actual)
	}
	syncPaths(t, filepath.Join(restarted.Root, "b"), restarted.Root)
	if actual := describeImage(t, restarted.TakeSnapshot(), KeepSynced); actual != "[b=2]" {
		t.Errorf("image after the syncs = %s, expected [b=2]", actual)
	}
}
