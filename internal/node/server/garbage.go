package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// maxGarbageSize is how far the heap may exceed its live part. Go's default of
	// 100% would double the memory budget of every large request.
	maxGarbageSize = 128 << 20
	// minGCPercent bounds the collector's CPU time on a heap that is large by itself.
	minGCPercent     = 25
	defaultGCPercent = 100
)

// limitGarbage adjusts the collector after each cycle until ctx ends, unless the
// operator has set GOGC. It affects the whole process.
func limitGarbage(ctx context.Context) {
	if ctx.Err() != nil || os.Getenv("GOGC") != "" {
		return
	}
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(liveHeap)
	debug.SetGCPercent(computeGCPercent(liveHeap[0].Value.Uint64()))
	// The next cycle collects this object. It holds a pointer, so it shares no allocation.
	runtime.AddCleanup(new(*byte), limitGarbage, ctx)
}

func computeGCPercent(liveSize uint64) int {
	return int(min(max(100*maxGarbageSize/(liveSize+1), minGCPercent), defaultGCPercent))
}
