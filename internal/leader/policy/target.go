package policy

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// entryMemory is what an entry of a rollback takes, beside the copy of its key and value.
const entryMemory = 160

// targetEntries collects the entries of a rollback.
type targetEntries struct {
	*resolver
	entries []entry
	// size counts the keys and values of entries.
	size, reservedSize int
}

// listTargetEntries returns, in key order, the entries that restore the Target. A stored key
// that is no newer than the Target is part of it, so only the replaced keys have one.
func (r *resolver) listTargetEntries() (_ []entry, err error) {
	index := txn.ParseTargetIndex(r.intent.Target)
	isVersion := index == 0
	applied := r.applied
	if r.intent.Target == txn.PreviousVersion {
		if applied, err = r.ownership.MarkEarlierRepeats(r.kept, r.unixTime, r.reserveMemory); err != nil {
			return nil, err
		}
	}
	if isVersion {
		index, r.followsRollback, err = versions.FindTarget(r.publication.Prefix, applied, r.intent.Target)
		if err != nil {
			return nil, err
		}
	}
	r.Outcome.RestoredIndex, r.omittedIndex = index, index
	t := targetEntries{resolver: r}
	if err := t.addReplacedKeys(index, isVersion); err != nil {
		return nil, err
	}
	// An index names a whole state, but a version names only the rule set.
	if isVersion {
		err = t.replaceTemporaryBlocks(index)
	}
	if err == nil && !r.publication.Prune {
		err = t.addEmptiedRuleSets(index)
	}
	t.sortEntries()
	return t.entries, err
}

func (t *targetEntries) sortEntries() {
	slices.SortFunc(t.entries, func(a, b entry) int { return bytes.Compare(a.op.Key, b.op.Key) })
}

// addEntry adds a put of replaced, which was stored at index, unless it has expired.
func (t *targetEntries) addEntry(replaced *versions.Replaced, index, nestedTarget uint64) error {
	deadline := t.deadlines.RestoreDeadline(&replaced.Item)
	if deadline != 0 && deadline <= t.unixTime {
		return nil
	}
	isTemporary, err := t.ownership.WasTemporary(&replaced.Item, index)
	t.entries = append(t.entries, entry{
		op:          &kv.Op{Key: replaced.Key, Value: replaced.Value, ExpiresAt: deadline, ElapsedDeadline: replaced.ElapsedDeadline},
		undoneIndex: replaced.Index, nestedTarget: nestedTarget, isTemporary: isTemporary,
	})
	if t.size += len(replaced.Key) + len(replaced.Value); t.size > versions.MaxUndoSize ||
		len(t.entries) > maxRestoredCount {
		return errcode.New(errcode.TooLarge, "the rollback of prefix %q would restore over %d keys or %d bytes; "+
			"roll back longer prefixes one by one", t.publication.Prefix, maxRestoredCount, versions.MaxUndoSize)
	}
	if size := t.size + len(t.entries)*entryMemory; err == nil && t.reserveMemory != nil && size > t.reservedSize {
		t.reservedSize = size + size/4
		err = t.reserveMemory(t.reservedSize)
	}
	return err
}

// maxRestoredCount covers the largest rule set and as many temporary blocks.
const maxRestoredCount = 2 * kv.MaxTransactionOps

// isOutOfScope reports whether key belongs to a nested rule set, and the rollback keeps those.
func (r *resolver) isOutOfScope(key []byte) bool {
	return !r.publication.Prune && r.ownership.FindRuleSet(key) != r.ownership.Root
}

// addReplacedKeys adds the keys at index that have since been overwritten or deleted.
func (t *targetEntries) addReplacedKeys(index uint64, isVersion bool) (failure error) {
	kept := t.kept
	if !isVersion {
		kept, failure = versions.FindVersions(t.state, t.keys, index)
	}
	items := versions.ScanReplaced(t.state, kept, t.keys, index, &failure)
	if errcode.Of(failure) == errcode.Compacted {
		if t.intent.PastState == nil {
			return txn.ErrPastStateNeeded
		}
		items, failure, t.hasPastState = t.scanPastState(index), nil, true
	}
	for replaced := range items {
		if t.isOutOfScope(replaced.Key) {
			continue
		}
		if err := t.addEntry(&replaced, index, 0); err != nil {
			return err
		}
	}
	return failure
}

// scanPastState yields the items of the request that are no longer stored. When they were replaced is unknown,
// but it was not at the next index if a guard was set there.
func (t *targetEntries) scanPastState(index uint64) iter.Seq[versions.Replaced] {
	return func(yield func(versions.Replaced) bool) {
		for _, item := range t.intent.PastState.Items {
			if stored, found := t.state.GetItem(kv.User, item.Key); found && stored.ModIndex <= index {
				continue
			}
			if !yield(versions.Replaced{Item: item, Index: index + 2}) {
				return
			}
		}
	}
}

