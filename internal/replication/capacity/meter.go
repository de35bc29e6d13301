// Package capacity is the one measure of a host's spare CPU. Gossip decides by it who
// relays, admission whether a transaction is prefetched, and catch-up how much a node serves.
//
// The whole host is measured, because the kernel or a tunnel bears much of the cost of a
// packet. Time in niced threads and iowait is spare, and time that a hypervisor steals is not.
package capacity

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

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
type Meter struct{ spare atomic.Pointer[Spare] }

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
	m.sampleIdleTime(ctx, ReadIdleTime)
	return nil
}

// sampleIdleTime skips a reading of zero. A process that is out of file descriptors gets those for a while.
func (m *Meter) sampleIdleTime(ctx context.Context, readIdleTime func() time.Duration) {
	var previous time.Duration
	var previousAt time.Time
	syncutil.Repeat(ctx, SampleInterval, nil, func() {
		current, now := readIdleTime(), time.Now()
		// A tick that follows a late one would give a sample of only a few counter units.
		if current == 0 || now.Sub(previousAt) <= SampleInterval/2 {
			return
		}
		if previous > 0 {
			spare := m.GetSpare()
			spare.AddSample((current - previous).Seconds() / now.Sub(previousAt).Seconds())
			m.spare.Store(&spare)
		}
		previous, previousAt = current, now
	})
}
