package fsutil

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
)

// This test must precede the first powerloss.NewDisk; see powerloss.InjectErrors.
func TestCreateDirectoryRepeatsAFailedSync(t *testing.T) {
	for _, failedName := range []string{"", "parent"} {
		root := t.TempDir()
		path, syncCount := filepath.Join(root, "parent", "child"), 0
		var firstError, secondError error
		powerloss.InjectErrors(t, func() { firstError, secondError = CreateDirectory(path), CreateDirectory(path) },
			func(call powerloss.Call, _ func() []string) syscall.Errno {
				if call.Name == "sync" && call.Path == filepath.Join(root, failedName) {
					if syncCount++; syncCount == 1 {
						return syscall.EIO
					}
				}
				return 0
			})
		if !errors.Is(firstError, syscall.EIO) || secondError != nil || syncCount != 2 {
			t.Errorf("directory %q: errors %v and %v after %d syncs, expected EIO and nil after 2", failedName,
				firstError, secondError, syncCount)
		}
	}
}
