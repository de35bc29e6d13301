package versions

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// KeyChange is what a transaction does to one key. Before and After hold only the values whose
// item or record it writes, so a value that it hides or reveals is in both.
type KeyChange struct {
	Key           []byte
	Before, After Values
	// IsVisible is set if the transaction puts or deletes the user key.
	IsVisible bool
}

// ChangesEntry reports whether c puts or removes the entry, and does not merely hide or reveal it.
func (c *KeyChange) ChangesEntry(now kv.Instant) bool {
	before, after := c.Before.RemoveExpired(now), c.After.RemoveExpired(now)
	entry := after.GetEntry()
	return !IsSameValue(before.GetEntry(), entry) || entry != nil && entry.ExpiresAt == 0
}

// mayBeRenewal reports whether c leaves an expiring entry, whose value is that of any entry before it.
func (c *KeyChange) mayBeRenewal() bool {
	before, after := c.Before.GetEntry(), c.After.GetEntry()
	if after == nil || after.ExpiresAt == 0 {
		return false
	}
	return before == nil || before.ExpiresAt != 0 && bytes.Equal(before.Value, after.Value)
}

// DiffValues yields, in order, each key under prefix whose Values writes changes. The result is valid only
// until the next. At a malformed record it sets *failure.
func DiffValues(state kv.Reader, writes *writeset.Set, prefix []byte, failure *error) iter.Seq[*KeyChange] {
	return func(yield func(*KeyChange) bool) {
		records := listRecordChanges(state, writes, prefix, failure)
		var change KeyChange
		var previous, next kv.Item
		for visible := range writes.Diff(state, kv.User, kv.PrefixRange(prefix)) {
			for ; len(records) > 0 && bytes.Compare(records[0].Key, visible.Key) < 0; records = records[1:] {
				if !yield(records[0]) {
					return
				}
			}
			if change = (KeyChange{Key: visible.Key}); len(records) > 0 && bytes.Equal(records[0].Key, visible.Key) {
				change, records = *records[0], records[1:]
			}
			if change.IsVisible = true; visible.Existed {
				previous, change.Before.Visible = visible.Previous, &previous
			}
			if !visible.Deleted {
				next, change.After.Visible = BuildItem(visible.Put), &next
			}
			if !yield(&change) {
				return
			}
		}
		slices.Values(records)(yield)
	}
}

func listRecordChanges(state kv.Reader, writes *writeset.Set, prefix []byte, failure *error) (changes []*KeyChange) {
	if !writes.Overlaps(kv.System, HiddenRecords) {
		return nil
	}
	for record := range writes.Diff(state, kv.System, HiddenValues.GetRange(prefix)) {
		change := &KeyChange{Key: record.Key[len(HiddenValues):]}
		var beforeErr, afterErr error
		if record.Existed {
			change.Before.Hidden, beforeErr = HiddenValues.decodeRecord(&record.Previous)
		}
		if !record.Deleted {
			change.After.Hidden, afterErr = HiddenValues.decodeRecord(new(BuildItem(record.Put)))
		}
		*failure = cmp.Or(*failure, beforeErr, afterErr)
		changes = append(changes, change)
	}
	return changes
}
