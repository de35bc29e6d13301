package undo

import (
	"bytes"
	"fmt"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// referenceMarker starts a reference. An entry starts with the length of its key, and no user key is empty.
const referenceMarker = 0

// BuildReference returns the value that stands for the changes of the user keys from firstKey to lastKey, inclusive.
func BuildReference(firstKey, lastKey []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes([]byte{referenceMarker}, firstKey), lastKey)
}

// IsReference reports whether value, which was put to key in space, is a reference.
func IsReference(space kv.Space, key, value []byte) bool {
	return space == kv.System && len(value) > 0 && value[0] == referenceMarker &&
		bytes.HasPrefix(key, []byte(KeyPrefix))
}

// ResolveReference returns the record for a reference that was put at index. before and after are the states just
// before and at that index. If it exhausts budget, or a read fails, the result is incomplete.
func ResolveReference(reference []byte, index uint64, before, after kv.Reader, budget *kv.Budget) ([]byte, error) {
	reader := wire.NewReader(reference[1:])
	keys := kv.Range{Start: reader.Bytes(), End: kv.KeyRange(reader.Bytes()).End}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode the undo reference of index %d: %w", index, err)
	}
	type remainingKey struct {
		key   []byte
		isPut bool
	}
	// A record has a few hundred entries and at most about 16 KiB, so neither list usually grows.
	remaining, record := make([]remainingKey, 0, 256), make([]byte, 0, 8<<10)
	for item := range kv.ScanWithBudget(after, kv.User, keys, budget) {
		remaining = append(kv.GrowList(remaining, 1), remainingKey{item.Key, item.ModIndex == index})
	}
	for previous := range kv.ScanWithBudget(before, kv.User, keys, budget) {
		for ; len(remaining) > 0 && bytes.Compare(remaining[0].key, previous.Key) < 0; remaining = remaining[1:] {
			record = AppendEntry(record, remaining[0].key, nil)
		}
		isChanged := true // A key that does not remain was deleted.
		if len(remaining) > 0 && bytes.Equal(remaining[0].key, previous.Key) {
			isChanged, remaining = remaining[0].isPut, remaining[1:]
		}
		if isChanged {
			record = AppendEntry(record, previous.Key, &previous)
		}
	}
	for _, added := range remaining {
		record = AppendEntry(record, added.key, nil)
	}
	return record, nil
}
