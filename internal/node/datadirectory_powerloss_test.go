package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestLockedDataDirectorySurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	disk := powerloss.NewDisk(t)
	lock, err := LockDataDirectory(filepath.Join(disk.Root, "data"))
	testutil.RequireNoError(t, err)
	defer lock.Close()
	_, err = os.Stat(filepath.Join(disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced), "data"))
	testutil.RequireNoError(t, err)
}
