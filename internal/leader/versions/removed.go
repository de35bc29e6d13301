package versions

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// removedPrefix is followed by a user key. Its record holds Values.Removed.
//
// A key can have a hidden and a removed value at once: a rollback with Prune replaces one temporary value by another,
// which hides the entry. The two have separate records, so that expiry, whose transaction must fit in one block, can
// delete the first without writing the second again.
const removedPrefix = "removed/"

func formatRemovedKey(key []byte) []byte { return slices.Concat([]byte(removedPrefix), key) }

// GetRemovedRange returns the system keys of the removed values of the user keys under prefix.
func GetRemovedRange(prefix []byte) kv.Range { return kv.PrefixRange(formatRemovedKey(prefix)) }

// HasRemovedRecords is HasHiddenRecords for the removed values.
func HasRemovedRecords(state kv.Reader, prefix []byte) bool {
	return hasRecords(state, GetRemovedRange(prefix))
}

// LoadRemoved sets v.Removed, if key has such a value in state.
func (v *Values) LoadRemoved(state kv.Reader, key []byte) (err error) {
	if record, found := state.GetItem(kv.System, formatRemovedKey(key)); found {
		v.Removed, err = decodeRecord(&record, removedPrefix)
	}
	return err
}

// AppendRemovedOp appends the operation, if any, that changes the Removed of key from stored to next.
func AppendRemovedOp(ops []kv.Op, key []byte, stored, next *kv.Item) []kv.Op {
	if next == stored {
		return ops
	}
	return append(kv.GrowOps(ops, 1), buildRecordOp(formatRemovedKey(key), next))
}

// BuildRemovedOp returns the put that makes a copy of item the Removed of its key, as if a version at index had.
func BuildRemovedOp(item *kv.Item, index uint64) kv.Op {
	attributes := item.GetAttributes()
	value := wire.AppendUvarints([]byte{attributes.GetFlags().PackWith(recordWithIndex)}, index)
	value = append(attributes.AppendDeadlines(value), item.Value...)
	return kv.Op{Space: kv.System, Key: formatRemovedKey(item.Key), Value: value}
}

// BuildRemovedDeleteOp returns the operation after which key has no Removed.
func BuildRemovedDeleteOp(key []byte) kv.Op { return buildRecordOp(formatRemovedKey(key), nil) }
