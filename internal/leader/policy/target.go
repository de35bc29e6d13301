package policy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// replacedMemory is what a value of a target takes, beside the copy of its key and bytes.
	replacedMemory = 160
	// maxRestoredCount covers the largest rule set and as many temporary values.
	maxRestoredCount = 2 * kv.MaxTransactionOps
)

// target is the state that a rollback restores. A stored value that is no newer than
// the target is part of it, so only the replaced ones are listed.
type target struct {
	// isVersion is set if a tag or txn.PreviousVersion names it.
	isVersion, followsRollback bool
	// emptiedIndexes holds the index to which each emptied nested rule set returns.
	emptiedIndexes   map[*versions.RuleSet]uint64
	replaced         kv.ListBuilder[versions.Replaced]
	newestGuardIndex uint64
	clockSteps       versions.ClockSteps
	leased           leasedValues
	// size counts the keys and values of replaced. reserveMemory, if set, gets the total that they need.
	size, reservedSize int
	reserveMemory      func(size int) error
	// reserveValue, if set, gets the bytes that each further value adds to arena.
	reserveValue func(size int) error
	arena        kv.ByteArena
}

// findTargetIndex returns the index to which the rollback restores key, or 0 if the key stays.
func (r *resolver) findTargetIndex(key []byte) uint64 {
	set := r.planner.Ownership.FindRuleSet(key)
	if set.Outer == nil || r.Prune {
		return r.Outcome.RestoredIndex
	}
	return r.target.emptiedIndexes[set]
}

// planRollback passes the plan of each key to visit, in order.
func (r *resolver) planRollback(visit func(*keyPlan) error) error {
	if err := r.loadTarget(); err != nil {
		return err
	}
	sorted := slices.AppendSeq(make([]*versions.Replaced, 0, r.target.replaced.Len()), r.target.replaced.All())
	slices.SortFunc(sorted, func(a, b *versions.Replaced) int { return bytes.Compare(a.Key, b.Key) })
	var omittedCount uint64
	getKey := func(replaced **versions.Replaced) []byte { return (*replaced).Key }
	err := joinStored(r, sorted, getKey, func(plan *keyPlan, replaced []*versions.Replaced) error {
		index := r.findTargetIndex(plan.key)
		if index == 0 {
			r.planner.keepNestedKey(&plan.live)
			return nil
		}
		if stored := plan.stored.Visible; stored != nil && stored.ModIndex <= index && stored.IsPermanent() {
			omittedCount++
		}
		r.planRestoredKey(plan, index, replaced)
		return visit(plan)
	})
	if err == nil && r.hasPastState && omittedCount < r.intent.PastState.OmittedCount {
		return txn.ErrPastStateNeeded
	}
	r.addLeaseNotices()
	return cmp.Or(err, r.target.leased.failure)
}

// planRestoredKey returns one key to index. replaced holds its values at index that are no longer stored.
func (r *resolver) planRestoredKey(plan *keyPlan, index uint64, replaced []*versions.Replaced) {
	var past versions.Values
	for i := range replaced {
		if replaced[i].IsHidden {
			past.Hidden = &replaced[i].Item
		} else {
			past.Visible = &replaced[i].Item
		}
	}
	if stored := plan.stored.Visible; stored != nil && stored.ModIndex <= index {
		past.Visible = stored
	}
	if stored := plan.stored.Hidden; stored != nil && stored.ModIndex <= index {
		past.Hidden = stored
	}
	past = past.RemoveExpired(r.now)
	live := &plan.live
	entry := r.chooseEntry(plan.key, live.GetEntry(), past.GetEntry(), index)
	temporary := preferStored(live.GetTemporary(), r.chooseTemporary(live, past.GetTemporary(), index))
	plan.next = versions.CombineValues(entry, temporary, versions.IsSameValue(past.Hidden, temporary))
	if replaced := live.GetTemporary(); replaced != nil && replaced != temporary {
		plan.next.Removed = replaced
	} else if temporary != live.Removed {
		plan.next.Removed = live.Removed
	}
	for i := range replaced {
		if visible := plan.next.Visible; visible != nil && bytes.Equal(visible.Value, replaced[i].Value) {
			plan.restored = &replaced[i].Item
		}
	}
	plan.action = r.planner.countKey(plan.key, live, &plan.next)
	plan.undoneIndex = findUndoneIndex(plan, index, replaced, past.Visible != nil)
}

