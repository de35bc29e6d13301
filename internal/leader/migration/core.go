package migration

import (
	"fmt"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// MaxInlineSize is the size above which an operation must be staged; see Core.GetLargeOp.
const MaxInlineSize = 96 << 10

// Core drives the migration for one term. It performs no I/O and is not safe for concurrent use.
//
// It alternates between two steps. A Task reads a bounded part of the applied state on any goroutine. TakeOps
// then hands out its changes, and last the record that says where the next Task starts. The successor of a
// leader that dies in between repeats that Task, which finds nothing to do for what is already converted.
type Core struct {
	facts *Facts
	// progress is the last record that was handed out.
	progress  system.Migration
	isRunning bool
	// finished is the Task whose changes are being handed out, or nil.
	finished *Task
}

// NewCore returns the Core of a leader whose state, at index, has no unapplied transaction. ops must be the first
// that the term sequences: they record that every later write is of format 3. A new cluster has then finished.
func NewCore(state kv.Reader, index uint64) (_ *Core, ops []kv.Op, err error) {
	progress, isStarted, err := loadProgress(state, index)
	if err != nil {
		return nil, nil, err
	}
	c := &Core{progress: progress}
	if c.facts, err = loadFacts(state, progress, nil); err != nil || isStarted {
		return c, nil, err
	}
	switch {
	case len(c.facts.ruleSets) > 0:
	case hasItems(state, kv.User, kv.Range{}):
		c.progress.Phase = system.MigratingKeys
	default:
		c.facts, c.progress.Phase = nil, system.MigrationFinished
	}
	return c, c.buildProgressOps(state), nil
}

func hasItems(state kv.Reader, space kv.Space, keys kv.Range) bool {
	for range state.Scan(space, keys) {
		return true
	}
	return false
}

// GetFacts returns the Facts with which the leader must wrap the applied state.
func (c *Core) GetFacts() *Facts { return c.facts }

// Advance takes each applied state, and releases the Facts once that needs none.
func (c *Core) Advance(applied kv.Reader) {
	if c.facts != nil && c.progress.Phase == system.MigrationFinished && system.IsMigrated(applied) {
		c.facts = nil
	}
}

// IsConvertingRuleSets reports whether a request must wait if it publishes, marks or unmarks a prefix,
// or deletes a key of a rule set. A deletion lifts a removed key, which has no record to delete yet.
func (c *Core) IsConvertingRuleSets() bool { return isConvertingRuleSets(c.progress.Phase) }

func isConvertingRuleSets(phase system.MigrationPhase) bool {
	return phase == system.MigratingVersions || phase == system.MigratingRemovedKeys
}

// StartTask returns the next Task, or nil if there is none now. Pass it to FinishTask after its Run.
func (c *Core) StartTask() *Task {
	if c.isRunning || c.finished != nil || c.progress.Phase == system.MigrationFinished {
		return nil
	}
	c.isRunning = true
	return &Task{facts: c.facts, progress: c.progress}
}

// FinishTask makes the changes of task available to TakeOps. After an error, the Core starts no further Task.
func (c *Core) FinishTask(task *Task) error {
	if task.err != nil {
		return fmt.Errorf("migrate the %s to format 3: %w", c.progress.Phase, task.err)
	}
	c.isRunning, c.finished = false, task
	return nil
}

// HasOps reports whether TakeOps or GetLargeOp has a result.
func (c *Core) HasOps() bool { return c.finished != nil }

// TakeOps returns the next transaction, which may be empty. It ends at maxSize bytes, after maxCount changes, or before
// a large operation. state must include every sequenced transaction.
func (c *Core) TakeOps(state kv.Reader, maxSize, maxCount int) (ops []kv.Op) {
	task := c.finished
	for size := 0; len(task.changes) > 0; maxCount-- {
		next := &task.changes[0]
		if size >= maxSize || maxCount == 0 || next.op.Size() > MaxInlineSize {
			return ops
		}
		if next.isValid(state) {
			ops, size = append(ops, next.op), size+next.op.Size()
		}
		task.changes = task.changes[1:]
	}
	c.progress, c.finished = task.progress, nil
	return append(ops, c.buildProgressOps(state)...)
}

// GetLargeOp returns the next operation if it exceeds MaxInlineSize. The caller stages it, and calls TakeLargeOp.
func (c *Core) GetLargeOp() (op kv.Op, isLarge bool) {
	if changes := c.finished.changes; len(changes) > 0 && changes[0].op.Size() > MaxInlineSize {
		return changes[0].op, true
	}
	return kv.Op{}, false
}

// TakeLargeOp removes the result of GetLargeOp, and reports whether its staging must be committed, and not aborted.
func (c *Core) TakeLargeOp(state kv.Reader) (isValid bool) {
	isValid = c.finished.changes[0].isValid(state)
	c.finished.changes = c.finished.changes[1:]
	return isValid
}

// buildProgressOps returns the put of c.progress. The last one also deletes the tables from which Facts are loaded.
func (c *Core) buildProgressOps(state kv.Reader) (ops []kv.Op) {
	if c.progress.Phase == system.MigrationFinished {
		for _, keys := range []kv.Range{
			clockSteps.Range(), ownerIndexes.Range(), restoredDeadlines.Range(), retirements.Range(),
			restoredDelays.Range(), savedMarks.Range(),
		} {
			if hasItems(state, kv.System, keys) {
				ops = append(ops, kv.DeletePrefix(kv.System, keys.Start))
			}
		}
	}
	return append(ops, system.Migrations.Put("", c.progress))
}
