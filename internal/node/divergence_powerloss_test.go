package node

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
)

func TestDivergenceSurvivesPowerLoss(t *testing.T) {
	disk, expected := powerloss.NewDisk(t), block.Position{History: 1, Sequence: 7, Index: 3}
	guard, err := loadDivergenceGuard(disk.Root)
	testutil.RequireNoError(t, err)
	guard.position.Store(&expected)
	testutil.RequireNoError(t, guard.savePosition(t.Context()))
	image := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	guard, err = loadDivergenceGuard(image)
	testutil.RequireNoError(t, err)
	if actual := guard.position.Load(); actual == nil || *actual != expected {
		t.Errorf("position after a power loss = %v, expected %v", actual, expected)
	}
}
