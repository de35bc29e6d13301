package versions

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// maxRemovedPageSize bounds the keys in one result of ListRemovedKeys, in bytes.
const maxRemovedPageSize = 1 << 20

// ListRemovedKeys returns, in order, the temporary keys within keys that an applied version after index
// deleted or replaced. It omits a key that an edit has since lifted, or changed from an applied version.
// kept is the result of List, and scope must be extended. If next is not nil, the list continues at that key.
func ListRemovedKeys(
	state kv.Reader, kept []Version, scope *Scope, keys kv.Range, index uint64,
) (removed [][]byte, next []byte, failure error) {
	items := slices.Values([]kv.Item{})
	mergeRecords := func(keyPrefix []byte, isApplied bool) {
		entries := scanUndoEntries(state, keyPrefix, keys, &failure)
		items = kv.Merge(items, entries, func(entry undoEntry, _ kv.Item, isRemoved bool) (kv.Item, bool) {
			isRemoved = isRemoved || scope.IsTemporary(entry.Previous.ModIndex, entry.Previous.ExpiresAt)
			return kv.Item{Key: entry.Key}, isRemoved && isApplied
		})
	}
	for _, version := range slices.Backward(kept) {
		if version.Index <= index || !version.IsApplied() {
			continue
		}
		mergeRecords(version.formatUndoPrefix(), true)
		mergeRecords(formatEditPrefix(version.prefix, version.Index), false)
	}
	size := 0
	for item := range items {
		if size += len(item.Key); size > maxRemovedPageSize {
			next = bytes.Clone(item.Key)
			break
		}
		removed = append(removed, bytes.Clone(item.Key))
	}
	return removed, next, failure
}
