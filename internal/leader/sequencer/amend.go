package sequencer

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// A write under the prefix of a publication outdates its evaluation, and the next one runs under the lock. For a
// million keys that takes seconds, and the write that an incident needs is often the one that waits. But most such
// writes concern a temporary key that the publication leaves alone; see policy.TemporaryChange. Those are no conflict.
// The job lists them, and just before its commit the loop amends its decision: it corrects one count, and gives
// the version the next number. They also pass the lock while an evaluation runs.
//
// The completion of a rollout depends on even less, so any write of a key that it does not stage is treated alike.
//
// If the decision turns out to change one of those keys, the job is evaluated again as after any conflict.

const (
	// maxAmendedKeyCount bounds the memory of a job's list, and the lookups of one amendment to a few milliseconds.
	maxAmendedKeyCount = 20_000
	// After maxFailedAmendmentCount evaluations have been repeated, no write passes the lock, so the job ends.
	maxFailedAmendmentCount = 2
	// maxAmendmentStepCount is the kv.Budget of an amendment, which lists the records of the versions that it drops.
	maxAmendmentStepCount = 10 * maxInlineStepCount
)

// amendment is the writes of temporary keys that the evaluation of a job may have missed.
type amendment struct {
	changes []indexedChange
	// isDue is set by such a write even if it has no key under the prefix.
	isDue bool
	// failedCount counts the evaluations that such writes have outdated after all.
	failedCount int
	// isRuledOut is set once an evaluation has found that the publication depends on temporary keys.
	isRuledOut bool
	// changedKeys is the net effect of the last evaluation, or nil.
	changedKeys *writeset.Set
}

type indexedChange struct {
	policy.TemporaryChange
	index uint64
}

// amendableDecision is what a decision needs for an amendment.
type amendableDecision struct {
	// draft is nil unless the decision can be amended. The operations after unlockedOpCount are then those of
	// draft, and writes[draftSetIndex] is their net effect.
	draft         *versions.Draft
	draftSetIndex int
}

// isAmendable reports whether the request and the rules of e allow an amendment. With a second rule
// set around the prefix, or beside a rollout, the other writes would decide more of its records.
func (e *Evaluation) isAmendable() bool {
	request := e.submission.Request
	meetsOverlay := request.Overlay != nil || len(e.overlays) > 0 && e.submission.completion == nil
	if !policy.KeepsTemporaryKeys(request.Publication) || meetsOverlay || len(request.Conditions) > 0 ||
		e.migrationFacts != nil {
		return false
	}
	return !slices.ContainsFunc(e.thenRules, func(rule *policy.Rule) bool {
		return rule.HidesValues() && !bytes.Equal(rule.Keys.Start, request.Publication.Prefix)
	})
}

func (j *job) acceptsAmendment() bool {
	return !j.amendment.isRuledOut && j.amendment.failedCount < maxFailedAmendmentCount && j.evaluation.isAmendable()
}

// noteEvaluation takes each evaluation of j that has a decision, before its staging can be aborted.
func (j *job) noteEvaluation() {
	if e := j.evaluation; len(e.writes) > 0 && e.isAmendable() {
		j.amendment.changedKeys = e.writes[0]
		j.amendment.isRuledOut = j.amendment.isRuledOut || !e.resolution.IgnoresTemporaryKeys()
	}
}

// noteTemporaryWrites takes the net effect of the transaction at index before state has it. It returns the
// jobs that have listed it for an amendment, and for which it is therefore no conflict.
func (q *jobQueue) noteTemporaryWrites(state kv.Reader, writes []*writeset.Set, index uint64) (noted []*job) {
	for _, j := range q.list {
		if j.hasConflict || !j.acceptsAmendment() || !slices.ContainsFunc(writes, j.readsAnyOf) {
			continue
		}
		if changes, areAll := j.listAmendableChanges(state, writes); areAll && j.addTemporaryChanges(changes, index) {
			noted = append(noted, j)
		}
	}
	return noted
}

// listAmendableChanges reports false unless an amendment of j can cover all sets of one transaction.
func (j *job) listAmendableChanges(state kv.Reader, writes []*writeset.Set) ([]policy.TemporaryChange, bool) {
	if pending := j.submissions[0].completion; pending != nil {
		return pending.listUnstagedChanges(state, writes...)
	}
	return listTemporaryChanges(state, writes)
}

