package store

import (
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

func TestRequestIDsLastTenMinutesOfFastBlockTime(t *testing.T) {
	t.Parallel()
	chain, s := blocktest.NewChain(), openStore(t, Options{Directory: t.TempDir(), Voter: true})
	// The first period outlasts any hold after the step from the empty store's time.
	for second := range 1801 {
		chain.Time += int64(1100 * time.Millisecond)
		requireNoError(t,
			s.Apply(chain.SealBody(&block.Body{
				Transactions: []block.Transaction{{Index: chain.Head.Index, RequestID: strconv.Itoa(second)}},
			})))
	}
	for id, expected := range map[string]bool{"900": false, "1200": true} {
		_, found := s.FindRequest(id)
		requireEqual(t, "request of second "+id+" found", found, expected)
	}
}

func TestRequestIDsSurviveJumpOfBlockTime(t *testing.T) {
	t.Parallel()
	chain, s := blocktest.NewChain(), openStore(t, Options{Directory: t.TempDir(), Voter: true})
	applyRequest := func(id string, timeStep time.Duration) {
		chain.Time += int64(timeStep)
		requireNoError(t,
			s.Apply(chain.SealBody(&block.Body{
				Transactions: []block.Transaction{{Index: chain.Head.Index, RequestID: id}},
			})))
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
