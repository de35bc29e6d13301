package store

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/store/checkpoint"
)

type fakeStream struct {
	waitTime   time.Duration
	abortCount int
}

func (s *fakeStream) GetWaitTime() time.Duration { return s.waitTime }

func (s *fakeStream) Abort() { s.abortCount++ }

func TestOnlyStreamsOfTheOldestExcessStateAreAborted(t *testing.T) {
	t.Parallel()
	current, oldest := new(checkpoint.Base), new(checkpoint.Base)
	var table streamTable
	var streams []*fakeStream
	addStream := func(owner *checkpoint.Base, waitTime time.Duration) (release func()) {
		stream := &fakeStream{waitTime: time.Hour} // The waits of a watch for earlier events do not count.
		release = table.addStream(owner, current, stream)
		stream.waitTime, streams = stream.waitTime+waitTime, append(streams, stream)
		return release
	}
	listAborted := func() (indexes []int) {
		for i, stream := range streams {
			for range stream.abortCount {
				indexes = append(indexes, i)
			}
		}
		return indexes
	}
	addStream(current, slowStreamWaitTime)
	addStream(new(checkpoint.Base), slowStreamWaitTime)()
	releaseAborted := addStream(oldest, slowStreamWaitTime)
	addStream(oldest, slowStreamWaitTime)
	releaseFast := addStream(oldest, slowStreamWaitTime-1)
	for range maxStreamedStateCount {
		addStream(new(checkpoint.Base), 0)
		addStream(new(checkpoint.Base), slowStreamWaitTime)
	}
	requireEqual(t, "aborts within the limit", listAborted(), []int(nil))
	addStream(new(checkpoint.Base), 0)
	addStream(new(checkpoint.Base), 0)
	requireEqual(t, "aborts beyond the limit", listAborted(), []int{2, 3})
	releaseAborted()
	releaseFast()
	requireEqual(t, "state count", len(table.states), 2*maxStreamedStateCount+3)
}
