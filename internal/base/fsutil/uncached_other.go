//go:build !linux

package fsutil

import "os"

// StartWriteback does nothing on this system.
func StartWriteback(*os.File) {}

func readWithoutCaching(*os.File, []byte) int { return 0 }
