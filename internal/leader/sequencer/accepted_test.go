package sequencer

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
)

// stageAcceptedOps also lowers the guaranteed rate, so that no staged transaction is a batch.
func (h *harness) stageAcceptedOps(undoDuration time.Duration) {
	limits := h.core.limiter.GetLimits()
	limits.GuaranteedRate = system.GuaranteedRate{ChangesPerSecond: 10, BytesPerSecond: 10_000}
	h.core.limiter.SetLimits(limits)
	h.undoDuration = undoDuration
}

func TestOperationsAreStagedWhileTheirUndoRecordsAreBuilt(t *testing.T) {
	const keyCount, valueSize = 2000, 1000
	h := newHarness(t)
	h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, valueSize)...), "")
	h.stageAcceptedOps(time.Second) // The staging takes 0.6 s.
	startTime := h.now
	result := h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, valueSize+1)...), "")
	if duration, limit := h.now-startTime, h.undoDuration+100*time.Millisecond; duration > limit {
		t.Errorf("the apply took %v, expected at most %v", duration, limit)
	}
	requireExactVersion(h, "app/", result.Index, result.Index-1)
}

func TestRefusalAfterAcceptedOperationsAbortsTheirStaging(t *testing.T) {
	h := newHarness(t)
	h.expectCode(buildConfirmedApply(buildPuts("app/", 2000, 1000)...), "")
	h.stageAcceptedOps(100 * time.Millisecond)
	h.core.jobs.undoSize.Store(maxDecisionsSize) // No memory is left for undo records.
	index, blockCount := h.state.Position().Index, len(h.log)
	h.expectCode(buildConfirmedApply(buildPuts("app/", 2000, 1001)...), errcode.Overloaded)
	fragmentCount, abortedCount := 0, 0
	for _, logged := range h.log[blockCount:] {
		body, err := logged.DecodeBody()
		if err != nil {
			t.Fatal(err)
		}
		fragmentCount, abortedCount = fragmentCount+len(body.Fragments), abortedCount+len(body.AbortedStagings)
	}
	if actual := h.state.Position().Index; fragmentCount == 0 || abortedCount != 1 || actual != index {
		t.Errorf("%d fragments and %d aborts end at index %d, expected some and 1 at index %d",
			fragmentCount, abortedCount, actual, index)
	}
}
