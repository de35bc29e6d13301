package versions

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// MoveUndoOpsFirst reorders results of AppendOps so that they start with the undoOpCount
// puts of undo records. With a Version.UndoID, each of those depends only on the keys
// that it lists, so a large transaction can stage them while the prefix is written.
func MoveUndoOpsFirst(ops []kv.Op) (reordered []kv.Op, undoOpCount int) {
	var others []kv.Op
	for _, op := range ops {
		if op.Kind == kv.Put && isUndoKey(op.Key) {
			reordered = append(kv.GrowOps(reordered, 1), op)
		} else {
			others = append(others, op)
		}
	}
	return kv.ConcatOps(reordered, others), len(reordered)
}

// BuildRewriteOp returns a put that leaves the meaning of a stored system record
// unchanged, although it changes its ModIndex. That is possible only for an undo record.
//
// A staged edit needs it when another edit has meanwhile been the first to change a key
// since the applied version, and so has written a record that the staging would overwrite.
func BuildRewriteOp(record kv.Item) (op kv.Op, isPossible bool) {
	if !isUndoKey(record.Key) {
		return kv.Op{}, false
	}
	reader := wire.NewReader(record.Value)
	entry := readUndoEntry(reader, record.ModIndex)
	if reader.Finish() != nil || !entry.Existed {
		return kv.Op{}, false
	}
	return kv.Op{Space: kv.System, Key: bytes.Clone(record.Key), Value: AppendIndexedUndoEntry(nil, entry)}, true
}
