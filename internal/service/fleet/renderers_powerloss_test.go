package fleet

import (
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/wire"
)

func TestCopyOfRenderersSurvivesPowerLoss(t *testing.T) {
	disk := powerloss.NewDisk(t)
	before := &Fleet{config: Config{CopyDirectory: filepath.Join(disk.Root, "copies")}}
	_, err := before.serveCopy(nil, "site", request{method: methodStoreCopy, content: []byte("content")})
	testutil.RequireNoError(t, err)
	image := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	after := &Fleet{config: Config{CopyDirectory: filepath.Join(image, "copies")}}
	for owner, expected := range map[string]string{"site": "content", "other": ""} {
		response, err := after.serveCopy(nil, owner, request{method: methodLoadCopy})
		if actual := wire.NewReader(response).Text(); err != nil || actual != expected {
			t.Errorf("copy of %s = %q, %v, expected %q", owner, actual, err, expected)
		}
	}
}
