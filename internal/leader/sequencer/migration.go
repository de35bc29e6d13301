package sequencer

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// migrationState is the part of a Core that converts a state of format 2; see package migration.
type migrationState struct {
	*migration.Core
	// staging is that of the migration's large operation, if any.
	staging staging
}

// startMigration must precede every read of a user key and every transaction of the term.
func (c *Core) startMigration(state State) error {
	core, ops, err := migration.NewCore(state, state.Position().Index)
	if err != nil {
		return err
	}
	c.migration.Core, c.state.Base = core, core.GetFacts().Wrap(state)
	if len(ops) > 0 {
		c.appendMaintenance(ops...)
	}
	return nil
}

// FinishMigrationTask takes Effects.MigrationTask after its Run. After an error the migration
// stays where it is for this term, and other writes continue.
func (c *Core) FinishMigrationTask(task *migration.Task) error { return c.migration.FinishTask(task) }

// mustWaitForMigration reports whether the request of e needs records that the migration has yet to convert.
func (c *Core) mustWaitForMigration(e *Evaluation) bool {
	if !c.migration.IsConvertingRuleSets() {
		return false
	}
	isVersioned := func(rule *policy.Rule) bool { return rule.IsVersioned }
	isDeletion := func(op kv.Op) bool { return op.Kind != kv.Put }
	needsRecords := func(candidate branch, rules policy.Rules) bool {
		return candidate.writes.Overlaps(kv.System, versions.Marks.Range()) ||
			slices.ContainsFunc(rules, isVersioned) && slices.ContainsFunc(candidate.ops, isDeletion)
	}
	return e.submission.Request.Publication != nil || needsRecords(e.submission.then, e.thenRules) ||
		needsRecords(e.submission.otherwise, e.elseRules)
}

// nextMigrationTime paces the migration as a large transaction. It also pauses while checkpoints lag,
// unless requests wait for it.
func (c *Core) nextMigrationTime() (at time.Duration, hasWork bool) {
	isPaused := c.jobs.isPaused && !c.migration.IsConvertingRuleSets()
	if !c.migration.HasOps() || isPaused || c.inFlightSize >= maxInFlightSize/8 {
		return 0, false
	}
	return max(c.backgroundBlockTime, c.getStagingAllowance().OpenTime), true
}

// addMigrationWork adds one transaction or fragment to the open block, and returns its usedShare; see stageFragment.
func (c *Core) addMigrationWork() (usedShare float64) {
	allowance := c.getStagingAllowance()
	limit := c.getFragmentLimit(allowance)
	openSize := c.open.size
	if op, isLarge := c.migration.GetLargeOp(); isLarge {
		c.stageMigrationOp(op, limit)
	} else if ops := c.migration.TakeOps(&c.state, limit.size, limit.keyCount); len(ops) > 0 {
		c.appendMigration(block.Transaction{Ops: ops}, ops)
	}
	if !c.migration.IsConvertingRuleSets() {
		c.deferred.released, c.deferred.migrating = append(c.deferred.released, c.deferred.migrating...), nil
	}
	return min(float64(c.open.size-openSize)/allowance.GetSize(), 1)
}

// appendMigration outdates no job: it changes only what the jobs already see as changed, or do not read until it has.
// Otherwise a job that reads a large rule set would be evaluated again after each block.
func (c *Core) appendMigration(transaction block.Transaction, ops []kv.Op) {
	c.appendTransaction(transaction, &c.limiter.GetStaging().Account)
	c.state.Push(writeset.Layer{Set: writeset.New(ops), Sequence: c.head.Sequence + 1, Index: c.getLastIndex()})
}

// stageMigrationOp adds the next fragment of op, and after the last one commits or aborts it.
func (c *Core) stageMigrationOp(op kv.Op, limit fragmentLimit) {
	progress, ops := &c.migration.staging, []kv.Op{op}
	if progress.reference == nil {
		progress.reference = c.startStaging()
	}
	fragment, size := progress.takeFragment(ops, limit)
	c.open.body.Fragments = append(c.open.body.Fragments, fragment)
	c.open.size += size
	c.limiter.AddUsage(&c.limiter.GetStaging().Account, size, fragment.Ops)
	if progress.opCount == 0 {
		return
	}
	if c.migration.TakeLargeOp(&c.state) {
		c.appendMigration(block.Transaction{Staged: progress.reference}, ops)
	} else {
		c.open.body.AbortedStagings = append(c.open.body.AbortedStagings, progress.reference.ID)
	}
	*progress = staging{}
}
