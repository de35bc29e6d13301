package http

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
)

// A refused write still costs the node over 100 µs of CPU, which admission cannot limit. Once a token offers more
// than the cores carry, every goroutine waits for one at each step, Raft's too, and all tokens' commits take ten
// times as long. The only brake on an HTTP client is that it runs out of connections. So a busy node spaces out a
// token's refusals. It delays no write that it admits, and no refusal while it has CPU to spare.
const (
	// refusalInterval, divided by the number of cores, leaves a token's refusals about a seventh of the CPU.
	refusalInterval = time.Millisecond
	// maxRefusalDelay counts from the start of the write. Half of its timeout is the limit if that is less.
	maxRefusalDelay = 2 * time.Second
	// The node is busy if it has used busyShare of its cores in the last cpuSampleInterval.
	busyShare, cpuSampleInterval = 0.6, 100 * time.Millisecond
)

// refusalPacer decides when to answer overloaded writes. It is safe for concurrent use.
type refusalPacer struct {
	// readCPUTime and coreCount replace those of the process in tests.
	readCPUTime func() time.Duration
	coreCount   int

	mutex     sync.Mutex
	sampledAt time.Time
	cpuTime   time.Duration
	isBusy    bool
	// lastTimes holds, by the name of a token, when its last paced refusal is due.
	lastTimes map[string]time.Time
}

func newRefusalPacer() *refusalPacer {
	return &refusalPacer{
		readCPUTime: bootclock.ReadProcessCPUTime, coreCount: runtime.GOMAXPROCS(0),
		lastTimes: map[string]time.Time{},
	}
}

// computeDelay returns how long a refusal of the token with tokenName waits, which is at most maxDelay.
func (p *refusalPacer) computeDelay(now time.Time, tokenName string, maxDelay time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(p.sampledAt); elapsed >= cpuSampleInterval {
		cpuTime := p.readCPUTime()
		p.isBusy = (cpuTime - p.cpuTime).Seconds() > busyShare*float64(p.coreCount)*elapsed.Seconds()
		p.sampledAt, p.cpuTime = now, cpuTime
	}
	delay := p.lastTimes[tokenName].Add(refusalInterval / time.Duration(p.coreCount)).Sub(now)
	switch {
	case maxDelay <= 0:
		return 0
	case delay > maxDelay:
		// With equal delays, the requests would return as close together as they came.
		return maxDelay - rand.N(maxDelay)/2
	case delay > 0 || p.isBusy:
		// The pacing itself frees the CPU, so it continues until none of the token's refusals waits.
		delay = max(delay, 0)
		p.lastTimes[tokenName] = now.Add(delay)
		return delay
	}
	delete(p.lastTimes, tokenName)
	return 0
}
