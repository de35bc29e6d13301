package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/wire"
)

// Marker replaces the Raft entries up to Index. It holds no key-value state:
// the local store has durably reached Position.
type Marker struct {
	// Index is 0 in the empty log of a member that awaits its first Marker.
	Index, Term   uint64
	Position      block.Position
	Configuration Configuration
}

func appendMarker(buffer []byte, marker Marker) []byte {
	buffer = block.AppendPosition(wire.AppendUvarints(buffer, marker.Index, marker.Term), marker.Position)
	return appendConfiguration(buffer, marker.Configuration)
}

func decodeMarker(encoded []byte) (Marker, error) {
	reader := wire.NewReader(encoded)
	marker := Marker{
		Index: reader.Uvarint(), Term: reader.Uvarint(),
		Position: block.ReadPosition(reader), Configuration: readConfiguration(reader),
	}
	if err := reader.Finish(); err != nil {
		return Marker{}, fmt.Errorf("decode marker: %w", err)
	}
	return marker, nil
}

func (m Marker) buildSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     appendMarker(nil, m),
		Metadata: &raftpb.SnapshotMetadata{Index: &m.Index, Term: &m.Term, ConfState: m.Configuration.buildConfState()},
	}
}

// Acknowledgement is what a voter has told others to be durable on its disk.
type Acknowledgement struct {
	Term, Vote uint64
	// Index is the highest index acknowledged during Term. Unlike the last
	// index of the log, it never decreases within a term.
	Index uint64
}

func (a *Acknowledgement) merge(other Acknowledgement) {
	if other.Term > a.Term {
		*a = other
	} else if other.Term == a.Term {
		a.Vote, a.Index = cmp.Or(other.Vote, a.Vote), max(a.Index, other.Index)
	}
}

// Permission overrides the comparison of a Witness with its Log.
type Permission byte

// The permissions. The next Write that sets an ID restores PermissionNormal.
const (
	// PermissionNormal lets the voter vote if its Log matches its Witness.
	PermissionNormal Permission = iota
	// PermissionBootstrap lets the voter form a new cluster.
	PermissionBootstrap
	// PermissionVouched lets the voter vote with whatever its Log holds.
	PermissionVouched
	// PermissionRevoked records that a peer proved the Log to be incomplete.
	PermissionRevoked
)

// Witness is the record that a voter keeps outside its data directory. The zero
// value represents a missing file.
type Witness struct {
	Permission   Permission
	ID           uint64
	Acknowledged Acknowledgement
}

// Apply updates w. The Log must have made write durable first.
func (w *Witness) Apply(write Write) {
	if write.ID != 0 {
		*w = Witness{ID: write.ID}
	}
	if write.Revoke {
		w.Permission = PermissionRevoked
	}
	if write.Acknowledged.Term != 0 {
		w.Acknowledged = write.Acknowledged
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
	Marker    Marker
	// Invariant: Entries[i] has the index Marker.Index+1+i.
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
		*l = Log{ID: write.ID, Marker: *write.Marker}
	} else if write.Marker != nil {
		l.Entries = slices.Clone(l.Entries[write.Marker.Index-l.Marker.Index:])
		l.Marker = *write.Marker
	}
	if len(write.Entries) > 0 {
		l.Entries = append(l.Entries[:write.Entries[0].GetIndex()-l.Marker.Index-1], write.Entries...)
	}
	if write.HardState.Term != 0 {
		l.HardState = write.HardState
	}
}

func (l *Log) getLastIndex() uint64 { return l.Marker.Index + uint64(len(l.Entries)) }

// checkAcknowledgement fails if a log with state and lastIndex lacks something
// that its voter acknowledged.
func checkAcknowledgement(acknowledged Acknowledgement, state HardState, lastIndex uint64) error {
	lostVote := acknowledged.Vote != 0 && acknowledged.Vote != state.Vote
	if state.Term > acknowledged.Term || state.Term == acknowledged.Term && lastIndex >= acknowledged.Index && !lostVote {
		return nil
	}
	return fmt.Errorf("the Raft log ends at term %d, vote %d, index %d, but term %d, vote %d, index %d was acknowledged",
		state.Term, state.Vote, lastIndex, acknowledged.Term, acknowledged.Vote, acknowledged.Index)
}

// Write is one change to a voter's Log and Witness. A simulated disk passes it
// to Log.Apply and then to Witness.Apply.
type Write struct {
	// ID, if not 0, atomically replaces the whole Log by the content of this Write.
	ID uint64
	// Marker, if not nil, is the new start of the Log.
	Marker  *Marker
	Entries []*raftpb.Entry
	// HardState and Acknowledged are unchanged if their Term is 0.
	HardState    HardState
	Acknowledged Acknowledgement
	// Revoke sets PermissionRevoked.
	Revoke bool
}

// DiskState is what a voter finds on its disks when it starts.
type DiskState struct {
	Witness Witness
	Log     Log
	// Damage is not nil if a checksum failed or the files are a copy. Log then
	// holds the readable prefix.
	Damage error
}
