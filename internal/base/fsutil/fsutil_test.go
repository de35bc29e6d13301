package fsutil

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestWriteFileAtomicSurvivesPowerLoss(t *testing.T) {
	const name = "parent/child/file"
	disk, random := powerloss.NewDisk(t), rand.New(rand.NewPCG(1, 2))
	path := filepath.Join(disk.Root, name)
	requireContent := func(snapshot *powerloss.Snapshot, oldest, newest string) {
		t.Helper()
		for image := range snapshot.ScanImages(t, random, 8) {
			content, err := os.ReadFile(filepath.Join(image, name))
			if string(content) != oldest && string(content) != newest {
				t.Fatalf("after a power loss, content = %q, %v, expected %q or %q", content, err, oldest, newest)
			}
		}
	}
	testutil.RequireNoError(t, CreateDirectory(filepath.Dir(path)))
	testutil.RequireNoError(t, WriteFileAtomic(path, []byte("old"), 0o600))
	replaceFile := func() { testutil.RequireNoError(t, WriteFileAtomic(path, []byte("new"), 0o600)) }
	for _, snapshot := range disk.RecordSyncs(replaceFile) {
		requireContent(snapshot, "old", "new")
	}
	requireContent(disk.TakeSnapshot(), "new", "new")
}
