// Package capacity is the one measure of a host's spare CPU. Gossip decides by it who
// relays, admission how fast deferrable log is staged, and catch-up how much a node serves.
//
// The whole host is measured, because the kernel or a tunnel bears much of the cost of a
// packet. Time in niced threads is spare, and time that a hypervisor steals is not.
package capacity

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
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
	previous, previousAt := ReadIdleTime(), time.Now()
	for ticks := time.Tick(SampleInterval); previous > 0; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		// A tick that follows a late one would give a sample of only a few counter units.
		if elapsed := time.Since(previousAt); elapsed > SampleInterval/2 {
			current, spare := ReadIdleTime(), m.GetSpare()
			spare.AddSample((current - previous).Seconds() / elapsed.Seconds())
			m.spare.Store(&spare)
			previous, previousAt = current, time.Now()
		}
	}
	return nil
}
