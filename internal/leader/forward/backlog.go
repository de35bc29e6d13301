package forward

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// maxOverdueSize keeps a few expensive requests from counting as congestion.
	maxOverdueSize = 32 << 10
	// A larger request is not tracked, because the leader may stage it for long.
	maxTrackedSize = 64 << 10
	// Queueing may take 1/queueingDivisor of the slack in a timeout. The delay is
	// known only for earlier writes, and under congestion it grows several times.
	queueingDivisor = 5
)

// backlog detects that writes queue on their way through the leader. It is safe
// for concurrent use.
type backlog struct {
	mutex  sync.Mutex
	leader netip.AddrPort
	// calls holds, oldest first, the calls to leader that started after every call
	// that has ended. One that was overtaken is slow for a reason of its own.
	calls []trackedCall
	// minCommitDuration is that of the fastest write to leader, or 0 before the first.
	minCommitDuration time.Duration
}

type trackedCall struct {
	leader    netip.AddrPort
	startTime time.Time
	size      int
}

// startCall tracks call, and reports whether the calls before it are so late that
// it risks missing deadline. The zero deadline is none.
func (b *backlog) startCall(call trackedCall, deadline time.Time) (isCongested bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.leader != call.leader {
		b.leader, b.calls, b.minCommitDuration = call.leader, nil, 0
	}
	if !deadline.IsZero() {
		slack := deadline.Sub(call.startTime) - b.minCommitDuration
		isCongested = b.hasOverdueCalls(call.startTime.Add(-b.minCommitDuration - slack/queueingDivisor))
	}
	if call.size <= maxTrackedSize {
		b.calls = append(b.calls, call)
	}
	return isCongested
}

func (b *backlog) hasOverdueCalls(startedBefore time.Time) bool {
	size := 0
	for i := 0; i < len(b.calls) && size <= maxOverdueSize && b.calls[i].startTime.Before(startedBefore); i++ {
		size += b.calls[i].size
	}
	return size > maxOverdueSize
}

// finishCall ends call, and returns the duration of the fastest write to its leader, or 0.
func (b *backlog) finishCall(call trackedCall, hasCommitted bool) (minCommitDuration time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.leader != call.leader {
		return 0
	}
	for len(b.calls) > 0 && !b.calls[0].startTime.After(call.startTime) {
		b.calls = b.calls[1:]
	}
	if duration := time.Since(call.startTime); hasCommitted &&
		(b.minCommitDuration == 0 || duration < b.minCommitDuration) {
		b.minCommitDuration = duration
	}
	return b.minCommitDuration
}
