// Package capacity is the one measure of a host's spare CPU. Gossip decides by it who
// relays, admission whether a transaction is prefetched, and catch-up how much a node serves.
//
// The whole host is measured, because the kernel or a tunnel bears much of the cost of a
// packet. Time in niced threads and iowait is spare, and time that a hypervisor steals is not.
// Under a control group's quota, no more is spare than what the process leaves of that.
package capacity

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/base/syncutil"
)

const (
	// SampleInterval is 25 units of the kernel's idle counter.
	SampleInterval = 250 * time.Millisecond
	// AmpleCores is the spare with which a host keeps up even when it loses half of a core. Below
	// it, saving CPU is worth some latency.
	AmpleCores = 0.7
	// sustainedSampleCount is the time constant of Spare.Sustained, in samples.
	sustainedSampleCount = 16
	// quotaInterval is how late a change of the quota is noticed.
	quotaInterval = 2 * time.Second
)

// Spare is the CPU that a host leaves unused, in cores.
type Spare struct {
	// Recent covers the last sample, and Sustained is a moving mean over a few seconds.
	Recent, Sustained float64
}

// AddSample records that idleCores were idle during the last SampleInterval.
func (s *Spare) AddSample(idleCores float64) {
	s.Recent = max(idleCores, 0)
	s.Sustained += (s.Recent - s.Sustained) / sustainedSampleCount
}

// Meter samples the host. Its zero value is ready for use, and it is safe for concurrent use.
type Meter struct {
	spare atomic.Pointer[Spare]
	// Run sets these. They return the cores that the process may use, and the processor time that it has used.
	readQuota    func() float64
	readUsedTime func() time.Duration
}

// GetSpare returns the latest measurement. Without one, as on systems other than Linux,
// every core counts as spare.
func (m *Meter) GetSpare() Spare {
	if spare := m.spare.Load(); spare != nil {
		return *spare
	}
	return Spare{float64(runtime.NumCPU()), float64(runtime.NumCPU())}
}

// Run samples until ctx ends, and then returns nil.
func (m *Meter) Run(ctx context.Context) error {
	m.readQuota, m.readUsedTime = func() float64 { return readQuota("/") }, bootclock.ReadProcessCPUTime
	m.sampleIdleTime(ctx, ReadIdleTime)
	return nil
}

// sampleIdleTime skips a reading of zero. A process that is out of file descriptors gets those for a while.
func (m *Meter) sampleIdleTime(ctx context.Context, readIdleTime func() time.Duration) {
	var previous, previousUsed, used time.Duration
	var previousAt, quotaAt time.Time
	quota := math.Inf(1)
	syncutil.Repeat(ctx, SampleInterval, nil, func() {
		current, now := readIdleTime(), time.Now()
		// A tick that follows a late one would give a sample of only a few counter units.
		if current == 0 || now.Sub(previousAt) <= SampleInterval/2 {
			return
		}
		if m.readQuota != nil {
			if used = m.readUsedTime(); now.Sub(quotaAt) >= quotaInterval {
				quota, quotaAt = m.readQuota(), now
			}
		}
		if previous > 0 {
			spare, seconds := m.GetSpare(), now.Sub(previousAt).Seconds()
			spare.Sustained = min(spare.Sustained, quota)
			spare.AddSample(min((current-previous).Seconds()/seconds, quota-(used-previousUsed).Seconds()/seconds))
			m.spare.Store(&spare)
		}
		previous, previousUsed, previousAt = current, used, now
	})
}
