package sequencer

import (
	"slices"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// A condition needs only the right to read, so at first no lock covers its keys. A job instead checks
// its conditions again if one of those keys has changed: in the loop if that is cheap, and otherwise in
// another evaluation. After maxUnlockedScanCount of those it locks the keys, if its token may write
// all of them. Otherwise it gives up after maxConditionScanCount. A false outcome is checked again
// too, because callers rely on the outcome at the index of the result.
const maxUnlockedScanCount, maxConditionScanCount = 2, 16

var errConditionsKeepChanging = errcode.New(errcode.Overloaded,
	"the keys of the conditions changed during each of %d evaluations; nothing was applied", maxConditionScanCount)

// conditionOutcome is what a request's conditions have yielded together.
type conditionOutcome uint8

const (
	outcomeUnknown conditionOutcome = iota
	outcomeTrue
	outcomeFalse
)

// decideConditions sets e.outcome, or else e.refusal.
func (e *Evaluation) decideConditions(state kv.Reader) {
	defer e.refuseAfterPanic()
	for i := range e.submission.conditions {
		condition := &e.submission.conditions[i]
		if holds, key := condition.Evaluate(state); !holds {
			e.outcome, e.counterexample = outcomeFalse, counterexample{condition, key}
			return
		}
	}
	e.outcome = outcomeTrue
}

// counterexample is a false condition, and the key that made it false, if one did. It usually
// outlasts other changes, and is cheap to check again.
type counterexample struct {
	condition *txn.Condition
	key       []byte
}

// isValid reports whether x still proves a condition false in state.
func (x counterexample) isValid(state kv.Reader) bool {
	switch {
	case x.condition == nil:
		return false
	case x.key == nil:
		return x.condition.Keys.IsSingleKey() && !x.condition.Holds(state)
	}
	item, found := state.GetItem(x.condition.Space, x.key)
	return found && !x.condition.HoldsForItem(item)
}

// recheckConditions is decideConditions that first tries known.
func (e *Evaluation) recheckConditions(state kv.Reader, known counterexample) {
	defer e.refuseAfterPanic()
	if known.isValid(state) {
		e.outcome = outcomeFalse
	} else {
		e.decideConditions(state)
	}
}

// listConditionReads returns the keys of conditions.
func listConditionReads(conditions []txn.Condition) *writeset.Set {
	if len(conditions) == 0 {
		return emptyWrites
	}
	ranges := make([]kv.Op, len(conditions))
	for i := range conditions {
		ranges[i] = buildRangeOp(conditions[i].Space, conditions[i].Keys)
	}
	return writeset.New(ranges)
}

// findCurrentOutcome returns what the conditions of j yield in the leader's state, or
// outcomeUnknown if that takes an evaluation.
func (c *Core) findCurrentOutcome(j *job) conditionOutcome {
	if !j.hasConditionConflict {
		return j.outcome
	}
	budget := kv.NewBudget(maxInlineStepCount)
	trial := Evaluation{submission: j.submissions[0]}
	c.state.Budget = budget
	trial.recheckConditions(&c.state, j.counterexample)
	c.state.Budget = nil
	if budget.IsExhausted() || trial.outcome == outcomeUnknown {
		return outcomeUnknown
	}
	j.outcome, j.hasConditionConflict = trial.outcome, false
	return j.outcome
}

// hasCurrentOutcome reports whether the conditions of j are known to yield what they did in its evaluation.
func (c *Core) hasCurrentOutcome(j *job) bool { return c.findCurrentOutcome(j) == j.evaluation.outcome }

// lockConditionsIfStarved adds the keys of the conditions of j to its next lock, if it may and has to.
func (c *Core) lockConditionsIfStarved(j *job) {
	if j.locksConditions || j.conditionScanCount != maxUnlockedScanCount {
		return
	}
	author := j.evaluation.writer
	isReadOnly := func(condition txn.Condition) bool { return !author.writeGrant.AllowsRange(condition.Keys) }
	if !slices.ContainsFunc(j.submissions[0].conditions, isReadOnly) {
		c.releaseLock(j)
		j.locksConditions, j.reads = true, append(j.reads, j.submissions[0].conditionReads)
	}
}
