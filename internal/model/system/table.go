package system

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Table is the records of type T whose keys start with one prefix.
type Table[T any] string

// Key returns the key of the record called name.
func (t Table[T]) Key(name string) []byte { return []byte(string(t) + name) }

// Range returns the keys of every record.
func (t Table[T]) Range() kv.Range { return kv.PrefixRange(t.Key("")) }

// Contains reports whether key is in Range.
func (t Table[T]) Contains(key []byte) bool { return bytes.HasPrefix(key, []byte(t)) }

// Get returns the record called name.
func (t Table[T]) Get(state kv.Reader, name string) (record T, found bool, err error) {
	item, found := state.GetItem(kv.System, t.Key(name))
	if !found {
		return record, false, nil
	}
	record, err = t.Decode(item)
	return record, err == nil, err
}

// List returns every record, ordered by name.
func (t Table[T]) List(state kv.Reader) ([]T, error) {
	var records []T
	for item := range state.Scan(kv.System, t.Range()) {
		record, err := t.Decode(item)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// Put returns the operation that stores record as name.
func (t Table[T]) Put(name string, record T) kv.Op {
	var stored any = record
	if site, isSite := stored.(Site); isSite {
		stored = site.buildRecord()
	}
	value, err := json.Marshal(stored)
	if err != nil {
		panic(fmt.Sprintf("encode system record %q: %v", t.Key(name), err)) // Records hold plain fields only.
	}
	return kv.Op{Kind: kv.Put, Space: kv.System, Key: t.Key(name), Value: value}
}

// putBounded is Put, but also deletes the first record if state has maxCount.
func (t Table[T]) putBounded(state kv.Reader, name string, record T, maxCount int) []kv.Op {
	ops, count := []kv.Op{t.Put(name, record)}, 0
	var firstKey []byte
	for item := range state.Scan(kv.System, t.Range()) {
		if count++; count == 1 {
			firstKey = bytes.Clone(item.Key)
		}
	}
	if count >= maxCount {
		ops = append(ops, kv.Op{Kind: kv.Delete, Space: kv.System, Key: firstKey})
	}
	return ops
}

// Delete returns the operation that removes the record called name.
func (t Table[T]) Delete(name string) kv.Op {
	return kv.Op{Kind: kv.Delete, Space: kv.System, Key: t.Key(name)}
}

// Decode returns the record that item holds.
func (t Table[T]) Decode(item kv.Item) (record T, err error) {
	if site, isSite := any(&record).(*Site); isSite {
		err = site.decodeRecord(item.Value)
	} else {
		err = json.Unmarshal(item.Value, &record)
	}
	if err != nil {
		return record, fmt.Errorf("decode system record %q: %w", item.Key, err)
	}
	return record, nil
}
