package sequencer

import (
	"math"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// checkSteps returns the first refusal that the steps of the request would get as transactions of their own.
func (e *Evaluation) checkSteps(state kv.Reader) error {
	const stepIndex = math.MaxInt64 // Above every stored index.
	if len(e.thenRules) == 0 || len(e.submission.Request.StepOpCounts) == 0 {
		return nil
	}
	ops, before := e.submission.then.ops, &writeset.Stack{Base: state}
	rules, counts := e.thenRules.ShareCounts(len(ops))
	for _, opCount := range e.submission.Request.StepOpCounts {
		step := ops[:opCount]
		writes := writeset.New(step)
		if ops = ops[opCount:]; !writes.Modifies(before) {
			continue
		}
		stepRules := rules.Match(writes)
		hiding, err := e.addHidingOps(before, branch{ops: step, writes: writes}, stepRules)
		if writes = hiding.writes; err == nil {
			err = e.checkRules(before, stepRules, writes)
		}
		if err != nil {
			return err
		}
		counts.FinishStep(before, step)
		before.Push(writeset.Layer{Set: writes, Index: stepIndex})
	}
	return nil
}
