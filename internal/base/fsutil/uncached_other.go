//go:build !linux

package fsutil

import "os"

func evictPages(*os.File) {}

func readWithoutCaching(*os.File, []byte) int { return 0 }
