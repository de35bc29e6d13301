package policy

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// undoneChange is a key that a rollback changes, and the index of the first change of it that this undoes.
type undoneChange struct {
	key   []byte
	index uint64
}

// findNewestGuardIndex returns the index at which a guard was last set, or 0.
func findNewestGuardIndex(state kv.Reader) (index uint64) {
	for record := range state.Scan(kv.System, system.Guards.Range()) {
		index = max(index, record.ModIndex)
	}
	return index
}

// addUndoneChange omits a change that is newer than every guard, since selectOlderChanges would drop it.
func (r *resolver) addUndoneChange(plan *keyPlan) {
	if r.hasUndoneChange = true; plan.undoneIndex <= r.target.newestGuardIndex {
		r.undoneChanges = append(kv.GrowList(r.undoneChanges, 1), undoneChange{bytes.Clone(plan.key), plan.undoneIndex})
	}
}

// findAddedIndex returns the index of the change that a rollback to index undoes by deleting item.
func findAddedIndex(item *kv.Item, index uint64) uint64 {
	if item.CreateIndex > index {
		return item.CreateIndex
	}
	return item.ModIndex
}

// BindPublication returns rules for judging writes, which is the net effect of resolution.
//
// Some rules must not refuse a rollback. A guard judges only the keys that return to a value from before it was
// set, and a freeze that writes sets again does not apply. The kept versions must confirm what is undone.
// If they do not retain it, only an administrator is believed, who could override anyway.
func (rules Rules) BindPublication(resolution *Resolution, writes *writeset.Set, isAdmin bool) Rules {
	bound := rules.BindHiddenPuts(resolution.hiddenPuts)
	for i, rule := range rules {
		if bound[i].publication = resolution; resolution.Outcome.RestoredIndex == 0 {
			continue
		}
		isVerified := resolution.hasUndoneChange && (!resolution.hasPastState || isAdmin)
		if rule.guard != nil && isVerified {
			bound[i].guardedWrites = selectOlderChanges(rule, resolution.undoneChanges, writes)
		}
		if writes.ContainsKey(kv.System, system.Freezes.Key(string(rule.Keys.Start))) {
			bound[i].freezeSize = 0
		}
	}
	return bound
}

// selectOlderChanges returns the part of writes for the changes that the guard of rule did not see.
func selectOlderChanges(rule *Rule, changes []undoneChange, writes *writeset.Set) *writeset.Set {
	var ops []kv.Op
	for _, change := range changes {
		if change.index > rule.guard.modIndex || !rule.Keys.Contains(change.key) {
			continue
		}
		points := slices.Collect(writes.ScanPoints(kv.User, kv.KeyRange(change.key)))
		if len(points) == 0 && writes.ContainsKey(kv.User, change.key) { // The whole prefix is deleted.
			points = append(points, &kv.Op{Kind: kv.Delete, Key: change.key})
		}
		record := writes.ScanPoints(kv.System, kv.KeyRange(versions.HiddenValues.FormatKey(change.key)))
		for _, op := range slices.AppendSeq(points, record) {
			ops = append(kv.GrowOps(ops, 1), *op)
		}
	}
	return writeset.New(ops)
}
