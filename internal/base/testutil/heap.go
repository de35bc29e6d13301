package testutil

import "runtime"

// MeasureHeapSize returns the bytes of reachable objects in the process. A test that
// calls it must not run in parallel with others.
func MeasureHeapSize() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
