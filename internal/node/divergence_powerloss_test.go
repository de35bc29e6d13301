package node

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
)

func TestDivergenceSurvivesPowerLoss(t *testing.T) {
	disk, expected := powerloss.NewDisk(t), block.Position{History: 1, Sequence: 7, Index: 3}
	guard := loadDivergenceGuard(disk.Root)
	guard.position.Store(&expected)
	testutil.RequireNoError(t, guard.savePosition(t.Context()))
	image := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	if actual := loadDivergenceGuard(image).position.Load(); actual == nil || *actual != expected {
		t.Errorf("position after a power loss = %v, expected %v", actual, expected)
	}
}
