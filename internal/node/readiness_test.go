package node

import (
	"context"
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/store"
)

// boundFeed is a feed that has a bound once confirmedAt is set.
type boundFeed struct {
	feed
	confirmedAt time.Time
}

func (f *boundFeed) Staleness() (time.Duration, bool) {
	return time.Since(f.confirmedAt), !f.confirmedAt.IsZero()
}

func (*boundFeed) measureUnconfirmedLag() (time.Duration, bool) { return 0, false }

// restartAfterBlock returns a node whose store has a block of blockTime beyond its record of confirmedAt.
func restartAfterBlock(t *testing.T, confirmedAt, blockTime time.Time) *localState {
	state, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, state.Close()) })
	config := Config{DataDirectory: t.TempDir(), ServeStaleOnStart: true, Logger: slog.New(slog.DiscardHandler)}
	n := &localState{config: config, store: state, startTime: time.Now(), feed: &boundFeed{}}
	record := block.AppendPosition(block.AppendPosition(nil, block.Origin), block.Origin)
	record = binary.LittleEndian.AppendUint64(record, uint64(confirmedAt.UnixNano()))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(n.config.DataDirectory, caughtUpFileName), record, 0o600))
	next := block.Seal(block.Origin, 1, blockTime.UnixNano(), &block.Body{}, blocktest.Key{})
	testutil.RequireNoError(t, state.Apply(next))
	n.loadCaughtUpRecord()
	return n
}

// restartNode returns the node that starts from the store and the record of n.
func restartNode(n *localState) *localState {
	restarted := &localState{config: n.config, store: n.store, startTime: time.Now(), feed: &boundFeed{}}
	restarted.loadCaughtUpRecord()
	return restarted
}

func requireEstimate(t *testing.T, n *localState, expected time.Duration) {
	t.Helper()
	if estimate, isKnown := n.EstimateStaleness(); !isKnown || estimate != expected {
		t.Fatalf("estimate = %v (known: %t), expected %v", estimate, isKnown, expected)
	}
}

func TestRecordKeepsTheLowerOfEstimateAndOldBound(t *testing.T) {
	for _, boundAge := range []time.Duration{time.Second, time.Hour} {
		virtualtime.RunTest(t, func(t *testing.T) {
			confirmedAt := time.Now().Add(-time.Minute)
			n := restartAfterBlock(t, confirmedAt, confirmedAt)
			n.feed = &boundFeed{confirmedAt: time.Now().Add(-boundAge)}
			requireEstimate(t, n, time.Minute)
			testutil.RequireNoError(t, n.saveCaughtUpRecord(block.Origin))
			requireEstimate(t, restartNode(n), min(boundAge, time.Minute))
		})
	}
}

func TestBoundFromAfterTheStartSupersedesTheEstimatePermanently(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := restartAfterBlock(t, time.Now(), time.Now())
		// The second bound exceeds the uptime, as after a suspend.
		for _, boundAge := range []time.Duration{0, time.Hour} {
			n.feed = &boundFeed{confirmedAt: time.Now().Add(-boundAge)}
			if estimate, isKnown := n.EstimateStaleness(); isKnown {
				t.Errorf("estimate = %v beside a bound of %v, expected none", estimate, boundAge)
			}
		}
	})
}

// Every inherited bound is from before the start of the new program.
func TestHandoverKeepsTheEstimateOnlyAtAnUnconfirmedNode(t *testing.T) {
	for boundAge, expectsEstimate := range map[time.Duration]bool{0: false, time.Hour: true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			n := restartAfterBlock(t, time.Now(), time.Now())
			n.feed = &boundFeed{confirmedAt: time.Now().Add(-boundAge)}
			time.Sleep(time.Minute)
			successor := restartNode(n)
			successor.feed, successor.config.Inheritance = n.feed, new(n.BuildInheritance())
			successor.acceptInheritance()
			if _, hasEstimate := successor.EstimateStaleness(); hasEstimate != expectsEstimate {
				t.Errorf("bound of %v: has estimate = %t, expected %t", boundAge, hasEstimate, expectsEstimate)
			}
		})
	}
}

// A block keeps the wall time of voters whose clocks were ahead.
func TestFutureBlockTimeDoesNotLowerASavedEstimate(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := restartAfterBlock(t, time.Now(), time.Now().Add(time.Hour))
		const age = time.Hour + time.Second
		time.Sleep(age)
		if estimate, _ := n.EstimateStaleness(); estimate < age {
			t.Errorf("estimate = %v, expected at least %v", estimate, age)
		}
	})
}

func TestEstimateSurvivesACrashAfterACatchUp(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		confirmedAt := time.Now().Add(-24 * time.Hour)
		n := restartAfterBlock(t, confirmedAt, confirmedAt)
		ctx, cancel := context.WithCancel(t.Context())
		var recorder sync.WaitGroup
		defer recorder.Wait()
		defer cancel()
		recorder.Go(func() { _ = n.recordCatchUp(ctx) })
		time.Sleep(time.Second)
		requireEstimate(t, restartNode(n), 24*time.Hour+time.Second)

		blockTime := time.Now().Add(-time.Minute)
		next := block.Seal(n.store.Head(), 1, blockTime.UnixNano(), &block.Body{}, blocktest.Key{})
		testutil.RequireNoError(t, n.store.Apply(next))
		time.Sleep(time.Second)
		// The recorder still runs, so this start sees what a crash leaves, without the record of a stop.
		requireEstimate(t, restartNode(n), time.Minute+time.Second)
	})
}
