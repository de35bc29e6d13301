package delta

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/hulvane/epilog/internal/model/kv"
)

// emptyRun is a range in which no key exists, in the layer or below it, from version firstLimit on.
type emptyRun struct {
	kv.Range
	firstLimit uint32
	// earlier holds the runs that this one absorbed, for snapshots from just before firstLimit.
	earlier []emptyRun
}

// emptyRunSet remembers where scans of one space met only deleted keys, so that later scans skip
// them. It is a cache: the layer's writer never touches it, and readers bring it up to date.
type emptyRunSet struct {
	mutex sync.Mutex
	// runs are disjoint, in key order, and true of every snapshot up to checkedLimit.
	runs         []emptyRun
	checkedLimit uint32
	// SampleDeletions has seen deletionCount deletions up to sampledLimit.
	sampledLimit, deletionCount uint32
}

// findFirstEndingAfter returns the index of the run that contains key, or else of the next one.
func findFirstEndingAfter(runs []emptyRun, key []byte) int {
	return sort.Search(len(runs), func(i int) bool { return runs[i].EndsAfter(key) })
}

// lockEmptyRuns returns the locked runs of space, once they are true of s.
func (s *Snapshot) lockEmptyRuns(space kv.Space) *emptyRunSet {
	set := &s.layer.emptyRuns[space]
	set.mutex.Lock()
	for ; set.checkedLimit < s.limit && len(set.runs) > 0; set.checkedLimit++ {
		if key, isPut := s.layer.getPutKey(space, set.checkedLimit+1); isPut {
			set.removeKey(key)
		}
	}
	set.checkedLimit = max(set.checkedLimit, s.limit)
	return set
}

func (l *Layer) getPutKey(space kv.Space, id uint32) (key []byte, isPut bool) {
	if v := l.versions.get(id); v.space == space && v.kind == kv.Put {
		return l.keys.getKey(v.keyID), true
	}
	return nil, false
}

// removeKey splits the run that contains key.
func (e *emptyRunSet) removeKey(key []byte) {
	i := findFirstEndingAfter(e.runs, key)
	if i == len(e.runs) || !e.runs[i].Contains(key) {
		return
	}
	var parts []emptyRun
	before, after, successor := e.runs[i], e.runs[i], kv.KeyRange(key).End
	before.End, after.Start = successor[:len(key)], successor
	if bytes.Compare(before.Start, key) < 0 {
		parts = append(parts, before)
	}
	if after.EndsAfter(successor) {
		parts = append(parts, after)
	}
	// Puts at random into a large run would otherwise make each split slower than the last.
	const maxRunCount = 1024
	if len(e.runs) >= maxRunCount {
		parts = nil
	}
	e.runs = slices.Replace(e.runs, i, i+1, parts...)
}

// FindEmptyRun returns a range around key in which no key exists, in s or in the layers and base below it.
func (s *Snapshot) FindEmptyRun(space kv.Space, key []byte) (kv.Range, bool) {
	set := s.lockEmptyRuns(space)
	defer set.mutex.Unlock()
	for runs := set.runs; ; {
		i := findFirstEndingAfter(runs, key)
		if i == len(runs) || !runs[i].Contains(key) {
			return kv.Range{}, false
		}
		if runs[i].firstLimit <= s.limit {
			return runs[i].Range, true
		}
		runs = runs[i].earlier
	}
}

// AddEmptyRun records that no key of keys exists, in s or in the layers and base below it.
func (s *Snapshot) AddEmptyRun(space kv.Space, keys kv.Range) {
	set := s.lockEmptyRuns(space)
	defer set.mutex.Unlock()
	// A reader of a much older state leaves the runs as they are. So does one from before the layer,
	// which may not see all of the layers below.
	const maxLag = 16 << 10
	if set.checkedLimit-s.limit > maxLag || s.limit == 0 {
		return
	}
	for id := s.limit + 1; id <= set.checkedLimit; id++ {
		if key, isPut := s.layer.getPutKey(space, id); isPut && keys.Contains(key) {
			return
		}
	}
	first := findFirstEndingAfter(set.runs, keys.Start)
	if first < len(set.runs) && set.runs[first].Covers(keys) {
		return
	}
	added := emptyRun{Range: kv.Range{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)}, firstLimit: s.limit}
	for _, old := range set.runs[first:] {
		if !keys.EndsAfter(old.Start) {
			break
		}
		if bytes.Compare(old.Start, added.Start) < 0 {
			added.Start = old.Start
		}
		if len(added.End) > 0 && old.EndsAfter(added.End) {
			added.End = old.End
		}
		added.firstLimit = max(added.firstLimit, old.firstLimit)
		added.earlier = append(added.earlier, emptyRun{Range: old.Range, firstLimit: old.firstLimit})
	}
	set.runs = slices.Replace(set.runs, first, first+len(added.earlier), added)
}

// SampleDeletions returns keys from which a scan meets every long run of the keys that were deleted
// since the last call, with high probability: the start of each range, and some single keys.
func (s *Snapshot) SampleDeletions(space kv.Space) (keys [][]byte) {
	const samplingInterval = 256
	set := s.lockEmptyRuns(space)
	defer set.mutex.Unlock()
	for ; set.sampledLimit < s.limit; set.sampledLimit++ {
		switch v := s.layer.versions.get(set.sampledLimit + 1); {
		case v.space != space:
		case v.kind == kv.DeleteRange:
			keys = append(keys, s.deletedRanges[v.keyID].Start)
		case v.kind == kv.Delete:
			if set.deletionCount%samplingInterval == 0 {
				keys = append(keys, s.layer.keys.getKey(v.keyID))
			}
			set.deletionCount++
		}
	}
	return keys
}
