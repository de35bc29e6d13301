package versions

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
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

// undoWriter packs changes, which must come in key order, into undo records. A
// record for each key would double the keys that every node has to index.
type undoWriter struct {
	state     kv.Reader
	version   *Version
	keyPrefix []byte
	ops       []kv.Op
	// baseSize is the part of totalSize that belongs to the base of an edit.
	totalSize, baseSize int
	// entries is the value of the next record, and lastKey its last user key.
	entries, lastKey []byte
	// editPrefix is the result of formatEditPrefix, once needed.
	editPrefix []byte
	// mayRestoreBlock is the result of checkRemovedDeadline, once needed.
	mayRestoreBlock *bool
}

func newUndoWriter(state kv.Reader, version *Version, ops []kv.Op) undoWriter {
	return undoWriter{state: state, version: version, keyPrefix: version.formatUndoPrefix(), ops: ops}
}

func (w *undoWriter) addChange(change *writeset.Change) {
	if w.version.IsApplied() {
		w.version.RemovedDeadline = max(w.version.RemovedDeadline, change.Previous.ExpiresAt)
	} else if change.Existed && (change.Previous.ModIndex <= w.version.BaseIndex || w.isFirstLift(change)) {
		w.addBaseRecord(change)
		return
	}
	previousSize := len(w.entries)
	w.entries = appendUndoEntry(w.entries, change)
	entrySize := len(w.entries) - previousSize
	w.totalSize += entrySize
	if len(w.entries) > maxUndoRecordSize {
		w.flushEntries(previousSize)
	}
	w.lastKey = change.Key
	// Records also end at keys chosen by hash. So if an entry changes while a transaction
	// is staged, the records after the next such key stay the same.
	if xxhash.Sum64(change.Key)%maxUndoRecordSize < uint64(entrySize) {
		w.flushEntries(len(w.entries))
	}
}

// checkRemovedDeadline reports whether RemovedDeadline may be in the future. It counts every
// clock step, because the mod_index of that item is unknown.
func (w *undoWriter) checkRemovedDeadline() bool {
	steps, err := system.LoadClockSteps(w.state)
	return err != nil || w.version.Time.UnixNano() < steps.ComputeDeadline(w.version.RemovedDeadline, 0)
}

// isFirstLift reports whether an edit deletes a key that has no base record yet,
// while a rollback could restore an earlier block of that key.
func (w *undoWriter) isFirstLift(change *writeset.Change) bool {
	if !change.Deleted || w.version.RemovedDeadline == 0 {
		return false
	}
	if w.mayRestoreBlock == nil {
		w.mayRestoreBlock = new(w.checkRemovedDeadline())
	}
	if !*w.mayRestoreBlock {
		return false
	}
	_, found := w.state.GetItem(kv.System, w.formatBaseKey(change.Key))
	return !found
}

func (w *undoWriter) formatBaseKey(key []byte) []byte {
	if w.editPrefix == nil {
		w.editPrefix = formatEditPrefix(w.version.prefix, w.version.BaseIndex)
	}
	return slices.Concat(w.editPrefix, key)
}

// addBaseRecord gives the entry a record of its own, because the records of all
// edits of one base must be in key order together.
func (w *undoWriter) addBaseRecord(change *writeset.Change) {
	op := kv.Op{Space: kv.System, Key: w.formatBaseKey(change.Key), Value: appendUndoEntry(nil, change)}
	w.ops = append(w.ops, op)
	w.totalSize += len(op.Value)
	w.baseSize += op.Size()
}

// flushEntries makes a record of the first size bytes, which end with lastKey's entry.
func (w *undoWriter) flushEntries(size int) {
	if size > 0 {
		key := slices.Concat(w.keyPrefix, w.lastKey)
		w.ops = append(w.ops, kv.Op{Space: kv.System, Key: key, Value: bytes.Clone(w.entries[:size])})
		w.entries = append(w.entries[:0], w.entries[size:]...)
	}
}

// The byte that follows the key of an undo entry.
const (
	entryAbsent byte = iota
	entryExisted
	// entryExistedWithIndex is followed by the index of the change, which is otherwise
	// the ModIndex of the record.
	entryExistedWithIndex
)

func appendUndoEntry(buffer []byte, change *writeset.Change) []byte {
	buffer = wire.AppendBytes(buffer, change.Key)
	if !change.Existed {
		return append(buffer, entryAbsent)
	}
	return appendPreviousItem(append(buffer, change.Previous.GetAttributes().GetFlags().PackWith(entryExisted)),
		&change.Previous)
}

// appendPreviousItem follows a byte that has the kv.AttributeFlags of item.
func appendPreviousItem(buffer []byte, item *kv.Item) []byte {
	buffer = wire.AppendUvarints(buffer, item.ModIndex, item.CreateIndex, item.Version)
	return wire.AppendBytes(item.GetAttributes().AppendDeadlines(buffer), item.Value)
}

func readUndoEntry(reader *wire.Reader, recordIndex uint64) undoEntry {
	change := writeset.Change{Key: reader.Bytes()}
	flags, kind := kv.ReadFlagsAndEnum(reader, entryExistedWithIndex)
	if kind == entryExistedWithIndex {
		recordIndex = reader.Uvarint()
	}
	change.Existed = kind != entryAbsent
	if change.Existed {
		change.Previous = kv.Item{
			Key: change.Key, ModIndex: reader.Uvarint(), CreateIndex: reader.Uvarint(), Version: reader.Uvarint(),
		}
		change.Previous.SetAttributes(kv.ReadAttributes(reader, flags))
		change.Previous.Value = reader.Bytes()
	}
	return undoEntry{Change: change, index: recordIndex}
}

// undoEntry is a change, and the index of the version that made it.
type undoEntry struct {
	writeset.Change
	index uint64
}

// wasLiveAt reports whether the previous item of e was stored at index.
func (e *undoEntry) wasLiveAt(index uint64) bool {
	return e.Existed && e.Previous.ModIndex <= index && index < e.index
}

// scanUndoEntries yields the entries within keys of the records under keyPrefix.
// At a malformed record it sets *failure and ends.
func scanUndoEntries(state kv.Reader, keyPrefix []byte, keys kv.Range, failure *error) iter.Seq2[[]byte, undoEntry] {
	undoKeys := kv.PrefixRange(keyPrefix)
	undoKeys.Start = slices.Concat(undoKeys.Start, keys.Start)
	return func(yield func([]byte, undoEntry) bool) {
		for record := range state.Scan(kv.System, undoKeys) {
			for reader := wire.NewReader(record.Value); reader.Len() > 0; {
				entry := readUndoEntry(reader, record.ModIndex)
				if err := reader.Err(); err != nil {
					*failure = fmt.Errorf("decode undo record %q: %w", record.Key, err)
					return
				}
				if !keys.EndsAfter(entry.Key) || keys.Contains(entry.Key) && !yield(entry.Key, entry) {
					return
				}
			}
		}
	}
}
