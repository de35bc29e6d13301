package follower

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

// Most of what a frame costs an upstream and its follower is the wake-up, not the blocks in it. On a host that is short
// of CPU, the kernel serves the followers first, since each needs little, and the upstream falls behind all of them. So
// an upstream that the kernel keeps waiting sends several blocks in each frame; see journal/follower-batches.md.
//
// The interval between frames is proportional to that wait, so it adds latency only where a wake-up already takes
// long. It is also proportional to the streams, as is the CPU that it saves.
const (
	// The wake-up delay is the mean of the last delaySampleCount samples, without the outlierCount largest. One pause
	// of the host is therefore no shortage.
	delaySampleInterval            = 100 * time.Millisecond
	delaySampleCount, outlierCount = 16, 2
	// idleWakeUpDelay covers the timer slack, and the resolution of the runtime's poller.
	idleWakeUpDelay = 3 * time.Millisecond
	// maxCountedStreams keeps many streams from turning the noise of an idle host into an interval.
	maxCountedStreams = 12
	// An interval is minFrameInterval, which holds two blocks of a large fleet, times a power of two. The streams
	// then wake together, and can share a frame.
	minFrameInterval, maxFrameInterval = 40 * time.Millisecond, 160 * time.Millisecond
	// The interval ends the shortage that it measures. So it falls by only 1/intervalDecayDivisor with each sample.
	intervalDecayDivisor = 32
)

// intervalEstimator derives the interval between frames from wake-up delays. The zero value is ready.
type intervalEstimator struct {
	delays      [delaySampleCount]time.Duration
	sampleCount int
	unrounded   time.Duration
}

// addSample returns the interval, or 0 if each block is sent at once.
func (e *intervalEstimator) addSample(delay time.Duration, streamCount int) (interval time.Duration) {
	e.delays[e.sampleCount%delaySampleCount] = delay
	e.sampleCount++
	sorted := e.delays
	slices.Sort(sorted[:])
	var sum time.Duration
	for _, counted := range sorted[:delaySampleCount-outlierCount] {
		sum += counted
	}
	excess := sum/(delaySampleCount-outlierCount) - idleWakeUpDelay
	needed := min(excess*time.Duration(min(streamCount, maxCountedStreams)), 2*maxFrameInterval)
	e.unrounded = max(needed, e.unrounded-e.unrounded/intervalDecayDivisor)
	for next := minFrameInterval; next <= min(e.unrounded, maxFrameInterval); next *= 2 {
		interval = next
	}
	return interval
}

// framePacer samples the process's wake-up delay while there are streams. The zero value is ready.
type framePacer struct {
	// interval is the last result of the estimator.
	interval atomic.Int64
	// streamCount changes under mutex, which guards stopSampling.
	streamCount  atomic.Int64
	mutex        sync.Mutex
	stopSampling context.CancelFunc
}

// addStream counts a stream until remove is called.
func (p *framePacer) addStream() (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.streamCount.Add(1) == 1 {
		var ctx context.Context
		ctx, p.stopSampling = context.WithCancel(context.Background())
		go p.sampleDelays(ctx)
	}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.streamCount.Add(-1) == 0 {
			p.stopSampling()
		}
	}
}

func (p *framePacer) sampleDelays(ctx context.Context) {
	var estimator intervalEstimator
	for delay := time.Duration(0); ctx.Err() == nil; {
		p.interval.Store(int64(estimator.addSample(delay, int(p.streamCount.Load()))))
		duration, startTime := syncutil.GetTickDelay(delaySampleInterval), time.Now()
		syncutil.Sleep(ctx, duration)
		delay = time.Since(startTime) - duration
	}
}

// waitForNextFrame is called by a stream that has sent the head. It returns at once unless CPU is short.
func (p *framePacer) waitForNextFrame(ctx context.Context) {
	if interval := time.Duration(p.interval.Load()); interval > 0 {
		syncutil.Sleep(ctx, syncutil.GetTickDelay(interval))
	}
}
