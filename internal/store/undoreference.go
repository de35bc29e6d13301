package store

import (
	"fmt"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/undo"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
)

// resolveUndoReference replaces the value of record by its entries if it is a reference; see package undo.
// The result is incomplete if budget is exhausted afterwards. The caller recovers faults.
//
// Every read of a system record ends here, also that of a checkpoint. So only the delta holds references,
// and the layers of any view that has one reach back to the state before its transaction.
// A past view that was replayed for only some user keys has the right entries only for those.
func resolveUndoReference(view *View, space kv.Space, record *chunk.Record, budget *kv.Budget) error {
	if space != kv.System || !undo.IsReference(space, record.Key, record.Value.Data) {
		return nil
	}
	index := record.ModIndex
	if index <= view.base.Position.Index {
		return fmt.Errorf("undo reference %q of index %d is in the base at index %d: %w",
			record.Key, index, view.base.Position.Index, ErrCorrupt)
	}
	// A refused copy or a Pacer would end a scan early, which would omit entries.
	after := view.rewind(index).WithCopyAdmission(nil)
	after.pacer = nil
	entries, err := undo.ResolveReference(record.Value.Data, index, after.rewind(index-1), after, budget)
	if err != nil {
		return fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	record.Value = codec.Plain(entries)
	return after.Err()
}