// findUndoneIndex returns the index of the first change that plan undoes, which decides whether a guard judges it.
// hasExisted reports whether the key existed at index, the target.
func findUndoneIndex(plan *keyPlan, index uint64, replaced []*versions.Replaced, hasExisted bool) uint64 {
	live, undoneIndex := &plan.live, uint64(math.MaxUint64)
	for i := range replaced {
		// A temporary value that was renewed or lifted, and does not come back, is no part of what is undone.
		past := &replaced[i].Item
		if !versions.IsTemporary(past) || versions.IsSameValue(past, plan.next.GetTemporary()) {
			undoneIndex = min(undoneIndex, replaced[i].Index)
		}
	}
	if live.Visible != nil && !hasExisted {
		undoneIndex = findAddedIndex(live.Visible, index)
	}
	for _, item := range [...]*kv.Item{live.Visible, live.Hidden, live.Removed} {
		if item != nil && item.ModIndex > index {
			undoneIndex = min(undoneIndex, item.ModIndex)
		}
	}
	return undoneIndex
}

// preferStored returns stored if desired equals it, because an unchanged value must keep its pointer.
func preferStored(stored, desired *kv.Item) *kv.Item {
	if versions.IsSameValue(stored, desired) {
		return stored
	}
	return desired
}

// chooseTemporary returns the temporary value that a key has after its rollback to index, where it had past.
//
// An index names a whole state. A version names only the entries, so its own temporary values never return: one
// may have been lifted since. Only what a later version has removed returns, and any write of that key forgets it.
func (r *resolver) chooseTemporary(live *versions.Values, past *kv.Item, index uint64) *kv.Item {
	isVersion := r.target.isVersion || index != r.Outcome.RestoredIndex
	switch {
	case r.Prune && (!isVersion || past == nil):
		return past
	case !isVersion:
		return cmp.Or(live.GetTemporary(), past)
	case live.GetTemporary() == nil && live.Removed != nil && live.Removed.ModIndex > index:
		if _, hasExpired := r.target.clockSteps.FindExpiry(live.Removed, live.Removed.ModIndex); !hasExpired {
			return live.Removed
		}
	}
	return live.GetTemporary()
}

// loadTarget finds the index of the Target, and lists its replaced values.
func (r *resolver) loadTarget() (failure error) {
	t, keys, kept := &r.target, kv.PrefixRange(r.Prefix), r.kept
	if t.clockSteps, failure = versions.LoadClockSteps(r.state); failure != nil {
		return failure
	}
	finished, failure := r.findFinishedRollout()
	if failure != nil {
		return failure
	} else if finished != nil {
		r.planner.finishedEntryCount = finished.Summary.Added + finished.Summary.Updated + finished.Summary.Unchanged
	}
	index := txn.ParseTargetIndex(r.intent.Target)
	if t.isVersion = index == 0; t.isVersion {
		index, t.followsRollback, failure = r.findVersionTarget(finished)
	} else {
		kept, failure = versions.FindVersions(r.state, keys, index)
	}
	r.Outcome.RestoredIndex, t.newestGuardIndex = index, findNewestGuardIndex(r.state)
	values := versions.ScanReplaced(r.state, kept, keys, index, &failure)
	if r.hasPastState = errcode.Of(failure) == errcode.Compacted; r.hasPastState {
		if r.intent.PastState == nil {
			return txn.ErrPastStateNeeded
		}
		// The keys of a rule set that was unmarked after the node's read would pass for absent at index.
		for prefix := range r.intent.PastState.ScanOmittedPrefixes {
			if !r.isNested(prefix) {
				return txn.ErrPastStateNeeded
			}
		}
		values, failure = scanPastState(r.intent.PastState, index), nil
	}
	if failure != nil {
		return failure
	}
	for value := range values {
		if !r.Prune && r.isNested(value.Key) {
			continue
		}
		if err := r.addReplaced(&value, index); err != nil {
			return err
		}
	}
	if failure == nil && !r.Prune {
		failure = r.addEmptiedRuleSets(index)
	}
	return failure
}

