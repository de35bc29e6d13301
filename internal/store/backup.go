package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/mapped"
)

const (
	// A new chunk of a backup ends at exportedChunkSize, which leaves room for a largest item within chunk.MaxSize.
	exportedChunkSize = 4 << 20
	// maxRangeSize bounds the memory of ReadBackup. It is several times that of the store's largest key range.
	maxRangeSize = 512 << 20
)

// ExportChunks implements backup.ChunkState. It passes the chunks of each key range as they are stored, and then
// the changes since as one more patch. A range with more changes than that holds, or with a damaged chunk, is
// written anew from its records. That still succeeds if the damage is in bytes that no item needs.
func (v *View) ExportChunks(visit backup.ChunkVisitor) (keyCount uint64, err error) {
	exporter := chunkExporter{view: v, visit: visit, keyCount: v.base.UserKeyCount}
	exporter.builder.StoresFilter = true
	err = v.Guard(func() error {
		for shards := v.base.Spaces[kv.User]; len(shards) > 0; {
			count := 1
			for count < len(shards) && shards[count].Chunks[0] == shards[0].Chunks[0] { // They share their patches.
				count++
			}
			if err := exporter.exportRange(shards[:count]); err != nil {
				return err
			}
			shards = shards[count:]
		}
		return nil
	})
	return uint64(exporter.keyCount), err
}

type chunkExporter struct {
	view     *View
	visit    backup.ChunkVisitor
	keyCount int64
	// builder holds itemCount items.
	builder   chunk.Builder
	itemCount int
}

func (e *chunkExporter) exportRange(shards []checkpoint.Shard) error {
	files := listRangeFiles(shards)
	checkpoint.LoadFiles(files)
	isCopyable := len(files) > 0 && !slices.ContainsFunc(files, func(file *checkpoint.File) bool {
		return sha256.Sum256(file.Reader.Bytes()) != file.Info.Hash
	})
	if isCopyable {
		e.builder.Table, e.builder.OmitsTable = files[len(files)-1].Reader.Table(), true
	}
	for i := range shards {
		addedCount, err := e.view.visitShardChanges(&shards[i], func(change *Change) error {
			if isCopyable = isCopyable && e.builder.Size() < exportedChunkSize; !isCopyable {
				return nil
			}
			return e.addRecord(&change.After)
		})
		if e.keyCount += addedCount; err != nil {
			return err
		}
	}
	if !isCopyable {
		return e.rewriteRange(kv.Range{Start: shards[0].Keys.Start, End: shards[len(shards)-1].Keys.End})
	}
	kind := backup.FirstOfRange
	for _, file := range files {
		if file.Info.IsPatch {
			kind = backup.Patch
		}
		copied := backup.Chunk{Kind: kind, ItemCount: file.Info.ItemCount, Hash: file.Info.Hash}
		copied.Data, kind = file.Reader.Bytes(), backup.NextOfRange
		if err := e.visit(copied); err != nil {
			return err
		}
	}
	return e.flushChunk(backup.Patch)
}

// listRangeFiles returns the base chunks of shards, and then the patches that they share, oldest first.
func listRangeFiles(shards []checkpoint.Shard) (files []*checkpoint.File) {
	if len(shards[0].Chunks) == 0 {
		return nil
	}
	for i := range shards[:len(shards)-1] {
		files = append(files, shards[i].GetBaseChunk())
	}
	for _, file := range slices.Backward(shards[len(shards)-1].Chunks) {
		files = append(files, file)
	}
	return files
}

func (e *chunkExporter) rewriteRange(keys kv.Range) error {
	e.builder.Reset()
	e.builder.Table, e.builder.OmitsTable, e.itemCount = e.view.GetTable(), false, 0
	for record := range e.view.ScanRecords(kv.User, keys) {
		err := e.addRecord(record)
		if err == nil && e.builder.Size() >= exportedChunkSize {
			err = e.flushChunk(backup.FirstOfRange)
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(e.view.Err(), e.flushChunk(backup.FirstOfRange))
}

func (e *chunkExporter) addRecord(record *chunk.Record) error {
	e.itemCount++
	return e.builder.AddRecord(record)
}

func (e *chunkExporter) flushChunk(kind backup.ChunkKind) error {
	if e.itemCount == 0 {
		return nil
	}
	built := backup.Chunk{Kind: kind, ItemCount: e.itemCount, Data: e.builder.Finish()}
	built.Hash, e.itemCount = sha256.Sum256(built.Data), 0
	return e.visit(built)
}

// ReadBackup is backup.Read for a caller that needs the user items of any backup. It passes their values as
// they are stored, and a record is valid only during its call.
func ReadBackup(input io.Reader, visit func(kv.Space, *chunk.Record) error) (backup.Summary, error) {
	merger := rangeMerger{visit: visit}
	summary, err := backup.Read(input, func(space kv.Space, item kv.Item) error {
		if err := merger.mergeRange(); err != nil {
			return err
		}
		return visit(space, new(chunk.NewRecord(&item)))
	}, merger.addChunk)
	if err == nil {
		err = merger.mergeRange()
	}
	if errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w: %w", backup.ErrInvalid, err)
	}
	return summary, err
}

// rangeMerger holds the chunks of one key range of a backup.
type rangeMerger struct {
	visit func(kv.Space, *chunk.Record) error
	// baseChunks is in key order, and patches newest first. Their bytes are in buffer, which the next range reuses.
	baseChunks, patches []*checkpoint.File
	buffer              []byte
	// table is that of the last chunk. A patch omits it.
	table *codec.Table
}

func (m *rangeMerger) addChunk(added backup.Chunk) (err error) {
	if added.Kind == backup.FirstOfRange {
		if err := m.mergeRange(); err != nil {
			return err
		}
	} else if len(m.baseChunks) == 0 || len(m.buffer) > maxRangeSize {
		return fmt.Errorf("chunk %s continues a key range of %d bytes: %w", added.Hash, len(m.buffer), ErrCorrupt)
	}
	m.buffer = append(m.buffer, added.Data...)
	file := &checkpoint.File{Region: &mapped.Region{Data: m.buffer[len(m.buffer)-len(added.Data):]}}
	file.Reader, err = chunk.NewReader(file.Region.Data, added.ItemCount, m.table)
	if m.table = file.Reader.Table(); added.Kind == backup.Patch {
		m.patches = slices.Insert(m.patches, 0, file)
	} else {
		m.baseChunks = append(m.baseChunks, file)
	}
	return err
}

// mergeRange visits the items of the chunks so far, and forgets those.
func (m *rangeMerger) mergeRange() error {
	var keys kv.Range
	var cursor checkpoint.Cursor
	for i, file := range m.baseChunks {
		if keys = (kv.Range{Start: keys.End}); i < len(m.baseChunks)-1 {
			last := file.Reader.NewCursor(true)
			if err := last.Seek(kv.Range{}); err != nil {
				return err
			}
			keys.End = kv.KeyRange(last.Record.Key).End
		}
		cursor.Open(append(slices.Clip(m.patches), file), false)
		err := cursor.Reset(keys)
		for ; err == nil && cursor.IsValid; err = cursor.Advance() {
			if checkpoint.IsTombstone(&cursor.Record) {
				continue
			}
			if err := m.visit(kv.User, &cursor.Record); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
	m.baseChunks, m.patches, m.buffer = nil, nil, m.buffer[:0]
	return nil
}
