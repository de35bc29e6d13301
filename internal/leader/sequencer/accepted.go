package sequencer

import (
	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/model/kv"
)

// An evaluation first finds the operations of a request and checks them against the rules. It then builds their
// undo records, which takes as long again, but only appends to those operations. So a job starts to stage them
// in between. If the rest fails after all, as for too large a previous version, the staging is aborted.

// announceAcceptedOps takes the operations with which the decision of e starts unless it is a refusal.
func (e *Evaluation) announceAcceptedOps(ops []kv.Op) {
	// A repeated evaluation may have to reorder its operations; see reuseStagedOps.
	if e.OnAccepted == nil || len(e.stagedOps) > 0 || e.schemaBudget.IsExhausted() {
		return
	}
	size := measureOps(ops)
	if size <= maxInlineSize {
		return
	}
	e.accepted = &decision{
		ops: ops, unlockedOpCount: len(ops), size: size, compressionSaving: admission.EstimateCompressionSaving(ops),
		load: admission.Load{ChangeCount: len(ops), ChangeSize: size},
	}
	e.OnAccepted()
}

// StageAcceptedOps takes a running Evaluation that has called its OnAccepted.
func (c *Core) StageAcceptedOps(evaluation *Evaluation) {
	// The undo records of a batch take only milliseconds, and their size decides which rate it gets.
	if c.limiter.IsBatch(evaluation.accepted.load) {
		return
	}
	for _, j := range c.jobs.list {
		if j.evaluation == evaluation {
			j.accepted = evaluation.accepted
		}
	}
}

// getStagingDecision returns the decision whose operations j may stage, or nil. The goroutine of a running
// evaluation owns its decision.
func (j *job) getStagingDecision() *decision {
	if j.phase == phaseEvaluated {
		return &j.evaluation.decision
	}
	return j.accepted
}
