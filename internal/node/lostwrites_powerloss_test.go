package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/store"
)

func TestLostWritesSurvivePowerLoss(t *testing.T) {
	replaced, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	defer replaced.Close()
	disk := powerloss.NewDisk(t)
	testutil.RequireNoError(t, writeBackupFile(filepath.Join(disk.Root, "saved"), replaced.Acquire()))
	file, err := os.Open(filepath.Join(disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced), "saved"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	_, err = backup.Verify(file)
	testutil.RequireNoError(t, err)
}
