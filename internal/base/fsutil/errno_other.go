//go:build !linux

package fsutil

import "golang.org/x/sys/unix"

var ioErrnos = []error{unix.EIO}
