package fsutil_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestReservedFileSurvivesPowerLoss(t *testing.T) {
	disk := powerloss.NewDisk(t)
	file := fsutil.ReservedFile{Path: filepath.Join(disk.Root, "file"), ReserveSize: 8}
	for _, expected := range []string{"short", "longer than the reserve", ""} {
		testutil.RequireNoError(t, file.AllocateReserve())
		if unsynced := disk.TakeSnapshot().ListUnsynced(); len(unsynced) > 0 {
			t.Errorf("unsynced files = %v, expected a durable reserve", unsynced)
		}
		testutil.RequireNoError(t, file.Replace([]byte(expected)))
		actual, err := os.ReadFile(filepath.Join(disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced), "file"))
		if err != nil || string(actual) != expected {
			t.Errorf("content = %q (error %v), expected %q", actual, err, expected)
		}
	}
}
