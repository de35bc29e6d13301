package system

import (
	"errors"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// FirstIndexes has at most one record, called "": the index at which the cluster's first block continued from
// block.Origin. A cluster without it started at the index of Origin.
//
// After the loss of every disk, `member found` forms a cluster with the same certificates and addresses as the lost
// one. A client that resumes a watch presents only an index, and in the etcd protocol it can present nothing else. If
// the new cluster had that index too, the client would keep the old keys and miss the new ones. So the wall clock
// chooses the first index, as it does for a restore, and the indexes before it count as lost.
//
// The history stays that of Origin. A higher one would replace the data of every surviving site with an empty state.
const FirstIndexes Table[uint64] = "first-index"

// FindFirstIndex returns the index at which the cluster of state was founded.
func FindFirstIndex(state kv.Reader) (uint64, error) {
	index, _, err := FirstIndexes.Get(state, "")
	return max(index, block.Origin.Index), err
}

// ListIndexGaps returns the ranges of indexes that clients may hold, but that name no state of this cluster: those
// that restores and vouches have lost, and those of an earlier cluster.
func ListIndexGaps(state kv.Reader) ([]Restore, error) {
	gaps, restoreErr := Restores.List(state)
	firstIndex, err := FindFirstIndex(state)
	if firstIndex > block.Origin.Index {
		gaps = append(gaps, Restore{BackupIndex: block.Origin.Index, FirstIndex: firstIndex, isFounding: true})
	}
	return gaps, errors.Join(restoreErr, err)
}
