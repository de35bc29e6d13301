package sequencer

import (
	"errors"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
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
		ops, err = policy.ResolvePublication(state, request.Publication, submitted.ops, submitted.writes)
	case request.KeepsPermanentKeys:
		ops = policy.DropExpiringOverwrites(state, submitted.ops)
	case e.submission.hasReplacement:
		ops = policy.ResolveReplacements(state, submitted.ops, submitted.writes)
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
	resolved := branch{ops: ops, writes: writeset.New(ops)}
	rules := e.thenRules.Match(resolved.writes)
	if request.Publication != nil && request.Publication.RestoredIndex != 0 {
		rules, err = rules.ExemptRollback(state, request.Publication, resolved.writes, e.writer.Admin)
	}
	return resolved, rules, err
}
