package consensus

import "testing"

func TestClosedWALIsCompactedOnlyAtItsOwnDurableEntry(t *testing.T) {
	const lastIndex = 21
	for name, test := range map[string]struct {
		index, term, expectedIndex uint64
		stageWrite                 func(*testDisk)
	}{
		"saved entry":           {index: 19, term: 2, expectedIndex: 19},
		"entry of another term": {index: 19, term: 3, expectedIndex: 1},
		"unsaved entry": {
			index: lastIndex + 1, term: 2, expectedIndex: 1,
			stageWrite: func(d *testDisk) { d.stageEntry(2, lastIndex+1, 0) },
		},
		"replaced entry": {
			index: 19, term: 3, expectedIndex: 1, stageWrite: func(d *testDisk) { d.stageEntry(3, 19, 0) },
		},
		"another ID": {
			index: 19, term: 2, expectedIndex: 1,
			stageWrite: func(d *testDisk) {
				d.stageWrite(Write{ID: d.log.ID + 1, Snapshot: new(d.log.Snapshot), Entries: d.log.Clone().Entries})
			},
		},
	} {
		d := createTestDisk(t)
		d.appendEntries(lastIndex-1, 1<<20)
		if test.stageWrite != nil {
			test.stageWrite(d)
		}
		snapshot := d.log.Snapshot
		snapshot.Index, snapshot.Term = test.index, test.term
		d.stageWrite(Write{Snapshot: &snapshot})
		requireNoError(t, d.closeWAL())
		requireNoError(t, d.compactClosedWAL())
		paths, err := listSegments(d.getWALDirectory())
		requireNoError(t, err)
		requireNoError(t, d.Close())
		state, isTrusted := d.loadState()
		if !isTrusted || state.Log.Snapshot.Index != test.expectedIndex || state.Log.getLastIndex() != lastIndex ||
			(len(paths) == 1) != (test.expectedIndex > 1) {
			t.Errorf("%s: entries %d to %d in %d segments, with damage %v; expected them to follow %d", name,
				state.Log.Snapshot.Index, state.Log.getLastIndex(), len(paths), state.Damage, test.expectedIndex)
		}
	}
}
