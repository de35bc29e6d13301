package sequencer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestLeaderAdmitsOnlyWhatTheSmallestVoterCanHold(t *testing.T) {
	const keyCount = 5000
	h := newHarnessWithLimit(t, 1<<30)
	h.limitEvaluations(64 << 20)
	var smallest VoterMemory
	h.core.SetMemorySource(MemorySource{GetSmallestVoter: func() VoterMemory { return smallest }})
	expectRefusal := func(request txn.Request, share int) {
		t.Helper()
		smallest = VoterMemory{Name: "voter-3", Limit: computeSmallLimit(share)}
		err := h.awaitReply(h.submitRequest(request)).Err
		if errcode.Of(err) != errcode.TooLarge || !strings.Contains(err.Error(), "voter-3") {
			t.Fatalf("error = %v, expected too_large with the name of the voter", err)
		}
	}
	apply := buildConfirmedApply(buildPuts("app/", keyCount, 1000)...)
	expectRefusal(apply, 50*keyCount)
	expectRefusal(txn.Request{Ops: buildPuts("other/", keyCount, 1)}, 50*keyCount)
	// It only applies the transaction, so the values do not count.
	smallest.Limit = computeSmallLimit(200 * keyCount)
	h.expectCode(apply, "")
	// The rollback of one range deletion puts every key.
	expectRefusal(txn.Request{Ops: []kv.Op{kv.DeletePrefix(kv.User, []byte("app/"))}}, 50*keyCount)

	// That voter may be the leader that has to complete a rollout.
	start := buildStart("", "site=site-1", buildPuts("app/", keyCount, 1001)...)
	expectRefusal(start, 200*keyCount)
	smallest.Limit = computeSmallLimit(3000 * keyCount)
	index := h.expectCode(start, "").Index
	h.limitEvaluations(3000 * keyCount)
	h.finishRollout(index)
}

func TestLargeTransactionWaitsForTheCheckpointOfEarlierLayers(t *testing.T) {
	const keyCount, share = 5000, 2 << 20
	for name, limits := range map[string]struct{ leader, smallest int }{
		"leader": {leader: share}, "smaller voter": {leader: 16 * share, smallest: share / 2},
	} {
		t.Run(name, func(t *testing.T) {
			h, layerSize := newHarnessWithLimit(t, 1<<30), int64(share*3/2)
			h.limitEvaluations(limits.leader)
			smallest := VoterMemory{Name: "voter-3", Limit: computeSmallLimit(limits.smallest)}
			source := MemorySource{
				GetSmallestVoter: func() VoterMemory { return smallest },
				MeasureLayers:    func() int64 { return layerSize },
			}
			h.core.SetMemorySource(source)
			request := txn.Request{Ops: buildPuts("app/", keyCount, 50)}
			h.expectCode(request, errcode.Overloaded)
			h.expectCode(txn.Request{Ops: buildPuts("app/", 100, 1000)}, "")
			if source.needsCheckpoint() != (limits.smallest > 0) {
				t.Error("expected the leader to mark a checkpoint exactly for a smaller voter")
			}
			layerSize = 0
			h.expectCode(request, "")
		})
	}
}

func TestRolloutCompletesAfterTheMemoryLimitIsLowered(t *testing.T) {
	const keyCount, valueSize = 600, 2000
	h := newHarnessWithLimit(t, 1<<30)
	h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, valueSize)...), "")
	id := h.expectCode(buildStart("", "site=site-1", buildPuts("app/", keyCount, 1)...), "").Index
	h.limitEvaluations(keyCount * valueSize / 2)
	h.expectCode(buildRolloutChange(txn.FinishRollout, id), "")
	h.runFor(2 * time.Second)
	testutil.ExpectFailure(t, "A rollout can fail to complete after a voter's memory is lowered", func() error {
		if state := h.findRollout(id).State; state != system.OverlayApplied {
			return fmt.Errorf("the rollout is %s, expected an applied version", state)
		}
		return nil
	})
}
