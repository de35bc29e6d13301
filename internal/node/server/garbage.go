package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// maxGarbageSize is how far the heap may exceed its live part. Go's default of
	// 100% would double the memory budget of every large request.
	maxGarbageSize = 128 << 20
	// minGCPercent bounds the collector's CPU time on a heap that is large by itself.
	minGCPercent     = 25
	defaultGCPercent = 100

	// maxAssistedScanSize is the most memory with pointers that a voter lets the runtime pace by itself.
	// Marking that much takes about a tenth of the election timeout.
	maxAssistedScanSize = 32 << 20
	// headroomMultiple covers the largest allocation of a transaction, which joins or grows its lists of operations.
	headroomMultiple = 2
	// allocationPollInterval lets the heap grow by a few MiB between two polls.
	allocationPollInterval = 10 * time.Millisecond
)

// heapSample describes the heap after cycleCount collections.
type heapSample struct {
	cycleCount uint64
	// scanSize is the part of the heap that holds pointers. allocatedSize counts from the start of the process.
	liveSize, scanSize, allocatedSize uint64
}

func sampleHeap() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	return heapSample{
		cycleCount: samples[0].Value.Uint64(), liveSize: samples[1].Value.Uint64(),
		scanSize: samples[2].Value.Uint64(), allocatedSize: samples[3].Value.Uint64(),
	}
}

// limitGarbage adjusts the collector after each cycle until ctx ends, unless the
// operator has set GOGC. It affects the whole process.
//
// Near its heap goal, the runtime makes each goroutine that allocates wait for marking, Raft's loop included. A
// transaction of a million keys allocates lists of 200 MB at once, which passes the goal before marking has begun.
// Marking such lists can take longer than the election timeout, so that wait could depose the leader. While a voter's
// heap has many pointers, its goal therefore gets headroom for such a list. The voter then starts each cycle itself,
// as early as the runtime would have, so that the headroom does not fill with garbage.
// journal/leader-stalls.md has the measurements.
func limitGarbage(ctx context.Context, role peer.Role) {
	if ctx.Err() != nil || os.Getenv("GOGC") != "" {
		return
	}
	heap := sampleHeap()
	percent := computeGCPercent(heap.liveSize)
	if role == peer.Voter && heap.scanSize > maxAssistedScanSize {
		const triggerPercent = 70 // The runtime starts a long cycle at this share of the growth that it allows.
		go collectAfterGrowth(ctx, heap, heap.liveSize*uint64(percent)/100*triggerPercent/100)
		percent += int(100 * headroomMultiple * min(heap.scanSize, heap.liveSize) / (heap.liveSize + 1))
	}
	debug.SetGCPercent(percent)
	// The next cycle collects this object. It holds a pointer, so it shares no allocation.
	runtime.AddCleanup(new(*byte), func(ctx context.Context) { limitGarbage(ctx, role) }, ctx)
}

// collectAfterGrowth runs a cycle once growthSize bytes have been allocated since start, unless another ends first.
func collectAfterGrowth(ctx context.Context, start heapSample, growthSize uint64) {
	for syncutil.Sleep(ctx, allocationPollInterval) {
		if heap := sampleHeap(); heap.cycleCount != start.cycleCount {
			return
		} else if heap.allocatedSize-start.allocatedSize >= growthSize {
			runtime.GC()
			return
		}
	}
}

func computeGCPercent(liveSize uint64) int {
	return int(min(max(100*maxGarbageSize/(liveSize+1), minGCPercent), defaultGCPercent))
}
