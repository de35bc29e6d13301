package fsutil_test

import (
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestWrittenJSONSurvivesPowerLoss(t *testing.T) {
	const name, expected = "value.json", 7
	disk := powerloss.NewDisk(t)
	testutil.RequireNoError(t, fsutil.WriteJSON(filepath.Join(disk.Root, name), expected, 0o600))
	var actual int
	err := fsutil.ReadJSON(filepath.Join(disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced), name), &actual)
	if err != nil || actual != expected {
		t.Errorf("value after a power loss = %d, %v, expected %d", actual, err, expected)
	}
}
