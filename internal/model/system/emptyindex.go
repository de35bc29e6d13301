package system

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// EmptyIndexes has one record, called "": the newest index that the leader took without a change, because a
// checkpoint had the one before. The state at that index equals its predecessor's.
//
// A checkpoint does not hold the changes of its last transaction, so no watch can start at its index. etcd's clients
// do start one at the current index, which therefore must not be the index of a checkpoint unless it is empty.
const EmptyIndexes Table[uint64] = "empty-index"

// IsEmptyIndex reports whether state records that a watch has no event at index. The first index of a history
// qualifies, because no client can have read the index before it.
func IsEmptyIndex(state kv.Reader, index uint64) (bool, error) {
	emptyIndex, _, err := EmptyIndexes.Get(state, "")
	if err != nil || index == emptyIndex {
		return err == nil, err
	}
	restores, err := ListIndexGaps(state)
	return slices.ContainsFunc(restores, func(r Restore) bool { return r.FirstIndex == index }), err
}
