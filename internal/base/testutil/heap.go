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

// MeasureAllocation returns the bytes that the process allocates during run. A test that
// calls it must not run in parallel with others.
func MeasureAllocation(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}
