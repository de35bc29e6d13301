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
	// hiddenPrefix is followed by a user key. Its record holds Values.Hidden.
	hiddenPrefix = "hidden/"
	// MaxRevealedSize bounds a value that expiry may have to reveal. That transaction is never
	// staged, so the value and its copy for each marked prefix must fit in one block.
	MaxRevealedSize = 256 << 10
)

// The kinds of a record under hiddenPrefix or removedPrefix.
const (
	recordPlain byte = iota
	// recordWithIndex is followed by the ModIndex of the value, which is otherwise that of the record.
	recordWithIndex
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
// value. Hidden always expires.
//
// A value that a transaction leaves alone keeps its pointer, which is how AppendRecordOp finds the changes.
type Values struct {
	Visible, Hidden *kv.Item
	// Removed is the last temporary value that a version has pruned or replaced. The rollback of that
	// version puts it back if the key has no temporary value then. Its ModIndex is the index of that version.
	Removed *kv.Item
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

// decodeRecord returns the value in a record whose key starts with tablePrefix.
func decodeRecord(record *kv.Item, tablePrefix string) (*kv.Item, error) {
	reader := wire.NewReader(record.Value)
	flags, kind := kv.ReadFlagsAndEnum(reader, recordWithIndex)
	item := &kv.Item{Key: record.Key[len(tablePrefix):], ModIndex: record.ModIndex}
	if kind == recordWithIndex {
		item.ModIndex = reader.Uvarint()
	}
	item.SetAttributes(kv.ReadAttributes(reader, flags))
	if item.Value = reader.Rest(); reader.Err() != nil {
		return nil, fmt.Errorf("decode value record %q: %w", record.Key, reader.Err())
	}
	return item, nil
}

// SetRecord sets v.Hidden to the content of a record under hiddenPrefix.
func (v *Values) SetRecord(record *kv.Item) (err error) {
	v.Hidden, err = decodeRecord(record, hiddenPrefix)
	return err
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
	err = cmp.Or(values.LoadRecord(state, key), values.LoadRemoved(state, key))
	return values, err
}

// HasHiddenRecords reports whether any key under prefix has a hidden value. Most rule sets have none,
// and a caller that visits many keys can then skip a lookup for each.
func HasHiddenRecords(state kv.Reader, prefix []byte) bool {
	return hasRecords(state, GetHiddenRange(prefix))
}

func hasRecords(state kv.Reader, recordKeys kv.Range) bool {
	for range state.Scan(kv.System, recordKeys) {
		return true
	}
	return false
}

// recordCursor reads the records of hiddenPrefix or removedPrefix in the order of their user keys.
type recordCursor struct {
	tablePrefix string
	readNext    func() (kv.Item, bool)
	// record is the next one, unless hasRecord is false.
	record    kv.Item
	hasRecord bool
}

func openRecordCursor(state kv.Reader, tablePrefix string, keys kv.Range) (_ *recordCursor, stop func()) {
	recordKeys := kv.PrefixRange([]byte(tablePrefix))
	if recordKeys.Start = slices.Concat([]byte(tablePrefix), keys.Start); len(keys.End) > 0 {
		recordKeys.End = slices.Concat([]byte(tablePrefix), keys.End)
	}
	c := &recordCursor{tablePrefix: tablePrefix}
	c.readNext, stop = iter.Pull(state.Scan(kv.System, recordKeys))
	c.record, c.hasRecord = c.readNext()
	return c, stop
}

func (c *recordCursor) getKey() []byte { return c.record.Key[len(c.tablePrefix):] }

// takeValue returns the value of key and advances, or returns nil if the next record belongs to another key.
func (c *recordCursor) takeValue(key []byte, failure *error) *kv.Item {
	if !c.hasRecord || !bytes.Equal(c.getKey(), key) {
		return nil
	}
	item, err := decodeRecord(&c.record, c.tablePrefix)
	*failure = cmp.Or(*failure, err)
	c.record, c.hasRecord = c.readNext()
	return item
}

// ScanValues yields, in order, those of keys that exist or have a record. Visible is valid
// only until the next key. At a malformed record it sets *failure.
func ScanValues(state kv.Reader, keys kv.Range, failure *error) iter.Seq2[[]byte, Values] {
	return func(yield func([]byte, Values) bool) {
		hidden, stopHidden := openRecordCursor(state, hiddenPrefix, keys)
		defer stopHidden()
		removed, stopRemoved := openRecordCursor(state, removedPrefix, keys)
		defer stopRemoved()
		yieldKey := func(key []byte, visible *kv.Item) bool {
			return yield(key, Values{
				Visible: visible, Hidden: hidden.takeValue(key, failure), Removed: removed.takeValue(key, failure),
			})
		}
		// yieldAbsentKeys yields the keys that have only records, up to the key of next if that is not nil.
		yieldAbsentKeys := func(next *kv.Item) bool {
			for hidden.hasRecord || removed.hasRecord {
				first := hidden
				if !hidden.hasRecord || removed.hasRecord && bytes.Compare(removed.getKey(), hidden.getKey()) < 0 {
					first = removed
				}
				if next != nil && bytes.Compare(first.getKey(), next.Key) >= 0 {
					break
				}
				if !yieldKey(first.getKey(), nil) {
					return false
				}
			}
			return true
		}
		var item kv.Item
		for item = range state.Scan(kv.User, keys) {
			if !yieldAbsentKeys(&item) || !yieldKey(item.Key, &item) {
				return
			}
		}
		yieldAbsentKeys(nil)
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

// AppendRecordOp appends the operations, if any, that change the records of key from those of stored to those of next.
func AppendRecordOp(ops []kv.Op, key []byte, stored, next *Values) ([]kv.Op, error) {
	if next.Hidden != nil && next.Visible.ExpiresAt != 0 && len(next.Hidden.Value) > MaxRevealedSize {
		return nil, errcode.New(errcode.TooLarge, "an expiring value would hide a value of %d bytes in key %.200q, "+
			"over the limit of %d; delete the key first", len(next.Hidden.Value), key, MaxRevealedSize)
	}
	if next.Hidden != stored.Hidden {
		ops = append(kv.GrowOps(ops, 1), buildRecordOp(FormatHiddenKey(key), next.Hidden))
	}
	return AppendRemovedOp(ops, key, stored.Removed, next.Removed), nil
}

// buildRecordOp returns the put of a record with a copy of item, or its deletion if item is nil.
func buildRecordOp(recordKey []byte, item *kv.Item) kv.Op {
	if item == nil {
		return kv.Op{Kind: kv.Delete, Space: kv.System, Key: recordKey}
	}
	attributes := item.GetAttributes()
	value := append(attributes.AppendDeadlines([]byte{attributes.GetFlags().PackWith(recordPlain)}), item.Value...)
	return kv.Op{Space: kv.System, Key: recordKey, Value: value}
}
