package versions

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Changes is a version, with counts that cover only some range of keys.
type Changes struct {
	Version
	// Keys holds the first changed keys.
	Keys []string
	// IsOfPrefix is set if Version is one of exactly the listed prefix.
	IsOfPrefix bool
}

// ListChanges returns what the retained versions of all marked prefixes changed under prefix, newest first,
// each with at most maxKeyCount of its keys. Only a version of prefix itself counts as applied.
func ListChanges(state kv.Reader, prefix []byte, maxKeyCount int) ([]Changes, error) {
	keys, byIndex := kv.PrefixRange(prefix), map[uint64]*Changes{}
	// lastPrefixes holds, by index, the last marked prefix that was counted. One that follows may be nested in it.
	lastPrefixes := map[uint64][]byte{}
	for _, mark := range listOverlapping(state, Marks, prefix) {
		marked := mark.Key[len(Marks):]
		versions, err := List(state, marked)
		if err != nil {
			return nil, err
		}
		isExact := bytes.Equal(marked, prefix)
		for i := range versions {
			index := versions[i].Index
			total := byIndex[index]
			if total != nil && !isExact && bytes.HasPrefix(marked, lastPrefixes[index]) {
				continue
			}
			changes, err := describeChanges(state, versions, &versions[i], keys, maxKeyCount)
			switch {
			case err != nil:
				return nil, err
			case !isExact && changes.PutCount+changes.DeleteCount == 0:
				continue
			case isExact || total == nil:
				changes.IsOfPrefix, byIndex[index] = isExact, &changes
			default:
				total.PutCount += changes.PutCount
				total.DeleteCount += changes.DeleteCount
				total.Keys = append(total.Keys, changes.Keys[:min(len(changes.Keys), maxKeyCount-len(total.Keys))]...)
			}
			lastPrefixes[index] = marked
		}
	}
	listed := make([]Changes, 0, len(byIndex))
	for _, changes := range byIndex {
		listed = append(listed, *changes)
	}
	slices.SortFunc(listed, func(a, b Changes) int { return cmp.Compare(b.Index, a.Index) })
	return listed, nil
}

func describeChanges(
	state kv.Reader, versions []Version, version *Version, keys kv.Range, maxKeyCount int,
) (Changes, error) {
	changes, isWhole := Changes{Version: *version}, keys.Covers(kv.PrefixRange(version.prefix))
	if isWhole && version.PutCount+version.DeleteCount > maxKeyCount {
		return changes, nil
	}
	names := []string{version.formatUndoName()}
	for _, index := range version.listBaseIndexes() {
		names = append(names, formatBaseName(version.prefix, index))
	}
	var failure error
	changeCount, addedCount := 0, 0
	for _, name := range names {
		for key, entry := range visibleUndo.scanEntries(state, name, keys, &failure) {
			if entry.Index != version.Index {
				continue
			}
			if changeCount++; !entry.Existed {
				addedCount++
			}
			if len(changes.Keys) < maxKeyCount {
				changes.Keys = append(changes.Keys, string(key))
			}
		}
	}
	if isWhole || failure != nil {
		return changes, failure
	}
	// An undo entry does not say whether an existing key was put or deleted, but the resulting state does,
	// unless the key has expired since.
	changes.PutCount = min(changeCount, version.PutCount)
	if changes.PutCount > 0 && version.DeleteCount > 0 {
		var putCount, updateCount int
		failure = ScanState(state, versions, keys, version.Index, func(item kv.Item) bool {
			if item.ModIndex == version.Index {
				if putCount++; item.CreateIndex < version.Index {
					updateCount++
				}
			}
			return true
		})
		changes.PutCount = max(putCount, addedCount+updateCount, changeCount-version.DeleteCount)
	}
	changes.DeleteCount = changeCount - changes.PutCount
	return changes, failure
}
