package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// SnapshotMetadata replaces the Raft entries up to Index. It holds no key-value state:
// the local store has durably reached Position.
type SnapshotMetadata struct {
	// Index is 0 in the empty log of a member that awaits its first snapshot.
	Index, Term   uint64
	Position      block.Position
	Configuration Configuration
}

func appendSnapshotMetadata(buffer []byte, snapshot SnapshotMetadata) []byte {
	buffer = block.AppendPosition(wire.AppendUvarints(buffer, snapshot.Index, snapshot.Term), snapshot.Position)
	return appendConfiguration(buffer, snapshot.Configuration)
}

func decodeSnapshotMetadata(encoded []byte) (SnapshotMetadata, error) {
	reader := wire.NewReader(encoded)
	snapshot := SnapshotMetadata{
		Index: reader.Uvarint(), Term: reader.Uvarint(),
		Position: block.ReadPosition(reader), Configuration: readConfiguration(reader),
	}
	if err := reader.Finish(); err != nil {
		return SnapshotMetadata{}, fmt.Errorf("decode snapshot: %w", err)
	}
	return snapshot, nil
}

func (m SnapshotMetadata) buildSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     appendSnapshotMetadata(nil, m),
		Metadata: &raftpb.SnapshotMetadata{Index: &m.Index, Term: &m.Term, ConfState: m.Configuration.buildConfState()},
	}
}

// HardState is Raft's durable term and vote, and a lower bound of its commit
// index.
type HardState struct{ Term, Vote, Commit uint64 }

func (s HardState) buildProto() *raftpb.HardState {
	return &raftpb.HardState{Term: &s.Term, Vote: &s.Vote, Commit: &s.Commit}
}

// Log is the content of a voter's Raft directory. The zero value represents an
// empty directory.
type Log struct {
	ID        uint64
	HardState HardState
	Snapshot  SnapshotMetadata
	// Invariant: Entries[i] has the index Snapshot.Index+1+i.
	Entries []*raftpb.Entry
}

// Clone returns a copy that later calls of Apply on l do not change.
func (l *Log) Clone() Log {
	clone := *l
	clone.Entries = slices.Clone(l.Entries)
	return clone
}

// Apply updates l.
func (l *Log) Apply(write Write) {
	if write.ID != 0 {
		*l = Log{ID: write.ID, Snapshot: *write.Snapshot}
	} else if write.Snapshot != nil {
		l.Entries = slices.Clone(l.Entries[write.Snapshot.Index-l.Snapshot.Index:])
		l.Snapshot = *write.Snapshot
	}
	if len(write.Entries) > 0 {
		l.Entries = append(l.Entries[:write.Entries[0].GetIndex()-l.Snapshot.Index-1], write.Entries...)
	}
	if write.HardState.Term != 0 {
		l.HardState = write.HardState
	}
}

func (l *Log) getLastIndex() uint64 { return l.Snapshot.Index + uint64(len(l.Entries)) }

// getTerm returns the term of the entry at index, or 0 if l does not know it.
func (l *Log) getTerm(index uint64) uint64 {
	switch {
	case index == l.Snapshot.Index:
		return l.Snapshot.Term
	case index < l.Snapshot.Index || index > l.getLastIndex():
		return 0
	default:
		return l.Entries[index-l.Snapshot.Index-1].GetTerm()
	}
}

// containsEntry reports whether l holds entry, whose term may be 0 for any. A snapshot
// stands for every entry up to its index: each is either committed in it or never will be.
func (l *Log) containsEntry(entry entryID) bool {
	return entry.index <= l.Snapshot.Index || entry.matchesTerm(l.getTerm(entry.index))
}

// checkTermOrder detects entries that are older than the snapshot before them, which
// remain if the WAL alone loses the write that replaced them.
func (l *Log) checkTermOrder() error {
	if len(l.Entries) > 0 && l.Entries[0].GetTerm() < l.Snapshot.Term {
		return fmt.Errorf("entry %d has term %d, expected at least its snapshot's term %d",
			l.Snapshot.Index+1, l.Entries[0].GetTerm(), l.Snapshot.Term)
	}
	return nil
}

// Write is one change to a voter's Log and Witness. See Witness for the order.
type Write struct {
	// ID, if not 0, atomically replaces the whole Log by the content of this Write.
	ID uint64
	// Snapshot, if not nil, is the new start of the Log.
	Snapshot *SnapshotMetadata
	Entries  []*raftpb.Entry
	// HardState is unchanged if its Term is 0.
	HardState HardState
	// Revoke sets PermissionRevoked.
	Revoke bool
	// IsVouched sets PermissionVouched, before the Log changes.
	IsVouched bool
}

// DiskState is what a voter finds on its disks when it starts.
type DiskState struct {
	Witness Witness
	Log     Log
	// Damage is not nil if a checksum failed or the files are a copy. Log then
	// holds the readable prefix.
	Damage error
}
