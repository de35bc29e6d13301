package versions

import (
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/kv"
)

// List returns the retained versions of prefix, newest first.
func List(state kv.Reader, prefix []byte) ([]Version, error) {
	number, _, err := lastNumbers.Get(state, string(prefix))
	if err != nil {
		return nil, err
	}
	var versions []Version
	for ; number > 0; number-- {
		name := formatName(prefix, number)
		item, found := state.GetItem(kv.System, records.Key(name))
		if !found {
			break
		}
		version, err := records.Decode(item)
		if err != nil {
			return nil, err
		}
		version.Index, version.name = item.ModIndex, name
		versions = append(versions, version)
	}
	return versions, nil
}

// ScanFunc calls visit for items in ascending key order until it returns false.
type ScanFunc func(visit func(kv.Item) bool) error

// ScanAt scans the user items of keys as they were at index, except those that
// expiry has deleted since. state must have reached index. The error is Compacted
// unless a marked prefix covers keys and its versions reach back to index.
func ScanAt(state kv.Reader, keys kv.Range, index uint64) (ScanFunc, error) {
	prefixes, err := Marks.List(state)
	if err != nil {
		return nil, err
	}
	for _, prefix := range prefixes {
		if !kv.PrefixRange(prefix).Covers(keys) {
			continue
		}
		versions, err := List(state, prefix)
		if err != nil {
			return nil, err
		}
		if len(versions) == 0 || index+1 < versions[len(versions)-1].Index {
			continue
		}
		return func(visit func(kv.Item) bool) (failure error) {
			items := state.Scan(kv.User, keys)
			for _, version := range versions {
				if version.Index > index {
					items = kv.Merge(items, scanUndoEntries(state, version.name, keys, &failure), restoreItem)
				}
			}
			items(func(item kv.Item) bool { return failure == nil && visit(item) })
			return failure
		}, nil
	}
	return nil, errcode.New(errcode.Compacted,
		"index %d is older than the retained log and than the last %d versions of any marked prefix of %q", index, RetainedCount, keys.Start)
}
