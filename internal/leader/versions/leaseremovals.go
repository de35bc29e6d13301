package versions

import "github.com/hulvane/epilog/internal/model/kv"

// LeaseRemovals finds the kept applied versions that have deleted or overwritten leased values. It reads the undo
// records of each rule set once, so all calls must pass the same state. The zero value is ready for use.
type LeaseRemovals struct {
	// indexesByMark holds, by the key of a mark, the last version that removed each value.
	indexesByMark map[string]map[leasedKey]uint64
}

type leasedKey struct {
	key     string
	leaseID int64
}

// FindIndex returns the last applied version that removed a value of key with leaseID, or 0.
// At a malformed record it sets *failure.
func (l *LeaseRemovals) FindIndex(state kv.Reader, key []byte, leaseID int64, failure *error) (index uint64) {
	if l.indexesByMark == nil {
		l.indexesByMark = map[string]map[leasedKey]uint64{}
	}
	for _, mark := range listEnclosing(state, Marks, key) {
		indexes := l.indexesByMark[string(mark.Key)]
		if indexes == nil {
			indexes = mapLeaseRemovals(state, mark.Key[len(Marks):], failure)
			l.indexesByMark[string(mark.Key)] = indexes
		}
		index = max(index, indexes[leasedKey{string(key), leaseID}])
	}
	return index
}

func mapLeaseRemovals(state kv.Reader, prefix []byte, failure *error) map[leasedKey]uint64 {
	indexes := map[leasedKey]uint64{}
	applied, err := ListApplied(state, prefix)
	if err != nil {
		*failure = err
	}
	for _, version := range applied {
		for _, name := range version.listUndoNames() {
			for key, entry := range visibleUndo.scanEntries(state, name, kv.PrefixRange(prefix), failure) {
				if entry.Existed && entry.Previous.LeaseID != 0 {
					removed := leasedKey{string(key), entry.Previous.LeaseID}
					indexes[removed] = max(indexes[removed], entry.Index)
				}
			}
		}
	}
	return indexes
}
