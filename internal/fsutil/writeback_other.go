//go:build !linux

package fsutil

import "os"

// StartWriteback does nothing on this system.
func StartWriteback(*os.File) {}
