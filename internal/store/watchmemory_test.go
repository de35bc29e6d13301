package store

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

// An event refers to the memory of its whole block, which no other watcher may share.
func TestReplayingWatcherHoldsOneBlockAtATime(t *testing.T) {
	t.Parallel()
	s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
	fromIndex := chain.Head.Index + 1
	for range 20 {
		requireNoError(t, s.Apply(chain.SealOps(
			blocktest.Put("unrelated", strings.Repeat("x", 70_000)), blocktest.Put("watched", ""))))
	}
	watcher, err := s.Watch(WatchOptions{Range: kv.KeyRange([]byte("watched")), FromIndex: fromIndex})
	requireNoError(t, err)
	defer watcher.Close()
	for expected := fromIndex; expected <= chain.Head.Index; expected++ {
		events, _, err := watcher.Next(t.Context())
		if err != nil || len(events) != 1 || events[0].Index != expected {
			t.Fatalf("Next returned %d events and error %v, expected only index %d", len(events), err, expected)
		}
	}
}

func TestRepeatedBlockDoesNotWaitForReplayingWatchers(t *testing.T) {
	t.Parallel()
	s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
	repeated := chain.SealOps(blocktest.Put("key", "first"))
	requireNoError(t, s.Apply(repeated))
	requireNoError(t, s.Apply(chain.SealOps(blocktest.Put("key", "second"))))
	slots := s.generation.Load().replaySlots
	for range cap(slots) {
		slots <- struct{}{}
	}
	requireNoError(t, s.Apply(repeated)) // It blocks if it needs a slot.
}
