package versions

import (
	"fmt"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// RecordTable is the start of the system keys that hold one field of Values. It is followed by a user key.
type RecordTable string

// A key can have a hidden and a removed value at once: a rollback with Prune replaces one temporary value by another,
// which hides the entry. The two have separate records, so that expiry, whose transaction must fit in one block, can
// delete the first without writing the second again.
const (
	HiddenValues  RecordTable = "hidden/"
	RemovedValues RecordTable = "removed/"
)

// The kinds of a record.
const (
	recordPlain byte = iota
	// recordWithIndex is followed by the ModIndex of the value, which is otherwise that of the record.
	recordWithIndex
)

// HiddenRecords is the system keys of all hidden values.
var HiddenRecords = HiddenValues.GetRange(nil)

// FormatKey returns the system key of the record of a user key.
func (t RecordTable) FormatKey(key []byte) []byte { return slices.Concat([]byte(t), key) }

// GetRange returns the system keys of the records of the user keys under prefix.
func (t RecordTable) GetRange(prefix []byte) kv.Range { return kv.PrefixRange(t.FormatKey(prefix)) }

// LoadValue returns the value in the record of key, or nil.
func (t RecordTable) LoadValue(state kv.Reader, key []byte) (*kv.Item, error) {
	if record, found := state.GetItem(kv.System, t.FormatKey(key)); found {
		return t.decodeRecord(&record)
	}
	return nil, nil
}

// NewLoader returns LoadValue for any number of keys under prefix. Most rule sets have no record at all.
// After a few keys it pays to ask that, and then to skip the lookup of each.
func (t RecordTable) NewLoader(state kv.Reader, prefix []byte) func(key []byte) (*kv.Item, error) {
	const maxUncheckedLookupCount = 4
	lookupCount, isEmpty := 0, false
	return func(key []byte) (*kv.Item, error) {
		if lookupCount++; lookupCount == maxUncheckedLookupCount {
			isEmpty = !hasRecords(state, t.GetRange(prefix))
		}
		if isEmpty {
			return nil, nil
		}
		return t.LoadValue(state, key)
	}
}

func hasRecords(state kv.Reader, recordKeys kv.Range) bool {
	for range state.Scan(kv.System, recordKeys) {
		return true
	}
	return false
}

// scanRecords yields the records of keys, each with its user key. It returns nil if there are none.
func (t RecordTable) scanRecords(state kv.Reader, keys kv.Range) iter.Seq2[[]byte, kv.Item] {
	recordKeys := t.GetRange(nil)
	if recordKeys.Start = t.FormatKey(keys.Start); len(keys.End) > 0 {
		recordKeys.End = t.FormatKey(keys.End)
	}
	if !hasRecords(state, recordKeys) {
		return nil
	}
	return func(yield func([]byte, kv.Item) bool) {
		state.Scan(kv.System, recordKeys)(func(record kv.Item) bool { return yield(record.Key[len(t):], record) })
	}
}

func (t RecordTable) decodeRecord(record *kv.Item) (*kv.Item, error) {
	reader := wire.NewReader(record.Value)
	flags, kind := kv.ReadFlagsAndEnum(reader, recordWithIndex)
	item := &kv.Item{Key: record.Key[len(t):], ModIndex: record.ModIndex}
	if kind == recordWithIndex {
		item.ModIndex = reader.Uvarint()
	}
	item.SetAttributes(kv.ReadAttributes(reader, flags))
	if item.Value = reader.Rest(); reader.Err() != nil {
		return nil, fmt.Errorf("decode value record %q: %w", record.Key, reader.Err())
	}
	return item, nil
}

// BuildOp returns the put of a record of key with a copy of item, or its deletion if item is nil.
// The value gets modIndex, or for 0 the index of the transaction.
func (t RecordTable) BuildOp(key []byte, item *kv.Item, modIndex uint64) kv.Op {
	if item == nil {
		return kv.Op{Kind: kv.Delete, Space: kv.System, Key: t.FormatKey(key)}
	}
	attributes := item.GetAttributes()
	header := []byte{attributes.GetFlags().PackWith(recordPlain)}
	if modIndex != 0 {
		header = wire.AppendUvarints([]byte{attributes.GetFlags().PackWith(recordWithIndex)}, modIndex)
	}
	value := append(attributes.AppendDeadlines(header), item.Value...)
	return kv.Op{Space: kv.System, Key: t.FormatKey(key), Value: value}
}

// AppendOp appends the operation, if any, that changes the value in the record of key from stored to next.
func (t RecordTable) AppendOp(ops []kv.Op, key []byte, stored, next *kv.Item) []kv.Op {
	if next == stored {
		return ops
	}
	return append(kv.GrowOps(ops, 1), t.BuildOp(key, next, 0))
}
