package store

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/block/blocktest"
)

func TestRequestIDsSurviveJumpOfBlockTime(t *testing.T) {
	t.Parallel()
	chain, s := blocktest.NewChain(), openStore(t, Options{Directory: t.TempDir(), Voter: true})
	applyRequest := func(id string, timeStep time.Duration) {
		chain.Time += int64(timeStep)
		requireNoError(t, s.Apply(chain.SealBody(&block.Body{Transactions: []block.Transaction{{Index: chain.Head.Index, RequestID: id}}})))
	}
	checkFirstRequest := func(expected bool) {
		t.Helper()
		_, found := s.FindRequest("first")
		requireEqual(t, "found in memory", found, expected)
		requireNoError(t, s.Apply(chain.SealBody(&block.Body{Checkpoint: true})))
		writePendingCheckpoint(t, s)
		s = reopenStore(t, s)
		_, found = s.FindRequest("first")
		requireEqual(t, "found in the checkpoint", found, expected)
	}

	applyRequest("first", 0)
	applyRequest("after the jump", time.Hour)
	checkFirstRequest(true)
	const timeStep = 30 * time.Second
	for range block.RequestRetention/timeStep - 1 {
		applyRequest("during the hold", timeStep)
	}
	checkFirstRequest(true)
	applyRequest("after the hold", timeStep+time.Second)
	checkFirstRequest(false)
}
