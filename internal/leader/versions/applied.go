package versions

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// SelectApplied returns the applied versions among kept, which is the result of List for the prefix of s.
func (s *Scope) SelectApplied(kept []Version) []Version {
	// Format 1 stored edits like applied versions, but without a size, and they did not put the mark.
	return slices.DeleteFunc(slices.Clone(kept), func(version Version) bool {
		return !version.IsApplied() || version.UndoSize == 0 && version.Index > s.MarkIndex
	})
}

// markEarlierDeletions sets IsDeletion, which the third release did not store, in the versions of prefix. Any other
// applied version puts the mark. So a deletion follows the current mark, or lies between a publication and the
// mark that it replaced, whose index names its retirement. Before the oldest of those marks it sets isKindUnknown.
func markEarlierDeletions(state kv.Reader, prefix []byte, kept []Version) error {
	mayBeDeletion := func(v Version) bool { return v.IsApplied() && v.UndoSize > 0 && !v.IsLabeled && !v.IsDeletion }
	if !slices.ContainsFunc(kept, mayBeDeletion) {
		return nil
	}
	markBetween := func(markIndex, nextMarkIndex uint64) {
		for i := range kept {
			if kept[i].Index > markIndex && kept[i].Index < nextMarkIndex && mayBeDeletion(kept[i]) {
				kept[i].IsDeletion = true
			}
		}
	}
	mark, _ := state.GetItem(kv.System, Marks.Key(string(prefix)))
	markBetween(mark.ModIndex, math.MaxUint64)
	retirements, oldestMarkIndex := getRetirementRange(prefix), mark.ModIndex
	for item := range state.Scan(kv.System, retirements) {
		markIndex, err := strconv.ParseUint(string(item.Key[len(retirements.Start):]), 16, 64)
		if err != nil {
			return fmt.Errorf("decode the index of retirement record %q: %w", item.Key, err)
		}
		markBetween(markIndex, item.ModIndex)
		oldestMarkIndex = min(oldestMarkIndex, markIndex)
	}
	for i := range kept {
		kept[i].isKindUnknown = kept[i].Index < oldestMarkIndex && mayBeDeletion(kept[i])
	}
	return nil
}

// FindTarget returns the index that the name of a version means. applied is the result of SelectApplied.
// followsRollback is set if name is txn.PreviousVersion, and the version in effect was restored by a rollback.
func FindTarget(prefix []byte, applied []Version, name string) (index uint64, followsRollback bool, err error) {
	if name == txn.PreviousVersion {
		if index, _, followsRollback = findPreviousIndex(applied); index == 0 {
			err = errcode.New(errcode.NotFound,
				"prefix %q has no previous applied version; pass an index from `epilog history`", prefix)
		}
		return index, followsRollback, err
	}
	for i := range applied {
		if applied[i].Tag == name {
			return applied[i].Index, false, nil
		}
	}
	return 0, false, errcode.New(errcode.NotFound,
		"no kept version of prefix %q has the tag %q; `epilog history --applied` lists them", prefix, name)
}

// findPreviousIndex returns the index of the state before the version in effect, or 0. After a rollback the
// restored version is in effect, so the result is never the version that was rolled back.
// position is that of the version in effect.
func findPreviousIndex(applied []Version) (previousIndex uint64, position int, followsRollback bool) {
	var restoredIndex uint64
	for i := range applied {
		version, isOldest := &applied[i], i+1 == len(applied)
		switch {
		case followsRollback && version.Index > restoredIndex:
		case version.RestoredIndex != 0:
			restoredIndex, followsRollback = version.RestoredIndex, true
		case version.IsRepeat, !version.hasChanges() && (isOldest || applied[i+1].number+1 == version.number):
		case isOldest || version.IsDeletion:
			return version.Index - 1, i, followsRollback
		default:
			return applied[i+1].Index, i, followsRollback
		}
	}
	return 0, 0, followsRollback
}

// FindInheritedIndex returns the last applied version of an enclosing rule set that included the keys under prefix.
// It returns 0 if there is none, or if prefix has an applied version other than its mark.
// If that version is no longer kept, keptIndex is a later one that is: the mark that separated the keys.
func FindInheritedIndex(state kv.Reader, prefix []byte) (inheritedIndex, keptIndex uint64, err error) {
	mark := &Version{Index: math.MaxUint64}
	for current, found := prefix, true; found; current, found = findInnermostMark(state, current[:len(current)-1]) {
		scope, scopeErr := loadOwners(state, current)
		kept, listErr := List(state, current)
		if err := cmp.Or(scopeErr, listErr); err != nil {
			return 0, 0, err
		}
		applied := scope.SelectApplied(kept)
		owners, isPublished := state.GetItem(kv.System, ownerIndexes.Key(string(current)))
		if i := slices.IndexFunc(applied, func(version Version) bool { return version.Index < mark.Index }); i >= 0 {
			version := &applied[i]
			if len(current) < len(prefix) {
				inheritedIndex = version.Index
			}
			if version.hasChanges() || isPublished && owners.CreateIndex <= version.Index {
				break
			}
			mark = version
		} else if outerMark, _ := state.GetItem(kv.System, Marks.Key(string(current))); len(applied) > 0 &&
			outerMark.CreateIndex < mark.Index {
			// The mark of an earlier release has no InheritedIndex. A lower one makes more keys count as added.
			lowerBound := uint64(1)
			if isPublished && owners.CreateIndex < mark.Index {
				lowerBound = owners.CreateIndex
			}
			return cmp.Or(mark.InheritedIndex, lowerBound), mark.Index, nil
		}
		if len(current) == 0 {
			break
		}
	}
	return inheritedIndex, 0, nil
}