// listTemporaryChanges is policy.ListTemporaryChanges for all sets of one transaction.
func listTemporaryChanges(state kv.Reader, writes []*writeset.Set) (changes []policy.TemporaryChange, areAll bool) {
	for _, set := range writes {
		listed, areAllTemporary := policy.ListTemporaryChanges(state, set)
		if !areAllTemporary || len(listed) > 0 && len(changes) > 0 { // Two sets could change one key.
			return nil, false
		}
		changes = append(changes, listed...)
	}
	return changes, true
}

// listUnstagedChanges is rollout.ListUnstagedKeys for all sets of one transaction. The changes have no deadlines,
// because a completion does not count the temporary keys.
func (p *completion) listUnstagedChanges(
	state kv.Reader, writes ...*writeset.Set,
) (changes []policy.TemporaryChange, areAll bool) {
	for _, set := range writes {
		keys, areUnstaged := rollout.ListUnstagedKeys(state, p.overlayID, set)
		if !areUnstaged {
			return nil, false
		}
		for _, key := range keys {
			changes = append(changes, policy.TemporaryChange{Key: key})
		}
	}
	return changes, true
}

func (j *job) addTemporaryChanges(changes []policy.TemporaryChange, index uint64) (isAdded bool) {
	a := &j.amendment
	if len(a.changes)+len(changes) > maxAmendedKeyCount {
		return false
	}
	for _, change := range changes {
		if bytes.HasPrefix(change.Key, j.submissions[0].Request.Publication.Prefix) {
			a.changes = append(a.changes, indexedChange{change, index})
		}
	}
	a.isDue = true
	return true
}

// letsPass reports whether submission may ignore the lock of j, because an amendment will probably cover it.
// A wrong guess costs only an evaluation: the write is then a conflict like any other.
func (j *job) letsPass(state kv.Reader, submission *Submission) bool {
	if j.phase == phaseEvaluated || submission.size > maxInlineSize || submission.isDifference() ||
		len(submission.otherwise.ops) > 0 || !j.acceptsAmendment() {
		return false
	}
	if pending := j.submissions[0].completion; pending != nil {
		_, areUnstaged := pending.listUnstagedChanges(state, submission.then.writes)
		return areUnstaged
	}
	changes, areAllTemporary := policy.ListTemporaryChanges(state, submission.then.writes)
	isChangedByJob := func(change policy.TemporaryChange) bool {
		for _, set := range [...]*writeset.Set{j.submissions[0].then.writes, j.amendment.changedKeys} {
			if set != nil && len(set.ListPoints(kv.User, kv.KeyRange(change.Key))) > 0 {
				return true
			}
		}
		return false
	}
	return areAllTemporary && !slices.ContainsFunc(changes, isChangedByJob)
}

// amendDecision reports whether the decision of j, which holds its lock and has no conflict, is valid for the
// current state. Otherwise it may have spoiled that decision, and j needs another evaluation.
func (c *Core) amendDecision(j *job) bool {
	a, e := &j.amendment, j.evaluation
	if !a.isDue {
		return true
	}
	// Only an evaluation can revert the staged operations of a version.
	isDraftStaged := len(j.getStagedOps()) > e.unlockedOpCount
	if isDraftStaged || !e.amend(&c.state, a.changes, c.time) {
		a.failedCount, j.hasConflict = a.failedCount+1, true
		return false
	}
	a.changes, a.isDue = nil, false
	return true
}

// amend changes none of the operations before unlockedOpCount, which may be staged.
func (e *Evaluation) amend(state *writeset.Stack, changes []indexedChange, now kv.Instant) (isAmended bool) {
	if e.draft == nil {
		return false
	}
	for i := range changes {
		change := &changes[i]
		if change.index <= e.evaluatedIndex {
			continue
		}
		if slices.ContainsFunc(e.writes, func(set *writeset.Set) bool { return set.ContainsKey(kv.User, change.Key) }) {
			return false
		}
		e.resolution.CountTemporaryChange(&change.TemporaryChange, e.resolutionTime)
	}
	budget := kv.NewBudget(maxAmendmentStepCount)
	state.Budget = budget
	draftOps, err := e.draft.BuildOps(state, now)
	if state.Budget = nil; err != nil || budget.IsExhausted() {
		return false
	}
	e.size += measureOps(draftOps) - measureOps(e.ops[e.unlockedOpCount:])
	e.ops, e.writes[e.draftSetIndex] = kv.ExtendOps(e.ops[:e.unlockedOpCount], draftOps), writeset.New(draftOps)
	return true
}
