// Package realtime measures and takes a core's time from SCHED_FIFO threads, which no
// ordinary process can delay. It needs Linux and CAP_SYS_NICE.
package realtime

import "time"

const (
	// The meter preempts StealCPU, so a planned fault is not recorded as a pause.
	meterPriority, stealPriority = 50, 40

	meterInterval = 5 * time.Millisecond
	// MinPause is the shortest delay that MeasurePauses reports.
	MinPause = 5 * time.Millisecond

	minStealSlice, maxStealSlice = time.Millisecond, 8 * time.Millisecond
)

// Pause is a period in which a real-time thread was due and did not run. The cause is
// the hypervisor or the kernel, so no program on the host could have run either.
type Pause struct{ Start, Duration time.Duration }

// End returns when the thread ran.
func (p Pause) End() time.Duration { return p.Start + p.Duration }
