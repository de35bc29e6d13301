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
		number, err := strconv.ParseUint(string(bytes.TrimSuffix(item.Key[len(keyPrefix):], []byte("/"))), 10, 64)
		if err != nil {
			return nil, fmt.Errorf("decode the number of version record %q: %w", item.Key, err)
		}
		version, err := decodeVersion(item, prefix, number)
		if err != nil {
			return nil, err
		}
		versions = append(versions, version)
	}
	slices.SortFunc(versions, func(a, b Version) int { return cmp.Compare(b.number, a.number) })
	return versions, nil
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
	return func(visit func(kv.Item) bool) error { return ScanState(state, versions, keys, index, visit) }, nil
}

// FindVersions returns the versions from which ScanAt reads, newest first.
func FindVersions(state kv.Reader, keys kv.Range, index uint64) ([]Version, error) {
	for _, mark := range slices.Backward(listEnclosing(state, Marks, keys.Start)) { // The innermost prefix comes first.
		prefix := mark.Key[len(Marks):]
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

// listUndoNamesAt names the undo records that can hold an item of the state at index.
func listUndoNamesAt(versions []Version, index uint64) (names []string) {
	for _, version := range versions {
		if version.Index > index {
			names = append(names, version.listUndoNames()...)
		}
		if !version.IsApplied() {
			continue
		}
		names = append(names, formatBaseName(version.prefix, version.Index))
		if version.Index <= index && version.RepeatedIndex == 0 {
			break
		}
	}
	return names
}

// ScanState is ScanAt for versions, which are the result of List and must retain index.
func ScanState(state kv.Reader, versions []Version, keys kv.Range, index uint64, visit func(kv.Item) bool) error {
	var failure error
	items := state.Scan(kv.User, keys)
	for _, name := range listUndoNamesAt(versions, index) {
		entries := visibleUndo.scanEntries(state, name, keys, &failure)
		items = kv.Merge(items, entries, func(entry UndoEntry, item kv.Item, found bool) (kv.Item, bool) {
			if entry.wasLiveAt(index) {
				return entry.Previous, true
			}
			return item, found
		})
	}
	items(func(item kv.Item) bool { return failure == nil && (item.ModIndex > index || visit(item)) })
	return failure
}

// Replaced is a value of a past state, and the index of the version that overwrote, deleted, hid or revealed it.
type Replaced struct {
	kv.Item
	Index    uint64
	IsHidden bool
}

// ScanReplaced yields, in no order, the visible and the hidden values of keys at index that versions have
// since replaced. At a malformed record it sets *failure.
func ScanReplaced(
	state kv.Reader, versions []Version, keys kv.Range, index uint64, failure *error,
) iter.Seq[Replaced] {
	return func(yield func(Replaced) bool) {
		for _, name := range listUndoNamesAt(versions, index) {
			for _, table := range [...]undoTable{visibleUndo, hiddenUndo} {
				for _, entry := range table.scanEntries(state, name, keys, failure) {
					if entry.wasLiveAt(index) && !yield(Replaced{entry.Previous, entry.Index, table == hiddenUndo}) {
						return
					}
				}
			}
		}
	}
}
