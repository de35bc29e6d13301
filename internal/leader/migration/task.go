package migration

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// maxTaskSize bounds the bytes that a Task reads, and with them its memory and the work that a leader's death
// can waste. Each item counts as itemOverhead more. Tests lower it, so that a small state takes many steps.
var maxTaskSize = 8 << 20

const itemOverhead = 128

// undoRecords is followed by formatPrefixID. Its values are those of versions.ScanUndoRecord, and not JSON.
const undoRecords system.Table[[]byte] = "undo/"

// Task plans the next part of the migration.
type Task struct {
	facts *Facts
	// progress is where the Task starts. Run advances it to where the next one does.
	progress system.Migration
	// Run sets these. They hold no reference into its state.
	changes []change
	size    int
	err     error
}

// change is a planned operation. Requests go on meanwhile, so it is sequenced only if it is still valid.
type change struct {
	op kv.Op
	// modIndex is that of the key of op when it was planned, or 0 if it was absent.
	modIndex uint64
	// removedKey is set if op stores a temporary value of that user key, which the version at removalIndex has removed.
	removedKey   []byte
	removalIndex uint64
}

func (c *change) isValid(state kv.Reader) bool {
	if c.removedKey == nil {
		stored, _ := state.GetItem(c.op.Space, c.op.Key)
		return stored.ModIndex == c.modIndex
	}
	// A rollback restores only the last temporary value of a key.
	values, err := versions.LoadValues(state, c.removedKey)
	hasLaterValue := values.GetTemporary() != nil || values.Removed != nil && values.Removed.ModIndex >= c.removalIndex
	return err == nil && !hasLaterValue
}

// Run reads the applied state. It must include the transaction that started the migration, or be the one before it.
func (t *Task) Run(state kv.Reader) {
	phases := []struct {
		name system.MigrationPhase
		// plan returns the key at which the phase continues, or nil at its end.
		plan func(kv.Reader) []byte
	}{
		{system.MigratingRemovedKeys, t.planRemovedKeys},
		{system.MigratingVersions, t.planVersions},
		{system.MigratingKeys, t.planKeys},
		{system.MigratingKeptValues, t.planKeptValues},
		{name: system.MigrationFinished},
	}
	for i, phase := range phases[:len(phases)-1] {
		if phase.name != t.progress.Phase {
			continue
		}
		if t.progress.NextKey = bytes.Clone(phase.plan(state)); t.progress.NextKey == nil {
			t.progress.Phase = phases[i+1].name
		}
		return
	}
}

func (t *Task) isFull() bool { return t.size >= maxTaskSize || t.err != nil }

func (t *Task) chargeItem(item *kv.Item) { t.size += itemOverhead + len(item.Key) + len(item.Value) }

// planVersions saves each mark, and converts its applied versions. It takes one rule set as a whole.
func (t *Task) planVersions(state kv.Reader) (nextKey []byte) {
	first, _ := slices.BinarySearchFunc(t.facts.ruleSets, t.progress.NextKey, compareRuleSet)
	for _, set := range t.facts.ruleSets[first:] {
		if t.isFull() {
			return set.Prefix
		}
		converter := versionConverter{facts: t.facts, state: t.facts.Wrap(state), set: set}
		changes, err := converter.planChanges()
		changes = append(changes, change{op: savedMarks.Put(string(set.Prefix), set.mark)})
		t.changes, t.err = append(t.changes, changes...), err
		for i := range changes {
			t.size += itemOverhead + changes[i].op.Size()
		}
	}
	return nil
}

// planRemovedKeys finds the temporary values that applied versions have deleted or replaced. A rollback of format 2
// searched the undo records for them, whereas format 3 has a record for each; see versions.Values.Removed.
// It precedes planVersions, which drops a field that it reads.
func (t *Task) planRemovedKeys(state kv.Reader) (nextKey []byte) {
	setsByID := map[string]*ruleSet{}
	for _, set := range t.facts.ruleSets {
		setsByID[formatPrefixID(set.Prefix)] = set
	}
	// positions holds the position in t.changes of each removed key.
	positions := map[string]int{}
	for _, id := range slices.Sorted(maps.Keys(setsByID)) {
		keys := kv.PrefixRange(undoRecords.Key(id))
		if !keys.EndsAfter(t.progress.NextKey) {
			continue
		}
		var applied []version
		if applied, t.err = listApplied(state, setsByID[id].Prefix); t.err != nil {
			return nil
		}
		for record := range state.Scan(kv.System, keys.Intersect(kv.Range{Start: t.progress.NextKey})) {
			if t.isFull() {
				return record.Key
			}
			t.chargeItem(&record)
			for entry := range versions.ScanUndoRecord(record, &t.err) {
				if t.facts.isRemovedValue(state, setsByID[id], applied, &entry) {
					t.addRemovedValue(&entry, positions)
				}
			}
		}
	}
	return nil
}

