// Package capacity is the one measure of a host's spare CPU. Gossip decides by it who
// relays, admission whether a transaction is prefetched, and catch-up how much a node serves.
//
// The whole host is measured, because the kernel or a tunnel bears much of the cost of a
// packet. Time in niced threads and iowait is spare, and time that a hypervisor steals is not.
// A control group's quota is measured separately; see Meter.GetSpareWithinQuota.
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

// measurement is the state of a Meter. withinQuota is a part of coreCount.
type measurement struct {
	host, withinQuota Spare
	coreCount         float64
}

// Meter samples the host. Its zero value is ready for use, and it is safe for concurrent use.
type Meter struct {
	latest atomic.Pointer[measurement]
	// Run sets these. They return the cores that the process may use, and the processor time that it has used.
	readQuota    func() float64
	readUsedTime func() time.Duration
}

// GetSpare returns the latest measurement. Without one, as on systems other than Linux,
// every core counts as spare.
func (m *Meter) GetSpare() Spare { return m.getMeasurement().host }

// GetSpareWithinQuota is GetSpare, bounded by what the process leaves of its control group's quota. It also returns the
// cores that the result is a part of. A quota below one core counts as one slower core, so that a fixed reserve is a
// share of it.
//
// Only a process that needs all of its quota for itself should use this. The reserves that GetSpare is compared with
// guard against waits for a full core, which a quota on an idle host does not cause.
func (m *Meter) GetSpareWithinQuota() (_ Spare, coreCount float64) {
	latest := m.getMeasurement()
	return latest.withinQuota, latest.coreCount
}

func (m *Meter) getMeasurement() measurement {
	if latest := m.latest.Load(); latest != nil {
		return *latest
	}
	coreCount := float64(runtime.NumCPU())
	return measurement{Spare{coreCount, coreCount}, Spare{coreCount, coreCount}, coreCount}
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
			latest, seconds := m.getMeasurement(), now.Sub(previousAt).Seconds()
			idleCores, usedCores := (current-previous).Seconds()/seconds, (used-previousUsed).Seconds()/seconds
			latest.host.AddSample(idleCores)
			spareCores := min(idleCores, (quota-usedCores)/min(quota, 1))
			if coreCount := min(float64(runtime.NumCPU()), max(quota, 1)); coreCount != latest.coreCount {
				latest.coreCount, latest.withinQuota.Sustained = coreCount, max(spareCores, 0)
			}
			latest.withinQuota.AddSample(spareCores)
			m.latest.Store(&latest)
		}
		previous, previousUsed, previousAt = current, used, now
	})
}
