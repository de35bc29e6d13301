package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
)

func TestNewVotersSurvivePowerLoss(t *testing.T) {
	const name = "genesis.json"
	disk, plan := powerloss.NewDisk(t), Plan{Voters: []system.Site{{Name: "new", Address: "127.0.0.1:7100"}}}
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(disk.Root, name), []byte("{}"), 0o600))
	testutil.RequireNoError(t, plan.updateGenesis(filepath.Join(disk.Root, name)))
	var genesis system.Genesis
	path := filepath.Join(disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced), name)
	err := fsutil.ReadJSON(path, &genesis)
	if err != nil || len(genesis.Voters) != 1 {
		t.Errorf("voters = %v, %v, expected %v", genesis.Voters, err, plan.Voters)
	}
}

func TestInstalledStoreSurvivesPowerLoss(t *testing.T) {
	disk := powerloss.NewDisk(t)
	stagingDirectory := filepath.Join(disk.Root, "staging")
	testutil.RequireNoError(t, fsutil.CreateDirectory(stagingDirectory))
	_, err := replaceData(disk.Root, stagingDirectory)
	testutil.RequireNoError(t, err)
	image := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	if _, err := os.Stat(filepath.Join(image, node.StoreDirectoryName)); err != nil {
		t.Errorf("store after a power loss: %v, expected the staged directory", err)
	}
}
