package versions

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// RetainedCount is how many versions of a marked prefix are kept, and also how
	// many applied versions with changes.
	RetainedCount = 20
	// MaxRetainedSize bounds the undo records of the applied versions of one prefix.
	MaxRetainedSize = 1 << 30
	// minRetainedCount applied versions are kept whatever their size, so that the
	// last apply can always be rolled back.
	minRetainedCount = 2
	// maxAppliedCount also bounds the applied versions without changes.
	maxAppliedCount = 200
)

// appendRetentionOps appends the operations that drop the versions that newest displaces.
func appendRetentionOps(ops []kv.Op, state kv.Reader, newest *Version) ([]kv.Op, error) {
	if newest.number > RetainedCount {
		displaced, found, err := getVersion(state, newest.prefix, newest.number-RetainedCount)
		if err != nil {
			return nil, err
		}
		if found && !displaced.IsApplied() {
			ops = appendDropOps(ops, state, &displaced)
		}
	}
	if !newest.IsApplied() {
		return ops, nil
	}
	older, err := List(state, newest.prefix)
	if err != nil {
		return nil, err
	}
	for _, version := range older[countRetained(newest, older):] {
		ops = appendDropOps(ops, state, &version)
	}
	return ops, nil
}

// countRetained returns how many of older, which is newest first, stay beside newest.
// The last of them is an applied version, because an edit needs its base's records.
func countRetained(newest *Version, older []Version) (retainedCount int) {
	appliedCount, changingCount, size := 0, 0, 0
	addVersion := func(version *Version) {
		appliedCount++
		size += version.UndoSize
		if version.hasChanges() {
			changingCount++
		}
	}
	addVersion(newest)
	for i := range older {
		if !older[i].IsApplied() {
			continue
		}
		isRequired := changingCount < minRetainedCount
		isFull := changingCount == RetainedCount
		addVersion(&older[i])
		if appliedCount > maxAppliedCount || isFull || !isRequired && size > MaxRetainedSize {
			break
		}
		retainedCount = i + 1
	}
	return retainedCount
}

func appendDropOps(ops []kv.Op, state kv.Reader, version *Version) []kv.Op {
	ops = appendDeleteOps(append(ops, records.Delete(version.formatName())), state, version.formatUndoPrefix())
	if version.IsApplied() {
		ops = appendDeleteOps(ops, state, formatEditPrefix(version.prefix, version.Index))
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
		ops = append(ops, kv.Op{Kind: kv.Delete, Space: kv.System, Key: bytes.Clone(item.Key)})
	}
	return ops
}
