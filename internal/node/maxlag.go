package node

import (
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// This file measures a node's lag, for /readyz?max_lag. Staleness cannot serve there: only a leader can
// confirm that a state is the newest, so without one it grows at every site at once. Lag instead counts from the
// last time at which the node was connected, and had applied every commit that it had heard of.

const (
	// lagSampleInterval is the resolution of the lag while there is no leader.
	lagSampleInterval = 100 * time.Millisecond
	// connectionTimeout is the freshness promise: a connected node hears of any commit within it.
	connectionTimeout = 3 * time.Second
)

// lagSample is what a node observes at one time.
type lagSample struct {
	time           time.Time
	applied, known block.Position
	isConnected    bool
}

// lagTracker derives the lag from samples. It performs no I/O.
//
// A sample counts only after connectionTimeout of an unbroken connection. A site that returns after an hour has
// applied all that it knows of for a moment, until its peers tell it of the rest, and must not pass meanwhile.
type lagTracker struct {
	mutex          sync.Mutex
	last           lagSample
	connectedSince time.Time
	// target is the oldest sample that counts and whose known position is not applied yet, or zero. Under load
	// the store never has all that is known at one instant, so a later sample must be able to satisfy it.
	target lagSample
	// currentAt is the time of the last sample whose known position has been applied, or zero.
	currentAt time.Time
}

// addSample takes isInherited if the process has handed over while it was connected and current. Its first sample
// then continues that connection, since it cannot have missed much. Otherwise each reload without a leader would
// raise the lag to over connectionTimeout.
func (t *lagTracker) addSample(sample lagSample, isInherited bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasPaused := sample.time.Sub(t.last.time) > connectionTimeout
	if isInherited && sample.isConnected && t.last.time.IsZero() {
		t.connectedSince = sample.time.Add(-connectionTimeout)
	} else if !sample.isConnected || !t.last.isConnected || wasPaused {
		t.connectedSince = sample.time
	}
	t.last = sample
	if sample.known.Compare(t.target.known) < 0 { // Its holders have stopped, so no site can get it.
		t.target.known = sample.known
	}
	t.checkTarget()
	if t.target.time.IsZero() && sample.time.Sub(t.connectedSince) >= connectionTimeout {
		t.target = sample
		t.checkTarget()
	}
}

// checkTarget compares indexes, because a heartbeat block that a dying leader has only announced changes no key.
func (t *lagTracker) checkTarget() {
	applied, known := t.last.applied, t.target.known
	isApplied := applied.History > known.History || applied.History == known.History && applied.Index >= known.Index
	if isApplied && !t.target.time.IsZero() {
		t.currentAt, t.target = t.target.time, lagSample{}
	}
}

func (t *lagTracker) measureLag(now time.Time) (lag time.Duration, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return now.Sub(t.currentAt), t.last.isConnected && !t.currentAt.IsZero()
}

// MeasureLag implements service.Node.
func (s *localState) MeasureLag() (lag time.Duration, isKnown bool) {
	lag, isKnown = s.measureOwnOrInheritedLag()
	staleness, hasBound := s.feed.Staleness()
	switch {
	case hasBound && isKnown:
		return min(lag, staleness), true
	case hasBound && staleness <= connectionTimeout:
		return staleness, true
	default:
		return lag, isKnown
	}
}

func (f *Follower) measureUnconfirmedLag() (time.Duration, bool) { return f.runner.MeasureLag() }

func (n *Node) measureUnconfirmedLag() (time.Duration, bool) {
	return n.lagTracker.measureLag(time.Now())
}
