package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// errNeedsCompaction reports that a shard's changes do not fit in its patches.
var errNeedsCompaction = errors.New("the shard needs compaction")

// recordOverhead estimates the bytes of a record besides its key and value. It is part of the format.
const recordOverhead = 24

// patchBuilder writes one patch: the keys that changed in a shard, merged with its newest patches.
type patchBuilder struct {
	*checkpointWriter
	space  kv.Space
	source *shard
	// lower has the chunks that stay under the new patch, and merged visits the others.
	lower  shard
	merged shardCursor
	totals patchTotals
	// patchLimit bounds totals.replacedSize, and sizeLimit the new patch.
	patchLimit, sizeLimit int
}

// patchShard adds source to the manifest with a new patch. After errNeedsCompaction
// it has added nothing, and the caller discards the pending chunk.
func (c *checkpointWriter) patchShard(space kv.Space, source *shard) error {
	// The private spaces change only at their ends.
	if space > kv.System || len(source.chunks) == 0 || c.layout.maxPatchCount == 0 {
		return errNeedsCompaction
	}
	infos := source.listChunkInfos()
	kept := slices.Concat(infos[:1], c.layout.selectKeptPatches(infos[1:]))
	mergedCount := len(infos) - len(kept)
	p := patchBuilder{
		checkpointWriter: c, space: space, source: source, lower: shard{chunks: source.chunks[mergedCount:]},
		totals: source.getTotals(), patchLimit: c.layout.getPatchLimit(&infos[0]),
	}
	c.builder.Table, c.builder.OmitsTable = c.getTable(space), true
	p.sizeLimit = p.patchLimit
	for _, patch := range kept[1:] {
		p.sizeLimit -= patch.Size
	}
	if err := p.listChangedKeys(); err != nil {
		return err
	}
	loadChunks(source.chunks[:mergedCount])
	p.merged.open(source.chunks[:mergedCount], false)
	if err := p.mergeChanges(); err != nil {
		return err
	}
	c.manifest.Chunks = append(c.manifest.Chunks, kept...)
	c.pending.IsPatch, c.pending.patchTotals = true, p.totals
	return c.flushChunk()
}

// listChangedKeys sets changedKeys to the keys that a layer puts or deletes, in
// order. It gives up when they outnumber the keys of a shard, which is then cheaper to compact.
func (p *patchBuilder) listChangedKeys() error {
	keys := p.changedKeys[:0]
	maxCount := max(p.totals.keyCount, p.patchLimit/recordOverhead)
	for i := range p.view.layers {
		cursor, previousCount := p.view.layers[i].NewCursor(p.space, p.source.keys, false), len(keys)
		for ; cursor.IsValid() && len(keys)-previousCount <= maxCount; cursor.Advance() {
			keys = append(keys, cursor.Key())
		}
		if len(keys) > previousCount {
			slices.SortFunc(keys, bytes.Compare)
			keys = slices.CompactFunc(keys, bytes.Equal)
		}
		if len(keys) > maxCount {
			return errNeedsCompaction
		}
	}
	// A range deletion becomes a tombstone for each key that it removes from the shard.
	var deletedRanges []kv.Range
	for i := range p.view.layers {
		deletedRanges = append(deletedRanges, p.view.layers[i].ListDeletedRanges(p.space, p.source.keys)...)
	}
	slices.SortFunc(deletedRanges, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
	var cursor shardCursor
	cursor.open(p.source.chunks, false)
	remaining := p.source.keys
	for _, deleted := range deletedRanges {
		err := cursor.reset(deleted.Intersect(remaining))
		for ; err == nil && cursor.isValid; err = cursor.advance() {
			keys = append(keys, cursor.record.Key)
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
	err := p.merged.reset(kv.Range{})
	for keys := p.changedKeys; err == nil && (len(keys) > 0 || p.merged.isValid); {
		order := -1 // Of the changed key, relative to the merged one.
		if len(keys) == 0 {
			order = 1
		} else if p.merged.isValid {
			order = bytes.Compare(keys[0], p.merged.record.Key)
		}
		if order <= 0 {
			err, keys = p.addChangedKey(keys[0]), keys[1:]
		} else {
			err = p.addMergedRecord(&p.merged.record)
		}
		if err == nil && order >= 0 {
			err = p.merged.advance()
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
	if file != nil && !isTombstone(&old) {
		p.totals.keyCount--
	}
	if file != nil && !file.info.IsPatch {
		p.totals.replacedSize += len(old.Key) + len(old.Value.Data) + recordOverhead
	}
	item, exists := p.view.GetRecord(p.space, key)
	if !exists {
		return p.addTombstone(key)
	}
	p.totals.keyCount++
	p.countRecord(p.space, item.ExpiresAt)
	return p.builder.AddRecord(&item)
}

func (p *patchBuilder) addMergedRecord(record *chunk.Record) error {
	if isTombstone(record) {
		return p.addTombstone(record.Key)
	}
	p.countRecord(p.space, record.ExpiresAt)
	return p.builder.AddRecord(record)
}

// addTombstone adds nothing unless a lower chunk has the key.
func (p *patchBuilder) addTombstone(key []byte) error {
	var record chunk.Record
	found, err := p.lower.find(key, chunk.HashKey(key), &record)
	if found {
		p.builder.Add(&kv.Item{Key: key})
		p.countRecord(p.space, 0)
	}
	return err
}
