package versions

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// hiddenPrefix is followed by a user key. Its record holds Values.Hidden or Values.Removed.
	hiddenPrefix = "hidden/"
	// MaxRevealedSize bounds a value that expiry may have to reveal. That transaction is never
	// staged, so the value and its copy for each marked prefix must fit in one block.
	MaxRevealedSize = 256 << 10
)

// The kinds of a record under hiddenPrefix.
const (
	recordHidden byte = iota
	recordRemoved
	// recordRemovedWithIndex is followed by the index of the removal, which is otherwise the ModIndex of the record.
	recordRemovedWithIndex
)

// HiddenRecords is the system keys of all hidden values.
var HiddenRecords = kv.PrefixRange([]byte(hiddenPrefix))

// FormatHiddenKey returns the system key of the hidden value of a user key.
func FormatHiddenKey(key []byte) []byte { return slices.Concat([]byte(hiddenPrefix), key) }

// GetHiddenRange returns the system keys of the hidden values of the user keys under prefix.
func GetHiddenRange(prefix []byte) kv.Range { return kv.PrefixRange(FormatHiddenKey(prefix)) }

// IsTemporary reports whether item is a temporary value. Any other item is an entry of a rule set.
func IsTemporary(item *kv.Item) bool { return item.ExpiresAt != 0 && !item.IsPublished }

// IsSameValue reports whether a and b are both nil, or have the same bytes, deadline and owner.
func IsSameValue(a, b *kv.Item) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.GetDeadline() == b.GetDeadline() && IsTemporary(a) == IsTemporary(b) && bytes.Equal(a.Value, b.Value)
}

// Values is everything that is stored for one user key. Any field may be nil.
//
// Invariants: if Hidden is set, so is Visible, and one of them is the entry and the other the temporary
// value. Hidden always expires. Removed is set only while the key has no temporary value, so it can share
// the record of Hidden.
//
// A value that a transaction leaves alone keeps its pointer, which is how AppendRecordOp finds the changes.
type Values struct {
	Visible, Hidden *kv.Item
	// Removed is a temporary value that a version has pruned, and that the rollback of that version
	// puts back. Its ModIndex is the index of that version.
	Removed *kv.Item
	// hasRecord is set even if the value in the record has expired.
	hasRecord bool
}

// CombineValues returns the Values of a key with an entry and a temporary value, either of which may be nil.
// A permanent entry is visible whatever isEntryVisible says.
func CombineValues(entry, temporary *kv.Item, isEntryVisible bool) Values {
	if entry != nil && (isEntryVisible || temporary == nil || entry.ExpiresAt == 0) {
		return Values{Visible: entry, Hidden: temporary}
	}
	return Values{Visible: temporary, Hidden: entry}
}

// GetEntry returns the entry, or nil.
func (v *Values) GetEntry() *kv.Item { return v.selectValue(false) }

// GetTemporary returns the temporary value, or nil.
func (v *Values) GetTemporary() *kv.Item { return v.selectValue(true) }

func (v *Values) selectValue(isTemporary bool) *kv.Item {
	for _, item := range [...]*kv.Item{v.Visible, v.Hidden} {
		if item != nil && IsTemporary(item) == isTemporary {
			return item
		}
	}
	return nil
}

// RemoveExpired returns v without the values whose deadline has passed at now.
func (v *Values) RemoveExpired(now kv.Instant) Values {
	live := *v
	for _, item := range [...]**kv.Item{&live.Visible, &live.Hidden, &live.Removed} {
		if *item != nil && now.HasReached((*item).GetDeadline()) {
			*item = nil
		}
	}
	if live.Visible == nil {
		live.Visible, live.Hidden = live.Hidden, nil
	}
	return live
}

// PutValue returns v after an ordinary put of item, which replaces the value of its own kind and hides the other.
func (v *Values) PutValue(item *kv.Item) Values {
	if !IsTemporary(item) {
		return Values{Visible: item, Hidden: v.GetTemporary(), Removed: v.Removed}
	}
	if entry := v.GetEntry(); entry != nil && entry.ExpiresAt != 0 {
		return Values{Visible: item, Hidden: entry}
	}
	return Values{Visible: item}
}

// SetRecord adds the content of a record under hiddenPrefix to v.
func (v *Values) SetRecord(record *kv.Item) error {
	reader := wire.NewReader(record.Value)
	flags, kind := kv.ReadFlagsAndEnum(reader, recordRemovedWithIndex)
	item := &kv.Item{Key: record.Key[len(hiddenPrefix):], ModIndex: record.ModIndex}
	if kind == recordRemovedWithIndex {
		item.ModIndex = reader.Uvarint()
	}
	item.SetAttributes(kv.ReadAttributes(reader, flags))
	if item.Value = reader.Rest(); reader.Err() != nil {
		return fmt.Errorf("decode hidden value record %q: %w", record.Key, reader.Err())
	}
	if v.hasRecord = true; kind != recordHidden {
		v.Removed = item
	} else {
		v.Hidden = item
	}
	return nil
}

// LoadRecord is SetRecord for the record of key in state, if there is one.
func (v *Values) LoadRecord(state kv.Reader, key []byte) error {
	if record, found := state.GetItem(kv.System, FormatHiddenKey(key)); found {
		return v.SetRecord(&record)
	}
	return nil
}

