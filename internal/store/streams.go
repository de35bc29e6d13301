package store

import (
	"context"
	"slices"
	"sync"
)

// maxStreamedStateCount bounds the states, besides the current base, that responses keep in memory while they
// wait for their clients. It covers the retained views and the base that a checkpoint has just replaced.
const maxStreamedStateCount = maxRetainedViews + 1

// streamTable groups the responses in progress by the state that they keep in memory. Each checkpoint and each
// replay creates another state, and a client that reads slowly can keep one for hours.
type streamTable struct {
	mutex sync.Mutex
	// states is in the order of each one's first stream.
	states []*streamedState
}

type streamedState struct {
	// owner is a *base, which stands for the layers above it too, or a *stagedLayer.
	owner  any
	aborts map[*func()]struct{}
}

// addStream calls abort, at most once and not after release has returned, when owner has become the oldest of too
// many states. current takes no additional memory, so it is neither counted nor aborted.
func (t *streamTable) addStream(owner, current any, abort func()) (release func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.states, func(s *streamedState) bool { return s.owner == owner })
	if index < 0 {
		index, t.states = len(t.states), append(t.states, &streamedState{owner, map[*func()]struct{}{}})
	}
	state := t.states[index]
	state.aborts[&abort] = struct{}{}
	t.abortExcessLocked(current)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(state.aborts, &abort)
		if len(state.aborts) == 0 {
			t.removeStateLocked(state)
		}
	}
}

func (t *streamTable) abortExcessLocked(current any) {
	if len(t.states) <= maxStreamedStateCount {
		return
	}
	counted := slices.DeleteFunc(slices.Clone(t.states), func(s *streamedState) bool { return s.owner == current })
	for _, state := range counted[:len(counted)-maxStreamedStateCount] {
		t.removeStateLocked(state)
		for abort := range state.aborts {
			(*abort)()
		}
	}
}

func (t *streamTable) removeStateLocked(removed *streamedState) {
	t.states = slices.DeleteFunc(t.states, func(s *streamedState) bool { return s == removed })
}

// TrackStream registers a response that keeps view until its client has read it. If responses keep too many
// old states, those of the oldest get a call of abort, which must end them and must not block. There is no
// call after release has returned.
func (s *Store) TrackStream(view *View, abort func()) (release func()) {
	return s.streams.addStream(view.base, s.Acquire().base, abort)
}

type streamAbortKey struct{}

// WithStreamAbort returns a context for a watch.Event whose visitor waits for a client. The state
// from which it reads a large transaction is then registered as by TrackStream.
func WithStreamAbort(ctx context.Context, abort func()) context.Context {
	return context.WithValue(ctx, streamAbortKey{}, abort)
}

// trackEventStream does nothing unless ctx is from WithStreamAbort.
func (s *Store) trackEventStream(ctx context.Context, owner any) (release func()) {
	abort, found := ctx.Value(streamAbortKey{}).(func())
	if !found {
		return func() {}
	}
	return s.streams.addStream(owner, s.Acquire().base, abort)
}
