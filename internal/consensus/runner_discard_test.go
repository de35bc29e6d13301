package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyAVouchOrANewHistoryMayLoseCommittedEntries(t *testing.T) {
	buildEntries := func(indexes ...uint64) (entries []*raftpb.Entry) {
		for _, index := range indexes {
			entries = append(entries, &raftpb.Entry{Index: &index})
		}
		return entries
	}
	buildSnapshot := func(history, index uint64) *SnapshotMetadata {
		return &SnapshotMetadata{Index: index, Configuration: Configuration{History: history}}
	}
	log := Log{ID: 1, Snapshot: *buildSnapshot(1, 10), Entries: buildEntries(11, 12)}
	for name, test := range map[string]struct {
		write                     Write
		expected, expectedVouched bool
	}{
		"append":                  {Write{Entries: buildEntries(13)}, false, false},
		"compaction":              {Write{Snapshot: buildSnapshot(1, 11)}, false, false},
		"start":                   {Write{ID: 1, Snapshot: &log.Snapshot, Entries: log.Entries}, false, false},
		"overwritten entry":       {Write{Entries: buildEntries(12)}, false, true},
		"snapshot":                {Write{ID: 1, Snapshot: buildSnapshot(1, 20)}, false, true},
		"rejoin":                  {Write{ID: 2, Snapshot: buildSnapshot(1, 0)}, false, true},
		"rejoin in a new history": {Write{ID: 2, Snapshot: buildSnapshot(2, 0)}, true, true},
	} {
		for isVouched, expected := range map[bool]bool{false: test.expected, true: test.expectedVouched} {
			test.write.IsVouched = isVouched
			if actual := log.mayLoseCommittedEntries(test.write); actual != expected {
				t.Errorf("%s with IsVouched=%t: result = %t, expected %t", name, isVouched, actual, expected)
			}
		}
	}
}
