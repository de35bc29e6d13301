package versions

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// RetainedCount is how many transactions of a marked prefix are kept, and also how
	// many applied versions that are not repeats.
	RetainedCount = 20
	// MaxRetainedSize bounds the undo records of the applied versions of one prefix.
	MaxRetainedSize = 1 << 30
	// minRetainedCount applied versions are kept whatever their size, so that the
	// last apply can always be rolled back.
	minRetainedCount = 2
)

// listDisplaced returns the versions that are no longer kept beside newest. older is the result of List,
// which only an applied version needs.
func listDisplaced(state kv.Reader, newest *Version, older []Version) (displaced []Version, err error) {
	switch {
	case !newest.IsApplied():
	case newest.RepeatedIndex != 0:
		isKept := func(version Version) bool { return version.Index <= newest.RepeatedIndex }
		displaced = slices.DeleteFunc(slices.Clone(older), isKept)
	default:
		displaced = older[countRetained(newest, older):]
	}
	if newest.number <= RetainedCount {
		return displaced, nil
	}
	edit, found, err := getVersion(state, newest.prefix, newest.number-RetainedCount)
	isListed := slices.ContainsFunc(displaced, func(version Version) bool { return version.number == edit.number })
	if found && !edit.IsApplied() && !isListed {
		displaced = append(displaced, edit)
	}
	return displaced, err
}

// countRetained returns how many of older, which is newest first, stay beside newest. The last of them is
// an applied version that is not a repeat, because edits and repeats need its base records.
func countRetained(newest *Version, older []Version) (retainedCount int) {
	appliedCount, size := 1, newest.UndoSize
	for i := range older {
		version := &older[i]
		if !version.IsApplied() {
			continue
		}
		if size += version.UndoSize; version.FirstRepeatUndoName != "" {
			size += version.UndoSize // The first repeat has renewed the same entries.
		}
		if version.RepeatedIndex != 0 {
			continue
		}
		if appliedCount++; appliedCount > RetainedCount || appliedCount > minRetainedCount && size > MaxRetainedSize {
			break
		}
		retainedCount = i + 1
	}
	return retainedCount
}

// appendDropOps appends the operations that delete version and its undo records, apart from those of keptUndoName.
func appendDropOps(ops []kv.Op, state kv.Reader, version *Version, keptUndoName string) []kv.Op {
	ops = append(kv.GrowOps(ops, 1), records.Delete(version.formatName()))
	names := version.listUndoNames()
	if version.IsApplied() {
		names = append(names, formatBaseName(version.prefix, version.Index))
	}
	for _, name := range names {
		if name != keptUndoName {
			ops = appendDeleteOps(ops, state, visibleUndo.formatKey(name))
			ops = appendDeleteOps(ops, state, hiddenUndo.formatKey(name))
		}
	}
	return ops
}

// appendDeleteOps appends the operations that delete the system keys under keyPrefix.
func appendDeleteOps(ops []kv.Op, state kv.Reader, keyPrefix []byte) []kv.Op {
	// Range tombstones cost readers more than point deletes, so a stream of small
	// versions must not create one each.
	const maxPointDeleteCount = 64
	deleteAll, firstPointIndex := kv.DeletePrefix(kv.System, keyPrefix), len(ops)
	for item := range state.Scan(kv.System, deleteAll.Range()) {
		if len(ops)-firstPointIndex == maxPointDeleteCount {
			return append(ops[:firstPointIndex], deleteAll)
		}
		ops = append(kv.GrowOps(ops, 1), kv.Op{Kind: kv.Delete, Space: kv.System, Key: bytes.Clone(item.Key)})
	}
	return ops
}
