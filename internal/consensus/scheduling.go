package consensus

import "time"

const (
	// maxSchedulingMargin bounds how far late ticks extend the timeouts.
	maxSchedulingMargin = 2 * time.Second
	// resumeDuration is how long a process needs after a delay to receive its queued
	// messages and a response to a new one.
	resumeDuration = 300 * time.Millisecond
)

// schedulingMonitor extends the failure timeouts by a multiple of the delay of this
// process's ticks: a process that is not scheduled cannot tell its own delay from a
// peer's failure. A single delay, such as a paused virtual machine, counts only while
// the process resumes. Delays that recur show a CPU-starved host, and count for longer.
type schedulingMonitor struct {
	margin                time.Duration
	lastTickAt, delayedAt time.Duration
	// longest and recurring are the two largest recent margins. Both decay.
	longest, recurring time.Duration
	health             healthState
}

func (m *schedulingMonitor) recordTick(now time.Duration) {
	const delayMultiple, decayDivisor = 4, 20
	elapsed := now - m.lastTickAt
	m.health.recordTick(now, elapsed)
	sample := min(max(delayMultiple*(elapsed-heartbeatInterval), 0), maxSchedulingMargin)
	previous := max(m.longest-elapsed/decayDivisor, 0)
	m.lastTickAt, m.longest = now, max(previous, sample)
	m.recurring = max(m.recurring-elapsed/decayDivisor, min(previous, sample))
	if sample > 0 {
		m.delayedAt, m.margin = now, max(m.margin, sample)
	} else if now-m.delayedAt >= resumeDuration {
		m.margin = m.recurring
	}
}
