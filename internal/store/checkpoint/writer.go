package checkpoint

import (
	"errors"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
)

// State is the state at a mark: the previous checkpoint under the changes since.
type State interface {
	// Guard calls use, which may call the other methods, and returns the damage that it meets or else its error.
	Guard(use func() error) error
	// Err returns the damage that a read has met.
	Err() error
	GetRecord(space kv.Space, key []byte) (chunk.Record, bool)
	// ScanRecords yields records in key order. Their bytes stay valid after the next one.
	ScanRecords(space kv.Space, keys kv.Range) iter.Seq[*chunk.Record]
	// MayChange reports false only if the checkpoint has the same records of keys as the previous one.
	MayChange(space kv.Space, keys kv.Range) bool
	// AppendChangedKeys appends to an empty buffer, in order, those of keys that were put or individually deleted.
	// It gives up if they exceed maxCount.
	AppendChangedKeys(buffer [][]byte, space kv.Space, keys kv.Range, maxCount int) (changed [][]byte, isComplete bool)
	// ListDeletedRanges returns the range deletions that overlap keys, in any order.
	ListDeletedRanges(space kv.Space, keys kv.Range) []kv.Range
}

// Job describes one checkpoint.
type Job struct {
	Layout   Layout
	Previous *Base
	State    State
	// Format and Index are those of the mark.
	Format byte
	Index  uint64
	// IsFull makes the chunks depend on State alone.
	IsFull bool
	// Table is the compression table of State.
	Table *codec.Table
	// Records of RequestSpace that expire before RequestCutoff are dropped.
	RequestCutoff int64
	// RunStep calls step, on a thread of its choice.
	RunStep func(step func())
	Output  Output
}

// Write passes the new chunks of the checkpoint to j.Output, and returns the list for its manifest. Each shard
// is reused, patched or compacted. The result depends only on the previous manifest and the log, so every node
// writes the same bytes.
func (j *Job) Write() ([]ChunkInfo, error) {
	w := writer{Job: j, ChunkWriter: NewChunkWriter(j.Format, j.Index, j.Layout.ChunkSize, j.Output)}
	w.UserTable = j.Table
	err := w.writeSpaces()
	return w.Chunks, err
}

type writer struct {
	*Job
	*ChunkWriter
	// changedKeys is reused from shard to shard.
	changedKeys [][]byte
}

func (w *writer) writeSpaces() (err error) {
	for space := range spaceCount {
		const shardsPerStep = 8
		for shards := range slices.Chunk(w.Previous.Spaces[space], shardsPerStep) {
			w.RunStep(func() {
				for i := 0; i < len(shards) && err == nil; i++ {
					err = w.State.Guard(func() error { return w.writeShard(space, &shards[i]) })
				}
			})
			if err != nil {
				return err
			}
		}
		w.RunStep(func() { err = w.Flush() })
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) writeShard(space kv.Space, source *Shard) error {
	if w.IsFull {
		return w.copyItems(space, source)
	}
	isTableCurrent, err := w.hasCurrentTable(space, source)
	if err != nil {
		return err
	}
	// An undersized chunk that is still pending absorbs this shard.
	if w.pending.ItemCount == 0 && isTableCurrent {
		if !w.State.MayChange(space, source.Keys) {
			w.Chunks = append(w.Chunks, source.listChunkInfos()...)
			return nil
		}
		if err := w.patchShard(space, source); !errors.Is(err, errNeedsCompaction) {
			return err
		}
		w.discardChunk()
	}
	w.cutSize = w.Layout.getCutSize(space, source)
	if err := w.copyItems(space, source); err != nil || w.Layout.isUndersized(space, w.builder.Size()) {
		return err
	}
	return w.Flush()
}

// hasCurrentTable reports false for a shard that is due for compaction with another compression table.
func (w *writer) hasCurrentTable(space kv.Space, source *Shard) (bool, error) {
	if len(source.Chunks) == 0 {
		return true, nil
	}
	file := source.GetBaseChunk()
	return file.Reader.Table() == w.getTable(space), file.checkMapped()
}

// copyItems adds the current items of source to the base chunks.
func (w *writer) copyItems(space kv.Space, source *Shard) error {
	LoadFiles(source.Chunks)
	return w.AddRange(w.State, space, source.Keys, w.RequestCutoff)
}
