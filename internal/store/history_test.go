package store

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

func TestReadersOfManyRangesShareOneReplay(t *testing.T) {
	t.Parallel()
	s, m := openStore(t, Options{Directory: filepath.Join(t.TempDir(), "store"), Voter: true}), newModel(1)
	addCertifiedCheckpoint(t, s, m, 10)
	s.history.expireViews(time.Now().Add(time.Hour))
	readRanges := func() {
		for i := range 3 * maxRetainedViews {
			keys := kv.PrefixRange([]byte{'a' + byte(i)})
			view, err := s.AcquireAt(t.Context(), 2, keys)
			requireNoError(t, err)
			checkView(t, view, m, keys)
		}
	}
	readRanges()
	retained := s.history.views[len(s.history.views)-1].View
	readRanges()
	requireEqual(t, "no further replay", s.history.views[len(s.history.views)-1].View == retained, true)
}

func TestRecentStatesNeedNoReplayDespiteFrequentCheckpointsAndOtherReplays(t *testing.T) {
	t.Parallel()
	s, m := openStore(t, Options{Directory: t.TempDir(), Voter: true, Retention: time.Hour}), newModel(1)
	addCertifiedCheckpoint(t, s, m, 10)
	s.history.expireViews(time.Now().Add(time.Hour))
	firstRecentIndex := s.Head().Index
	for range 3 * maxRetainedViews {
		addCertifiedCheckpoint(t, s, m, 2)
	}
	for i := range 2 * maxRetainedViews {
		_, err := s.AcquireAt(t.Context(), 2, kv.PrefixRange([]byte{'a' + byte(i)}))
		requireNoError(t, err)
	}
	s.history.replaySlot <- struct{}{} // A replay would wait for it.
	for index := firstRecentIndex; index <= s.Head().Index; index++ {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		view, err := s.AcquireAt(ctx, index, kv.Range{})
		requireNoError(t, err)
		checkView(t, view, m, kv.Range{})
	}
}
