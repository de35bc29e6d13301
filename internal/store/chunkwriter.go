package store

import (
	"crypto/sha256"
	"errors"
	"os"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// chunkWriter turns items, ordered by space and key, into the chunk files and the
// manifest of one checkpoint.
type chunkWriter struct {
	disk      disk
	directory string
	manifest  Manifest // Lists the chunks so far.
	// userTable compresses the user items, unless it is nil. Other spaces are stored uncompressed.
	userTable *codec.Table
	// cutSize is the size at which addItem ends a chunk.
	cutSize int
	// onChunk, if not nil, is called after each file is written.
	onChunk func() error

	builder  chunk.Builder
	pending  ChunkInfo // Describes the items in builder.
	unsynced chunkSizes
	// durable holds the chunks in directory that a catalog lists. A checkpoint may produce one again.
	durable chunkSizes
	// buffer keeps the builder's memory mapped. The next checkpoint reuses its pages.
	buffer *mapped.Region
}

func newChunkWriter(
	target disk, generation uint64, position block.Position, stamp block.Stamp, cutSize int,
) *chunkWriter {
	stamp.Format = max(stamp.Format, block.Format2) // A mark of format 1 gets a checkpoint of format 2.
	w := &chunkWriter{
		disk: target, directory: target.getChunkDirectory(generation), cutSize: cutSize,
		manifest: Manifest{Position: position, Stamp: stamp}, unsynced: chunkSizes{},
		buffer: mapped.Allocate(3 * cutSize), // A compaction cuts at up to twice cutSize.
	}
	w.builder.SetBuffer(w.buffer.Data)
	return w
}

// addItem appends item to the base chunks.
func (w *chunkWriter) addItem(space kv.Space, item *kv.Item) error {
	record := chunk.NewRecord(item)
	return w.addRecord(space, &record)
}

// addRecord is addItem for a stored record.
func (w *chunkWriter) addRecord(space kv.Space, item *chunk.Record) error {
	if space != w.pending.Space {
		if err := w.flushChunk(); err != nil {
			return err
		}
	}
	w.builder.Table, w.builder.OmitsTable = w.getTable(space), false
	if err := w.builder.AddRecord(item); err != nil {
		return err
	}
	w.countRecord(space, item.ExpiresAt)
	w.pending.LastKey, w.pending.Index = append(w.pending.LastKey[:0], item.Key...), w.manifest.Position.Index
	if w.builder.Size() >= w.cutSize {
		return w.flushChunk()
	}
	return nil
}

func (w *chunkWriter) getTable(space kv.Space) *codec.Table {
	if space != kv.User {
		return nil
	}
	return w.userTable
}

// countRecord follows each addition to builder.
func (w *chunkWriter) countRecord(space kv.Space, expiresAt int64) {
	w.pending.Space, w.pending.HasExpiry = space, w.pending.HasExpiry || expiresAt != 0
	w.pending.ItemCount++
}

func (w *chunkWriter) discardChunk() {
	w.builder.Reset()
	w.pending = ChunkInfo{}
}

// flushChunk writes the pending chunk, unless it is empty.
func (w *chunkWriter) flushChunk() error {
	info := w.pending
	w.pending = ChunkInfo{}
	if info.ItemCount == 0 {
		return nil
	}
	data := w.builder.Finish()
	info.Hash, info.Size = sha256.Sum256(data), len(data)
	w.unsynced[info.Hash] = info.Size
	if err := w.disk.writeChunk(w.directory, info.Hash, data); err != nil {
		return err
	}
	w.manifest.Chunks = append(w.manifest.Chunks, info)
	if w.onChunk == nil {
		return nil
	}
	return w.onChunk()
}

// finish makes the chunks durable and returns their manifest.
func (w *chunkWriter) finish() (*Manifest, error) {
	if err := w.flushChunk(); err != nil {
		return nil, err
	}
	err := w.disk.syncChunks(w.directory, w.unsynced)
	if failed, found := errors.AsType[chunkSyncError](err); found && w.durable[failed.hash] == 0 {
		err = errors.Join(err, os.Remove(getChunkPath(w.directory, failed.hash)))
	}
	return new(w.manifest), err
}
