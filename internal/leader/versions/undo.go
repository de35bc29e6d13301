package versions

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/undo"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// maxUndoRecordSize bounds a record of several entries, and with it the bytes
	// that a scan decodes in each version before its first key.
	maxUndoRecordSize = 16 << 10
	// MaxUndoSize bounds the undo records of one version, which the leader holds in
	// memory. It covers the replacement of a rule set of the largest size.
	MaxUndoSize = 2*kv.MaxTransactionSize + 64<<20
)

// undoTable is the start of the keys of undo records. It is followed by the name of a series of
// records, and by the last user key that the record lists.
type undoTable string

const (
	visibleUndo undoTable = undo.KeyPrefix
	hiddenUndo  undoTable = "undo-hidden/"
)

func (t undoTable) formatKey(name string) []byte { return []byte(string(t) + name) }

func isUndoKey(key []byte) bool {
	return bytes.HasPrefix(key, []byte(visibleUndo)) || bytes.HasPrefix(key, []byte(hiddenUndo))
}

// formatUndoName names the undo records that v has written for itself.
func (v *Version) formatUndoName() string {
	if v.UndoID != "" {
		return formatPrefixID(v.prefix) + "staged-" + v.UndoID + "/"
	}
	return v.formatName()
}

// listUndoNames names the undo records that belong to v, apart from its base records.
func (v *Version) listUndoNames() (names []string) {
	if v.hasChanges() {
		names = append(names, v.formatUndoName())
	}
	if v.FirstRepeatUndoName != "" {
		names = append(names, v.FirstRepeatUndoName)
	}
	return names
}

// formatBaseName names the base records of the applied version at baseIndex.
func formatBaseName(prefix []byte, baseIndex uint64) string {
	return fmt.Sprintf("%sedits-%d/", formatPrefixID(prefix), baseIndex)
}

// listBaseIndexes returns, oldest first, the applied versions for which v writes base records.
func (v *Version) listBaseIndexes() (indexes []uint64) {
	isFirstRepeat := v.IsApplied() && v.FirstRepeatUndoName == ""
	if v.RepeatedIndex != 0 && !isFirstRepeat {
		indexes = append(indexes, v.RepeatedIndex)
	}
	if !v.IsApplied() {
		indexes = append(indexes, v.BaseIndex)
	}
	return indexes
}

// undoWriter writes the undo records of one version. It takes the changes in key order.
type undoWriter struct {
	version *Version
	ops     []kv.Op
	// baseNames has the name for each of baseIndexes.
	baseIndexes []uint64
	baseNames   []string
	// baseSize is the part of totalSize that is in base records.
	totalSize, baseSize int
	visible, hidden     undoSeries
}

// undoSeries packs entries into records. A record for each key would double the keys that every node has to index.
type undoSeries struct {
	table     undoTable
	keyPrefix []byte
	// entries is the value of the next record, and lastKey its last user key.
	entries, lastKey []byte
}

func newUndoWriter(version *Version, ops []kv.Op) *undoWriter {
	name := version.formatUndoName()
	w := &undoWriter{
		version: version, ops: ops, baseIndexes: version.listBaseIndexes(),
		visible: undoSeries{table: visibleUndo, keyPrefix: visibleUndo.formatKey(name)},
		hidden:  undoSeries{table: hiddenUndo, keyPrefix: hiddenUndo.formatKey(name)},
	}
	for _, index := range w.baseIndexes {
		w.baseNames = append(w.baseNames, formatBaseName(version.prefix, index))
	}
	return w
}

func (w *undoWriter) addChange(change *KeyChange) {
	if change.IsVisible {
		w.addEntry(&w.visible, change.Key, change.Before.Visible)
	}
	if change.Before.Hidden != nil {
		w.addEntry(&w.hidden, change.Key, change.Before.Hidden)
	}
}

