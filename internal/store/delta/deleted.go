package delta

import "github.com/hulvane/epilog/internal/model/kv"

// ListDeletedRanges returns the disjoint ranges that overlap keys and that the layer
// deletes, in order. The snapshot must cover a whole layer that no longer grows.
func (s *Snapshot) ListDeletedRanges(space kv.Space, keys kv.Range) (ranges []kv.Range) {
	for _, overlap := range s.layer.tombstones[space].findOverlaps(keys) {
		ranges = append(ranges, overlap.Range)
	}
	return ranges
}
