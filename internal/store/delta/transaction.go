package delta

import (
	"slices"
	"sort"

	"github.com/hulvane/epilog/internal/model/kv"
)

// OpList is some of the operations of a Snapshot, in their order.
type OpList struct {
	snapshot *Snapshot
	ids      []uint32
}

// HasIndex reports whether s has an operation at index.
func (s *Snapshot) HasIndex(index uint64) bool {
	return s.Rewind(index-1).limit < s.Rewind(index).limit
}

// SelectOps needs HasIndex(index). It finds, through the key order, the operations at index on the user
// keys in keys. It reports false if reading all operations of index is about as cheap, or if one of
// those selected has a value over maxValueSize.
func (s *Snapshot) SelectOps(index uint64, keys kv.Range, maxValueSize int) (list OpList, isSelective bool) {
	const minKeyLimit, keyLimitDivisor = 16, 8
	firstID, lastID := s.Rewind(index-1).limit+1, s.Rewind(index).limit
	list.snapshot = s
	keyLimit := minKeyLimit + int(lastID-firstID)/keyLimitDivisor
	for cursor := s.NewCursor(kv.User, keys, false); cursor.IsValid(); cursor.Advance() {
		if keyLimit--; keyLimit < 0 {
			return OpList{}, false
		}
		id := s.layer.findNewestVersion(cursor.batch[cursor.offset], lastID)
		for ; id >= firstID; id = s.layer.versions.get(id).previous {
			if v := s.layer.versions.get(id); int(v.size) > maxValueSize {
				return OpList{}, false
			} else if v.kind != kv.Restate { // It shares the index of the transaction before it.
				list.ids = append(list.ids, id)
			}
		}
	}
	if published := s.layer.tombstones[kv.User].published.Load(); published != nil {
		deletions := published.deletions
		i := sort.Search(len(deletions), func(i int) bool { return deletions[i].tombstone.versionID >= firstID })
		for ; i < len(deletions) && deletions[i].tombstone.versionID <= lastID; i++ {
			if keys.Overlaps(deletions[i].Range) {
				list.ids = append(list.ids, deletions[i].tombstone.versionID)
			}
		}
	}
	slices.Sort(list.ids)
	return list, true
}

// Len returns the number of operations.
func (l OpList) Len() int { return len(l.ids) }

// CopyOp returns operation i, which holds none of the layer's mapped bytes.
func (l OpList) CopyOp(i int) (kv.Op, error) {
	s := l.snapshot
	v := s.layer.versions.get(l.ids[i])
	if v.kind == kv.DeleteRange {
		return kv.Op{Kind: v.kind, Key: s.deletedRanges[v.keyID].Start, End: s.deletedRanges[v.keyID].End}, nil
	}
	op := kv.Op{Kind: v.kind, Key: slices.Clone(s.layer.keys.getKey(v.keyID))}
	op.SetAttributes(v.getAttributes())
	if v.kind == kv.Delete {
		return op, nil
	}
	value, err := s.readValue(v)
	op.Value = slices.Clone(value.Data)
	return op, err
}
