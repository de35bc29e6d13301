package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/watch"
)

func TestLiveWatchersMissNothing(t *testing.T) {
	t.Parallel()
	m, s := newModel(11), openStore(t, Options{Directory: t.TempDir()})
	m.extendLog(300, false)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var watchers sync.WaitGroup
	for range 50 {
		options := WatchOptions{Range: m.drawRange(), FromIndex: 2 + m.random.Uint64N(20), ToIndex: m.chain.Head.Index}
		var expected []uint64
		for index := options.FromIndex; index <= options.ToIndex; index++ {
			if slices.ContainsFunc(m.ops[index], func(op kv.Op) bool {
				return op.Space == kv.User && op.Overlaps(options.Range)
			}) {
				expected = append(expected, index)
			}
		}
		watcher, err := s.Watch(options)
		requireNoError(t, err)
		watchers.Go(func() {
			var actual []uint64
			for progressIndex := uint64(0); progressIndex < options.ToIndex && err == nil; {
				var events []watch.Event
				events, progressIndex, err = watcher.Next(ctx)
				for _, event := range events {
					actual = append(actual, event.Index)
				}
			}
			if err != nil || !slices.Equal(actual, expected) {
				t.Errorf("watch %q: indexes %v and error %v, expected %v", options.Range, actual, err, expected)
			}
		})
	}
	for i, next := range m.blocks {
		if i%10 == 0 {
			waitUntil(t, "a watcher sleeps", func() bool { return getHubStats(s).SleepingCount > 0 })
		}
		requireNoError(t, s.Apply(next))
	}
	watchers.Wait()
}

func TestApplyWithoutWatchersDoesNotAllocateTheBody(t *testing.T) {
	const blockCount, valueSize = 50, 100 << 10
	s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
	var blocks []*block.Block
	for range blockCount + 1 {
		blocks = append(blocks, chain.SealOps(kv.Op{Key: []byte("a"), Value: make([]byte, valueSize)}))
	}
	requireNoError(t, s.Apply(blocks[0]))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, next := range blocks[1:] {
		requireNoError(t, s.Apply(next))
	}
	runtime.ReadMemStats(&after)
	if size := (after.TotalAlloc - before.TotalAlloc) / blockCount; size > valueSize/4 {
		t.Errorf("Apply allocated %d bytes for a value of %d, expected at most a quarter", size, valueSize)
	}
}

func TestInterruptedWatchersMissNothingAndLeaveNoState(t *testing.T) {
	t.Parallel()
	const keyCount, blockCount = 3, 600
	s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
	lastIndex := chain.Head.Index + blockCount
	getKey := func(index uint64) string { return strconv.FormatUint(index%keyCount, 10) }
	var watchers sync.WaitGroup
	for number := range uint64(200) {
		watchers.Go(func() {
			nextIndex := block.Origin.Index + 1 + number%keyCount
			watcher, err := s.Watch(WatchOptions{Range: kv.KeyRange([]byte(getKey(nextIndex))), FromIndex: nextIndex})
			if err != nil {
				t.Error(err)
				return
			}
			defer watcher.Close()
			for deadline := time.Now().Add(testTimeout); nextIndex <= lastIndex; {
				waitContext, cancel := context.WithTimeout(t.Context(), rand.N(2*time.Millisecond))
				events, progressIndex, err := watcher.NextUntil(t.Context(), waitContext)
				cancel()
				for ; len(events) > 0 && events[0].Index == nextIndex; events = events[1:] {
					nextIndex += keyCount
				}
				if len(events) > 0 || progressIndex >= nextIndex || time.Now().After(deadline) {
					t.Errorf("NextUntil = %v, %d, %v, expected index %d next", events, progressIndex, err, nextIndex)
					return
				}
			}
		})
	}
	for chain.Head.Index < lastIndex {
		requireNoError(t, s.Apply(chain.SealOps(blocktest.Put(getKey(chain.Head.Index+1), ""))))
	}
	watchers.Wait()
	requireEqual(t, "hub", getHubStats(s), watch.HubStats{})
}

func getHubStats(s *Store) watch.HubStats { return s.generation.Load().hub.GetStats() }

func TestLaggingWatcherSkipsUnrelatedBlocks(t *testing.T) {
	t.Parallel()
	for _, matchCount := range []int{watch.MaxMatchCount, watch.MaxMatchCount + 3} {
		s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
		watcher, err := s.Watch(WatchOptions{Range: kv.KeyRange([]byte("watched"))})
		requireNoError(t, err)
		_, _, err = watcher.Next(t.Context())
		requireNoError(t, err)
		var actual, expected []uint64
		for range matchCount {
			requireNoError(t, s.Apply(chain.SealOps(blocktest.Put("watched", ""))))
			expected = append(expected, chain.Head.Index)
			for range 3 {
				requireNoError(t, s.Apply(chain.SealOps(blocktest.Put("unrelated", ""))))
			}
		}
		// One batch reads at most half of these blocks.
		events, progressIndex, err := watcher.Next(t.Context())
		for _, event := range events {
			actual = append(actual, event.Index)
		}
		if err != nil || progressIndex != chain.Head.Index || !slices.Equal(actual, expected) {
			t.Errorf("Next = %v, %d, %v, expected %v, %d", actual, progressIndex, err, expected, chain.Head.Index)
		}
		watcher.Close()
		requireEqual(t, "subscriptions after Close", getHubStats(s).RangeCount, 0)
	}
}

func TestQuietWatcherReportsProgressAndClose(t *testing.T) {
	t.Parallel()
	s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
	watcher, err := s.Watch(WatchOptions{Range: kv.PrefixRange([]byte("quiet/"))})
	requireNoError(t, err)
	for range 2 {
		events, progressIndex, err := watcher.Next(t.Context())
		if len(events) > 0 || progressIndex != chain.Head.Index || err != nil {
			t.Fatalf("Next = %v, %d, %v, expected only progress to %d", events, progressIndex, err, chain.Head.Index)
		}
		requireNoError(t, s.Apply(chain.SealOps(blocktest.Put("busy", ""))))
	}
	go s.Close()
	for err == nil {
		_, _, err = watcher.Next(t.Context())
	}
	if !errors.Is(err, ErrClosed) {
		t.Errorf("Next error = %v, expected ErrClosed", err)
	}
}

func TestWatchReplayOutlastsTheWait(t *testing.T) {
	t.Parallel()
	s, chain := openStore(t, Options{Directory: t.TempDir(), Voter: true, Retention: 100 * 365 * 24 * time.Hour}),
		blocktest.NewChain()
	requireNoError(t, s.Apply(chain.SealOps(blocktest.Put("a", ""))))
	requireNoError(t, s.Apply(chain.SealBody(&block.Body{Checkpoint: true})))
	writePendingCheckpoint(t, s)
	watcher, err := reopenStore(t, s).Watch(WatchOptions{})
	requireNoError(t, err)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	events, _, err := watcher.NextUntil(t.Context(), ended)
	if len(events) != 1 {
		t.Fatalf("NextUntil = %v, %v, expected the event before the checkpoint", events, err)
	}
	var keys []string
	requireNoError(t, events[0].VisitChanges(t.Context(), func(change *watch.Change) bool {
		keys = append(keys, string(change.Item.Key))
		return true
	}))
	requireEqual(t, "changed keys", keys, []string{"a"})
}
