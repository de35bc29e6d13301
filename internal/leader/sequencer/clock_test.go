package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/store"
)

func TestClockFollowsAForwardStepOfAllWallClocks(t *testing.T) {
	const startTime = int64(1000 * time.Hour)
	var blockClock Clock
	blockClock.ReadTime(0, startTime)
	var lag time.Duration
	for now := heartbeatInterval; now <= 10*time.Minute; now += heartbeatInterval {
		wallTime := startTime + int64(time.Hour+now)
		lag = time.Duration(wallTime - blockClock.ReadTime(now, wallTime))
	}
	if lag > 59*time.Minute+time.Second {
		t.Fatalf("block time is %v behind, expected it to gain 1 minute in 10", lag)
	}
	testutil.ExpectFailure(t, "The cluster's time follows a forward step of the clocks slowly", func() error {
		if lag > time.Minute {
			return fmt.Errorf("block time is %v behind 10 minutes after a step of 1 hour", lag)
		}
		return nil
	})
}

func TestVoterThatIsCatchingUpDoesNotAdoptAnOldBlockTime(t *testing.T) {
	state, err := store.Open(store.Options{Directory: t.TempDir(), Voter: true})
	testutil.RequireNoError(t, err)
	defer state.Close()
	chain := blocktest.NewChain()
	chain.Time = time.Now().Add(-time.Hour).UnixNano()
	testutil.RequireNoError(t, state.Apply(chain.SealOps(blocktest.Put("key", "value"))))
	// The leader that sealed the block still leads, and then stops with the other voters.
	isFollowing := true
	runner := NewRunner(Config{Store: state, IsFollowing: func(uint64) bool { return isFollowing }})
	runner.view = state.Acquire()
	defer runner.view.Release()
	runner.updateTime()
	isFollowing = false
	runner.updateTime()
	testutil.ExpectFailure(t, "The cluster's time can lag if the other voters stop while one catches up", func() error {
		if lag := time.Since(runner.EstimateTime()); lag > 30*time.Minute {
			return fmt.Errorf("the time that this voter reports to the next leader is %v behind", lag)
		}
		return nil
	})
}
