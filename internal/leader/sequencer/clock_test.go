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
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store"
)

// startLeader returns the store of a Runner that leads after blocks. The voters' clocks are ahead by wallOffset.
func startLeader(t *testing.T, wallOffset *atomic.Int64, blocks ...*block.Block) *store.Store {
	return startLeaderWithBounds(t, wallOffset, wallOffset, blocks...)
}

func startLeaderWithBounds(t *testing.T, lowerOffset, upperOffset *atomic.Int64, blocks ...*block.Block) *store.Store {
	return startRunnerWithBounds(t, lowerOffset, upperOffset, blocks...).config.Store
}

func startRunnerWithBounds(t *testing.T, lowerOffset, upperOffset *atomic.Int64, blocks ...*block.Block) *Runner {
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
			bounds.Lower, bounds.Upper = bounds.Lower+lowerOffset.Load(), bounds.Upper+upperOffset.Load()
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
	return runner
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

func TestJumpOfTheLeadersClockEndsItsTermAndNoKey(t *testing.T) {
	t.Parallel()
	runner := startRunnerWithBounds(t, new(atomic.Int64), new(atomic.Int64))
	state := runner.config.Store
	first := readLogTime(state)
	runner.runInLoop(func() { // It has the effect of a host time that is an hour later.
		hostTime := logtime.ReadHostTime()
		now := runner.clock.Load().ReadTime(hostTime)
		runner.clock.Store(new(logtime.StartClock(now, hostTime-time.Hour, runner.lastClockPoll.Load().bounds)))
	})
	testutil.WaitUntil(t, "the term ends, or the jump is logged", func() bool {
		return runner.GetEndedTerm() == 2 || time.Duration(readLogTime(state).Elapsed-first.Elapsed) >= time.Hour
	})
	if elapsed := time.Duration(readLogTime(state).Elapsed - first.Elapsed); elapsed >= time.Hour {
		t.Errorf("elapsed time has advanced by %v on the word of one clock", elapsed)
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

// restoredState is a state as the first leader after its restore finds it.
type restoredState struct {
	*store.View
	records kv.Reader
}

func (s restoredState) GetItem(space kv.Space, key []byte) (kv.Item, bool) {
	return s.records.GetItem(space, key)
}

func (s restoredState) Position() block.Position { return block.Position{History: 2} }

// After an outage in which every host has rebooted, one voter of a bare majority has a slow clock.
func TestRestoreDoesNotCountTheLagOfItsBackupsWallTime(t *testing.T) {
	t.Parallel()
	const outage, backupAge = 2 * time.Hour, 30 * time.Minute
	var slowOffset atomic.Int64
	slowOffset.Store(int64(-1000 * time.Hour))
	chain := blocktest.NewChain()
	chain.Time = time.Now().Add(-outage).UnixNano()
	state := startLeaderWithBounds(t, &slowOffset, new(atomic.Int64), chain.SealOps(blocktest.Put("key", "value")))
	checkRestore := func(stage string) {
		sequence := state.Head().Sequence
		testutil.WaitUntil(t, "two more blocks", func() bool { return state.Head().Sequence >= sequence+2 })
		view := state.Acquire()
		defer view.Release()
		records := &writeset.Stack{Base: view}
		records.Push(writeset.Layer{Set: writeset.New([]kv.Op{system.PutRestore(2, system.Restore{FirstIndex: 100})})})
		wallTime := time.Now().Add(backupAge).UnixNano()
		clock, err := StartClock(restoredState{view, records}, 0, logtime.Bounds{Lower: wallTime, Upper: wallTime})
		testutil.RequireNoError(t, err)
		counted := time.Duration(clock.ReadTime(0).Elapsed - view.Elapsed())
		if (counted - backupAge).Abs() > time.Minute {
			t.Errorf("%s: a restore counts %v since the backup, expected %v", stage, counted, backupAge)
		}
	}
	checkRestore("while wall time lags")
	slowOffset.Store(0)
	testutil.WaitUntil(t, "wall time is right", func() bool {
		return time.Since(readLogTime(state).GetWallTime()) < time.Minute
	})
	checkRestore("after its correction")
}

func TestClockStepExpiresNoKeyOfASlowTransactionEarly(t *testing.T) {
	const ttl, evaluationDelay = 20 * time.Second, 10 * time.Second
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		h := newHarness(t)
		h.wallOffset = 1000 * time.Hour
		h.runFor(time.Second)
		start := h.now
		h.submitRequest(txn.Request{Ops: append(buildPuts("bulk/", 20_000, 100), buildExpiringPut("ban", ttl))})
		held := h.holdEvaluations()
		h.wallOffset += step
		h.runFor(evaluationDelay)
		h.finishEvaluations(held)
		for len(h.listItems("ban")) == 0 && h.now < start+ttl {
			h.runFor(10 * time.Millisecond)
		}
		storedAfter := h.now - start
		lifetime := storedAfter + h.measureLifetimes("ban")[0]
		if storedAfter >= ttl || lifetime < ttl || lifetime > ttl+time.Second {
			t.Errorf("with a step of %v, the key was stored after %v and deleted after %v, expected its ttl of %v",
				step, storedAfter, lifetime, ttl)
		}
	}
}