// isRemovedValue converts the item of entry, and reports whether that is a temporary value of set which one of
// applied has removed, and which no edit has lifted since. Such an edit has left a base record for its key.
func (f *Facts) isRemovedValue(state kv.Reader, set *ruleSet, applied []version, entry *versions.UndoEntry) bool {
	isTemporary := entry.Existed && f.convertPastItem(&entry.Previous, entry.Index-1) && !entry.Previous.IsPublished
	if !isTemporary || f.findRuleSet(entry.Key) != set {
		return false
	}
	for i := range applied {
		if applied[i].Index < entry.Index {
			break
		}
		baseName := fmt.Sprintf("%sedits-%d/%s", formatPrefixID(set.Prefix), applied[i].Index, entry.Key)
		if _, isLifted := state.GetItem(kv.System, undoRecords.Key(baseName)); isLifted {
			break
		}
		if applied[i].Index == entry.Index {
			// ca4a3d0 recorded no lifts, so it put back only the values that the target of a rollback had.
			// A version of format 1 has no size, and may itself have been a lift.
			wasInOlderVersion := i+1 < len(applied) && entry.Previous.ModIndex <= applied[i+1].Index
			return applied[i].RemovedDeadline != 0 || applied[i].UndoSize > 0 && wasInOlderVersion
		}
	}
	return false
}

// addRemovedValue keeps one change for each key, because TakeOps validates them all against the same state.
func (t *Task) addRemovedValue(entry *versions.UndoEntry, positions map[string]int) {
	added := change{
		op:           versions.RemovedValues.BuildOp(entry.Key, &entry.Previous, entry.Index),
		removedKey:   bytes.Clone(entry.Key),
		removalIndex: entry.Index,
	}
	t.size += itemOverhead
	if position, isListed := positions[string(entry.Key)]; !isListed {
		positions[string(entry.Key)], t.changes = len(t.changes), append(t.changes, added)
	} else if t.changes[position].removalIndex < entry.Index {
		t.changes[position] = added
	}
}

// planKeys restates each expiring key, which keeps its value and its indexes. It also declares each collection
// that format 2 inferred from its name, so that Redis's commands on keys go on finding it.
func (t *Task) planKeys(state kv.Reader) (nextKey []byte) {
	var declaredPrefix []byte
	for item := range state.Scan(kv.User, kv.Range{Start: t.progress.NextKey}) {
		if t.isFull() {
			return item.Key
		}
		if prefix := system.FindFormat2Collection(item.Key); prefix != nil && !bytes.Equal(prefix, declaredPrefix) {
			// Without a modIndex, the change replaces no type that a Redis command has declared.
			declared := change{op: system.BuildCollectionOp(prefix, system.Untyped)}
			declaredPrefix, t.changes = bytes.Clone(prefix), append(t.changes, declared)
		}
		if t.chargeItem(&item); t.facts.convertItem(&item) {
			op := kv.Op{Kind: kv.Restate, Key: bytes.Clone(item.Key)}
			op.SetAttributes(item.GetAttributes())
			t.changes = append(t.changes, change{op: op, modIndex: item.ModIndex})
		}
	}
	return nil
}

// planKeptValues rewrites each undo record that has an expiring item.
func (t *Task) planKeptValues(state kv.Reader) (nextKey []byte) {
	for record := range state.Scan(kv.System, undoRecords.Range().Intersect(kv.Range{Start: t.progress.NextKey})) {
		if t.isFull() {
			return record.Key
		}
		if t.chargeItem(&record); t.facts.convertUndoRecord(&record) {
			op := kv.Op{Space: kv.System, Key: bytes.Clone(record.Key), Value: record.Value}
			t.changes = append(t.changes, change{op: op, modIndex: record.ModIndex})
		}
	}
	return nil
}
