package fsutil

import (
	"os"

	"golang.org/x/sys/unix"
)

// StartWriteback begins to write the file's dirty pages, without making them durable.
// The file may be nil, or be closed meanwhile. A failure affects speed only.
func StartWriteback(file *os.File) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.SyncFileRange(int(descriptor), 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
	}
}
