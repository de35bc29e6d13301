package system

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/hulvane/epilog/internal/model/kv"
)

// An overlay's entry is an item of kv.System, so it is staged, checkpointed and backed up like any other.
// Its key is overlayEntryPrefix, the OverlayID and the unchanged user key. So the entries of one overlay are
// one range, in the order of the user keys. Its value is empty for a tombstone, and for a put is
// putTag and the user's value. Its kv.Attributes are those that the user key has at a site that sees it.

const (
	overlayEntryPrefix = "overlay-entry/"
	overlayIDSize      = 16
	// OverlayEntryPrefixSize is the number of bytes that precede the user key in the key of an entry.
	OverlayEntryPrefixSize = len(overlayEntryPrefix) + overlayIDSize

	// putTag tells a put of an empty value from a tombstone by its length alone, without a read of mapped memory.
	putTag byte = 1
)

// GetAllOverlayEntryKeys returns the keys of the entries of all overlays.
func GetAllOverlayEntryKeys() kv.Range { return kv.PrefixRange([]byte(overlayEntryPrefix)) }

// IsOverlayEntryKey reports whether a key of kv.System is that of an entry.
func IsOverlayEntryKey(key []byte) bool {
	return len(key) >= OverlayEntryPrefixSize && bytes.HasPrefix(key, []byte(overlayEntryPrefix))
}

// ParseOverlayEntryKey reverses OverlayID.BuildEntryKey. userKey aliases key.
func ParseOverlayEntryKey(key []byte) (id OverlayID, userKey []byte, isEntry bool) {
	if !IsOverlayEntryKey(key) {
		return 0, nil, false
	}
	number, err := strconv.ParseUint(string(key[len(overlayEntryPrefix):OverlayEntryPrefixSize]), 16, 64)
	return OverlayID(number), key[OverlayEntryPrefixSize:], err == nil
}

// BuildEntryKey returns the key in kv.System of the entry for userKey.
func (id OverlayID) BuildEntryKey(userKey []byte) []byte {
	const digits = "0123456789abcdef"
	key := append(make([]byte, 0, OverlayEntryPrefixSize+len(userKey)), overlayEntryPrefix...)
	for shift := 4 * (overlayIDSize - 1); shift >= 0; shift -= 4 {
		key = append(key, digits[id>>shift&0xf])
	}
	return append(key, userKey...)
}

// BuildEntryRange returns the keys in kv.System of the entries for userKeys.
func (id OverlayID) BuildEntryRange(userKeys kv.Range) kv.Range {
	keys := kv.Range{Start: id.BuildEntryKey(userKeys.Start), End: id.BuildEntryKey(userKeys.End)}
	if len(userKeys.End) == 0 {
		keys.End = kv.PrefixRange(keys.End).End
	}
	return keys
}

// BuildEntryOp returns the operation that stores change, which is a kv.Put or a kv.Delete of a user key.
// The entry of a kv.Delete is a tombstone: it hides the key of the base.
func (id OverlayID) BuildEntryOp(change *kv.Op) kv.Op {
	op := kv.Op{Kind: kv.Put, Space: kv.System, Key: id.BuildEntryKey(change.Key)}
	if change.Kind == kv.Put {
		op.Value = slices.Concat([]byte{putTag}, change.Value)
		op.SetAttributes(change.GetAttributes())
	}
	return op
}

// BuildEntryDeletion returns the operation that removes the entry for userKey, so that the base shows again.
func (id OverlayID) BuildEntryDeletion(userKey []byte) kv.Op {
	return kv.Op{Kind: kv.Delete, Space: kv.System, Key: id.BuildEntryKey(userKey)}
}

// BuildEntriesDeletion returns the one operation that removes all entries of the overlay.
func (id OverlayID) BuildEntriesDeletion() kv.Op {
	return kv.DeletePrefix(kv.System, id.BuildEntryKey(nil))
}

// ParseOverlayEntryValue returns the user's value, which aliases stored, unless the entry is a tombstone.
func ParseOverlayEntryValue(stored []byte) (value []byte, isPut bool) {
	if len(stored) == 0 {
		return nil, false
	}
	return stored[1:], true
}

// DecodeOverlayEntry reverses OverlayID.BuildEntryOp. The result aliases entry.
func DecodeOverlayEntry(entry *kv.Item) kv.Op {
	change := kv.Op{Kind: kv.Delete, Key: entry.Key[OverlayEntryPrefixSize:]}
	if value, isPut := ParseOverlayEntryValue(entry.Value); isPut {
		change.Kind, change.Value = kv.Put, value
		change.SetAttributes(entry.GetAttributes())
	}
	return change
}
