package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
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
