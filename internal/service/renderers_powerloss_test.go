package service

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestRendererRegistrationSurvivesPowerLoss(t *testing.T) {
	const name, output = "renderers.json", "host:/a"
	disk, now := powerloss.NewDisk(t), time.Now()
	var before, after rendererTable
	testutil.RequireNoError(t, before.loadFile(filepath.Join(disk.Root, name), now))
	testutil.RequireNoError(t, before.recordReport(LocalReader, apitypes.RendererReport{Output: output}, now))
	image := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	testutil.RequireNoError(t, after.loadFile(filepath.Join(image, name), now))
	if renderers := after.listRenderers(now); len(renderers) != 1 || renderers[0].Output != output {
		t.Errorf("renderers after a power loss = %v, expected one of %s", renderers, output)
	}
}
