package versions

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/wire"
	"github.com/hulvane/epilog/internal/writeset"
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
	keyPrefix []byte
	ops       []kv.Op
	totalSize int
	// entries is the value of the next record, and lastKey its last user key.
	entries, lastKey []byte
}

func (w *undoWriter) addChange(change *writeset.Change) {
	previousSize := len(w.entries)
	w.entries = wire.AppendBool(wire.AppendBytes(w.entries, change.Key), change.Existed)
	if item := &change.Previous; change.Existed {
		w.entries = wire.AppendUvarints(w.entries, item.ModIndex, item.CreateIndex, item.Version, uint64(item.ExpiresAt))
		w.entries = wire.AppendBytes(w.entries, item.Value)
	}
	if w.totalSize += len(w.entries) - previousSize; len(w.entries) > maxUndoRecordSize {
		w.flushEntries(previousSize)
	}
	w.lastKey = change.Key
}

// flushEntries makes a record of the first size bytes, which end with lastKey's entry.
func (w *undoWriter) flushEntries(size int) {
	if size > 0 {
		w.ops = append(w.ops, kv.Op{Space: kv.System, Key: slices.Concat(w.keyPrefix, w.lastKey), Value: bytes.Clone(w.entries[:size])})
		w.entries = append(w.entries[:0], w.entries[size:]...)
	}
}

func readUndoEntry(reader *wire.Reader) writeset.Change {
	change := writeset.Change{Key: reader.Bytes(), Existed: reader.Bool()}
	if change.Existed {
		change.Previous = kv.Item{
			Key: change.Key, ModIndex: reader.Uvarint(), CreateIndex: reader.Uvarint(), Version: reader.Uvarint(),
			ExpiresAt: int64(reader.Uvarint()), Value: reader.Bytes(),
		}
	}
	return change
}

// scanUndoEntries yields the changes of one version within keys. At a malformed
// record it sets *failure and ends.
func scanUndoEntries(state kv.Reader, name string, keys kv.Range, failure *error) iter.Seq2[[]byte, writeset.Change] {
	undoKeys := kv.PrefixRange([]byte(undoPrefix + name))
	undoKeys.Start = slices.Concat(undoKeys.Start, keys.Start)
	return func(yield func([]byte, writeset.Change) bool) {
		for record := range state.Scan(kv.System, undoKeys) {
			for reader := wire.NewReader(record.Value); reader.Len() > 0; {
				change := readUndoEntry(reader)
				if err := reader.Err(); err != nil {
					*failure = fmt.Errorf("decode undo record %q: %w", record.Key, err)
					return
				}
				if !keys.EndsAfter(change.Key) || keys.Contains(change.Key) && !yield(change.Key, change) {
					return
				}
			}
		}
	}
}

func restoreItem(change writeset.Change, _ kv.Item, _ bool) (kv.Item, bool) {
	return change.Previous, change.Existed
}
