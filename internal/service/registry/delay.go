package registry

import (
	"maps"
	"time"
)

// maxDelayedBurst exceeds the time in which a node that resumes reads the polls that have waited for it.
const maxDelayedBurst = 2 * time.Second

// processStarts dates the reports that have waited, as in the socket of a paused node.
//
// A report has only ages, so a node dates it by its arrival. The last poll of a process that has crashed meanwhile
// would then prove that it ran beside its successor, and waits would cover both. But the same delay also moves the
// start of the process, which the node knows from earlier reports. A start that stays later is no delay: the
// follower's clock has stood still, as in a suspended machine.
type processStarts map[instanceKey]processStart

type instanceKey struct {
	serverKey
	instance uint64
}

type processStart struct {
	startedAt, recordedAt time.Time
	// lateSince is when the reports began to have a later start, or zero.
	lateSince time.Time
}

func (s *processStarts) correctDelay(report *Follower, now time.Time) {
	if len(*s) >= 2*MaxFollowerCount {
		maps.DeleteFunc(*s, func(_ instanceKey, start processStart) bool {
			return now.Sub(start.recordedAt) > DefaultTimeout
		})
	}
	if *s == nil || len(*s) >= 2*MaxFollowerCount {
		*s = processStarts{}
	}
	key := instanceKey{serverKey{report.Site, report.Name}, report.Instance}
	known, isKnown := (*s)[key]
	if known.lateSince.IsZero() {
		known.lateSince = now
	}
	delay := report.StartedAt.Sub(known.startedAt)
	if isKnown && delay > successionMargin && now.Sub(known.lateSince) < maxDelayedBurst {
		report.StartedAt, report.HeardAt = known.startedAt, report.HeardAt.Add(-delay)
	} else {
		known = processStart{startedAt: report.StartedAt}
	}
	known.recordedAt = now
	(*s)[key] = known
}
