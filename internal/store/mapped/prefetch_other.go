//go:build !amd64

package mapped

import "unsafe"

// PrefetchLines does nothing on this architecture.
func PrefetchLines(unsafe.Pointer, int) {}