// hasExpired reports whether value, which its key had at index, has expired since.
func (r *resolver) hasExpired(value *kv.Item, index uint64) (bool, error) {
	if r.now.HasReached(value.GetDeadline()) {
		return true, nil
	}
	step, hasExpired := r.target.clockSteps.FindExpiry(value, index)
	if !hasExpired {
		return false, nil
	}
	// A value that was hidden, or awaited its expiry, outlives the step. Readers may see it, so a rollback keeps it.
	stored, err := versions.LoadValues(r.state, value.Key)
	isStored := versions.IsSameValue(stored.Visible, value) || versions.IsSameValue(stored.Hidden, value)
	return !isStored || stored.Visible.CreateIndex > step.Index, err
}

// addReplaced adds a value of the state at index, unless it has expired.
func (r *resolver) addReplaced(value *versions.Replaced, index uint64) error {
	t := &r.target
	if hasExpired, err := r.hasExpired(&value.Item, index); hasExpired || err != nil {
		return err
	}
	if err := migration.CheckRestoredItem(r.state, &value.Item, r.Outcome.RestoredIndex); err != nil {
		return err
	}
	added, copiedSize := t.replaced.Append(*value), 0
	if t.size += len(value.Key) + len(value.Value); !r.hasPastState { // Otherwise the request holds the bytes.
		// A value would keep its whole undo record in memory, with the entries that the target does not need.
		added.Key, added.Value = t.arena.Clone(value.Key), t.arena.Clone(value.Value)
		copiedSize = len(value.Key) + len(value.Value)
	}
	if t.size > versions.MaxUndoSize || t.replaced.Len() > maxRestoredCount {
		return errcode.New(errcode.TooLarge, "the rollback of prefix %q would restore over %d keys or %d bytes; "+
			"roll back longer prefixes one by one", r.Prefix, maxRestoredCount, versions.MaxUndoSize)
	}
	if t.reserveValue != nil {
		return t.reserveValue(copiedSize)
	}
	if size := t.size + t.replaced.Len()*replacedMemory; t.reserveMemory != nil && size > t.reservedSize {
		t.reservedSize = size + size/4
		return t.reserveMemory(t.reservedSize)
	}
	return nil
}

// scanPastState yields the values that a node has read at index. When they were replaced is unknown,
// but it was not at the next index if a guard was set there.
func scanPastState(past *txn.PastState, index uint64) iter.Seq[versions.Replaced] {
	return func(yield func(versions.Replaced) bool) {
		for item := range past.ScanValues {
			if !yield(versions.Replaced{Item: item.Item, Index: index + 2, IsHidden: item.IsHidden}) {
				return
			}
		}
	}
}

// addEmptiedRuleSets adds the keys of each nested rule set that an undone version emptied, and that
// nothing has changed since. It names the others that such a version changed.
func (r *resolver) addEmptiedRuleSets(index uint64) error {
	r.target.emptiedIndexes = map[*versions.RuleSet]uint64{}
	for _, set := range r.planner.Ownership.ListNested() {
		if err := r.addIfEmptied(set, index); err != nil {
			return err
		}
	}
	return nil
}

func (r *resolver) addIfEmptied(set *versions.RuleSet, index uint64) error {
	const maxNoticeCount = 20
	keys := kv.PrefixRange(set.Prefix)
	isOwnKey := func(key []byte) bool { return r.planner.Ownership.FindRuleSet(key) == set }
	version, isRestored, failure := versions.FindNestedChange(r.state, r.kept, set.Prefix, isOwnKey, index)
	isEmpty := true
	for key, stored := range versions.ScanValues(r.state, keys, &failure) {
		// A value is gone from its deadline. Otherwise the result would depend on whether its expiry has committed.
		if stored.RemoveExpired(r.now).Visible == nil {
			continue
		}
		if isEmpty, isRestored = false, isRestored && !isOwnKey(key); !isRestored {
			break
		}
	}
	if isRestored && failure == nil {
		isRestored, failure = r.hasDeletedOwnKey(set, version.Index)
	}
	if version == nil && failure == nil {
		// Nothing else would mention it. An unmarked prefix has no version that shows who emptied it.
		version, failure = versions.FindLastDeletion(r.state, set.Prefix, index, isEmpty)
	}
	if failure != nil || version == nil {
		return failure
	}
	if !isRestored || r.isFrozen(set) {
		if version.RestoredIndex == 0 && len(r.Outcome.Notices) < maxNoticeCount {
			r.Outcome.Notices = append(r.Outcome.Notices, fmt.Sprintf("Index %d also changed the nested rule set "+
				"%q, which stays as it is. To undo that, run `epilog rollback --prefix %q --to %d`.",
				version.Index, set.Prefix, set.Prefix, version.Index-1))
		}
		return nil
	}
	r.target.emptiedIndexes[set] = version.Index - 1
	for value := range versions.ScanReplaced(r.state, r.kept, keys, version.Index-1, &failure) {
		if !isOwnKey(value.Key) {
			continue
		}
		if err := r.addReplaced(&value, version.Index-1); err != nil {
			return err
		}
	}
	return failure
}

