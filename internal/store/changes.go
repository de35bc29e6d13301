package store

import (
	"bytes"
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// Change is the record of a user key in a view's base, and in the view. Version is 0 where the key is absent.
type Change struct{ Before, After chunk.Record }

// VisitChanges calls visit, in key order, for each user key whose record in the view differs from that in its
// base. The calls depend only on those two states, not on how the layers hold the changes. It returns the number
// of user keys in the view. Call it inside Guard.
func (v *View) VisitChanges(visit func(*Change) error) (keyCount int64, err error) {
	keyCount = v.base.UserKeyCount
	for i := range v.base.Spaces[kv.User] {
		addedCount, err := v.visitShardChanges(&v.base.Spaces[kv.User][i], visit)
		if err != nil {
			return 0, err
		}
		keyCount += addedCount
	}
	return keyCount, nil
}

// visitShardChanges returns by how much the shard's key count has grown.
func (v *View) visitShardChanges(source *checkpoint.Shard, visit func(*Change) error) (addedCount int64, err error) {
	const concurrentReadCount = 64
	var change Change
	for keys := range slices.Chunk(v.listChangedKeys(source), concurrentReadCount) {
		for _, key := range keys {
			source.PrefetchRecord(chunk.HashKey(key))
		}
		for _, key := range keys {
			wasPresent, err := source.Find(key, chunk.HashKey(key), &change.Before, chunk.BypassCache)
			if v.health.reportDamage(err); !wasPresent {
				change.Before = chunk.Record{}
			}
			change.After, _ = v.GetRecord(kv.User, key)
			if err := v.Err(); err != nil {
				return 0, err
			}
			before, after := &change.Before, &change.After
			if before.ModIndex == after.ModIndex && before.Attributes == after.Attributes &&
				before.Version == after.Version {
				continue
			}
			before.Key, after.Key = key, key
			addedCount += int64(min(after.Version, 1)) - int64(min(before.Version, 1))
			if err := visit(&change); err != nil {
				return 0, err
			}
		}
	}
	return addedCount, v.Err()
}

// listChangedKeys returns, in order, at least the keys of source that the layers change.
func (v *View) listChangedKeys(source *checkpoint.Shard) [][]byte {
	state := checkpointState{View: v}
	keys, _ := state.AppendChangedKeys(nil, kv.User, source.Keys, math.MaxInt)
	deletedRanges := state.ListDeletedRanges(kv.User, source.Keys)
	if len(deletedRanges) == 0 {
		return keys
	}
	// The ranges may overlap, so each scan starts after the last key that an earlier one has found.
	slices.SortFunc(deletedRanges, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
	baseView, remaining := &View{base: v.base, health: v.health}, source.Keys
	for _, deleted := range deletedRanges {
		for record := range baseView.ScanRecords(kv.User, deleted.Intersect(remaining)) {
			keys, remaining.Start = append(keys, record.Key), kv.KeyRange(record.Key).End
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}
