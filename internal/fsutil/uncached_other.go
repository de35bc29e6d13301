//go:build !linux

package fsutil

import "os"

func evictPages(*os.File) {}
