package fsutil

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestOnlyRootMayWriteTheReservedBlocksOfExt4(t *testing.T) {
	const freeCount, availableCount = 100_000, 10
	defer func(original func() bool) { isHostRoot = original }(isHostRoot)
	for _, test := range []struct {
		filesystem    unix.Statfs_t
		isRoot        bool
		expectedCount uint64
	}{
		{unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC}, true, freeCount - ext4InternalBlockCount},
		{unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC}, false, availableCount},
		{unix.Statfs_t{Type: unix.TMPFS_MAGIC}, true, availableCount},
	} {
		isHostRoot = func() bool { return test.isRoot }
		test.filesystem.Bfree, test.filesystem.Bavail = freeCount, availableCount
		if count := countWritableBlocks(&test.filesystem); count != test.expectedCount {
			t.Errorf("%+v: %d blocks are writable", test, count)
		}
	}
}

func TestFileSystemWithoutASizeIsNotFull(t *testing.T) {
	freeSize, err := MeasureFreeSpace("/proc")
	testutil.RequireNoError(t, err)
	if freeSize != UnknownFreeSpace {
		t.Errorf("free space = %d, expected UnknownFreeSpace", freeSize)
	}
}
