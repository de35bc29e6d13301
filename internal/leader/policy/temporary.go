package policy

import (
	"bytes"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// A publication without Prune leaves a temporary key alone unless its input has that key. So a write that only
// puts, renews or removes other temporary keys changes nothing in its Resolution but the count of the kept ones.
// That lets the leader correct the count, instead of resolving a million keys again while an incident's
// `put --ttl` waits. The functions of this file say exactly when that holds.

// TemporaryChange is a write of a key that has no value but a visible temporary one, both before and after it.
type TemporaryChange struct {
	Key []byte
	// before and after are the deadlines of that value. Each is zero if the key is absent.
	before, after kv.Deadline
}

// KeepsTemporaryKeys reports whether publication, which may be nil, ignores the temporary keys that it does not name.
// A rollback to an index does not: it restores those that were lifted since.
func KeepsTemporaryKeys(publication *txn.Publication) bool {
	if publication == nil || publication.Prune {
		return false
	}
	if intent := publication.Intent; intent != nil && intent.Target != "" {
		return txn.ParseTargetIndex(intent.Target) == 0
	}
	return publication.IsComplete
}

// ListTemporaryChanges returns the changes of user keys that writes makes in state. It reports
// false unless each is a TemporaryChange, and writes changes no other fact about a rule set than its edits.
func ListTemporaryChanges(state kv.Reader, writes *writeset.Set) (changes []TemporaryChange, areAllTemporary bool) {
	changesRecords := writes.Overlaps(kv.System, versions.HiddenRecords) ||
		writes.Overlaps(kv.System, versions.RemovedValues.GetRange(nil)) ||
		writes.Overlaps(kv.System, versions.LastChangeRecords)
	if changesRecords || IsChangedBy(writes) || len(writes.ListDeletedRanges(kv.User, kv.Range{})) > 0 {
		return nil, false
	}
	for op := range writes.ScanPoints(kv.User, kv.Range{}) {
		stored, err := versions.LoadValues(state, op.Key)
		isTemporaryPut := op.Kind == kv.Put && op.ExpiresAt != 0 && !op.IsPublished
		if err != nil || stored.GetEntry() != nil || stored.Removed != nil || !isTemporaryPut && op.Kind != kv.Delete {
			return nil, false
		}
		change := TemporaryChange{Key: bytes.Clone(op.Key)}
		if stored.Visible != nil {
			change.before = stored.Visible.GetDeadline()
		}
		if isTemporaryPut {
			change.after = op.GetDeadline()
		}
		changes = append(changes, change)
	}
	return changes, true
}

// ignoresTemporaryKeys reports whether the decisions of r depend on no temporary key that it leaves alone.
func (r *resolver) ignoresTemporaryKeys() bool {
	// Whether a rollback restores a nested rule set depends on the last write there. Until a rule set has a
	// record of its last change, every write stands in for one.
	if !KeepsTemporaryKeys(r.Publication) || r.planner.Ownership.HasNested() ||
		!versions.HasChangeRecord(r.state, r.Prefix) {
		return false
	}
	// A guard measures a rollback that puts temporary values back against all keys. An apply changes no such value.
	return r.intent.Target == "" || len(r.recordOps) == 0 && !r.hasPastState
}

// IgnoresTemporaryKeys reports whether CountTemporaryChange is all that r needs after a
// TemporaryChange of a key on which it has no operation. r may be nil.
func (r *Resolution) IgnoresTemporaryKeys() bool { return r != nil && r.isIndependent }

// CountTemporaryChange corrects the Summary of r for a later change. now is the time with which r was resolved.
func (r *Resolution) CountTemporaryChange(change *TemporaryChange, now kv.Instant) {
	if change.before.ExpiresAt != 0 && !now.HasReached(change.before) {
		r.Outcome.Summary.KeptExpiring--
	}
	if change.after.ExpiresAt != 0 && !now.HasReached(change.after) {
		r.Outcome.Summary.KeptExpiring++
	}
}
