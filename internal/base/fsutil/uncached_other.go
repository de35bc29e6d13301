//go:build !linux

package fsutil

import "os"

// EvictPrefix does nothing on this system.
func EvictPrefix(*os.File, int64) {}

// StartWriteback does nothing on this system.
func StartWriteback(*os.File) {}

func readWithoutCaching(*os.File, []byte) int { return 0 }