// replaceTemporaryBlocks replaces the temporary blocks of the version at index by those that the
// undone versions removed. With Prune, a block stays or returns only where the version has one.
func (t *targetEntries) replaceTemporaryBlocks(index uint64) (failure error) {
	t.sortEntries()
	versionEntries, firstUndoneIndex := t.entries, index
	for i := range t.entries {
		if e := &t.entries[i]; e.isTemporary {
			e.op.Kind, e.keepsStoredBlock = kv.Delete, true
		}
	}
	for _, version := range t.applied {
		if version.Index > index {
			firstUndoneIndex = version.Index
		}
	}
	wasTemporary := func(item *kv.Item) bool {
		if t.isOutOfScope(item.Key) {
			return false
		}
		isTemporary, err := t.ownership.WasTemporary(item, index)
		failure = cmp.Or(failure, err)
		return isTemporary
	}
	for block := range versions.ScanRemovedBlocks(t.state, t.kept, wasTemporary, t.keys, index, &failure) {
		position, isNamed := slices.BinarySearchFunc(versionEntries, block.Key, func(e entry, key []byte) int {
			return bytes.Compare(e.op.Key, key)
		})
		if t.deadlines.Steps.ComputeDeadline(block.ExpiresAt, block.ModIndex) <= t.unixTime ||
			isNamed && t.entries[position].op.ExpiresAt == 0 ||
			t.publication.Prune && (!isNamed || !t.entries[position].isTemporary) {
			continue
		}
		if err := t.addEntry(&versions.Replaced{Item: block, Index: firstUndoneIndex}, index, 0); err != nil {
			return err
		}
		added := &t.entries[len(t.entries)-1]
		if added.keepsStoredBlock = true; isNamed {
			t.entries[position], t.entries = *added, t.entries[:len(t.entries)-1]
		}
	}
	return failure
}

// addEmptiedRuleSets adds the keys of each nested rule set that an undone version emptied, and that
// nothing has changed since. It names the others that such a version changed.
func (t *targetEntries) addEmptiedRuleSets(index uint64) error {
	const maxNoticeCount = 20
	for _, prefix := range t.planner.Scope.NestedPrefixes {
		keys := kv.PrefixRange([]byte(prefix))
		version, isRestored, failure := versions.FindNestedChange(t.state, t.kept, keys.Start, index)
		isEmpty := true
		for range t.state.Scan(kv.User, keys) {
			isEmpty, isRestored = false, false
			break
		}
		if version == nil && failure == nil {
			// Nothing else would mention it. An unmarked prefix has no version that shows who emptied it.
			version, failure = versions.FindLastDeletion(t.state, keys.Start, index, isEmpty)
		}
		if failure != nil {
			return failure
		} else if version == nil {
			continue
		}
		if _, isFrozen := t.state.GetItem(kv.System, system.Freezes.Key(prefix)); isFrozen || !isRestored {
			if version.RestoredIndex == 0 && len(t.Outcome.Notices) < maxNoticeCount {
				t.Outcome.Notices = append(t.Outcome.Notices, fmt.Sprintf("Index %d also changed the nested rule set "+
					"%q, which stays as it is. To undo that, run `epilog rollback --prefix %q --to %d`.",
					version.Index, prefix, prefix, version.Index-1))
			}
			continue
		}
		for replaced := range versions.ScanReplaced(t.state, t.kept, keys, version.Index-1, &failure) {
			if err := t.addEntry(&replaced, version.Index-1, version.Index-1); err != nil {
				return err
			}
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}

// describeFurtherRollback returns the consequence that needs txn.Confirmation.RestoredIndex, or "".
func (r *resolver) describeFurtherRollback() string {
	if !r.followsRollback {
		return ""
	}
	return fmt.Sprintf("go back one more version, to index %d, because prefix %q is already rolled back",
		r.Outcome.RestoredIndex, r.publication.Prefix)
}

// PreviewRollback passes each change that the rollback to a Target would make to visit, until that returns false.
// stored is nil for a new key. reserveMemory gets the total that the preview needs.
func PreviewRollback(
	state kv.Reader, rollback *txn.Publication, unixTime int64, reserveMemory func(size int) error,
	visit func(stored *kv.Item, op *kv.Op) bool,
) (txn.RollbackPreview, error) {
	r, err := newResolver(state, rollback, unixTime)
	if err != nil {
		return txn.RollbackPreview{}, err
	}
	r.reserveMemory = reserveMemory
	entries, err := r.listTargetEntries()
	if err == nil {
		err = r.planKeys(entries, func(stored *kv.Item, change entry) bool { return visit(stored, change.op) })
	}
	preview := txn.RollbackPreview{Outcome: r.Outcome}
	if consequence := r.describeFurtherRollback(); consequence != "" {
		preview.Consequences, preview.Confirmation.RestoredIndex = []string{consequence}, r.Outcome.RestoredIndex
	}
	if consequence := r.planner.DescribeLoss(); consequence != "" {
		preview.Consequences, preview.Confirmation.Loss = append(preview.Consequences, consequence), true
	}
	return preview, err
}
