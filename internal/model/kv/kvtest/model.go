// Package kvtest is the reference semantics of operations, for tests.
package kvtest

import (
	"iter"
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Model is an immutable, naive kv.Reader. The zero Model is empty.
type Model struct {
	spaces [kv.System + 1]map[string]kv.Item
}

// ApplyOps returns the state after a transaction with the given index.
func (m Model) ApplyOps(index uint64, ops []kv.Op) Model {
	for space, items := range m.spaces {
		m.spaces[space] = maps.Collect(maps.All(items))
	}
	for _, op := range ops {
		items := m.spaces[op.Space]
		switch op.Kind {
		case kv.Put:
			item, found := items[string(op.Key)]
			if !found {
				item = kv.Item{Key: op.Key, CreateIndex: index}
			}
			item.Value, item.ModIndex, item.Version = op.Value, index, item.Version+1
			item.SetAttributes(op.GetAttributes())
			items[string(op.Key)] = item
		case kv.Restate:
			if item, found := items[string(op.Key)]; found {
				item.SetAttributes(op.GetAttributes())
				items[string(op.Key)] = item
			}
		case kv.Delete:
			delete(items, string(op.Key))
		case kv.DeleteRange:
			maps.DeleteFunc(items, func(_ string, item kv.Item) bool { return op.Range().Contains(item.Key) })
		}
	}
	return m
}

// GetItem implements kv.Reader.
func (m Model) GetItem(space kv.Space, key []byte) (kv.Item, bool) {
	item, found := m.spaces[space][string(key)]
	return item, found
}

// Scan implements kv.Reader.
func (m Model) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	var items []kv.Item
	for _, item := range m.spaces[space] {
		if keys.Contains(item.Key) {
			items = append(items, item)
		}
	}
	slices.SortFunc(items, func(a, b kv.Item) int { return slices.Compare(a.Key, b.Key) })
	return slices.Values(items)
}

// WithItems returns m with items stored as they are, as a restore stores those of a backup.
func (m Model) WithItems(space kv.Space, items ...kv.Item) Model {
	m.spaces[space] = maps.Collect(maps.All(m.spaces[space]))
	for _, item := range items {
		m.spaces[space][string(item.Key)] = item
	}
	return m
}
