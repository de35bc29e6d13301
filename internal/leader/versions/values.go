package versions

import (
	"bytes"
	"cmp"
	"iter"
	"math"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// MaxRevealedSize bounds a value that expiry may have to reveal. That transaction is never
// staged, so the value and its copy for each marked prefix must fit in one block.
const MaxRevealedSize = 256 << 10

// IsTemporary reports whether item is a temporary value. Any other item is an entry of a rule set.
func IsTemporary(item *kv.Item) bool { return item.ExpiresAt != 0 && !item.IsPublished }

// IsSameValue reports whether a and b are both nil, or have the same bytes, deadline, lease and owner.
func IsSameValue(a, b *kv.Item) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.GetDeadline() == b.GetDeadline() && a.LeaseID == b.LeaseID && IsTemporary(a) == IsTemporary(b) &&
		bytes.Equal(a.Value, b.Value)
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

// SelectLive returns item, or nil if item is nil or its deadline has passed at now.
func SelectLive(item *kv.Item, now kv.Instant) *kv.Item {
	if item != nil && now.HasReached(item.GetDeadline()) {
		return nil
	}
	return item
}

// RemoveExpired returns v without the values whose deadline has passed at now.
func (v *Values) RemoveExpired(now kv.Instant) Values {
	live := Values{SelectLive(v.Visible, now), SelectLive(v.Hidden, now), SelectLive(v.Removed, now)}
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

// CheckHiddenSize refuses v, the next Values of key, if expiry would have to reveal over MaxRevealedSize.
func (v *Values) CheckHiddenSize(key []byte) error {
	if v.Hidden != nil && v.Visible.ExpiresAt != 0 && len(v.Hidden.Value) > MaxRevealedSize {
		return errcode.New(errcode.TooLarge, "an expiring value would hide a value of %d bytes in key %.200q, "+
			"over the limit of %d; delete the key first", len(v.Hidden.Value), key, MaxRevealedSize)
	}
	return nil
}

// LoadValues returns the Values of key.
func LoadValues(state kv.Reader, key []byte) (Values, error) {
	hidden, hiddenErr := HiddenValues.LoadValue(state, key)
	removed, removedErr := RemovedValues.LoadValue(state, key)
	values := Values{Hidden: hidden, Removed: removed}
	if item, found := state.GetItem(kv.User, key); found {
		values.Visible = &item
	}
	return values, cmp.Or(hiddenErr, removedErr)
}

// ScanValues yields, in order, those of keys that exist or have a record. Visible is valid
// only until the next key. At a malformed record it sets *failure.
func ScanValues(state kv.Reader, keys kv.Range, failure *error) iter.Seq2[[]byte, Values] {
	const absentIndex = math.MaxUint64 // It marks the item that stands in for a key that has only records.
	return func(yield func([]byte, Values) bool) {
		items := state.Scan(kv.User, keys)
		// mergeTable adds the keys of table to items. Its result returns the value of the key that items has reached.
		mergeTable := func(table RecordTable) func(key []byte) *kv.Item {
			var last *kv.Item
			if records := table.scanRecords(state, keys); records != nil {
				items = kv.Merge(items, records, func(record, item kv.Item, found bool) (kv.Item, bool) {
					var err error
					last, err = table.decodeRecord(&record)
					if *failure = cmp.Or(*failure, err); !found {
						item = kv.Item{Key: record.Key[len(table):], ModIndex: absentIndex}
					}
					return item, true
				})
			}
			return func(key []byte) *kv.Item {
				if last == nil || !bytes.Equal(last.Key, key) {
					return nil
				}
				return last
			}
		}
		getHidden, getRemoved := mergeTable(HiddenValues), mergeTable(RemovedValues)
		var item kv.Item
		for item = range items {
			values := Values{Hidden: getHidden(item.Key), Removed: getRemoved(item.Key)}
			if item.ModIndex != absentIndex {
				values.Visible = &item
			}
			if !yield(item.Key, values) {
				return
			}
		}
	}
}

// ScanPastItems yields, in key order, the visible and then the hidden value of each of keys. The lease of a value is
// in the annotation that follows it. At a malformed record it sets *failure.
func ScanPastItems(state kv.Reader, keys kv.Range, failure *error) iter.Seq[txn.PastItem] {
	return func(yield func(txn.PastItem) bool) {
		for _, values := range ScanValues(state, keys, failure) {
			for i, item := range [...]*kv.Item{values.Visible, values.Hidden} {
				if item == nil {
					continue
				}
				past := txn.PastItem{Item: *item, IsHidden: i == 1}
				if past.LeaseID = 0; !yield(past) || item.LeaseID != 0 && !yield(txn.NewLeaseAnnotation(item)) {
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
	if err := next.CheckHiddenSize(key); err != nil {
		return nil, err
	}
	ops = HiddenValues.AppendOp(ops, key, stored.Hidden, next.Hidden)
	return RemovedValues.AppendOp(ops, key, stored.Removed, next.Removed), nil
}
