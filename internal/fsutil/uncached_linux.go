package fsutil

import (
	"os"

	"golang.org/x/sys/unix"
)

// evictPages first writes the file back, because only clean pages can be evicted.
// A failure affects speed only.
func evictPages(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
