package server

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// These are percentages of the memory limit. The rest above collectionPercent is for what clients add
// until a cycle has ended, for the kernel's socket buffers, and for the pages of the program and its files.
const (
	// pressurePercent is the most that the process keeps in use, without its garbage.
	pressurePercent = 65
	// collectionPercent is where the collector runs without a pause, and slows the goroutines that allocate.
	collectionPercent = 72
	// emergencyPercent sets the pressure without waiting for a cycle to show what is in use.
	emergencyPercent = 78
)

const (
	// maxGrowthRate, in bytes per second, turns the unused memory into the time until the next measurement.
	// An idle node thus wakes up rarely.
	maxGrowthRate                                = 4 << 30
	minMemoryPollInterval, maxMemoryPollInterval = 5 * time.Millisecond, time.Second
	// maxConnectionMemory is about the most that one connection holds without a reservation.
	maxConnectionMemory = 1 << 20
	// Each round closes 1/sheddingDivisor of the connections above the floor.
	sheddingDivisor = 3
	// sheddingDelay lets the goroutines of those connections end before the next measurement.
	sheddingDelay = 20 * time.Millisecond
	// pressureAcceptInterval paces new connections under pressure, so that an operator still gets through.
	pressureAcceptInterval = 10 * time.Millisecond
)

// memorySample describes the anonymous memory of the process, in bytes.
type memorySample struct {
	// residentSize includes garbage and free pages. usedSize does not, as of the last collection.
	residentSize, usedSize int64
	// mappedSize is the part of both that the store has mapped outside the Go runtime.
	mappedSize int64
}

func sampleMemory() memorySample {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	getSize := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	runtimeSize, freeSize, garbageSize := getSize(0)-getSize(1), getSize(2), getSize(3)-getSize(4)
	residentSize := max(readAnonymousSize(), runtimeSize)
	return memorySample{
		residentSize: residentSize, usedSize: residentSize - freeSize - garbageSize,
		mappedSize: residentSize - runtimeSize,
	}
}

// memoryGovernor keeps the process within its memory limit, whatever its clients hold. It measures instead of
// counting, because most of what a connection holds belongs to net/http, grpc-go and goroutine stacks, and a
// client chooses how much: 60 KB of short header fields become 1.2 MB. journal/memory-limit.md has the figures.
type memoryGovernor struct {
	limit *budget.Limit
	// releaseCaches frees the memory that the node itself can do without.
	releaseCaches func()
	// addresses are those of the client listeners.
	addresses []net.Addr
	logger    *slog.Logger
	warnings  rate.Sometimes
	// ownSize is the resident size at ownSizeAt, after the last round that found no client to disconnect.
	ownSize   int64
	ownSizeAt time.Time
}

// governStartMemory applies the configured limit until stop returns. The replay at a start drops and rebuilds layers,
// whose mappings only a collection frees, and their size is no reason for the runtime to start one.
func governStartMemory(ctx context.Context, configuredLimit int64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		limit := budget.New(cmp.Or(configuredLimit, mapped.ReadMemoryLimit())).Limit
		releaseSpares := func() { mapped.ReleaseSpares(time.Now().Add(time.Hour)) }
		governMemory(ctx, limit, releaseSpares, nil, slog.New(slog.DiscardHandler)) // It has no client to warn about.
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// governMemory runs until ctx ends. It affects the whole process.
func governMemory(
	ctx context.Context, limit *budget.Limit, releaseCaches func(), listeners []*listener, logger *slog.Logger,
) {
	if limit == nil {
		return
	}
	g := &memoryGovernor{
		limit: limit, releaseCaches: releaseCaches, logger: logger,
		warnings: rate.Sometimes{Interval: refusalWarningInterval},
	}
	for _, opened := range listeners {
		g.addresses = append(g.addresses, opened.Addr())
	}
	hasOwnLimit := os.Getenv("GOMEMLIMIT") != ""
	for pause := time.Duration(0); syncutil.Sleep(ctx, pause); {
		pressureSize, collectionSize := limit.Size()/100*pressurePercent, limit.Size()/100*collectionPercent
		sample := sampleMemory()
		if !hasOwnLimit {
			debug.SetMemoryLimit(max(collectionSize-sample.mappedSize, collectionSize/2))
		}
		if sample.usedSize > pressureSize || sample.residentSize > limit.Size()/100*emergencyPercent {
			if pause = minMemoryPollInterval; g.isRoundDue(time.Now(), sample.residentSize) {
				pause = g.relievePressure(pressureSize)
			}
			continue
		}
		if limit.HasPressure() {
			limit.SetPressure(false)
		}
		pause = time.Duration(float64(pressureSize-sample.residentSize) / maxGrowthRate * float64(time.Second))
		if pause >= maxMemoryPollInterval {
			pause = syncutil.GetTickDelay(maxMemoryPollInterval)
		}
		pause = max(pause, minMemoryPollInterval)
	}
}

// relievePressure runs one round, and returns the pause before the next. It collects first, because the last
// cycle has counted what was freed since, and what was allocated while it ran.
func (g *memoryGovernor) relievePressure(pressureSize int64) (pause time.Duration) {
	g.limit.SetPressure(true)
	g.releaseCaches()
	debug.FreeOSMemory()
	g.releaseCaches() // The collection has turned the mappings of past states into spare memory.
	sample := sampleMemory()
	usedSize := sample.usedSize
	if usedSize <= pressureSize {
		return 0
	}
	closedCount := g.shedConnections()
	g.warnings.Do(func() {
		g.logger.Warn("memory is short, so clients are refused and disconnected; raise memory-limit-mib or the "+
			"host's memory, or find the client", "used_mib", usedSize>>20, "limit_mib", g.limit.Size()>>20)
	})
	if closedCount == 0 {
		g.ownSize, g.ownSizeAt = sample.residentSize, time.Now()
	}
	return sheddingDelay
}

// isRoundDue spaces the rounds while the memory is the node's own, unless that grows. A collection may then free
// a state that the store has replaced, and the store can fill a third of a small limit within a second.
func (g *memoryGovernor) isRoundDue(now time.Time, residentSize int64) bool {
	const growthDivisor = 32
	return now.Sub(g.ownSizeAt) >= maxMemoryPollInterval || residentSize > g.ownSize+g.limit.Size()/growthDivisor
}

// clientSocket is an accepted connection, as the kernel describes it.
type clientSocket struct {
	descriptor int
	// isStalled is set if the client has stopped reading.
	isStalled bool
	// sentCount counts the segments with data that the node has sent.
	sentCount uint32
}

// shedConnections closes first the connections whose clients do not read, and then those that have been served
// least. Those of a proxy that has worked for hours are thus the last, and stay within the floor.
func (g *memoryGovernor) shedConnections() (closedCount int) {
	sockets := listClientSockets(g.addresses)
	excessCount := max(len(sockets)-g.limit.GetFloorCount(maxConnectionMemory), 0)
	slices.SortFunc(sockets, func(a, b clientSocket) int {
		switch {
		case a.isStalled == b.isStalled:
			return cmp.Compare(a.sentCount, b.sentCount)
		case a.isStalled:
			return -1
		default:
			return 1
		}
	})
	closedCount = (excessCount + sheddingDivisor - 1) / sheddingDivisor
	for _, socket := range sockets[:closedCount] {
		shutDownClientSocket(socket.descriptor, g.addresses)
	}
	return closedCount
}
