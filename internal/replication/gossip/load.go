package gossip

import (
	"slices"
	"time"
)

const (
	// tickLatenessWindow is the number of ticks over which lateness is averaged.
	// maxTickLateness bounds a sample, so that a single pause counts little.
	tickLatenessWindow = 64
	maxTickLateness    = 100 * time.Millisecond
	// idleWindow is the number of samples over which the idle share is averaged.
	idleWindow = 4

	// A replica is busy if its starvation exceeds twice that of its median relay by
	// busyStarvation, or if it has less than busyIdlePercent of that relay's idle share. It
	// stays busy below resumeIdlePercent, since relaying would take the difference.
	busyStarvation                     = 3 * time.Millisecond
	busyIdlePercent, resumeIdlePercent = 78, 95
	// A replica is overloaded, or lagging, once a block or a reply has waited this long in its
	// own queues.
	overloadedBacklog = 200 * time.Millisecond
	laggingBacklog    = 600 * time.Millisecond
	// levelHoldTime keeps a replica from resuming as a relay just because its load fell when
	// its children left.
	levelHoldTime = 30 * time.Second
)

// loadLevel orders the candidates for a stripe: one of the lowest level relays it.
type loadLevel uint8

const (
	levelNormal loadLevel = iota
	levelBusy
	levelOverloaded
	levelLagging
	maxLoadLevel = levelLagging
)

// load describes the spare CPU of a node.
type load struct {
	// starvation is how late the node's timers run.
	starvation time.Duration
	// idlePercent is the share of one core that its machine leaves unused, at most 100.
	idlePercent uint8
}

// loadEstimator decides whether this replica should leave relaying to others. The test is
// relative: when the whole group is short of CPU, a change of relays gains nothing.
type loadEstimator struct {
	tickLateness time.Duration
	idleCores    float64
	// heldUntil has, for each level, when it ends.
	heldUntil [maxLoadLevel + 1]time.Duration
}

func (l *loadEstimator) addTickLateness(sample time.Duration) {
	l.tickLateness += (min(sample, maxTickLateness) - l.tickLateness) / tickLatenessWindow
}

func (l *loadEstimator) addIdleCores(sample float64) {
	l.idleCores += (min(max(sample, 0), 1) - l.idleCores) / idleWindow
}

func (l *loadEstimator) getLoad() load {
	return load{l.tickLateness, uint8(100 * l.idleCores)}
}

// updateLevel takes this replica's relays, and the longest wait in its own queues.
func (l *loadEstimator) updateLevel(now time.Duration, relays []*neighbor, backlog time.Duration) loadLevel {
	if len(relays) > 0 {
		starvations, idlePercents := make([]time.Duration, len(relays)), make([]uint8, len(relays))
		for i, n := range relays {
			starvations[i], idlePercents[i] = n.summary.load.starvation, n.summary.load.idlePercent
		}
		slices.Sort(starvations)
		slices.Sort(idlePercents)
		own, middle := l.getLoad(), len(relays)/2
		minIdlePercent := busyIdlePercent
		if now < l.heldUntil[levelBusy] {
			minIdlePercent = resumeIdlePercent
		}
		if own.starvation > 2*starvations[middle]+busyStarvation ||
			100*int(own.idlePercent) < minIdlePercent*int(idlePercents[middle]) {
			l.heldUntil[levelBusy] = now + levelHoldTime
		}
	}
	if backlog > overloadedBacklog {
		l.heldUntil[levelOverloaded] = now + levelHoldTime
	}
	if backlog > laggingBacklog {
		l.heldUntil[levelLagging] = now + levelHoldTime
	}
	level := maxLoadLevel
	for level > levelNormal && now >= l.heldUntil[level] {
		level--
	}
	return level
}

// areMostLagging reports whether at least half of relays lag.
func areMostLagging(relays []*neighbor) bool {
	laggingCount := 0
	for _, n := range relays {
		if n.summary.loadLevel == levelLagging {
			laggingCount++
		}
	}
	return 2*laggingCount >= len(relays)
}
