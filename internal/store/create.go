package store

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// Create writes a new store whose checkpoint at position holds items, which
// must be ordered by space, then key. An item's Version is at least 1. It
// returns os.ErrExist if directory already holds a store.
func Create(directory string, position block.Position, time int64, items iter.Seq2[kv.Space, kv.Item]) error {
	return CreateCompressed(directory, position, block.NewStamp(time, time), nil, items)
}

// CreateCompressed is Create with any stamp, and with the user items compressed by table. Unless items
// include the record of BuildTableOp for it, the next checkpoints rewrite them.
func CreateCompressed(
	directory string, position block.Position, stamp block.Stamp, table *codec.Table,
	items iter.Seq2[kv.Space, kv.Item],
) error {
	return CreateFromRecords(directory, position, stamp, table, func(yield func(kv.Space, *chunk.Record) bool) {
		var record chunk.Record
		for space, item := range items {
			if record = chunk.NewRecord(&item); !yield(space, &record) {
				return
			}
		}
	})
}

// CreateFromRecords is CreateCompressed for stored records. It copies the values that table has compressed.
func CreateFromRecords(
	directory string, position block.Position, stamp block.Stamp, table *codec.Table,
	items iter.Seq2[kv.Space, *chunk.Record],
) error {
	writer := newChunkWriter(disk{root: directory}, firstGeneration, position, stamp, checkpoint.DefaultLayout)
	writer.UserTable = table
	if err := createStore(writer, items); err != nil {
		return fmt.Errorf("create store %s: %w", directory, err)
	}
	return nil
}

func createStore(writer *chunkWriter, items iter.Seq2[kv.Space, *chunk.Record]) error {
	target := writer.disk
	if _, err := os.Stat(target.getPath(catalogName)); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(os.ErrExist, err)
	}
	if err := errors.Join(target.makeDirectory(target.root), target.removeObsoleteFiles(0),
		target.makeDirectory(writer.directory)); err != nil {
		return err
	}
	if err := writer.writeOrdered(items); err != nil {
		return err
	}
	manifest, err := writer.finish()
	if err == nil {
		_, err = target.writeFirstCatalog(firstGeneration, manifest)
	}
	return err
}

// writeOrdered compresses on all cores, except in format 2, where each chunk ends at a stored size.
func (w *chunkWriter) writeOrdered(items iter.Seq2[kv.Space, *chunk.Record]) (err error) {
	scan := func(add func(kv.Space, *chunk.Record) error) error { return addOrdered(items, add) }
	if w.manifest.Format == block.Format2 {
		return mapped.Guard(func() error { return scan(w.AddRecord) })
	}
	job := &checkpoint.Job{
		Layout: w.layout, Index: w.manifest.Position.Index, Format: w.manifest.Format, Table: w.UserTable,
		Output: w.writeFile, Pacers: slices.Repeat([]checkpoint.Pacer{fullSpeedPacer{}}, countBulkWorkers()+1),
	}
	w.manifest.Chunks, err = job.WriteRecords(scan)
	return err
}

// addOrdered passes items to add, and fails at one that is out of order or too large.
func addOrdered(items iter.Seq2[kv.Space, *chunk.Record], add func(kv.Space, *chunk.Record) error) error {
	var previous, current []byte // The space, then the key.
	for space, item := range items {
		previous, current = current, append(append(previous[:0], byte(space)), item.Key...)
		if space > kv.System || bytes.Compare(previous, current) >= 0 {
			return fmt.Errorf("key %q of space %d is out of order", item.Key, space)
		}
		if len(item.Key) > kv.MaxStoredKeySize || item.Value.Size > kv.MaxStoredValueSize {
			return fmt.Errorf("item with a key of %d bytes and a value of %d bytes exceeds the limits", len(item.Key),
				item.Value.Size)
		}
		item.Version = max(item.Version, 1)
		if err := add(space, item); err != nil {
			return err
		}
	}
	return nil
}

// fullSpeedPacer is a checkpoint.Pacer that never rests.
type fullSpeedPacer struct{}

func (fullSpeedPacer) RunStep(step func()) { step() }

func (fullSpeedPacer) RestAfterWork() error { return nil }
