package versions

import (
	"bytes"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// maxRemovedPageSize bounds the keys in one result of ListRemovedKeys, in bytes.
const maxRemovedPageSize = 1 << 20

// ScanRemovedBlocks yields, in key order, the last temporary block of each of keys that an applied version after
// index deleted or replaced. It omits a key that an edit has since deleted, or changed from an applied version.
// kept is the result of List. At a malformed record it sets *failure.
func ScanRemovedBlocks(
	state kv.Reader, kept []Version, wasTemporary func(*kv.Item) bool, keys kv.Range, index uint64, failure *error,
) iter.Seq[kv.Item] {
	blocks := slices.Values([]kv.Item{})
	mergeRecords := func(keyPrefix []byte, isApplied bool) {
		entries := scanUndoEntries(state, keyPrefix, keys, failure)
		var previous kv.Item
		blocks = kv.Merge(blocks, entries, func(entry undoEntry, block kv.Item, isRemoved bool) (kv.Item, bool) {
			if previous = entry.Previous; isApplied && previous.ExpiresAt != 0 && wasTemporary(&previous) {
				return previous, true
			}
			return block, isRemoved && isApplied
		})
	}
	for _, version := range slices.Backward(kept) {
		if version.Index <= index || !version.IsApplied() {
			continue
		}
		mergeRecords(version.formatUndoPrefix(), true)
		mergeRecords(formatEditPrefix(version.prefix, version.Index), false)
	}
	return blocks
}

// ListRemovedKeys returns a page of the keys of ScanRemovedBlocks. scope must be extended.
// If next is not nil, the list continues at that key.
func ListRemovedKeys(
	state kv.Reader, kept []Version, scope *Scope, keys kv.Range, index uint64,
) (removed [][]byte, next []byte, failure error) {
	wasTemporary := func(item *kv.Item) bool { return scope.IsTemporary(item.ModIndex, item.ExpiresAt) }
	items := ScanRemovedBlocks(state, kept, wasTemporary, keys, index, &failure)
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
