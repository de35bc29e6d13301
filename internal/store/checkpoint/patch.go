package checkpoint

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// errNeedsCompaction reports that a shard's changes do not fit in its patches.
var errNeedsCompaction = errors.New("the shard needs compaction")

// RecordOverhead estimates the bytes of a record besides its key and value. It is part of the format.
const RecordOverhead = 24

// patchBuilder writes one patch: the keys that changed in a shard, merged with its newest patches.
type patchBuilder struct {
	*writer
	space  kv.Space
	source *Shard
	// lower has the chunks that stay under the new patch, and merged visits the others.
	lower  Shard
	merged Cursor
	totals patchTotals
	// patchLimit bounds totals.replacedSize, and sizeLimit the new patch.
	patchLimit, sizeLimit int
}

// patchShard adds source to the manifest with a new patch. After errNeedsCompaction
// it has added nothing, and the caller discards the pending chunk.
func (w *writer) patchShard(space kv.Space, source *Shard) error {
	// The private spaces change only at their ends.
	if space > kv.System || len(source.Chunks) == 0 || w.Layout.MaxPatchCount == 0 {
		return errNeedsCompaction
	}
	infos := source.listChunkInfos()
	kept := slices.Concat(infos[:1], w.Layout.selectKeptPatches(infos[1:]))
	mergedCount := len(infos) - len(kept)
	p := patchBuilder{
		writer: w, space: space, source: source, lower: Shard{Chunks: source.Chunks[mergedCount:]},
		totals: source.getTotals(), patchLimit: w.Layout.getPatchLimit(&infos[0]),
	}
	w.builder.Table, w.builder.OmitsTable = w.getTable(space), true
	p.sizeLimit = p.patchLimit
	for _, patch := range kept[1:] {
		p.sizeLimit -= patch.Size
	}
	if err := p.listChangedKeys(); err != nil {
		return err
	}
	LoadFiles(source.Chunks[:mergedCount])
	p.merged.Open(source.Chunks[:mergedCount], false)
	if err := p.mergeChanges(); err != nil {
		return err
	}
	w.Chunks = append(w.Chunks, kept...)
	w.pending.IsPatch, w.pending.patchTotals = true, p.totals
	return w.Flush()
}

// listChangedKeys sets changedKeys to the keys that a layer puts or deletes, in
// order. It gives up when they outnumber the keys of a shard, which is then cheaper to compact.
func (p *patchBuilder) listChangedKeys() error {
	maxCount := max(p.totals.keyCount, p.patchLimit/RecordOverhead)
	keys, isComplete := p.State.AppendChangedKeys(p.changedKeys[:0], p.space, p.source.Keys, maxCount)
	if !isComplete {
		return errNeedsCompaction
	}
	// A range deletion becomes a tombstone for each key that it removes from the shard.
	deletedRanges := p.State.ListDeletedRanges(p.space, p.source.Keys)
	slices.SortFunc(deletedRanges, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
	var cursor Cursor
	cursor.Open(p.source.Chunks, false)
	remaining := p.source.Keys
	for _, deleted := range deletedRanges {
		err := cursor.Reset(deleted.Intersect(remaining))
		for ; err == nil && cursor.IsValid; err = cursor.Advance() {
			keys = append(keys, cursor.Record.Key)
			remaining.Start = kv.KeyRange(keys[len(keys)-1]).End
		}
		if err != nil {
			return err
		}
	}
	if len(deletedRanges) > 0 {
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
	}
	p.changedKeys = keys
	return nil
}

func (p *patchBuilder) mergeChanges() error {
	err := p.merged.Reset(kv.Range{})
	for keys := p.changedKeys; err == nil && (len(keys) > 0 || p.merged.IsValid); {
		order := -1 // Of the changed key, relative to the merged one.
		if len(keys) == 0 {
			order = 1
		} else if p.merged.IsValid {
			order = bytes.Compare(keys[0], p.merged.Record.Key)
		}
		if order <= 0 {
			err, keys = p.addChangedKey(keys[0]), keys[1:]
		} else {
			err = p.addMergedRecord(&p.merged.Record)
		}
		if err == nil && order >= 0 {
			err = p.merged.Advance()
		}
		if err == nil && (p.builder.Size() > p.sizeLimit || p.totals.replacedSize > p.patchLimit) {
			err = errNeedsCompaction
		}
	}
	return err
}

func (p *patchBuilder) addChangedKey(key []byte) error {
	var old chunk.Record
	file, err := p.source.findRecord(key, chunk.HashKey(key), &old)
	if err != nil {
		return err
	}
	if file != nil && !IsTombstone(&old) {
		p.totals.keyCount--
	}
	if file != nil && !file.Info.IsPatch {
		p.totals.replacedSize += len(old.Key) + len(old.Value.Data) + RecordOverhead
	}
	item, exists := p.State.GetRecord(p.space, key)
	if !exists {
		return p.addTombstone(key)
	}
	p.totals.keyCount++
	p.countRecord(p.space, item.ExpiresAt)
	return p.builder.AddRecord(&item)
}

func (p *patchBuilder) addMergedRecord(record *chunk.Record) error {
	if IsTombstone(record) {
		return p.addTombstone(record.Key)
	}
	p.countRecord(p.space, record.ExpiresAt)
	return p.builder.AddRecord(record)
}

// addTombstone adds nothing unless a lower chunk has the key.
func (p *patchBuilder) addTombstone(key []byte) error {
	var record chunk.Record
	found, err := p.lower.Find(key, chunk.HashKey(key), &record, chunk.BypassCache)
	if found {
		p.builder.Add(&kv.Item{Key: key})
		p.countRecord(p.space, 0)
	}
	return err
}
