package checkpoint

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

const (
	// prefetchCount disk reads are few enough that a client's read does not wait long behind them.
	prefetchCount = 16
	// The work on prefetchStageCount keys outlasts a cache miss.
	prefetchStageCount = 2
)

// errNeedsCompaction reports that a range's changes do not fit in its patches.
var errNeedsCompaction = errors.New("the key range needs compaction")

func isCompactionNeeded(err error) bool { return errors.Is(err, errNeedsCompaction) }

// patchBuilder writes one patch: the keys that changed in a range, merged with its newest patches.
type patchBuilder struct {
	*worker
	space  kv.Space
	source *keyRange
	// merged visits the newest mergedCount patches. The other chunks stay under the new one.
	merged      Cursor
	mergedCount int
	changes     ChangeReader
	// previous and item are the records of one changed key. They would otherwise be allocated for each.
	previous, item chunk.Record
	// lookups holds those of the next changed keys, at their index modulo its length.
	lookups [prefetchCount + 2*prefetchStageCount]lookup
	// shards starts with the one of the current key.
	shards []Shard
	totals patchTotals
	// patchLimit bounds totals.replacedSize, and sizeLimit the new patch.
	patchLimit, sizeLimit int
}

// lookup is the search for a changed key in the previous checkpoint.
type lookup struct {
	shard *Shard
	hash  uint64
}

// patchRange adds source to w.Chunks, with a new patch if it has changed. After errNeedsCompaction
// it has added nothing, and the caller discards the pending chunk.
func (w *worker) patchRange(space kv.Space, source *keyRange) error {
	if !w.State.MayChange(space, source.keys) {
		w.Chunks = append(w.Chunks, listChunkInfos(source.files)...)
		return nil
	}
	// The private spaces change only at their ends.
	if space > kv.System || len(source.files) == 0 || w.Layout.MaxPatchCount == 0 {
		return errNeedsCompaction
	}
	kept := w.Layout.selectKeptPatches(listChunkInfos(source.getPatches()))
	p := patchBuilder{
		worker: w, space: space, source: source, shards: source.shards, totals: source.getTotals(),
		mergedCount: len(source.getPatches()) - len(kept),
	}
	if hasWideRanges(w.Format, space) {
		p.totals.patchedCount++
	}
	p.patchLimit = w.Layout.getPatchLimit(source, p.totals.patchedCount)
	p.sizeLimit = p.patchLimit
	for _, patch := range kept {
		p.sizeLimit -= patch.Size
	}
	p.sizeLimit = min(p.sizeLimit, w.Layout.getMaxPatchSize(w.Format))
	w.builder.Table, w.builder.OmitsTable = source.files[0].Reader.Table(), true
	if err := p.listChangedKeys(); err != nil {
		return err
	}
	merged := source.shards[0].Chunks[:p.mergedCount]
	LoadFiles(merged)
	p.merged.Open(merged, false)
	if err := p.mergeChanges(); err != nil {
		return err
	}
	w.Chunks = append(append(w.Chunks, listChunkInfos(source.getBaseChunks())...), kept...)
	w.pending.IsPatch, w.pending.patchTotals = true, p.totals
	return w.Flush()
}

