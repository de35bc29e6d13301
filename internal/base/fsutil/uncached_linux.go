package fsutil

import (
	"os"

	"golang.org/x/sys/unix"
)

// EvictPrefix removes the clean pages of the file's first size bytes from the page cache.
// A failure affects speed only.
func EvictPrefix(file *os.File, size int64) {
	if size > 0 { // 0 would mean the whole file.
		_ = unix.Fadvise(int(file.Fd()), 0, size, unix.FADV_DONTNEED)
	}
}

// StartWriteback starts writing the file's dirty pages, so that a later sync has little to
// wait for and dirty pages do not pile up. It makes nothing durable, and a failure affects speed only.
func StartWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}

// readWithoutCaching fills a prefix of data, and leaves the page cache as it was. It
// returns 0 before Linux 6.14, or if the file system lacks support.
func readWithoutCaching(file *os.File, data []byte) int {
	const dontCacheFlag = 0x80 // RWF_DONTCACHE
	count, _ := unix.Preadv2(int(file.Fd()), [][]byte{data}, 0, dontCacheFlag)
	return max(count, 0)
}
