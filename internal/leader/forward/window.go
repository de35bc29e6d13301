package forward

import (
	"sync"
	"time"
)

const (
	// minWindowSize exceeds the concurrency of most clients, which a window therefore never refuses.
	minWindowSize = 16
	// windowLifetime is how long a window outlasts the last timeout or refusal.
	windowLifetime = 2 * time.Second
	// A commit is late if queueing took over 1/lateDivisor of the slack in its timeout.
	lateDivisor = 3
	// lateGrowth is what a late commit adds to a window. Any other adds 1, which doubles the
	// window in each round trip. journal/promise-check.md compares other values.
	lateGrowth = 0.25
)

// windowSet limits the number of writes that a sender has in flight, from the moment that one of them
// times out. The throttle's limit in bytes does not suffice, because small writes take the leader's CPU
// rather than its link. It is safe for concurrent use.
type windowSet struct {
	mutex sync.Mutex
	// bySender has an entry while its sender has a write in flight.
	bySender map[throttleKey]window
}

type window struct {
	inFlightCount int
	// size limits inFlightCount until expiresAt.
	size      float64
	expiresAt time.Time
}

// startWrite reports whether sender may forward a write. If so, the caller must call finishWrite.
func (s *windowSet) startWrite(sender throttleKey, now time.Time) (isAllowed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := s.bySender[sender]
	isAllowed = !now.Before(w.expiresAt) || float64(w.inFlightCount) < w.size
	if isAllowed {
		w.inFlightCount++
	} else {
		w.expiresAt = now.Add(windowLifetime)
	}
	s.bySender[sender] = w
	return isAllowed
}

// finishWrite adapts the window of sender to a write that could have committed at earliestTime without
// a queue. The zero deadline is none.
func (s *windowSet) finishWrite(sender throttleKey, earliestTime, deadline time.Time, hasCommitted bool) {
	now, hasDeadline := time.Now(), !deadline.IsZero()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := s.bySender[sender]
	w.inFlightCount--
	switch {
	case w.inFlightCount == 0:
		delete(s.bySender, sender)
		return
	case hasCommitted && hasDeadline && now.Sub(earliestTime) > deadline.Sub(earliestTime)/lateDivisor:
		w.size += lateGrowth
	case hasCommitted:
		w.size++
	case hasDeadline && !now.Before(deadline):
		size := float64(w.inFlightCount)
		if now.Before(w.expiresAt) {
			size = min(size, w.size-1)
		}
		w.size, w.expiresAt = max(size, minWindowSize), now.Add(windowLifetime)
	}
	s.bySender[sender] = w
}
