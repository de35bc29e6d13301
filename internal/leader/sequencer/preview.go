package sequencer

import (
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// PreviewRules returns the error with which the guards and freezes of state would refuse
// request, which has no Conditions, at unixTime. It changes nothing, so any node can run it.
func PreviewRules(state kv.Reader, request *txn.Request, unixTime int64, readGrant system.Grant) error {
	submission, err := Prepare(request, unixTime)
	if err != nil {
		return err
	}
	rules, err := policy.Load(state)
	if err != nil {
		return err
	}
	evaluation := Evaluation{
		submission: submission, writer: &writer{}, thenRules: rules.Match(submission.then.writes), blockTime: unixTime,
	}
	resolved, rules, err := evaluation.resolveOps(state)
	if evaluation.conditionFailed {
		return errcode.New(errcode.ConditionFailed, "%v", policy.ErrPublicationConflict)
	}
	if err != nil || !resolved.writes.Modifies(state) {
		return err
	}
	for _, rule := range rules {
		if err := rule.Check(state, resolved.writes, unixTime, readGrant); err != nil {
			return err
		}
	}
	return nil
}
