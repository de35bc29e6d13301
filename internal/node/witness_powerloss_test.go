package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestWitnessDirectorySurvivesPowerLoss(t *testing.T) {
	disk := powerloss.NewDisk(t)
	lock, err := LockWitness(Config{WitnessPath: filepath.Join(disk.Root, "state", "witness")})
	testutil.RequireNoError(t, err)
	defer lock.Close()
	_, err = os.Stat(filepath.Join(disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced), "state"))
	testutil.RequireNoError(t, err)
}
