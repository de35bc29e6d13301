package migration

import (
	"iter"
	"math"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// view is a state whose user items and undo records are converted as they are read.
type view struct {
	state kv.Reader
	facts *Facts
}

// Wrap returns state with its user items and undo records converted. state may be at any stage of the migration.
func (f *Facts) Wrap(state kv.Reader) kv.Reader {
	if f == nil {
		return state
	}
	return view{state: state, facts: f}
}

// ConvertItems yields stored user items as Wrap shows them.
func (f *Facts) ConvertItems(items iter.Seq[kv.Item]) iter.Seq[kv.Item] {
	if f == nil {
		return items
	}
	return f.convertAll(kv.User, items)
}

// GetItem implements kv.Reader.
func (v view) GetItem(space kv.Space, key []byte) (kv.Item, bool) {
	item, found := v.state.GetItem(space, key)
	if found {
		v.facts.convertAny(space, &item)
	}
	return item, found
}

// Scan implements kv.Reader.
func (v view) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	return v.facts.convertAll(space, v.state.Scan(space, keys))
}

// ScanWithBudget implements kv.BudgetedScanner.
func (v view) ScanWithBudget(space kv.Space, keys kv.Range, budget *kv.Budget) iter.Seq[kv.Item] {
	if scanner, isBudgeted := v.state.(kv.BudgetedScanner); isBudgeted {
		return v.facts.convertAll(space, scanner.ScanWithBudget(space, keys, budget))
	}
	return v.Scan(space, keys)
}

func (f *Facts) convertAll(space kv.Space, items iter.Seq[kv.Item]) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		var item kv.Item
		for item = range items {
			if f.convertAny(space, &item); !yield(item) {
				return
			}
		}
	}
}

func (f *Facts) convertAny(space kv.Space, item *kv.Item) {
	if space == kv.User {
		f.convertItem(item)
	} else if undoRecords.Contains(item.Key) {
		f.convertUndoRecord(item)
	}
}

// convertUndoRecord converts the items in record, and reports whether it changed any. The new value names the index
// of each entry, so that it can be put again. A malformed record stays as it is, and fails only its own readers.
func (f *Facts) convertUndoRecord(record *kv.Item) (isChanged bool) {
	if record.ModIndex > f.startIndex {
		return false
	}
	var failure error
	value := make([]byte, 0, 2*len(record.Value))
	for entry := range versions.ScanUndoRecord(*record, &failure) {
		if entry.Existed && f.convertPastItem(&entry.Previous, entry.Index-1) {
			isChanged = true
		}
		value = versions.AppendIndexedUndoEntry(value, entry)
	}
	if isChanged = isChanged && failure == nil; isChanged {
		record.Value = value
	}
	return isChanged
}

// WrapRuleSets returns state as the migration will leave the rule sets that overlap prefix. Unlike Facts.Wrap
// it also converts their version records, so a site can preview a rollback before any leader has done that.
func WrapRuleSets(state kv.Reader, prefix []byte) (kv.Reader, error) {
	progress, _, err := loadProgress(state, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	facts, err := loadFacts(state, progress, prefix)
	if err != nil || !isConvertingRuleSets(progress.Phase) {
		return facts.Wrap(state), err
	}
	converted := &writeset.Stack{Base: facts.Wrap(state)}
	for isConvertingRuleSets(progress.Phase) {
		task := &Task{facts: facts, progress: progress}
		if task.Run(state); task.err != nil {
			return nil, task.err
		}
		var ops []kv.Op
		for i := range task.changes {
			if task.changes[i].isValid(converted) {
				ops = append(ops, task.changes[i].op)
			}
		}
		converted.Push(writeset.Layer{Set: writeset.New(ops)})
		progress = task.progress
	}
	return converted, nil
}

// ConvertItem converts a stored user item.
func (f *Facts) ConvertItem(item *kv.Item) {
	if f != nil {
		f.convertItem(item)
	}
}

// FindDeadline returns the deadline of a stored user item, as Wrap shows it. It needs no Facts about rule sets.
// If a record is malformed it omits the delay, and the leader reports that record.
func FindDeadline(state kv.Reader, item kv.Item) kv.Deadline {
	if hasFormat2Attributes(item.GetAttributes()) {
		if progress, _, _ := loadProgress(state, math.MaxUint64); progress.Phase != system.MigrationFinished {
			steps, _, _ := clockSteps.Get(state, "")
			(&Facts{startIndex: progress.StartIndex, steps: steps}).convertItem(&item)
		}
	}
	return item.GetDeadline()
}

// ConvertPastItem converts a user item that the log shows at index.
func (f *Facts) ConvertPastItem(item *kv.Item, index uint64) {
	if f != nil {
		f.convertPastItem(item, index)
	}
}

// CheckRestoredItem refuses the rollback to index of an expiring item whose owner and delay are unknown. That
// is one from the log, which the migration cannot rewrite, or one that convertPastItem has left as it was.
func CheckRestoredItem(state kv.Reader, item *kv.Item, index uint64) error {
	if !hasFormat2Attributes(item.GetAttributes()) {
		return nil
	}
	if stored, _ := state.GetItem(kv.User, item.Key); stored.ModIndex == item.ModIndex {
		return nil // The rollback keeps the stored item, which is converted.
	}
	progress, _, err := system.Migrations.Get(state, "")
	if err != nil || item.ModIndex > progress.StartIndex {
		return err
	}
	return errcode.New(errcode.NotFound, "format 2 did not keep the owner of the expiring key %.200q at index %d; "+
		"roll back to a kept version of its own rule set, or apply the output of `epilog export --index %[2]d`",
		item.Key, index)
}
