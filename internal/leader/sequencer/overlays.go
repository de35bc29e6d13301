package sequencer

import (
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/expiry"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// This file passes an Evaluation to package rollout, which decides what a request does to overlays.

// overlayDecision is the part of a decision that concerns overlays.
type overlayDecision struct {
	overlayChange rollout.Change
	overlayAudit  *audit.Draft
	// overrideSummary is set for a change of overrides.
	overrideSummary *txn.Summary
	overridden      *txn.Overridden
	// conflict says which overlay has made the request fail like a false condition.
	conflict string
	// passedGuards holds the newer guards that have accepted the rollout.
	passedGuards policy.Rules
}

// matchOverlays sets what e needs to know of overlays. rules is the result of policy.Load.
func (e *Evaluation) matchOverlays(records *recordCache, state kv.Reader, rules policy.Rules) (err error) {
	submission, request := e.submission, e.submission.Request
	if e.catalog, err = records.loadCatalog(state); err != nil {
		return err
	}
	e.overlays = e.catalog.Match(state, request, submission.then.writes, submission.otherwise.writes)
	if request.Overlay.NamesRollout() {
		e.thenRules = rules.MatchSorted(writeset.New([]kv.Op{kv.DeletePrefix(kv.User, request.Overlay.Prefix)}))
	}
	if request.Overlay != nil || e.overlays.HasOverride() {
		e.roster, err = records.loadRoster(state)
	}
	return err
}

func (e *Evaluation) buildOverlayInput(state kv.Reader) *rollout.Input {
	input := &rollout.Input{
		State: state, Request: e.submission.Request, Author: e.writer.Name, Time: e.time, Rules: e.thenRules,
		Catalog: e.catalog, Overlays: e.overlays, Roster: e.roster, IDSeed: e.submission.overlayIDSeed,
		WriteGrant: e.writer.writeGrant,
	}
	if e.conditionFailed {
		input.Rules = e.elseRules
	}
	return input
}

// decideOverlayRequest takes a request whose conditions hold. It reports whether it has decided all of it, as it
// does unless the request is an ordinary write that no overlay rules out.
func (e *Evaluation) decideOverlayRequest(state kv.Reader) (isDecided bool) {
	request, writes := e.submission.Request, e.submission.then.writes
	if request.Overlay == nil && len(e.overlays) == 0 && e.submission.completion == nil {
		return false
	}
	var err error
	switch input := e.buildOverlayInput(state); {
	case e.submission.completion != nil:
		e.refusal = e.decideCompletion(input)
		return true
	case request.Overlay.NamesRollout():
		if e.overlayChange, err = input.ChangeRollout(); err == nil && e.overlayChange.IsExtension {
			err = e.checkNewerGuards(input)
		}
	case request.HasOverlayAction(txn.ChangeOverride):
		err = e.decideOverrides(input)
	default:
		if e.overlayChange, err = input.ResolveConflicts(writes); err == nil {
			err = input.CheckRosterChange(writes)
		}
		if err == nil && request.Overlay != nil {
			err = e.decideStart(input)
		}
	}
	// An administrative change records no refusal. Any other conflict is recorded under the request ID, because
	// clients take condition_failed to mean that no delayed attempt can succeed.
	isAdministrative := request.Overlay == nil && !writes.Overlaps(kv.User, kv.Range{})
	switch {
	case errcode.Of(err) == errcode.ConditionFailed && !isAdministrative:
		e.decision = decision{conditionFailed: true}
		e.conflict = errcode.From(err).Message
	case err != nil:
		e.decision = decision{refusal: err}
	default:
		e.overlayAudit = audit.DescribeOverlayChanges(request, e.writer.Name, e.overlayChange.Audit)
	}
	return err != nil || request.Overlay != nil
}

// decideStart judges the publication as an apply, and stages the difference as entries instead.
func (e *Evaluation) decideStart(input *rollout.Input) error {
	resolved, rules, err := e.resolvePublication(input.State)
	if err != nil || e.conditionFailed || len(resolved.ops) == 0 {
		return err
	}
	if !input.Request.Override {
		if err := e.checkRules(input.State, rules, resolved.writes); err != nil {
			return err
		}
	}
	if e.undoMemory != nil { // The completion must not be the first to find that the version is too large.
		dryRun := &versions.Transaction{State: input.State, Writes: resolved.writes, Time: e.time, IsDryRun: true}
		if _, err := e.buildVersionOps(dryRun, rules); err != nil {
			return err
		}
	}
	e.overlayChange, err = input.StartRollout(e.resolution, resolved.writes)
	e.overridden = input.FindOverridden(resolved.writes, nil)
	e.resolution = &policy.Resolution{Outcome: e.resolution.Outcome} // Its operations would double the memory.
	e.adoptEntryOps()
	return err
}

// listNewerGuards returns the guards that were set after the start of the rollout which the request may extend.
func (e *Evaluation) listNewerGuards() policy.Rules {
	request := e.submission.Request
	if !request.Overlay.MayExtendRollout() || request.Override {
		return nil
	}
	return e.thenRules.SelectNewerGuards(request.Overlay.RolloutID)
}

// checkNewerGuards judges a rollout that is about to reach further sites by the guards that its start has not met.
//
// That takes seconds for a large rollout, so a job does it once, without its lock. The verdict outlasts the writes
// under the prefix that commit meanwhile: they can only withdraw staged values, and the same guards judge them.
// If each such write required another check, a steady writer would keep the request from ever committing.
func (e *Evaluation) checkNewerGuards(input *rollout.Input) error {
	rules := e.listNewerGuards()
	if e.passedGuards = rules; len(rules) == 0 || rules.Equal(e.submission.passedGuards) {
		return nil // An error resets the decision, and passedGuards with it.
	}
	resolution, err := input.ResolveVersion(input.Overlays[0])
	if err != nil {
		return err
	}
	writes := writeset.New(resolution.Ops)
	return e.checkRules(input.State, rules.Match(writes).BindPublication(resolution, writes, e.writer.Admin), writes)
}

func (e *Evaluation) decideOverrides(input *rollout.Input) error {
	change, err := input.ChangeOverrides(e.submission.then.writes, e.reserveEntryMemory)
	if err == nil {
		err = cmp.Or(e.checkSmallestVoter(change.EntryOps), e.checkRequestMemory())
	}
	if err == nil && !input.Request.Override {
		puts := writeset.New(change.Puts)
		err = e.checkRules(input.State, e.thenRules.Match(puts), puts)
	}
	e.overlayChange, e.overrideSummary = change.Change, &change.Summary
	e.overridden = input.FindOverriddenOverrides(e.submission.then.writes)
	e.adoptEntryOps()
	return err
}

// adoptEntryOps makes the EntryOps of e.overlayChange all operations of the decision.
func (e *Evaluation) adoptEntryOps() {
	e.ops, e.overlayChange.EntryOps = e.overlayChange.EntryOps, nil
	e.unlockedOpCount, e.size, e.writes = len(e.ops), measureOps(e.ops), []*writeset.Set{writeset.New(e.ops)}
	e.load = admission.Load{ChangeCount: len(e.ops), ChangeSize: e.size}
	e.longKeyMemory = measureLongKeys(e.ops)
	e.expiries = expiry.CollectOps(e.ops, e.time)
}

func (e *Evaluation) decideCompletion(input *rollout.Input) (err error) {
	e.resolution, e.overlayChange, err = input.CompleteRollout(e.submission.completion.overlayID)
	if err != nil {
		return err
	}
	resolved := branch{ops: e.resolution.Ops, writes: writeset.New(e.resolution.Ops)}
	rules := e.thenRules.Match(resolved.writes).BindPublication(e.resolution, resolved.writes, true)
	return e.adoptBranch(input.State, resolved, rules, nil)
}

// followOverlays returns chosen, to which an ordinary write has resolved, with its point operations on the entries
// of rollouts. Its range deletions of entries are lockedOps, because no patch could follow them in a staging.
func (e *Evaluation) followOverlays(state kv.Reader, chosen branch) (_ branch, lockedOps []kv.Op, err error) {
	input, submitted := e.buildOverlayInput(state), e.submission.then.writes
	if e.conditionFailed {
		submitted = e.submission.otherwise.writes
	}
	if e.resolution != nil { // A publication changes no key that a rollout stages.
		e.overridden = input.FindOverridden(chosen.writes, nil)
		return chosen, nil, nil
	}
	e.overridden = input.FindOverridden(submitted, nil)
	pointOps, lockedOps, err := input.FollowWrite(submitted, chosen.writes)
	return chosen.appendOps(pointOps), lockedOps, err
}

// addOverlayOutcome returns outcome, which may be nil, with what overlays add to it.
func (e *Evaluation) addOverlayOutcome(outcome *txn.Outcome) *txn.Outcome {
	notices := e.overlayChange.Notices
	if e.refusal != nil || e.conflict == "" && e.overrideSummary == nil && e.overridden == nil && notices == nil {
		return outcome
	}
	outcome = cmp.Or(outcome, &txn.Outcome{})
	outcome.Conflict, outcome.Overridden = e.conflict, e.overridden
	outcome.Summary = cmp.Or(e.overrideSummary, outcome.Summary)
	outcome.Notices = slices.Concat(notices, outcome.Notices)
	return outcome
}

// rebuildOverridden returns the Outcome, or nil, with which to answer a retry whose first attempt had result.
// Without it, a client that has lost the first answer would take the write to show at every site.
func (e *Evaluation) rebuildOverridden(state *writeset.Stack, result txn.Result) *txn.Outcome {
	request := e.submission.Request
	if !e.overlays.HasOverride() || result.ConditionFailed || request.Overlay.NamesRollout() {
		return nil
	}
	var isWritten func(key []byte) bool
	if request.Publication != nil { // It names its whole prefix, and changes only the difference.
		isWritten = func(key []byte) bool {
			item, found := state.GetItem(kv.User, key)
			return result.Modified && (!found || item.ModIndex >= result.Index)
		}
	}
	state.Budget = kv.NewBudget(maxInlineStepCount) // The loop must not stall, so a large write is checked in part.
	var overridden *txn.Overridden
	switch input, writes := e.buildOverlayInput(state), e.submission.then.writes; {
	case request.Overlay == nil:
		overridden = input.FindOverridden(writes, isWritten)
	case request.HasOverlayAction(txn.ChangeOverride):
		overridden = input.FindOverriddenOverrides(writes)
	case result.Modified:
		overridden = input.FindOverriddenStart(result.Index)
	}
	if state.Budget = nil; overridden == nil {
		return nil
	}
	return &txn.Outcome{Overridden: overridden}
}

// buildFinalOps returns the operations of the commit at index that are never staged, because they contain that
// index or its time: the records of overlays, and the audit.
func (d *decision) buildFinalOps(state kv.Reader, index uint64, now kv.Instant) []kv.Op {
	return slices.Concat(d.overlayChange.BuildRecordOps(index, now), d.auditDraft.BuildOps(state, index, now.Wall),
		d.overlayAudit.BuildOps(state, index, now.Wall))
}
