package store

import (
	"bytes"
	"iter"
	"runtime/debug"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/delta"
)

// Scan implements kv.Reader.
func (v *View) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	return v.decodeRecords(space, v.ScanRecords(space, keys))
}

// ScanRecords is Scan without decoding the values. The record is overwritten by the next one, but
// its bytes stay valid.
func (v *View) ScanRecords(space kv.Space, keys kv.Range) iter.Seq[*chunk.Record] {
	return scanner{view: v, space: space}.scan(keys)
}

// ScanWithBudget implements kv.BudgetedScanner.
func (v *View) ScanWithBudget(space kv.Space, keys kv.Range, budget *kv.Budget) iter.Seq[kv.Item] {
	return v.decodeRecords(space, scanner{view: v, space: space, budget: budget}.scan(keys))
}

// ScanReverse yields the items of keys in descending key order.
func (v *View) ScanReverse(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	return v.decodeRecords(space, v.ScanRecordsReverse(space, keys))
}

// ScanExpiring yields the user items that have an expiry, in key order.
func (v *View) ScanExpiring() iter.Seq[kv.Item] {
	return v.decodeRecords(kv.User, scanner{view: v, space: kv.User, expiringOnly: true}.scan(kv.Range{}))
}

func (v *View) decodeRecords(space kv.Space, records iter.Seq[*chunk.Record]) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		var buffer codec.Buffer
		for record := range records {
			if v.isCopyRefused(space, record.Value) {
				return
			}
			item, isIntact := record.BuildItem(record.Value.Data), true
			if record.Value.IsCompressed() || space == kv.System {
				item, isIntact = v.decodeRecord(&buffer, space, record)
			}
			if !isIntact || !yield(item) {
				return
			}
		}
	}
}

func (v *View) decodeRecord(buffer *codec.Buffer, space kv.Space, record *chunk.Record) (item kv.Item, isIntact bool) {
	defer v.recoverFault(debug.SetPanicOnFault(true))
	return buildItem(space, record, buffer.Decode(record.Value)), true
}

// scanner merges the layers and the base of a view, one shard at a time.
type scanner struct {
	view                  *View
	space                 kv.Space
	reverse, expiringOnly bool
	// budget pays for each skipped key, and for each shard that is read to its end.
	budget *kv.Budget
	// unpacedSize is the work that the view's Pacer has not seen yet.
	unpacedSize int

	// remaining is the part of the scan that no shard has been opened for, and keys that of the current shard.
	remaining, keys kv.Range
	// cursors[i] belongs to view.layers[i]. It ends at a layer that has deleted all of keys, and base is then empty.
	cursors []*delta.Cursor
	base    checkpoint.Cursor
	deleted deletedRun
}

// noKeys is an empty range, also when it is intersected with another.
var noKeys = kv.Range{Start: []byte{0}, End: []byte{0}}

func (s scanner) scan(keys kv.Range) iter.Seq[*chunk.Record] {
	return func(yield func(*chunk.Record) bool) {
		s, item := s, chunk.Record{}
		defer s.view.Release()
		for s.remaining = keys; s.remaining.EndsAfter(s.remaining.Start); {
			if !s.reportWork(pacedShardSize) {
				return
			}
			s.openNextShard()
			for s.view.health.getError() == nil && s.readItem(&item) {
				if !s.countKey(item.Value.Size) || !yield(&item) {
					return
				}
			}
			if !s.budget.ChargeKey(nil) || s.view.Err() != nil {
				return
			}
		}
		s.endDeletedRun(kv.Range{Start: keys.End, End: keys.Start})
	}
}

// getKeysAfter returns the keys that follow passed in scan order.
func (s *scanner) getKeysAfter(passed kv.Range) kv.Range {
	switch {
	case s.reverse && len(passed.Start) > 0:
		return kv.Range{End: passed.Start}
	case !s.reverse && len(passed.End) > 0:
		return kv.Range{Start: passed.End}
	}
	return noKeys
}

