package sequencer

import (
	"context"
	"math"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// PreviewRules returns the error with which the guards and freezes of state would refuse
// request, which has no Conditions, at now. It changes nothing, so any node can run it.
// It first passes what its schema checks may hold to reserveMemory. It ends early with ctx.
// shares is as in policy.Rules.CarryShares.
func PreviewRules(
	ctx context.Context, state kv.Reader, request *txn.Request, now kv.Instant, readGrant system.Grant,
	shares *[]txn.ShareCount, reserveMemory func(size int) error,
) error {
	submission, err := Prepare(request, now)
	if err != nil {
		return err
	}
	rules, err := policy.LoadMatching(state, submission.then.writes)
	if err != nil {
		return err
	}
	evaluation := Evaluation{
		submission: submission, writer: &writer{readGrant: readGrant}, thenRules: rules,
		time: now, resolutionTime: now, schemaBudget: kv.NewBudget(math.MaxInt64),
	}
	defer context.AfterFunc(ctx, evaluation.schemaBudget.Cancel)()
	rules.EstimateValidatorMemory()
	if err := reserveMemory(evaluation.thenRules.EstimateSchemaMemory(submission.maxValueSize)); err != nil {
		return err
	}
	resolved, rules, err := evaluation.resolveOps(state)
	if evaluation.conditionFailed {
		return errcode.New(errcode.ConditionFailed, "%v", policy.ErrPublicationConflict)
	}
	if err != nil || !resolved.writes.Modifies(state) {
		return err
	}
	return evaluation.checkRules(state, rules.CarryShares(shares), resolved.writes)
}
