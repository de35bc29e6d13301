package service

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/store"
)

// logClock continues the time of the last block by the monotonic clock, while no later one arrives.
type logClock struct {
	observation atomic.Pointer[logTimeObservation]
}

// logTimeObservation states that the block of unixTime was applied by observedAt.
type logTimeObservation struct {
	unixTime   int64
	observedAt time.Time
}

// estimateTime returns a time that the cluster has reached at now.
func (c *logClock) estimateTime(view *store.View, now time.Time) int64 {
	if last := c.observation.Load(); last != nil && last.unixTime == view.Time() {
		return last.unixTime + int64(now.Sub(last.observedAt))
	}
	return view.Time()
}

// readExpiryTime returns the time by which this node ends tokens: the local clock or the time in the log, whichever
// is later. So a token also expires at a node that is cut off, or whose clock is slow, or both.
func (c *logClock) readExpiryTime(view *store.View) time.Time {
	now := time.Now()
	return time.Unix(0, max(now.UnixNano(), c.estimateTime(view, now)))
}

// ObserveLogTime notes when the last block was applied. At a cut-off node with a slow clock, a token
// outlives its expiry by up to the interval between two calls. It never fails.
func (s *Service) ObserveLogTime(context.Context) error {
	view := s.store.Acquire()
	defer view.Release()
	if last := s.logClock.observation.Load(); last == nil || last.unixTime != view.Time() {
		s.logClock.observation.Store(&logTimeObservation{view.Time(), time.Now()})
	}
	return nil
}
