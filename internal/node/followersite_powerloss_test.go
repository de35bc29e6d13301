package node

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store/overlay"
)

func TestFollowerSiteSurvivesPowerLoss(t *testing.T) {
	disk, expected := powerloss.NewDisk(t), overlay.Site{Name: "fra-1"}
	f := &Follower{}
	f.config.DataDirectory, f.service = disk.Root, servicetest.Start(t, servicetest.Options{}).Service
	testutil.RequireNoError(t, f.acceptSite(&follower.Hello{Site: expected}))
	actual, isKnown, err := loadFollowerSite(disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced))
	testutil.RequireNoError(t, err)
	if !isKnown || actual != expected {
		t.Errorf("site after a power loss = %v (isKnown = %t), expected %v", actual, isKnown, expected)
	}
}
