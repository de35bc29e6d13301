package versions

import (
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/wire"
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

// ScanAt returns the user items of keys as they were at index, except those that
// expiry has deleted since. state must have reached index. The error is Compacted
// unless a marked prefix covers keys and its versions reach back to index.
func ScanAt(state kv.Reader, keys kv.Range, index uint64) (iter.Seq[kv.Item], error) {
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
		items := state.Scan(kv.User, keys)
		for _, version := range versions {
			if version.Index > index {
				items = kv.Merge(items, scanUndoRecords(state, version.name, keys), restoreItem)
			}
		}
		return items, nil
	}
	return nil, errcode.New(errcode.Compacted,
		"index %d is older than the retained log and than the last %d versions of any marked prefix of %q", index, RetainedCount, keys.Start)
}

// scanUndoRecords yields the undo records of one version within keys, each with
// its user key.
func scanUndoRecords(state kv.Reader, name string, keys kv.Range) iter.Seq2[[]byte, kv.Item] {
	prefix := []byte(undoPrefix + name)
	undoKeys := kv.Range{Start: slices.Concat(prefix, keys.Start), End: slices.Concat(prefix, keys.End)}
	if len(keys.End) == 0 {
		undoKeys.End = kv.PrefixRange(prefix).End
	}
	return func(yield func([]byte, kv.Item) bool) {
		for record := range state.Scan(kv.System, undoKeys) {
			if record.Key = record.Key[len(prefix):]; !yield(record.Key, record) {
				return
			}
		}
	}
}

func restoreItem(record, _ kv.Item, _ bool) (kv.Item, bool) {
	if len(record.Value) == 0 {
		return kv.Item{}, false
	}
	reader := wire.NewReader(record.Value)
	return kv.Item{
		Key: record.Key, ModIndex: reader.Uvarint(), CreateIndex: reader.Uvarint(), Version: reader.Uvarint(),
		ExpiresAt: int64(reader.Uvarint()), Value: reader.Rest(),
	}, true
}
