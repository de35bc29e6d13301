package versions

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/undo"
	"github.com/hulvane/epilog/internal/model/wire"
)

// maxUnchangedRatio bounds the unchanged keys for each changed one in a version whose undo records the log omits.
// Each node scans all keys between the first and the last of a record to resolve its reference. Without a bound,
// a feed that changes 100 of its million keys would cost every site a scan of them all, to save a few KiB.
const maxUnchangedRatio = 4

// isResolvable reports whether the log may carry references for the visible undo records of w, which must have
// had its last change. A reference lists every changed key of its range, so no entry may be in a base record.
func (w *undoWriter) isResolvable() bool {
	version := w.version
	switch {
	case len(w.baseIndexes) > 0:
		return false
	case version.Summary == nil: // The number of unchanged keys is unknown, unless there are none.
		return version.IsDeletion
	}
	unchangedCount := version.Summary.Unchanged + version.Summary.KeptExpiring + version.Summary.KeptNested
	return unchangedCount <= maxUnchangedRatio*(version.PutCount+version.DeleteCount)
}

// ReplaceUndoRecords returns a copy of ops, which include results of AppendOps, for the log. It has a
// reference in place of each undo record that a node can resolve from its own state; see package undo.
// omittedSize is the bytes that this saves.
func (t *Transaction) ReplaceUndoRecords(ops []kv.Op) (logged []kv.Op, omittedSize int) {
	if len(t.resolvablePrefixes) == 0 {
		return ops, 0
	}
	logged = kv.ConcatOps(ops)
	for i := range logged {
		op := &logged[i]
		for _, keyPrefix := range t.resolvablePrefixes {
			lastKey, isInSeries := bytes.CutPrefix(op.Key, keyPrefix)
			if !isInSeries || op.Kind != kv.Put {
				continue
			}
			reference := undo.BuildReference(wire.NewReader(op.Value).Bytes(), lastKey)
			if len(reference) < len(op.Value) {
				op.Value, omittedSize = reference, omittedSize+len(op.Value)-len(reference)
			}
		}
	}
	return logged, omittedSize
}
