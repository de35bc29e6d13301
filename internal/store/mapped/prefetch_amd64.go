package mapped

import "unsafe"

// PrefetchLines starts loading size bytes at address into the CPU cache, so that
// independent cache misses overlap. It never faults, whatever the address.
//
//go:noescape
func PrefetchLines(address unsafe.Pointer, size int)