func (s *scanner) openNextShard() {
	defer s.view.recoverFault(debug.SetPanicOnFault(true))
	shards := s.view.base.Spaces[s.space]
	index := len(shards) - 1
	if !s.reverse {
		index = checkpoint.FindShard(shards, s.remaining.Start)
	} else if len(s.remaining.End) > 0 {
		index = checkpoint.FindShard(shards, s.remaining.End)
		if bytes.Equal(shards[index].Keys.Start, s.remaining.End) {
			index--
		}
	}
	source := &shards[index]
	s.keys, s.cursors = s.remaining.Intersect(source.Keys), s.cursors[:0]
	s.remaining = s.remaining.Intersect(s.getKeysAfter(source.Keys))
	for i := range s.view.layers {
		layer := &s.view.layers[i]
		s.cursors = append(s.cursors, layer.NewCursor(s.space, s.keys, s.reverse))
		if deleted, found := layer.FindDeletedRange(s.space, s.keys.Start); found && deleted.Covers(s.keys) {
			s.base.Open(nil, s.reverse)
			return
		}
	}
	chunks := source.Chunks
	// The oldest chunks hide nothing, so those without an expiry need not be read. One temporary key in a patch
	// would otherwise cost a scan of its whole key range.
	for s.expiringOnly && len(chunks) > 0 && !chunks[len(chunks)-1].Info.HasExpiry {
		chunks = chunks[:len(chunks)-1]
	}
	s.base.Open(chunks, s.reverse)
	s.view.health.reportDamage(s.base.Reset(s.keys))
}

// readItem reads the next item of the current shard, if there is one.
func (s *scanner) readItem(item *chunk.Record) bool {
	defer s.view.recoverFault(debug.SetPanicOnFault(true))
	for {
		key, found := s.findNextKey()
		if !found {
			return false
		}
		*item = chunk.Record{Key: key}
		err := s.consumeKey(item)
		isSelected := item.Version != 0 && (!s.expiringOnly || item.ExpiresAt != 0)
		switch {
		case err != nil:
		case isSelected && s.expiringOnly:
			// A skipped chunk may hold the item's CreateIndex.
			*item = chunk.Record{Key: key}
			err = s.view.mergeItem(s.space, item)
		case isSelected && s.deleted.length > 0:
			s.endDeletedRun(kv.KeyRange(key))
		case !isSelected && !s.expiringOnly:
			err = s.passDeletedKey(key)
		}
		if err == nil && isSelected && s.space == kv.System {
			if err = resolveUndoReference(s.view, s.space, item, s.budget); s.budget.IsExhausted() {
				return false
			}
		}
		s.view.health.reportDamage(err)
		if err != nil || isSelected {
			return err == nil
		}
		if !s.budget.ChargeKey(nil) || !s.countKey(0) {
			return false
		}
	}
}

// findNextKey returns the first key, in scan order, at which a cursor stands.
func (s *scanner) findNextKey() (key []byte, found bool) {
	key, found = s.base.Record.Key, s.base.IsValid
	for _, cursor := range s.cursors {
		if cursor.IsValid() && (!found || bytes.Compare(cursor.Key(), key) < 0 != s.reverse) {
			key, found = cursor.Key(), true
		}
	}
	return key, found
}

// consumeKey completes item as View.mergeItem does, and moves every cursor past its key.
func (s *scanner) consumeKey(item *chunk.Record) error {
	isComplete := false
	for i, cursor := range s.cursors {
		if cursor.IsValid() && bytes.Equal(cursor.Key(), item.Key) {
			if !isComplete {
				state, err := cursor.MergeItem(item)
				if err != nil {
					return err
				}
				isComplete = hidesOlderLayers(state)
			}
			cursor.Advance()
		}
		hasOlderKeys := i+1 < len(s.cursors) || s.base.IsValid
		if !cursor.HasDeletedRanges() || !hasOlderKeys {
			continue
		}
		if deleted, found := s.view.layers[i].FindDeletedRange(s.space, item.Key); found {
			return s.skipRange(s.cursors[i+1:], deleted)
		}
	}
	if !s.base.IsValid || !bytes.Equal(s.base.Record.Key, item.Key) {
		return nil
	}
	if !isComplete {
		if err := mergeRecord(&s.base.Record, item); err != nil {
			return err
		}
	}
	return s.base.Advance()
}

// skipRange moves cursors, and the base's cursor, past the deleted keys.
func (s *scanner) skipRange(cursors []*delta.Cursor, deleted kv.Range) error {
	rest := s.keys.Intersect(s.getKeysAfter(deleted))
	for _, cursor := range cursors {
		if cursor.IsValid() && deleted.Contains(cursor.Key()) {
			cursor.Reset(rest)
		}
	}
	if s.base.IsValid && deleted.Contains(s.base.Record.Key) {
		return s.base.Reset(rest)
	}
	return nil
}
