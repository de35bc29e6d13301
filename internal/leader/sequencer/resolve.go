package sequencer

import (
	"errors"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// resolveOps returns what a request whose conditions hold does in state, and the
// rules that apply to that. A publication reads every key under its prefix, as does
// a replacement, and KeepsPermanentKeys reads the keys that the request puts.
func (e *Evaluation) resolveOps(state kv.Reader) (branch, policy.Rules, error) {
	request, submitted := e.submission.Request, e.submission.then
	var ops []kv.Op
	var err error
	switch {
	case request.Publication != nil:
		// A prefix delete cannot follow staged puts, so it would restart a staging that has none.
		allowsPrefixDelete := len(e.stagedOps) == 0 || e.stagedOps[0].Kind == kv.DeleteRange
		// The evaluations of one staging use the same time, so that expiry does not outdate its operations.
		e.resolution, err = policy.ResolvePublication(state, request.Publication, submitted.ops, submitted.writes,
			e.resolutionTime.Wall, allowsPrefixDelete)
		if err == nil {
			ops = e.resolution.Ops
		}
	case request.KeepsPermanentKeys:
		ops = policy.DropExpiringOverwrites(state, submitted.ops)
		e.skippedPermanentCount = len(submitted.ops) - len(ops)
	case e.submission.hasReplacement:
		ops = policy.ResolveReplacements(state, submitted.ops, submitted.writes)
	case e.submission.hasExpiredPuts:
		ops, err = submitted.ops, e.checkSteps(state)
	default:
		return submitted, e.thenRules, e.checkSteps(state)
	}
	if errors.Is(err, policy.ErrPublicationConflict) {
		e.conditionFailed = true
		return e.submission.otherwise, e.elseRules, nil
	}
	if err != nil {
		return branch{}, nil, err
	}
	if e.submission.hasExpiredPuts {
		ops = endExpiredPuts(ops, e.submission.time)
	}
	resolved := branch{ops: ops, writes: writeset.New(ops)}
	rules := e.thenRules.Match(resolved.writes)
	if e.resolution != nil && e.resolution.Outcome.RestoredIndex != 0 {
		rules, err = rules.ExemptRollback(state, e.resolution, resolved.writes, e.writer.Admin)
	}
	return resolved, rules, err
}

// replacesWithoutPuts reports whether the request has a replacement, deletes all of keys and puts none of them.
func (e *Evaluation) replacesWithoutPuts(keys kv.Range) bool {
	writes := e.submission.then.writes
	if e.conditionFailed || !e.submission.hasReplacement || e.submission.Request.Publication != nil {
		return false
	}
	for range writes.ScanPuts(kv.User, keys) {
		return false
	}
	return writes.DeletesRange(kv.User, keys)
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
		return new(e.resolution.Outcome)
	case request.CountsSkipped:
		return &txn.Outcome{
			SkippedExpired: len(request.Ops) - len(e.submission.then.ops), SkippedPermanent: e.skippedPermanentCount,
		}
	}
	return nil
}
