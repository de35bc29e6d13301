package store

import (
	"github.com/hulvane/epilog/internal/model/kv"
)

// minDeletedRunLength deleted keys in a row take about as long to visit as a seek past them.
const minDeletedRunLength = 32

// deletedRun tracks the deleted keys that a scan has met since its last item.
type deletedRun struct {
	length   int
	firstKey []byte
}

// passDeletedKey counts key, and in a long run seeks past the keys that are known to be deleted.
func (s *scanner) passDeletedKey(key []byte) error {
	if s.deleted.length == 0 {
		s.deleted.firstKey = key
	}
	s.deleted.length++
	if s.deleted.length%minDeletedRunLength != 0 {
		return nil
	}
	for i := range s.cursors {
		empty, found := s.view.layers[i].FindEmptyRun(s.space, key)
		if !found {
			continue
		}
		if i == 0 { // No shard in the run has to be opened.
			s.remaining = s.remaining.Intersect(s.getKeysAfter(empty))
		}
		return s.skipRange(s.cursors[i:], empty)
	}
	return nil
}

// endDeletedRun ends the run before the keys of next, and records a long one for later scans.
func (s *scanner) endDeletedRun(next kv.Range) {
	run := s.deleted
	s.deleted = deletedRun{}
	if run.length < minDeletedRunLength || len(s.view.layers) == 0 || s.view.Err() != nil {
		return
	}
	empty := kv.Range{Start: run.firstKey, End: next.Start}
	if s.reverse {
		empty = kv.Range{Start: next.End, End: kv.KeyRange(run.firstKey).End}
	}
	s.view.layers[0].AddEmptyRun(s.space, empty)
}

// findDeletedRuns scans from some of the keys that were deleted since the last call, so that the
// first reader need not visit them all.
func (v *View) findDeletedRuns() {
	for _, space := range []kv.Space{kv.User, kv.System} {
		for i := range v.layers {
			for _, key := range v.layers[i].SampleDeletions(space) {
				for range v.ScanRecords(space, kv.Range{Start: key}) {
					break
				}
			}
		}
	}
}
