package undo

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// KeyPrefix starts the key of each undo record of visible values.
const KeyPrefix = "undo/"

// The byte that follows the key of an entry.
const (
	entryAbsent byte = iota
	entryExisted
	// The last two are followed by the index of the change, which is otherwise the ModIndex of the record.
	entryExistedWithIndex
	entryAbsentWithIndex
)

// AppendEntry appends the entry of a key that had the item previous, which is nil if the key was absent.
func AppendEntry(buffer, key []byte, previous *kv.Item) []byte {
	buffer = wire.AppendBytes(buffer, key)
	if previous == nil {
		return append(buffer, entryAbsent)
	}
	return appendItem(append(buffer, previous.GetAttributes().GetFlags().PackWith(entryExisted)), previous)
}

// AppendIndexedEntry is AppendEntry for a change at index. Its meaning does not depend on the ModIndex of its record.
func AppendIndexedEntry(buffer, key []byte, previous *kv.Item, index uint64) []byte {
	buffer = wire.AppendBytes(buffer, key)
	if previous == nil {
		return wire.AppendUvarints(append(buffer, entryAbsentWithIndex), index)
	}
	kind := previous.GetAttributes().GetFlags().PackWith(entryExistedWithIndex)
	return appendItem(wire.AppendUvarints(append(buffer, kind), index), previous)
}

// appendItem follows a byte that has the kv.AttributeFlags of item.
func appendItem(buffer []byte, item *kv.Item) []byte {
	buffer = wire.AppendUvarints(buffer, item.ModIndex, item.CreateIndex, item.Version)
	return wire.AppendBytes(item.GetAttributes().AppendDeadlines(buffer), item.Value)
}

// ReadEntry reads the next entry of a record whose ModIndex is recordIndex. It sets previous only if the key
// existed, and returns the index of the change. The results alias the reader's input.
func ReadEntry(reader *wire.Reader, recordIndex uint64, previous *kv.Item) (key []byte, existed bool, index uint64) {
	key, index = reader.Bytes(), recordIndex
	flags, kind := kv.ReadFlagsAndEnum(reader, entryAbsentWithIndex)
	if kind >= entryExistedWithIndex {
		index = reader.Uvarint()
	}
	if existed = kind == entryExisted || kind == entryExistedWithIndex; existed {
		*previous = kv.Item{
			Key: key, ModIndex: reader.Uvarint(), CreateIndex: reader.Uvarint(), Version: reader.Uvarint(),
		}
		previous.SetAttributes(kv.ReadAttributes(reader, flags))
		previous.Value = reader.Bytes()
	}
	return key, existed, index
}
