package versions

import (
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Changes is a version, with counts that cover only some range of keys.
type Changes struct {
	Version
	// Keys holds the first changed keys.
	Keys []string
}

// ListChanges returns what the retained versions of all marked prefixes changed
// within keys, newest first, each with at most maxKeyCount of its keys.
func ListChanges(state kv.Reader, keys kv.Range, maxKeyCount int) ([]Changes, error) {
	prefixes, err := Marks.List(state)
	if err != nil {
		return nil, err
	}
	var listed []Changes
	for _, prefix := range prefixes {
		if !kv.PrefixRange(prefix).Overlaps(keys) {
			continue
		}
		versions, err := List(state, prefix)
		if err != nil {
			return nil, err
		}
		for i := range versions {
			changes, err := describeChanges(state, versions, &versions[i], keys, maxKeyCount)
			if err != nil {
				return nil, err
			}
			if changes.hasChanges() || keys.Covers(kv.PrefixRange(prefix)) {
				listed = append(listed, changes)
			}
		}
	}
	// Nested prefixes list one transaction twice. The outer one is first, and covers the inner.
	slices.SortStableFunc(listed, func(a, b Changes) int { return cmp.Compare(b.Index, a.Index) })
	return slices.CompactFunc(listed, func(a, b Changes) bool { return a.Index == b.Index }), nil
}

func describeChanges(
	state kv.Reader, versions []Version, version *Version, keys kv.Range, maxKeyCount int,
) (Changes, error) {
	changes, isWhole := Changes{Version: *version}, keys.Covers(kv.PrefixRange(version.prefix))
	if isWhole && version.PutCount+version.DeleteCount > maxKeyCount {
		return changes, nil
	}
	keyPrefixes := [][]byte{version.formatUndoPrefix()}
	if !version.IsApplied() {
		keyPrefixes = append(keyPrefixes, formatEditPrefix(version.prefix, version.BaseIndex))
	}
	var failure error
	changeCount := 0
	for _, keyPrefix := range keyPrefixes {
		for key, entry := range scanUndoEntries(state, keyPrefix, keys, &failure) {
			if entry.index != version.Index {
				continue
			}
			changeCount++
			if len(changes.Keys) < maxKeyCount {
				changes.Keys = append(changes.Keys, string(key))
			}
		}
	}
	if isWhole || failure != nil {
		return changes, failure
	}
	// An undo entry does not say whether its key was put or deleted, but the resulting state does.
	changes.PutCount = min(changeCount, version.PutCount)
	if changes.PutCount > 0 && version.DeleteCount > 0 {
		changes.PutCount = 0
		failure = scanState(state, versions, keys, version.Index, func(item kv.Item) bool {
			if item.ModIndex == version.Index {
				changes.PutCount++
			}
			return true
		})
	}
	changes.DeleteCount = changeCount - changes.PutCount
	return changes, failure
}