// hasDeletedOwnKey reports whether the transaction at index, the last under the prefix of set, deleted a key of set
// itself. If it only replaced keys, and those have expired since, it is not what emptied set.
func (r *resolver) hasDeletedOwnKey(set *versions.RuleSet, index uint64) (bool, error) {
	deleteCount := 0
	for _, counted := range r.planner.Ownership.ListNested() {
		if counted != set && counted.Outer != set {
			continue
		}
		kept, err := versions.List(r.state, counted.Prefix)
		switch {
		case err != nil:
			return false, err
		case len(kept) == 0 || kept[0].Index != index:
		case counted == set:
			deleteCount += kept[0].DeleteCount
		default: // The count of a rule set includes those nested in it.
			deleteCount -= kept[0].DeleteCount
		}
	}
	return deleteCount > 0, nil
}

// isFrozen reports whether a nested rule set has a freeze, or another nested one that contains it has.
func (r *resolver) isFrozen(set *versions.RuleSet) bool {
	if set.Outer == nil {
		return false
	}
	_, hasFreeze := r.state.GetItem(kv.System, system.Freezes.Key(string(set.Prefix)))
	return hasFreeze || r.isFrozen(set.Outer)
}

// describeFurtherRollback returns the consequence that needs txn.Confirmation.RestoredIndex, or "".
func (r *resolver) describeFurtherRollback() string {
	if !r.target.followsRollback {
		return ""
	}
	return fmt.Sprintf("go back one more version, to index %d, because prefix %q is already rolled back",
		r.Outcome.RestoredIndex, r.Prefix)
}

// errPreviewEnded ends the plan of a preview whose reader has gone.
var errPreviewEnded = errors.New("the preview has ended early")

// PreviewRollback passes each change that the rollback to a Target would make in the state at index to visit,
// until that returns false. visit gets the visible value before and after, or the hidden one if only that
// changes. Either may be nil. reserveMemory gets the total that the preview needs.
func PreviewRollback(
	state kv.Reader, index uint64, rollback *txn.Publication, now kv.Instant, reserveMemory func(size int) error,
	visit func(stored, next *kv.Item) bool,
) (txn.RollbackPreview, error) {
	r, err := newResolver(state, Submission{Publication: rollback}, now)
	if err != nil {
		return txn.RollbackPreview{}, err
	}
	r.target.reserveMemory = reserveMemory
	err = r.planRollback(func(plan *keyPlan) error {
		stored, next := plan.live.Visible, plan.next.Visible
		if stored == next {
			stored, next = plan.live.Hidden, plan.next.Hidden
		}
		if plan.action.IsChange() && !visit(stored, next) {
			return errPreviewEnded
		}
		return nil
	})
	if err == nil || errors.Is(err, errPreviewEnded) {
		err = r.excludeEditedKeys()
	}
	if err == nil {
		err = r.addRolloutNotices()
	}
	preview := txn.RollbackPreview{Outcome: r.Outcome}
	if consequence := r.planner.DescribeRemovedAdditions(0); consequence != "" {
		preview.Consequences, preview.Confirmation.AddedIndex = append(preview.Consequences, consequence), index
	}
	if consequence := r.describeFurtherRollback(); consequence != "" {
		preview.Consequences = append(preview.Consequences, consequence)
		preview.Confirmation.RestoredIndex = r.Outcome.RestoredIndex
	}
	if consequence := r.planner.DescribeLoss(); consequence != "" {
		preview.Consequences, preview.Confirmation.Loss = append(preview.Consequences, consequence), true
	}
	return preview, err
}