// listChangedKeys sets changedKeys to the keys that a layer puts or deletes, in
// order. It gives up when they outnumber the keys of the range, which is then cheaper to compact.
func (p *patchBuilder) listChangedKeys() error {
	maxCount := max(p.totals.keyCount, p.patchLimit/RecordOverhead)
	keys, isComplete := p.State.AppendChangedKeys(p.changedKeys[:0], p.space, p.source.keys, maxCount)
	if !isComplete {
		return errNeedsCompaction
	}
	// A range deletion becomes a tombstone for each key that it removes from the range.
	deletedRanges := p.State.ListDeletedRanges(p.space, p.source.keys)
	slices.SortFunc(deletedRanges, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
	var cursor Cursor
	for _, shard := range p.source.shards {
		cursor.Open(shard.Chunks, false)
		remaining := shard.Keys
		for _, deleted := range deletedRanges {
			if !deleted.Overlaps(remaining) {
				continue
			}
			err := cursor.Reset(deleted.Intersect(remaining))
			for ; err == nil && cursor.IsValid; err = cmp.Or(cursor.Advance(), p.countWork(0)) {
				keys = append(keys, cursor.Record.Key)
				remaining.Start = kv.KeyRange(keys[len(keys)-1]).End
			}
			if err != nil {
				return err
			}
		}
	}
	if len(deletedRanges) > 0 {
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
	}
	p.changedKeys = keys
	return nil
}

// findShard returns the shard of key, which must not precede that of the previous call.
func (p *patchBuilder) findShard(key []byte) *Shard {
	for !p.shards[0].Keys.EndsAfter(key) {
		p.shards = p.shards[1:]
	}
	return &p.shards[0]
}

func (p *patchBuilder) mergeChanges() error {
	err := p.merged.Reset(kv.Range{})
	p.changes = p.State.OpenChanges(p.space, p.source.keys)
	for index := -len(p.lookups); index < 0; index++ {
		p.prefetchLookups(index)
	}
	for keys := p.changedKeys; err == nil && (len(keys) > 0 || p.merged.IsValid); {
		order := -1 // Of the changed key, relative to the merged one.
		if len(keys) == 0 {
			order = 1
		} else if p.merged.IsValid {
			order = bytes.Compare(keys[0], p.merged.Record.Key)
		}
		if order <= 0 {
			err, keys = p.addChangedKey(len(p.changedKeys)-len(keys)), keys[1:]
		} else {
			err = p.addMergedRecord()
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

// prefetchLookups overlaps the cache misses, or the disk reads, of the lookups after changedKeys[index] with the work
// on that key. Each passes three stages, since a filter leads to a bucket, and that to a record.
func (p *patchBuilder) prefetchLookups(index int) {
	isListed := func(index int) bool { return 0 <= index && index < len(p.changedKeys) }
	if next := index + len(p.lookups); isListed(next) {
		key := p.changedKeys[next]
		added := lookup{shard: &p.shards[FindShard(p.shards, key)], hash: chunk.HashKey(key)}
		added.shard.prefetchFilters(added.hash)
		*p.getLookup(next) = added
	}
	if next := index + prefetchCount + prefetchStageCount; isListed(next) {
		p.getLookup(next).shard.PrefetchKey(p.getLookup(next).hash)
	}
	if next := index + prefetchCount; isListed(next) {
		p.getLookup(next).shard.PrefetchRecord(p.getLookup(next).hash)
	}
}

func (p *patchBuilder) getLookup(index int) *lookup { return &p.lookups[index%len(p.lookups)] }

// addChangedKey adds the record of changedKeys[index].
func (p *patchBuilder) addChangedKey(index int) error {
	key, current, old, item := p.changedKeys[index], *p.getLookup(index), &p.previous, &p.item
	p.prefetchLookups(index)
	file, err := current.shard.findRecord(key, current.hash, old)
	if err != nil {
		return err
	}
	if file == nil {
		*old = chunk.Record{}
	} else if !IsTombstone(old) {
		p.totals.keyCount--
	}
	*item = chunk.Record{Key: key}
	if err := p.changes.MergeRecord(old, item); err != nil {
		return err
	}
	exists := !IsTombstone(item)
	if file != nil && !file.Info.IsPatch {
		size := len(old.Key) + len(old.Value.Data) + RecordOverhead
		if !exists && hasWideRanges(p.Format, p.space) {
			// No later change may come to end the higher limit of a young range, and scans pass every tombstone.
			size *= maxYoungLimitFactor
		}
		p.totals.replacedSize += size
	}
	if !exists {
		return p.addTombstone(key)
	}
	p.totals.keyCount++
	return p.appendRecord(p.space, item)
}

func (p *patchBuilder) addMergedRecord() error {
	record := &p.merged.Record
	if IsTombstone(record) {
		return p.addTombstone(record.Key)
	}
	return p.appendRecord(p.space, record)
}

// addTombstone adds nothing unless a lower chunk has the key.
func (p *patchBuilder) addTombstone(key []byte) error {
	var record chunk.Record
	lower := Shard{Chunks: p.findShard(key).Chunks[p.mergedCount:]}
	if found, err := lower.Find(key, chunk.HashKey(key), &record, chunk.BypassCache); !found {
		return err
	}
	return p.appendRecord(p.space, &chunk.Record{Key: key})
}