// IsUnedited reports whether the keys of the rule set of prefix are those of its newest applied version.
func IsUnedited(state kv.Reader, prefix []byte) (bool, error) {
	scope, err := LoadScope(state, prefix)
	if err != nil {
		return false, err
	}
	kept, err := List(state, prefix)
	if err != nil {
		return false, err
	}
	return scope.isUnedited(state, kept, func(*kv.Item) bool { return false })
}

// isUnedited is IsUnedited, apart from the items that isIgnored selects. kept is the result of List.
func (s *Scope) isUnedited(state kv.Reader, kept []Version, isIgnored func(*kv.Item) bool) (_ bool, err error) {
	applied := s.SelectApplied(kept)
	if len(applied) == 0 {
		return false, nil
	}
	if index := applied[0].Index; kept[0].Index == index || kept[0].BaseIndex != index {
		return kept[0].Index == index, nil
	}
	isOwn := func(item *kv.Item) bool { return s.findItemOwner(item) == OwnerRuleSet && !isIgnored(item) }
	prefix := applied[0].prefix
	keys, rewrittenCount := kv.PrefixRange(prefix), 0
	for _, entry := range scanUndoEntries(state, formatEditPrefix(prefix, applied[0].Index), keys, &err) {
		if entry.Previous.ModIndex > applied[0].Index || !isOwn(&entry.Previous) {
			continue
		}
		item, found := state.GetItem(kv.User, entry.Key)
		if !found || item.ExpiresAt|entry.Previous.ExpiresAt != 0 || !bytes.Equal(item.Value, entry.Previous.Value) {
			return false, nil
		}
		rewrittenCount++
	}
	for item := range state.Scan(kv.User, keys) {
		if item.ModIndex > applied[0].Index && isOwn(&item) {
			rewrittenCount--
		}
	}
	return rewrittenCount == 0, err
}

// HasLostExpiringKey reports whether a transaction after index has deleted or overwritten an expiring key of
// the rule set that would still be live at unixTime. prefix must have had no publication since index.
func (s *Scope) HasLostExpiringKey(state kv.Reader, prefix []byte, index uint64, unixTime int64) (bool, error) {
	steps, err := system.LoadClockSteps(state)
	if err != nil {
		return false, err
	}
	markedPrefix := prefix
	if outer, found := findInnermostMark(state, prefix); found {
		markedPrefix = outer // It has the versions until the first publication of prefix.
	}
	kept, err := List(state, markedPrefix)
	for replaced := range ScanReplaced(state, kept, kv.PrefixRange(prefix), index, &err) {
		if steps.ComputeDeadline(replaced.ExpiresAt, replaced.ModIndex) > unixTime &&
			s.FindOwner(string(replaced.Key), replaced.ModIndex, replaced.ExpiresAt) == OwnerRuleSet {
			return true, nil
		}
	}
	return false, err
}

// FindNestedChange returns the newest applied version among kept that follows index and changed the rule set
// under nestedPrefix, or nil. isLast is set if nothing has changed that rule set since.
func FindNestedChange(
	state kv.Reader, kept []Version, nestedPrefix []byte, index uint64,
) (version *Version, isLast bool, err error) {
	for i := 0; i < len(kept) && kept[i].Index > index; i++ {
		if version = &kept[i]; !version.IsApplied() || !version.hasChanges() {
			continue
		}
		for range scanUndoEntries(state, version.formatUndoPrefix(), kv.PrefixRange(nestedPrefix), &err) {
			counter, _ := state.GetItem(kv.System, lastNumbers.Key(string(nestedPrefix)))
			return version, counter.ModIndex == version.Index, nil
		}
	}
	return nil, false, err
}

// FindLastDeletion returns the version after index that has emptied the rule set of prefix, or nil: a deletion of
// the prefix that no applied version follows, or if isEmpty, the last one that deletes keys.
func FindLastDeletion(state kv.Reader, prefix []byte, index uint64, isEmpty bool) (*Version, error) {
	kept, err := List(state, prefix)
	for i := 0; i < len(kept) && kept[i].Index > index; i++ {
		if version := &kept[i]; version.IsDeletion || isEmpty && version.DeleteCount > 0 {
			return version, err
		} else if version.IsApplied() {
			break
		}
	}
	return nil, err
}