// LoadValues returns the Values of key.
func LoadValues(state kv.Reader, key []byte) (values Values, err error) {
	if item, found := state.GetItem(kv.User, key); found {
		values.Visible = &item
	}
	return values, values.LoadRecord(state, key)
}

// HasHiddenRecords reports whether any key under prefix has a record. Most rule sets have none,
// and a caller that visits many keys can then skip a lookup for each.
func HasHiddenRecords(state kv.Reader, prefix []byte) bool {
	for range state.Scan(kv.System, GetHiddenRange(prefix)) {
		return true
	}
	return false
}

// ScanValues yields, in order, those of keys that exist or have a record. Visible is valid
// only until the next key. At a malformed record it sets *failure.
func ScanValues(state kv.Reader, keys kv.Range, failure *error) iter.Seq2[[]byte, Values] {
	recordKeys := kv.Range{Start: FormatHiddenKey(keys.Start), End: HiddenRecords.End}
	if len(keys.End) > 0 {
		recordKeys.End = FormatHiddenKey(keys.End)
	}
	return func(yield func([]byte, Values) bool) {
		nextRecord, stop := iter.Pull(state.Scan(kv.System, recordKeys))
		defer stop()
		record, hasRecord := nextRecord()
		compareRecord := func(key []byte) int { return bytes.Compare(record.Key[len(hiddenPrefix):], key) }
		yieldRecord := func(values Values) bool {
			key := record.Key[len(hiddenPrefix):]
			*failure = cmp.Or(*failure, values.SetRecord(&record))
			record, hasRecord = nextRecord()
			return yield(key, values)
		}
		var item kv.Item
		for item = range state.Scan(kv.User, keys) {
			for hasRecord && compareRecord(item.Key) < 0 {
				if !yieldRecord(Values{}) {
					return
				}
			}
			if hasRecord && compareRecord(item.Key) == 0 {
				if !yieldRecord(Values{Visible: &item}) {
					return
				}
			} else if !yield(item.Key, Values{Visible: &item}) {
				return
			}
		}
		for hasRecord {
			if !yieldRecord(Values{}) {
				return
			}
		}
	}
}

// ScanPastItems yields, in key order, the visible and then the hidden value of each of keys.
// At a malformed record it sets *failure.
func ScanPastItems(state kv.Reader, keys kv.Range, failure *error) iter.Seq[txn.PastItem] {
	return func(yield func(txn.PastItem) bool) {
		for _, values := range ScanValues(state, keys, failure) {
			for i, item := range [...]*kv.Item{values.Visible, values.Hidden} {
				if item != nil && !yield(txn.PastItem{Item: *item, IsHidden: i == 1}) {
					return
				}
			}
		}
	}
}

// BuildItem returns the value that put stores, without its indexes.
func BuildItem(put *kv.Op) kv.Item {
	item := kv.Item{Key: put.Key, Value: put.Value}
	item.SetAttributes(put.GetAttributes())
	return item
}

// BuildPutOp returns the put of a copy of item, or the deletion of key if item is nil.
func BuildPutOp(key []byte, item *kv.Item) kv.Op {
	if item == nil {
		return kv.Op{Kind: kv.Delete, Key: bytes.Clone(key)}
	}
	op := kv.Op{Key: bytes.Clone(key), Value: bytes.Clone(item.Value)}
	op.SetAttributes(item.GetAttributes())
	return op
}

// AppendRecordOp appends the operation, if any, that changes the record of key from that of stored to that of next.
func AppendRecordOp(ops []kv.Op, key []byte, stored, next *Values) ([]kv.Op, error) {
	if next.Hidden != nil && next.Visible.ExpiresAt != 0 && len(next.Hidden.Value) > MaxRevealedSize {
		return nil, errcode.New(errcode.TooLarge, "an expiring value would hide a value of %d bytes in key %.200q, "+
			"over the limit of %d; delete the key first", len(next.Hidden.Value), key, MaxRevealedSize)
	}
	item, storedItem, kind := next.Hidden, stored.Hidden, recordHidden
	if item == nil {
		item, storedItem, kind = next.Removed, stored.Removed, recordRemoved
	}
	op := kv.Op{Kind: kv.Delete, Space: kv.System}
	switch {
	case item == nil && !stored.hasRecord, item != nil && item == storedItem:
		return ops, nil
	case item != nil:
		attributes := item.GetAttributes()
		op.Kind = kv.Put
		op.Value = append(attributes.AppendDeadlines([]byte{attributes.GetFlags().PackWith(kind)}), item.Value...)
	}
	op.Key = FormatHiddenKey(key)
	return append(kv.GrowOps(ops, 1), op), nil
}

// BuildRemovedOp returns the put that makes a copy of item the Removed of its key, as if a version at index had.
func BuildRemovedOp(item *kv.Item, index uint64) kv.Op {
	attributes := item.GetAttributes()
	value := wire.AppendUvarints([]byte{attributes.GetFlags().PackWith(recordRemovedWithIndex)}, index)
	value = append(attributes.AppendDeadlines(value), item.Value...)
	return kv.Op{Space: kv.System, Key: FormatHiddenKey(item.Key), Value: value}
}
