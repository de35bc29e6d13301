//go:build !linux

package fsutil

import "golang.org/x/sys/unix"

func countWritableBlocks(filesystem *unix.Statfs_t) uint64 { return filesystem.Bavail }
