package sequencer

import "testing"

// The goroutine of a running evaluation owns its decision until FinishEvaluation.
func TestBurstIgnoresTheDecisionOfARunningEvaluation(t *testing.T) {
	newLargeBatch := func(phase jobPhase) *job {
		return &job{phase: phase, evaluation: &Evaluation{decision: decision{size: 2 * maxUnpacedSize}}}
	}
	for otherPhase, expected := range map[jobPhase]bool{phaseEvaluating: true, phaseEvaluated: false} {
		queue := jobQueue{list: []*job{newLargeBatch(phaseEvaluated), newLargeBatch(otherPhase)}}
		if actual := queue.isBurst(queue.list[0]); actual != expected {
			t.Errorf("isBurst beside a job in phase %d = %t, expected %t", otherPhase, actual, expected)
		}
	}
}
