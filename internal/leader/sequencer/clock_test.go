package sequencer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

// startLeader returns the store of a Runner that leads after blocks. The voters' clocks are ahead by wallOffset.
func startLeader(t *testing.T, wallOffset *atomic.Int64, blocks ...*block.Block) *store.Store {
	state, err := store.Open(store.Options{Directory: t.TempDir(), Voter: true})
	testutil.RequireNoError(t, err)
	for _, applied := range blocks {
		testutil.RequireNoError(t, state.Apply(applied))
	}
	runner := NewRunner(Config{
		Settings: Settings{Signer: blocktest.Key{}, CheckpointInterval: time.Hour},
		Store:    state, Logger: slog.New(slog.DiscardHandler),
		Propose:     func(_ uint64, proposal *block.Block) error { return state.Apply(proposal) },
		GetVoterSet: func() system.VoterSet { return system.VoterSet{} },
		FetchClockBounds: func(ctx context.Context) (logtime.Bounds, bool) {
			bounds, isKnown := logtime.FetchBounds(ctx, nil)
			offset := wallOffset.Load()
			bounds.Lower, bounds.Upper = bounds.Lower+offset, bounds.Upper+offset
			return bounds, isKnown
		},
	})
	var running sync.WaitGroup
	running.Go(func() { _ = runner.Run(t.Context()) })
	t.Cleanup(func() { running.Wait(); state.Close() })
	runner.SetLeadership(2, true)
	testutil.WaitUntil(t, "the leader seals a block", func() bool {
		return state.Head().Sequence > uint64(len(blocks))
	})
	return state
}

func readLogTime(state *store.Store) kv.Instant {
	view := state.Acquire()
	defer view.Release()
	return view.GetTime()
}

func TestClockFollowsAForwardStepOfAllWallClocks(t *testing.T) {
	t.Parallel()
	var wallOffset atomic.Int64
	startTime, state := time.Now(), startLeader(t, &wallOffset)
	first := readLogTime(state)
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		wallOffset.Store(int64(offset))
		testutil.WaitUntil(t, "wall time follows the clocks", func() bool {
			return (time.Until(readLogTime(state).GetWallTime()) - offset).Abs() < time.Minute
		})
		elapsed, realTime := time.Duration(readLogTime(state).Elapsed-first.Elapsed), time.Since(startTime)
		if elapsed <= 0 || elapsed > realTime {
			t.Errorf("elapsed time has advanced by %v in %v, across a step to %v", elapsed, realTime, offset)
		}
	}
}

// The voter has applied an old block of a leader, which then stops with the other voters.
func TestVoterThatIsCatchingUpDoesNotAdoptAnOldBlockTime(t *testing.T) {
	t.Parallel()
	chain := blocktest.NewChain()
	chain.Time = time.Now().Add(-time.Hour).UnixNano()
	old := chain.SealOps(blocktest.Put("key", "value"))
	now := readLogTime(startLeader(t, new(atomic.Int64), old))
	if lag := time.Since(now.GetWallTime()); lag > 30*time.Minute {
		t.Errorf("wall time is %v behind, expected it to follow the clocks", lag)
	}
	if elapsed := time.Duration(now.Elapsed - old.Elapsed); elapsed > 30*time.Minute {
		t.Errorf("elapsed time has advanced by %v, which no monotonic clock has proved", elapsed)
	}
}

// measureLifetimes returns the real time until each key is deleted, or a minute for one that lasts longer.
func (h *harness) measureLifetimes(keys ...string) []time.Duration {
	const interval = 10 * time.Millisecond
	lifetimes := make([]time.Duration, len(keys))
	for range time.Minute / interval {
		for i, key := range keys {
			if len(h.listItems(key)) > 0 {
				lifetimes[i] += interval
			}
		}
		h.now += interval - time.Millisecond
		h.runFor(time.Millisecond)
	}
	return lifetimes
}

func TestWrongClockExpiresNoKeyEarly(t *testing.T) {
	const ttl, tolerance = 10 * time.Second, 50 * time.Millisecond
	for name, test := range map[string]struct {
		step, untilExpiresAt, expected time.Duration
		hasElection                    bool
	}{
		"forward past the expires_at":    {2 * time.Hour, ttl, 0, false},
		"forward, under the next leader": {2 * time.Hour, ttl, 0, true},
		"forward to a distant one":       {2 * time.Hour, 2*time.Hour + 5*time.Second, 5 * time.Second, false},
		"backward":                       {-20 * time.Second, ttl, 30 * time.Second, false},
		"backward, under the next one":   {-20 * time.Second, ttl, 30 * time.Second, true},
	} {
		h := newHarness(t)
		h.wallOffset = 1000 * time.Hour
		h.runFor(time.Second)
		h.writeOps(buildExpiringPut("ttl", ttl),
			kv.Op{Key: []byte("expires_at"), ExpiresAt: h.getTime().Add(test.untilExpiresAt).Wall})
		if h.wallOffset += test.step; test.hasElection {
			h.electLeader(2)
		}
		lifetimes := h.measureLifetimes("ttl", "expires_at")
		if (lifetimes[0]-ttl).Abs() > tolerance || (lifetimes[1]-test.expected).Abs() > tolerance {
			t.Errorf("%s: the keys lived for %v, expected %v and %v", name, lifetimes, ttl, test.expected)
		}
	}
}

func TestOnlyARestoreFromABackupExpiresKeysByTheWallClock(t *testing.T) {
	const gap, firstIndex = 2 * time.Hour, 100
	for isVouch, expectedGaps := range map[bool][]time.Duration{true: {0, 0}, false: {gap, 0}} {
		h := newHarness(t)
		h.wallOffset = 1000 * time.Hour
		h.runFor(time.Second)
		h.writeOps(system.PutRestore(2, system.Restore{BackupIndex: 10, FirstIndex: firstIndex, IsVouch: isVouch}))
		h.state = h.state.StartHistory(
			block.Position{History: 2, Sequence: h.state.Position().Sequence, Index: firstIndex})
		for term, expected := range expectedGaps { // Only the first term follows the backup.
			last := h.state.GetTime()
			wallTime := last.Add(gap).Wall
			clock, err := StartClock(h.state, 0, logtime.Bounds{Lower: wallTime, Upper: wallTime})
			testutil.RequireNoError(t, err)
			if now := clock.ReadTime(0); now.Wall != wallTime || now.Elapsed != last.Add(expected).Elapsed {
				t.Errorf("with IsVouch %t, term %d starts at %+v after %+v, expected %v more elapsed time",
					isVouch, term, now, last, expected)
			}
			h.electLeader(uint64(term) + 2)
			h.runFor(time.Second)
		}
	}
}
