package checkpoint

import (
	"crypto/sha256"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// maxWorkSize is about a millisecond of work, measured in bytes of values to compress.
const maxWorkSize = 256 << 10

// Output stores the bytes of a chunk, and does not retain them.
type Output func(hash block.Hash, data []byte) error

// ChunkWriter turns items, ordered by space and key, into base chunks.
type ChunkWriter struct {
	// Chunks lists the chunks so far.
	Chunks []ChunkInfo
	// UserTable compresses the user items, unless it is nil. Other spaces are stored uncompressed.
	UserTable *codec.Table

	output Output
	// index is that of the checkpoint.
	index uint64
	// cutSize is the size at which AddItem ends a chunk.
	cutSize int
	builder chunk.Builder
	pending ChunkInfo // Describes the items in builder.
	// buffer keeps the builder's memory mapped. The next checkpoint reuses its pages.
	buffer     *mapped.Region
	bufferSize int
	// afterWork, if not nil, is called after each chunk, and whenever workSize reaches maxWorkSize.
	afterWork func() error
	workSize  int
}

// NewChunkWriter returns a writer of chunks of cutSize bytes for the checkpoint at index.
func NewChunkWriter(format byte, index uint64, cutSize int, output Output) *ChunkWriter {
	w := &ChunkWriter{output: output, index: index, cutSize: cutSize, bufferSize: (maxPatchSizeFactor + 1) * cutSize}
	w.builder.StoresFilter = format > block.Format2
	return w
}

// AddRange adds the items of keys, without the request records that expire before requestCutoff.
func (w *ChunkWriter) AddRange(state State, space kv.Space, keys kv.Range, requestCutoff int64) error {
	for item := range state.ScanRecords(space, keys) {
		if space == RequestSpace && item.ElapsedDeadline < requestCutoff {
			continue
		}
		if err := w.AddRecord(space, item); err != nil {
			return err
		}
	}
	return state.Err()
}

// AddItem appends item to the base chunks.
func (w *ChunkWriter) AddItem(space kv.Space, item *kv.Item) error {
	record := chunk.NewRecord(item)
	return w.AddRecord(space, &record)
}

// AddRecord is AddItem for a stored record.
func (w *ChunkWriter) AddRecord(space kv.Space, item *chunk.Record) error {
	if space != w.pending.Space {
		if err := w.Flush(); err != nil {
			return err
		}
	}
	w.builder.Table, w.builder.OmitsTable = selectTable(w.UserTable, space), false
	if err := w.appendRecord(space, item); err != nil {
		return err
	}
	w.pending.LastKey, w.pending.Index = append(w.pending.LastKey[:0], item.Key...), w.index
	if w.builder.Size() >= w.cutSize {
		return w.Flush()
	}
	return nil
}

// selectTable returns the table that space is compressed with.
func selectTable(userTable *codec.Table, space kv.Space) *codec.Table {
	if space != kv.User {
		return nil
	}
	return userTable
}

// appendRecord adds record to the pending chunk.
func (w *ChunkWriter) appendRecord(space kv.Space, record *chunk.Record) error {
	if w.buffer == nil {
		w.buffer = mapped.Allocate(w.bufferSize)
		w.builder.SetBuffer(w.buffer.Data)
	}
	if err := w.builder.AddRecord(record); err != nil {
		return err
	}
	w.pending.Space, w.pending.HasExpiry = space, w.pending.HasExpiry || record.ExpiresAt != 0
	w.pending.ItemCount++
	return w.countWork(len(record.Value.Data))
}

// countWork follows the work on one record whose value has valueSize bytes.
func (w *ChunkWriter) countWork(valueSize int) error {
	const workPerRecord = 256
	if w.workSize += workPerRecord + valueSize; w.workSize < maxWorkSize || w.afterWork == nil {
		return nil
	}
	w.workSize = 0
	return w.afterWork()
}

func (w *ChunkWriter) discardChunk() {
	w.builder.Reset()
	w.pending = ChunkInfo{}
}

// Flush writes the pending chunk, unless it is empty.
func (w *ChunkWriter) Flush() error {
	info := w.pending
	w.pending = ChunkInfo{}
	if info.ItemCount == 0 {
		return nil
	}
	data := w.builder.Finish()
	info.Hash, info.Size = sha256.Sum256(data), len(data)
	w.Chunks = append(w.Chunks, info)
	if err := w.output(info.Hash, data); err != nil {
		return err
	}
	return w.countWork(maxWorkSize)
}
