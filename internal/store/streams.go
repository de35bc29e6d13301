package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/store/checkpoint"
)

const (
	// maxStreamedStateCount bounds the states, besides the current base, that slow streams keep in memory.
	// It covers the replayed views and the base that a checkpoint has just replaced.
	maxStreamedStateCount = maxRetainedViews + 1
	// A stream is slow once it has waited for its client for slowStreamWaitTime in total while keeping a state.
	slowStreamWaitTime = time.Second
)

// Stream is a response that keeps a state in memory. Any goroutine may call its methods, which must not block.
type Stream interface {
	// GetWaitTime returns how long the response has waited for its client in total, including a current wait.
	GetWaitTime() time.Duration
	// Abort ends the response.
	Abort()
}

// streamTable groups the responses in progress by the state that they keep in memory. Each checkpoint and each
// replay creates another state, and a client that reads slowly can keep one for hours.
type streamTable struct {
	mutex sync.Mutex
	// states is in the order of each one's first stream.
	states []*streamedState
}

type streamedState struct {
	// owner stands for the layers above it too.
	owner *checkpoint.Base
	// initialWaitTimes has the result of GetWaitTime when each stream was added.
	initialWaitTimes map[*Stream]time.Duration
}

func (s *streamedState) listSlowStreams() (slow []*Stream) {
	for stream, initialWaitTime := range s.initialWaitTimes {
		if (*stream).GetWaitTime()-initialWaitTime >= slowStreamWaitTime {
			slow = append(slow, stream)
		}
	}
	return slow
}

// addStream aborts stream, at most once and not after release has returned, if it is slow when owner has become
// the oldest of too many states. current takes no additional memory, so it is neither counted nor aborted.
func (t *streamTable) addStream(owner, current *checkpoint.Base, stream Stream) (release func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.states, func(s *streamedState) bool { return s.owner == owner })
	if index < 0 {
		t.abortExcessLocked(current)
		index, t.states = len(t.states), append(t.states, &streamedState{owner, map[*Stream]time.Duration{}})
	}
	state := t.states[index]
	state.initialWaitTimes[&stream] = stream.GetWaitTime()
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.removeStreamLocked(state, &stream)
	}
}

func (t *streamTable) abortExcessLocked(current *checkpoint.Base) {
	if len(t.states) <= maxStreamedStateCount {
		return
	}
	slowStateCount := 0
	for _, state := range slices.Backward(slices.Clone(t.states)) {
		slow := state.listSlowStreams()
		if state.owner == current || len(slow) == 0 {
			continue
		}
		if slowStateCount++; slowStateCount > maxStreamedStateCount {
			for _, stream := range slow {
				t.removeStreamLocked(state, stream)
				(*stream).Abort()
			}
		}
	}
}

func (t *streamTable) removeStreamLocked(state *streamedState, stream *Stream) {
	if delete(state.initialWaitTimes, stream); len(state.initialWaitTimes) == 0 {
		t.states = slices.DeleteFunc(t.states, func(s *streamedState) bool { return s == state })
	}
}

// TrackStream registers a response that keeps view until its client has read it. If slow responses keep too many
// old states, those of the oldest are aborted. stream gets no call after release has returned.
func (s *Store) TrackStream(view *View, stream Stream) (release func()) {
	return s.streams.addStream(view.base, s.Acquire().base, stream)
}

type streamKey struct{}

// WithStream returns a context for a watch.Event whose visitor waits for a client. The state
// from which it reads a large transaction is then registered as by TrackStream.
func WithStream(ctx context.Context, stream Stream) context.Context {
	return context.WithValue(ctx, streamKey{}, stream)
}

// trackEventStream does nothing unless ctx is from WithStream.
func (s *Store) trackEventStream(ctx context.Context, view *View) (release func()) {
	stream, found := ctx.Value(streamKey{}).(Stream)
	if !found {
		return func() {}
	}
	return s.TrackStream(view, stream)
}
