package sequencer

import (
	"math"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// checkSteps returns the first refusal that the steps of the request would get as transactions of their own.
func (e *Evaluation) checkSteps(state kv.Reader) error {
	const stepIndex = math.MaxInt64 // Above every stored index.
	if len(e.thenRules) == 0 {
		return nil
	}
	ops, before := e.submission.then.ops, &writeset.Stack{Base: state}
	for _, opCount := range e.submission.Request.StepOpCounts {
		writes := writeset.New(ops[:opCount])
		if ops = ops[opCount:]; !writes.Modifies(before) {
			continue
		}
		if err := e.checkRules(before, e.thenRules.Match(writes), writes); err != nil {
			return err
		}
		before.Push(writeset.Layer{Set: writes, Index: stepIndex})
	}
	return nil
}
