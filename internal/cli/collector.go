package cli

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// voterHeapHeadroom is the garbage that a voter may accumulate whatever its live
	// heap. A busy leader would otherwise collect its small heap ten times a second.
	voterHeapHeadroom = 256 << 20

	defaultGCPercent, maxGCPercent = 100, 800
)

// computeGCPercent uses steps of 100, because each change stops the world.
func computeGCPercent(liveSize, headroom uint64) int {
	return int(min(max(headroom/max(liveSize, 1)*100, defaultGCPercent), maxGCPercent))
}

// maintainHeapHeadroom adjusts the collector after each collection. A fixed, high
// GOGC would also multiply the heap of a large transaction.
func maintainHeapHeadroom(currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64(), voterHeapHeadroom)
	if percent != currentPercent {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), maintainHeapHeadroom, percent)
}
