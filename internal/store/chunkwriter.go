package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"os"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// chunkWriter cuts items, ordered by space and key, into durable chunk files.
type chunkWriter struct {
	disk      disk
	directory string
	// onChunk is called after each file is written.
	onChunk func(ChunkInfo) error

	builder chunk.Builder
	pending ChunkInfo // Describes the items in builder.
}

func (w *chunkWriter) addItem(space kv.Space, item *kv.Item) error {
	if space != w.pending.Space {
		if err := w.flushChunk(); err != nil {
			return err
		}
	}
	w.pending.Space, w.pending.LastKey = space, append(w.pending.LastKey[:0], item.Key...)
	w.pending.HasExpiry = w.pending.HasExpiry || item.ExpiresAt != 0
	w.pending.ItemCount++
	if w.builder.Add(item) {
		return w.flushChunk()
	}
	return nil
}

func (w *chunkWriter) flushChunk() error {
	if w.pending.ItemCount == 0 {
		return nil
	}
	info, data := w.pending, w.builder.Finish()
	info.Hash, info.Size, w.pending = sha256.Sum256(data), len(data), ChunkInfo{}
	if err := w.disk.writeFile(getChunkPath(w.directory, info.Hash), data); err != nil {
		return err
	}
	return w.onChunk(info)
}

// Create writes a new store whose checkpoint at position holds items, which
// must be ordered by space, then key. An item's Version is at least 1. It
// returns os.ErrExist if directory already holds a store.
func Create(directory string, position block.Position, time int64, items iter.Seq2[kv.Space, kv.Item]) error {
	if err := createStore(disk{root: directory}, &Manifest{Position: position, Time: time}, items); err != nil {
		return fmt.Errorf("create store %s: %w", directory, err)
	}
	return nil
}

func createStore(target disk, manifest *Manifest, items iter.Seq2[kv.Space, kv.Item]) error {
	if _, err := os.Stat(target.getPath(catalogName)); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(os.ErrExist, err)
	}
	writer := chunkWriter{disk: target, directory: target.getChunkDirectory(1), onChunk: func(info ChunkInfo) error {
		manifest.Chunks = append(manifest.Chunks, info)
		return nil
	}}
	if err := errors.Join(target.prepareEmptyRoot(), target.makeDirectory(writer.directory)); err != nil {
		return err
	}
	var previous, current []byte // The space, then the key.
	for space, item := range items {
		previous, current = current, append(append(previous[:0], byte(space)), item.Key...)
		if space > kv.System || bytes.Compare(previous, current) >= 0 {
			return fmt.Errorf("key %q of space %d is out of order", item.Key, space)
		}
		if len(item.Key) > kv.MaxStoredKeySize || len(item.Value) > kv.MaxStoredValueSize {
			return fmt.Errorf("item with a key of %d bytes and a value of %d bytes exceeds the limits", len(item.Key),
				len(item.Value))
		}
		item.Version = max(item.Version, 1)
		if err := writer.addItem(space, &item); err != nil {
			return err
		}
	}
	if err := writer.flushChunk(); err != nil {
		return err
	}
	return target.writeCatalog(newCatalog(manifest))
}
