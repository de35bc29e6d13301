package versions

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// List returns the retained versions of prefix, newest first.
func List(state kv.Reader, prefix []byte) ([]Version, error) {
	var versions []Version
	keyPrefix := records.Key(formatPrefixID(prefix))
	for item := range state.Scan(kv.System, kv.PrefixRange(keyPrefix)) {
		version, err := records.Decode(item)
		if err != nil {
			return nil, err
		}
		number := bytes.TrimSuffix(item.Key[len(keyPrefix):], []byte("/"))
		if version.number, err = strconv.ParseUint(string(number), 10, 64); err != nil {
			return nil, fmt.Errorf("decode the number of version record %q: %w", item.Key, err)
		}
		version.Index, version.prefix = item.ModIndex, prefix
		versions = append(versions, version)
	}
	slices.SortFunc(versions, func(a, b Version) int { return cmp.Compare(b.number, a.number) })
	return versions, markEarlierDeletions(state, prefix, versions)
}

// ScanFunc calls visit for items in ascending key order until it returns false.
type ScanFunc func(visit func(kv.Item) bool) error

// ScanAt scans the user items of keys as they were at index, except those that
// expiry has deleted since. state must have reached index. The error is Compacted
// unless a marked prefix covers keys and its versions retain index.
func ScanAt(state kv.Reader, keys kv.Range, index uint64) (ScanFunc, error) {
	versions, err := FindVersions(state, keys, index)
	if err != nil {
		return nil, err
	}
	return func(visit func(kv.Item) bool) error { return scanState(state, versions, keys, index, visit) }, nil
}

// FindVersions returns the versions from which ScanAt reads, newest first.
func FindVersions(state kv.Reader, keys kv.Range, index uint64) ([]Version, error) {
	prefixes, err := Marks.List(state)
	if err != nil {
		return nil, err
	}
	for _, prefix := range slices.Backward(prefixes) { // The innermost prefix comes first.
		if !kv.PrefixRange(prefix).Covers(keys) {
			continue
		}
		if versions, err := List(state, prefix); err != nil || retainsIndex(versions, index) {
			return versions, err
		}
	}
	return nil, errcode.New(errcode.Compacted,
		"index %d is older than the retained log, and is not a kept version of any marked prefix of %q",
		index, keys.Start)
}

// retainsIndex reports whether the state at index is that just before or just
// after one of versions.
func retainsIndex(versions []Version, index uint64) bool {
	for i := range versions {
		if versions[i].Index == index+1 {
			return true
		}
		if versions[i].Index <= index {
			return i == 0 || versions[i].Index == index || versions[i-1].number == versions[i].number+1
		}
	}
	return false
}

// listUndoPrefixes returns the key prefixes of the undo records that can hold an item of the state at index.
func listUndoPrefixes(versions []Version, index uint64) (keyPrefixes [][]byte) {
	for _, version := range versions {
		if version.Index > index && version.hasChanges() {
			keyPrefixes = append(keyPrefixes, version.formatUndoPrefix())
		}
		if !version.IsApplied() {
			continue
		}
		keyPrefixes = append(keyPrefixes, formatEditPrefix(version.prefix, version.Index))
		if version.Index <= index {
			break
		}
	}
	return keyPrefixes
}

func scanState(state kv.Reader, versions []Version, keys kv.Range, index uint64, visit func(kv.Item) bool) error {
	return rewindItems(state, state.Scan(kv.User, keys), versions, keys, index, visit)
}

// rewindItems visits the state at index. items is that after the newest of versions.
func rewindItems(
	state kv.Reader, items iter.Seq[kv.Item], versions []Version, keys kv.Range, index uint64, visit func(kv.Item) bool,
) error {
	var failure error
	for _, keyPrefix := range listUndoPrefixes(versions, index) {
		entries := scanUndoEntries(state, keyPrefix, keys, &failure)
		items = kv.Merge(items, entries, func(entry undoEntry, item kv.Item, found bool) (kv.Item, bool) {
			if entry.wasLiveAt(index) {
				return entry.Previous, true
			}
			return item, found
		})
	}
	items(func(item kv.Item) bool { return failure == nil && (item.ModIndex > index || visit(item)) })
	return failure
}

// Replaced is an item, and the index of the version that overwrote or deleted it.
type Replaced struct {
	kv.Item
	Index uint64
}

// ScanReplaced yields, in no order, the items of keys at index that versions have since replaced.
// At a malformed record it sets *failure.
func ScanReplaced(
	state kv.Reader, versions []Version, keys kv.Range, index uint64, failure *error,
) iter.Seq[Replaced] {
	return func(yield func(Replaced) bool) {
		for _, keyPrefix := range listUndoPrefixes(versions, index) {
			for _, entry := range scanUndoEntries(state, keyPrefix, keys, failure) {
				if entry.wasLiveAt(index) && !yield(Replaced{Item: entry.Previous, Index: entry.index}) {
					return
				}
			}
		}
	}
}
