package sequencer

import (
	"cmp"
	"runtime/debug"
	"slices"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/expiry"
	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// Evaluation decides the outcome of one request from immutable inputs.
type Evaluation struct {
	submission           *Submission
	writer               *writer
	thenRules, elseRules policy.Rules
	// quotaRefusal is the result of checkQuotas.
	quotaRefusal error
	time         kv.Instant
	history      uint64
	// overlays is the result of catalog.Match. roster is set if a decision about those needs it.
	catalog  *rollout.Catalog
	overlays rollout.Overlays
	roster   *rollout.Roster
	// resolutionTime is the time with which a publication compares deadlines.
	resolutionTime kv.Instant
	// sequenced is the leader's state when the evaluation of a job was issued.
	sequenced writeset.Stack
	// migrationFacts converts the applied state under sequenced, until the migration has.
	migrationFacts *migration.Facts
	// budget is unlimited. Cancelling it ends Run early.
	budget *kv.Budget
	// schemaBudget is budget, unless the evaluation keeps other writes waiting.
	schemaBudget  *kv.Budget
	matchedValues policy.MatchedValues
	// schemaMemory is what the schema checks of a job may hold. It is 0 if schemaBudget keeps that small.
	schemaMemory int
	// outcome is that of the conditions. If isOutcomeReused, the Core has supplied it.
	outcome         conditionOutcome
	isOutcomeReused bool
	counterexample  counterexample
	// undoMemory is nil for an inline evaluation, whose budget bounds its undo records.
	undoMemory *undoReservation
	memory     evaluationMemory
	// self points to the evaluation of a job, and is nil like undoMemory. A callback that reserves memory binds to
	// self: one that bound to the receiver would move each inline evaluation, of over 1 KiB, to the heap.
	self *Evaluation
	// undoID is that of the job, or empty for an inline evaluation.
	undoID string
	// stagedOps is what the job had staged by then. isElseStaged is set if
	// that came from ElseOps.
	stagedOps    []kv.Op
	isElseStaged bool
	// Run sets these. unstagedSize is that of the operations that the job has yet to
	// stage, and could stage without its lock.
	startsWithStagedOps bool
	unstagedSize        int
	// evaluatedIndex is the index of the state that Run has read. The Core sets it to the least one.
	evaluatedIndex uint64
	// OnAccepted may be set before Run, which calls it at most once. The caller then passes e to
	// Core.StageAcceptedOps, before FinishEvaluation. accepted does not change from that call on.
	OnAccepted func()
	accepted   *decision
	decision
}

// decision is the outcome of an Evaluation.
type decision struct {
	// refusal, if set, is the reply, and nothing is logged.
	refusal         error
	conditionFailed bool
	// panicStack is set if refusal reports a panic.
	panicStack []byte
	// ops is empty if the request modifies nothing. writes is its net effect.
	ops []kv.Op
	// unlockedOpCount counts the leading ops that a job stages without its lock, because
	// they outlast most conflicts: those of the request, and the undo records.
	unlockedOpCount int
	size            int
	// compressionSaving is estimated only for a decision that must be staged.
	compressionSaving float64
	load              admission.Load
	writes            []*writeset.Set
	expiries          expiry.List
	// omittedSize is the bytes of undo records that writes holds, and for which ops has only references.
	omittedSize int
	// longKeyMemory is the policy.MeasureLongKey of the operations, apart from the version records.
	longKeyMemory int
	// restoredExpiries holds the expiring puts of a rollback that have no expiry operation.
	restoredExpiries expiry.List
	// resolution is set for a publication.
	resolution *policy.Resolution
	// skippedPermanentCount counts the puts that KeepsPermanentKeys drops.
	skippedPermanentCount int
	// auditDraft is nil for an ordinary write.
	auditDraft *audit.Draft
	overlayDecision
	amendableDecision
}

func (c *Core) newEvaluation(submission *Submission) (Evaluation, error) {
	writer, err := c.findWriter(submission)
	if err != nil {
		return Evaluation{}, err
	}
	rules, err := c.loadRules()
	if err != nil {
		return Evaluation{}, err
	}
	evaluation := Evaluation{
		submission: submission, writer: writer, time: c.time, resolutionTime: submission.time, history: c.head.History,
		memory: c.newEvaluationMemory(submission), quotaRefusal: checkQuotas(rules, submission, writer),
	}
	if intent := submission.Request.GetIntent(); intent != nil && intent.Target != "" {
		// With the earlier time of its submission, a rollback would count values that expire while it waits.
		evaluation.resolutionTime = c.time
	}
	evaluation.migrationFacts = c.migration.GetFacts()
	evaluation.thenRules = rules.MatchSorted(submission.then.writes)
	if len(submission.otherwise.ops) > 0 {
		evaluation.elseRules = rules.MatchSorted(submission.otherwise.writes)
	}
	err = evaluation.matchOverlays(&c.records, &c.state, rules)
	return evaluation, err
}

// Run evaluates the request. state must be at least as new as the Core's was
// when it issued e. The result holds no reference into state.
func (e *Evaluation) Run(state State) {
	defer e.releaseMemory()
	defer e.refuseAfterPanic()
	e.sequenced.Rebase(e.migrationFacts.Wrap(state), state.Position().Sequence)
	e.sequenced.Budget, e.evaluatedIndex = e.budget, max(e.evaluatedIndex, state.Position().Index)
	e.memory.measureLayers()
	e.refusal = e.writer.authorize(e.submission.Request)
	if e.refusal == nil {
		e.decide(&e.sequenced)
	}
	e.startsWithStagedOps = e.reuseStagedOps(&e.sequenced)
	stagedCount := 0
	if e.startsWithStagedOps {
		stagedCount = min(len(e.stagedOps), e.unlockedOpCount)
		e.adoptStagedExpiryOps()
	}
	e.unstagedSize = measureOps(e.ops[stagedCount:e.unlockedOpCount])
	e.sequenced = writeset.Stack{}
}

// decide evaluates an authorized request.
func (e *Evaluation) decide(state kv.Reader) {
	defer e.refuseAfterPanic()
	var chosen branch
	var rules policy.Rules
	if e.refusal = e.quotaRefusal; e.refusal != nil {
		return
	}
	if !e.isOutcomeReused {
		if e.decideConditions(state); e.refusal != nil {
			return
		}
	}
	switch {
	case e.outcome == outcomeFalse:
		chosen, rules, e.conditionFailed = e.submission.otherwise, e.elseRules, true
	case e.submission.Request.Lease != nil:
		e.refusal = e.decideLeaseChange(state)
		return
	case e.decideOverlayRequest(state):
		return
	default:
		if chosen, rules, e.refusal = e.resolveOps(state); e.conditionFailed {
			e.overlayDecision = overlayDecision{} // A rollback that does not happen aborts nothing.
		}
	}
	modifies := e.refusal == nil && chosen.writes.Modifies(state)
	hasHidingOps := e.resolution != nil || e.submission.Request.KeepsPermanentKeys && !e.conditionFailed
	if modifies && !hasHidingOps {
		chosen, e.refusal = e.addHidingOps(state, chosen, rules)
	}
	var lockedOps []kv.Op
	if resolvedOpCount := len(chosen.ops); e.refusal == nil && len(e.overlays) > 0 {
		chosen, lockedOps, e.refusal = e.followOverlays(state, chosen)
		modifies = modifies || len(chosen.ops)+len(lockedOps) > resolvedOpCount
	}
	if e.refusal != nil || !modifies {
		return
	}
	if !e.submission.Request.Override {
		e.refusal = e.checkRules(state, rules, chosen.writes)
	}
	if e.refusal == nil {
		e.refusal = rollout.CheckDirectVersion(e.submission.Request, rules, chosen.writes)
	}
	if e.refusal == nil && e.submission.leaseRecords != nil {
		chosen, e.refusal = e.addLeaseOps(state, chosen, rules)
	}
	if e.refusal == nil {
		e.refusal = cmp.Or(e.checkSmallestVoter(chosen.ops), e.checkRequestMemory())
	}
	if e.refusal == nil {
		if e.resolution == nil && e.submission.omitsAbsentDeletes() { // A publication deletes only stored keys.
			chosen.ops = dropAbsentDeletes(state, e.overlays, chosen.ops)
		}
		e.announceAcceptedOps(chosen.ops)
		e.refusal = e.adoptBranch(state, chosen, rules, lockedOps)
	}
}

// adoptBranch makes chosen, which rules have accepted, the decision. Its version records follow, and then lockedOps.
func (e *Evaluation) adoptBranch(state kv.Reader, chosen branch, rules policy.Rules, lockedOps []kv.Op) error {
	transaction := &versions.Transaction{State: state, Writes: chosen.writes, Time: e.time}
	versionOps, err := e.buildVersionOps(transaction, rules)
	if err != nil {
		return err
	}
	versionOps = append(versionOps, lockedOps...)
	e.ops, e.unlockedOpCount, e.writes = chosen.ops, len(chosen.ops), []*writeset.Set{chosen.writes}
	if len(versionOps) > 0 {
		var undoOpCount int
		if e.undoID != "" {
			versionOps, undoOpCount = versions.MoveUndoOpsFirst(versionOps)
			e.unlockedOpCount += undoOpCount
		}
		if e.undoID != "" && e.isAmendable() && e.resolution.IgnoresTemporaryKeys() {
			e.writes = append(e.writes, writeset.New(versionOps[:undoOpCount]), writeset.New(versionOps[undoOpCount:]))
			e.draft, e.draftSetIndex = transaction.GetDraft(), len(e.writes)-1
		} else {
			e.writes = append(e.writes, writeset.New(versionOps))
		}
		// The leader reads the undo records themselves until it has applied the block. During a migration
		// it reads converted items, which differ from those that a node would resolve a reference to.
		if e.undoID != "" && e.migrationFacts == nil {
			versionOps, e.omittedSize = transaction.ReplaceUndoRecords(versionOps)
		}
		if e.resolution == nil {
			e.ops = slices.Clip(e.ops) // They may be those of the request, which other evaluations share.
		}
		e.ops = kv.ExtendOps(e.ops, versionOps)
	}
	if e.size = measureOps(e.ops); e.size > maxInlineSize {
		e.compressionSaving = admission.EstimateCompressionSaving(e.ops)
	}
	e.longKeyMemory = measureLongKeys(chosen.ops)
	e.load = admission.Load{
		ChangeCount: len(chosen.ops), ChangeSize: measureOps(chosen.ops), VersionSize: measureOps(versionOps),
	}
	e.auditDraft = audit.DescribeCommit(state, e.getResolvedRequest(), e.writer.Name, chosen.ops,
		audit.DescribeDeletions(state, rules, chosen.ops, chosen.writes)...)
	if !e.writer.Admin {
		e.auditDraft.RestrictClass()
	}
	e.expiries = expiry.CollectOps(chosen.ops, e.time)
	if e.resolution != nil && e.resolution.Outcome.RestoredIndex != 0 {
		e.restoredExpiries = expiry.CollectAllOps(chosen.ops)
		e.restoredExpiries.DeleteKeys(e.resolution.HasHiddenValue)
	}
	return nil
}

// refuseAfterPanic makes a panic fail only the request, which is safe because an evaluation
// changes nothing but e. A fault in mapped memory is the store's to handle.
func (e *Evaluation) refuseAfterPanic() {
	recovered := recover()
	if _, isFault := recovered.(interface{ Addr() uintptr }); isFault {
		panic(recovered)
	} else if recovered != nil {
		e.decision = decision{panicStack: debug.Stack(), refusal: errcode.New(errcode.Internal,
			"the leader failed to evaluate the request; nothing was applied: %.200v", recovered)}
	}
}

// buildVersionOps returns the operations that record the versions of transaction.
func (e *Evaluation) buildVersionOps(transaction *versions.Transaction, rules policy.Rules) ([]kv.Op, error) {
	request := e.getResolvedRequest()
	checkChange := e.limitVersionMemory(transaction, rules)
	commit := versions.Version{
		Author: e.writer.Name, Message: request.Message, Override: request.Override, UndoID: e.undoID,
	}
	return rules.BuildVersionOps(transaction, commit, e.matchDeletedPrefixes(transaction.Writes), checkChange)
}

// checkRules returns the error with which a guard or a freeze refuses writes.
func (e *Evaluation) checkRules(state kv.Reader, rules policy.Rules, writes *writeset.Set) error {
	for _, rule := range rules {
		if err := rule.Check(state, writes, e.time, e.writer.readGrant); err != nil {
			return err
		}
	}
	release, err := e.reserveValidatorMemory(rules, writes)
	defer release()
	if err != nil {
		return err
	}
	for _, rule := range rules {
		if err := rule.CheckSchema(writes, e.schemaBudget, e.matchedValues); err != nil {
			return err
		}
	}
	return nil
}

func (e *Evaluation) estimateSchemaMemory() int {
	size := e.submission.maxValueSize
	return max(e.thenRules.EstimateSchemaMemory(size), e.elseRules.EstimateSchemaMemory(size))
}

func buildRangeOp(space kv.Space, keys kv.Range) kv.Op {
	return kv.Op{Kind: kv.DeleteRange, Space: space, Key: keys.Start, End: keys.End}
}

// maxListedRuleCount bounds the ranges that the loop sorts for a job. One with more rules reads their common prefix.
const maxListedRuleCount = 10_000

// listReads returns the keys on which the decision can depend, apart from the
// token, the rules, the records of overlays and the conditions.
func (e *Evaluation) listReads() []*writeset.Set {
	ranges := e.overlays.ListReads()
	addRange := func(space kv.Space, keys kv.Range) { ranges = append(ranges, buildRangeOp(space, keys)) }
	if publication := e.submission.Request.Publication; publication != nil {
		addRange(kv.User, kv.PrefixRange(publication.Prefix))
		addRange(kv.System, kv.PrefixRange(versions.Marks.Key(string(publication.Prefix))))
	}
	for _, rules := range []policy.Rules{e.thenRules, e.elseRules} {
		readers := slices.DeleteFunc(slices.Clone(rules), func(rule *policy.Rule) bool { return !rule.ReadsState() })
		if len(readers) > maxListedRuleCount {
			common := readers[0].Keys.Start
			for _, rule := range readers {
				common = kv.FindCommonPrefix(common, rule.Keys.Start)
			}
			addRange(kv.System, kv.PrefixRange(versions.CounterRange(common).Start))
			readers = policy.Rules{{Keys: kv.PrefixRange(common)}}
		}
		for _, rule := range readers {
			addRange(kv.User, rule.Keys)
			addRange(kv.System, versions.CounterRange(rule.Keys.Start))
			addRange(kv.System, versions.HiddenValues.GetRange(rule.Keys.Start))
			addRange(kv.System, versions.RemovedValues.GetRange(rule.Keys.Start))
		}
	}
	reads := []*writeset.Set{writeset.New(ranges)}
	if e.submission.deletes != nil {
		reads = append(reads, e.submission.deletes)
	}
	if e.submission.leaseRecords != nil {
		reads = append(reads, e.submission.leaseRecords)
	}
	for _, candidate := range []branch{e.submission.then, e.submission.otherwise} {
		if !candidate.writes.HasPut() || e.submission.hasExpiredPuts || e.submission.Request.KeepsPermanentKeys {
			reads = append(reads, candidate.writes) // Deletes modify only existing keys.
		}
	}
	return reads
}

// hasSameInputs reports whether both evaluations have the same token, rules and overlays.
func (e *Evaluation) hasSameInputs(other *Evaluation) bool {
	return e.writer.Admin == other.writer.Admin && slices.Equal(e.writer.WritePrefixes, other.writer.WritePrefixes) &&
		slices.Equal(e.writer.ReadPrefixes, other.writer.ReadPrefixes) &&
		slices.Equal(e.writer.OwnedPrefixes, other.writer.OwnedPrefixes) &&
		e.thenRules.Equal(other.thenRules) && e.elseRules.Equal(other.elseRules) &&
		e.overlays.Equal(other.overlays) && e.roster == other.roster &&
		(e.quotaRefusal == nil) == (other.quotaRefusal == nil)
}
