package fsutil

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// UnknownFreeSpace is the free space of a file system that reports no size, as ramfs does. It exceeds any need,
// and leaves room for sums.
const UnknownFreeSpace = math.MaxInt64 / 4

// MeasureFreeSpace returns the bytes that this process may still write to the file system of path.
func MeasureFreeSpace(path string) (int64, error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(path, &filesystem); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: path, Err: err}
	} else if filesystem.Blocks == 0 {
		return UnknownFreeSpace, nil
	}
	return int64(countWritableBlocks(&filesystem) * uint64(filesystem.Bsize)), nil
}
