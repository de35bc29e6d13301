package sequencer

import (
	"cmp"
	"errors"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// resolveOps returns what a request whose conditions hold does in state, and the
// rules that apply to that. A publication reads every key under its prefix, as does
// a replacement, and KeepsPermanentKeys reads the keys that the request puts.
func (e *Evaluation) resolveOps(state kv.Reader) (_ branch, _ policy.Rules, err error) {
	request, submitted := e.submission.Request, e.submission.then
	var ops []kv.Op
	switch {
	case request.Publication != nil:
		return e.resolvePublication(state)
	case request.KeepsPermanentKeys:
		return e.resolveKeptPermanentKeys(state)
	case e.submission.hasReplacement:
		ops = policy.ResolveReplacements(state, submitted.ops, submitted.writes)
	case e.submission.hasExpiredPuts:
		ops, err = submitted.ops, e.checkSteps(state)
	default:
		return submitted, e.thenRules, e.checkSteps(state)
	}
	if e.submission.hasExpiredPuts {
		ops = e.thenRules.EndExpiredPuts(state, ops, e.submission.time)
	}
	resolved := branch{ops: ops, writes: writeset.New(ops)}
	return resolved, e.thenRules.Match(resolved.writes), err
}

// resolveKeptPermanentKeys resolves a request whose expiring puts leave permanent keys visible.
// The result includes its operations on hidden values, which may be all that it does.
func (e *Evaluation) resolveKeptPermanentKeys(state kv.Reader) (branch, policy.Rules, error) {
	ops, dropped := e.thenRules.DropExpiringOverwrites(state, e.submission.then.ops)
	e.skippedPermanentCount = len(e.submission.then.ops) - len(ops)
	if e.submission.hasExpiredPuts {
		ops = e.thenRules.EndExpiredPuts(state, ops, e.submission.time)
	}
	resolved := branch{ops: ops, writes: writeset.New(ops)}
	resolved, hidingErr := e.addHidingOps(state, resolved, e.thenRules.Match(resolved.writes))
	hiddenOps, err := e.thenRules.BuildHiddenPutOps(dropped)
	resolved = resolved.appendOps(hiddenOps)
	return resolved, e.thenRules.Match(resolved.writes).BindHiddenPuts(dropped), cmp.Or(hidingErr, err)
}

func (e *Evaluation) resolvePublication(state kv.Reader) (_ branch, _ policy.Rules, err error) {
	submission := policy.Submission{
		Publication: e.submission.Request.Publication, Writes: e.submission.then.writes, StartTime: e.submission.time,
		ReserveMemory: e.self.reserveMemory,
	}
	// A prefix delete cannot follow staged puts, so it would restart a staging that has none.
	allowsPrefixDelete := len(e.stagedOps) == 0 || e.stagedOps[0].Kind == kv.DeleteRange
	// The evaluations of one staging use the same time, so that expiry does not outdate its operations.
	e.resolution, err = policy.ResolvePublication(state, submission, e.resolutionTime, allowsPrefixDelete)
	if errors.Is(err, policy.ErrPublicationConflict) {
		e.conditionFailed = true
		return e.submission.otherwise, e.elseRules, nil
	} else if err != nil {
		return branch{}, nil, err
	}
	resolved := branch{ops: e.resolution.Ops, writes: writeset.New(e.resolution.Ops)}
	rules := e.thenRules.Match(resolved.writes)
	return resolved, rules.BindPublication(e.resolution, resolved.writes, e.writer.Admin), nil
}

// addHidingOps returns chosen with its operations on hidden values.
func (e *Evaluation) addHidingOps(state kv.Reader, chosen branch, rules policy.Rules) (branch, error) {
	ops, err := rules.BuildHidingOps(state, chosen.writes, e.time, e.matchDeletedPrefixes(chosen.writes))
	return chosen.appendOps(ops), err
}

// appendOps returns b followed by ops.
func (b branch) appendOps(ops []kv.Op) branch {
	if len(ops) > 0 {
		b.ops = kv.ConcatOps(b.ops, ops)
		b.writes = writeset.New(b.ops)
	}
	return b
}

// matchDeletedPrefixes returns a function that reports whether writes, which is what the request resolved to,
// deletes all of keys as a range. A replacement that puts none of them counts, although it became single deletes.
func (e *Evaluation) matchDeletedPrefixes(writes *writeset.Set) func(keys kv.Range) bool {
	isReplacement := e.submission.hasReplacement && !e.conditionFailed && e.submission.Request.Publication == nil
	return func(keys kv.Range) bool {
		if isDeleted := writes.DeletesRange(kv.User, keys); isDeleted || !isReplacement {
			return isDeleted
		}
		for range e.submission.then.writes.ScanPuts(kv.User, keys) {
			return false
		}
		return e.submission.then.writes.DeletesRange(kv.User, keys)
	}
}

// getResolvedRequest returns the request as the log and the audit record it. A rollback names the index it restores.
func (e *Evaluation) getResolvedRequest() *txn.Request {
	request := e.submission.Request
	if intent := request.GetIntent(); intent == nil || intent.Target == "" || e.resolution == nil {
		return request
	}
	resolved, publication := *request, *request.Publication
	publication.RestoredIndex = e.resolution.Outcome.RestoredIndex
	resolved.Publication = &publication
	resolved.Message = txn.FormatRollbackMessage(publication.RestoredIndex, request.Message)
	return &resolved
}

// getOutcome returns the Outcome of a txn.Result.
func (e *Evaluation) getOutcome() *txn.Outcome {
	switch request := e.submission.Request; {
	case e.refusal != nil || e.conditionFailed:
	case request.GetIntent() != nil:
		return e.resolution.BuildOutcome()
	case request.CountsSkipped:
		return &txn.Outcome{
			SkippedExpired: len(request.Ops) - len(e.submission.then.ops), SkippedPermanent: e.skippedPermanentCount,
		}
	}
	return nil
}
