package receiver

import (
	"cmp"
	"math"
	"time"
)

const (
	// rateHorizon is the time over which throughput is measured, and the most that a
	// receiver requests ahead. It exceeds the time of a transfer that a source admits.
	rateHorizon = 5 * time.Second
	// maxWindowSize fills 200 Mbit/s from a dozen distant sources that each have little to spare.
	// A slower link is given linkWindow of its rate.
	maxWindowSize = 32 << 20
	linkWindow    = 2 * time.Second
	// A transfer from a busy source takes nearly rateHorizon, and such sources divide their rate by what is pending.
	// Without wideLinkGain, a receiver that has once been slow would keep its small share of them.
	wideLinkGain = 2
	// windowMemoryDivisor gives the window a part of a small memory limit. A response is held as shards and as its
	// payload, beside the layers of a store that has stopped for lack of memory.
	windowMemoryDivisor = 32
)

// flowMeter measures the transfers from a source or a group of sources. Its clock
// runs only while a transfer is pending, so a pause does not lower the rate.
type flowMeter struct {
	pendingCount int
	// pendingBytes is the expected size of the pending responses.
	pendingBytes float64
	// recentBytes and recentSeconds decay with the time constant rateHorizon.
	recentBytes, recentSeconds float64
	// waitingSince is when a transfer last succeeded, or started with none pending.
	waitingSince, updatedAt time.Duration
}

func (f *flowMeter) advanceClock(now time.Duration) {
	if f.pendingCount == 0 {
		f.waitingSince = now
	} else if elapsed := (now - f.updatedAt).Seconds(); elapsed > 0 {
		decay := math.Exp(-elapsed / rateHorizon.Seconds())
		f.recentBytes, f.recentSeconds = f.recentBytes*decay, f.recentSeconds*decay+elapsed
	}
	f.updatedAt = now
}

func (f *flowMeter) addTransfer(expectedBytes float64) {
	f.pendingCount++
	f.pendingBytes += expectedBytes
}

func (f *flowMeter) removeTransfer(expectedBytes float64) {
	f.pendingCount--
	f.pendingBytes -= expectedBytes
	if f.pendingCount == 0 {
		f.pendingBytes = 0 // Rounding errors must not accumulate.
	}
}

func (f *flowMeter) recordDelivery(now time.Duration, size uint64) {
	f.recentBytes += float64(size)
	f.waitingSince = now
}

// window limits the pending bytes of a group of sources to those that the group
// delivered in the last rateHorizon. So it doubles with each round of transfers
// until a link or a CPU is full, and shrinks to one transfer on a very slow link.
type window struct {
	flow flowMeter
	// stallTimeout is how long the group may deliver nothing before one of its sources
	// is replaced. It doubles each time, so a transfer ends on any link.
	stallTimeout time.Duration
}

// windows decides how much a receiver may request. Sources in the region and those
// outside it have a window each, because a narrow link may separate the regions.
type windows struct {
	near, remote window
	// maxSize bounds the pending bytes of both together.
	maxSize float64
	// isLinkWide multiplies both windows by wideLinkGain.
	isLinkWide bool
}

// newWindows takes the configured rate of this node's link and its memory limit. Each is zero if unknown.
func newWindows(now time.Duration, linkBytesPerSecond, memoryLimit float64) windows {
	newWindow := func(size float64) window {
		flow := flowMeter{recentBytes: size + typicalResponseSize, updatedAt: now}
		return window{flow: flow, stallTimeout: 4 * rateHorizon}
	}
	maxSize := min(cmp.Or(linkBytesPerSecond, math.Inf(1))*linkWindow.Seconds(), maxWindowSize,
		cmp.Or(memoryLimit, math.Inf(1))/windowMemoryDivisor)
	// The remote window starts smaller: until a region's receivers hold something, they may import the same chunks.
	return windows{near: newWindow(maxSize), remote: newWindow(maxSize / 2), maxSize: maxSize}
}

// resetSizes makes both windows start again from one transfer.
func (w *windows) resetSizes() { w.near.flow.recentBytes, w.remote.flow.recentBytes = 0, 0 }

func (w *windows) selectWindow(sourceTier tier) *window {
	if sourceTier == nearTier {
		return &w.near
	}
	return &w.remote
}

func (w *windows) advanceClock(now time.Duration) {
	w.near.flow.advanceClock(now)
	w.remote.flow.advanceClock(now)
}

// hasRoom reports whether one more transfer may start. Remote sources get the part of
// maxSize that near sources leave. Near transfers beyond their window are stalled,
// and do not count. A window must have room for a whole response, or a narrow link would get two sources.
func (w *windows) hasRoom(sourceTier tier) bool {
	flow, limit := &w.near.flow, w.maxSize
	if sourceTier != nearTier {
		flow, limit = &w.remote.flow, limit-min(w.near.flow.pendingBytes, w.near.flow.recentBytes)
	}
	size := flow.recentBytes
	if w.isLinkWide {
		size *= wideLinkGain
	}
	return flow.pendingBytes < min(max(size-typicalResponseSize, 1), limit)
}