// addEntry records that key had previous, which is nil if it was absent.
func (w *undoWriter) addEntry(series *undoSeries, key []byte, previous *kv.Item) {
	if previous != nil {
		if i := slices.IndexFunc(w.baseIndexes, func(index uint64) bool { return previous.ModIndex <= index }); i >= 0 {
			// The entry gets a record of its own, because all base records must be in key order together.
			recordKey := append(series.table.formatKey(w.baseNames[i]), key...)
			w.addRecord(recordKey, undo.AppendEntry(nil, key, previous))
			op := &w.ops[len(w.ops)-1]
			w.totalSize, w.baseSize = w.totalSize+len(op.Value), w.baseSize+op.Size()
			return
		}
	}
	previousSize := len(series.entries)
	series.entries = undo.AppendEntry(series.entries, key, previous)
	entrySize := len(series.entries) - previousSize
	w.totalSize += entrySize
	if len(series.entries) > maxUndoRecordSize {
		w.flushEntries(series, previousSize)
	}
	series.lastKey = key
	// Records also end at keys chosen by hash. So if an entry changes while a transaction
	// is staged, the records after the next such key stay the same.
	if xxhash.Sum64(key)%maxUndoRecordSize < uint64(entrySize) {
		w.flushEntries(series, len(series.entries))
	}
}

func (w *undoWriter) addRecord(key, value []byte) {
	w.ops = append(kv.GrowOps(w.ops, 1), kv.Op{Space: kv.System, Key: key, Value: value})
}

// flushEntries makes a record of the first size bytes, which end with lastKey's entry.
func (w *undoWriter) flushEntries(series *undoSeries, size int) {
	if size > 0 {
		w.addRecord(slices.Concat(series.keyPrefix, series.lastKey), bytes.Clone(series.entries[:size]))
		series.entries = append(series.entries[:0], series.entries[size:]...)
	}
}

// finishRecords completes the UndoSize of the version, and returns all operations.
func (w *undoWriter) finishRecords() []kv.Op {
	w.flushEntries(&w.visible, len(w.visible.entries))
	w.flushEntries(&w.hidden, len(w.hidden.entries))
	if w.version.IsApplied() {
		w.version.UndoSize += w.totalSize
	} else {
		w.version.UndoSize += w.baseSize
	}
	return w.ops
}

// AppendIndexedUndoEntry appends entry in a form whose meaning does not depend on the ModIndex of its record.
func AppendIndexedUndoEntry(buffer []byte, entry UndoEntry) []byte {
	if !entry.Existed {
		return undo.AppendIndexedEntry(buffer, entry.Key, nil, entry.Index)
	}
	return undo.AppendIndexedEntry(buffer, entry.Key, &entry.Previous, entry.Index)
}

func readUndoEntry(reader *wire.Reader, recordIndex uint64) (entry UndoEntry) {
	entry.Key, entry.Existed, entry.Index = undo.ReadEntry(reader, recordIndex, &entry.Previous)
	return entry
}

// UndoEntry is a change, and the index of the version that made it.
type UndoEntry struct {
	writeset.Change
	Index uint64
}

// wasLiveAt reports whether the previous item of e was stored at index.
func (e *UndoEntry) wasLiveAt(index uint64) bool {
	return e.Existed && e.Previous.ModIndex <= index && index < e.Index
}

// scanEntries yields the entries within keys of the records called name.
// At a malformed record it sets *failure and ends.
func (t undoTable) scanEntries(
	state kv.Reader, name string, keys kv.Range, failure *error,
) iter.Seq2[[]byte, UndoEntry] {
	undoKeys := kv.PrefixRange(t.formatKey(name))
	undoKeys.Start = slices.Concat(undoKeys.Start, keys.Start)
	return func(yield func([]byte, UndoEntry) bool) {
		for record := range state.Scan(kv.System, undoKeys) {
			for entry := range ScanUndoRecord(record, failure) {
				if !keys.EndsAfter(entry.Key) || keys.Contains(entry.Key) && !yield(entry.Key, entry) {
					return
				}
			}
			if *failure != nil {
				return
			}
		}
	}
}

// ScanUndoRecord yields the entries of record. If that is malformed it sets *failure and ends.
func ScanUndoRecord(record kv.Item, failure *error) iter.Seq[UndoEntry] {
	return func(yield func(UndoEntry) bool) {
		for reader := wire.NewReader(record.Value); reader.Len() > 0; {
			entry := readUndoEntry(reader, record.ModIndex)
			if err := reader.Err(); err != nil {
				*failure = fmt.Errorf("decode undo record %q: %w", record.Key, err)
				return
			}
			if !yield(entry) {
				return
			}
		}
	}
}
