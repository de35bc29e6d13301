package consensus

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/hulvane/epilog/internal/model/block"
)

// Acknowledgement is what a voter may have told others to be durable on its disk.
type Acknowledgement struct {
	Term, Vote uint64
	// Index and LogTerm identify an entry, and with it every entry before it. LogTerm
	// is 0 if only the index is known.
	Index, LogTerm uint64
}

func (a Acknowledgement) getEntry() entryID { return entryID{term: a.LogTerm, index: a.Index} }

// merge keeps the later of two acknowledgements by one voter.
func (a *Acknowledgement) merge(other Acknowledgement) {
	if other.Term > a.Term {
		*a = other
	} else if other.Term == a.Term {
		a.Vote = cmp.Or(other.Vote, a.Vote)
		if other.Index > a.Index {
			a.Index, a.LogTerm = other.Index, other.LogTerm
		}
	}
}

// checkAcknowledgement fails if a log with the given state lacks any part of acknowledged.
func checkAcknowledgement(acknowledged Acknowledgement, state HardState, containsEntry func(entryID) bool) error {
	hasLostVote := state.Term == acknowledged.Term && acknowledged.Vote != 0 && acknowledged.Vote != state.Vote
	switch {
	case state.Term < acknowledged.Term || hasLostVote:
		return fmt.Errorf("the Raft log has term %d and vote %d, but term %d and vote %d were acknowledged",
			state.Term, state.Vote, acknowledged.Term, acknowledged.Vote)
	case !containsEntry(acknowledged.getEntry()):
		return fmt.Errorf("the Raft log lacks entry %d of term %d, which was acknowledged",
			acknowledged.Index, acknowledged.LogTerm)
	default:
		return nil
	}
}

// Permission overrides the comparison of a Witness with its Log.
type Permission byte

// The permissions. The next Write that sets an ID restores PermissionNormal, unless it IsVouched.
const (
	// PermissionNormal lets the voter vote if its Log matches its Witness.
	PermissionNormal Permission = iota
	// PermissionBootstrap lets the voter form a new cluster.
	PermissionBootstrap
	// PermissionVouched lets the voter vote with whatever its Log holds, until a branch commits.
	PermissionVouched
	// PermissionRevoked records that a peer proved the Log to be incomplete.
	PermissionRevoked
)

// Witness is the record that a voter keeps outside its data directory. The zero
// value represents a missing file.
//
// A disk makes a Write durable in three steps: Witness.Retract, Log.Apply and
// Witness.Apply. The Log then passes checkWitness after a crash at any point, and
// fails it if it has lost anything that the voter acknowledged.
type Witness struct {
	Permission Permission
	ID         uint64
	// Acknowledged is the term, the vote and the last entry of the Log.
	Acknowledged Acknowledgement
	// Genesis is the only position at which PermissionBootstrap applies. Zero permits any position.
	Genesis block.Position
	// Reached outlasts the Log and the ID, so that a restore can start beyond it.
	Reached Progress
}

// Progress is the highest history in which a voter has seen an election, and an index that it has reached.
type Progress struct{ History, Index uint64 }

// Retract moves w back to the last entry of log that write leaves in place. Raft
// replaces only entries that never committed, so no promise is withdrawn.
func (w *Witness) Retract(write Write, log *Log) {
	if write.IsVouched {
		w.Permission = PermissionVouched
	}
	keptIndex := w.Acknowledged.Index
	if write.ID == 0 && len(write.Entries) > 0 {
		keptIndex = write.Entries[0].GetIndex() - 1
	} else if write.ID != 0 && write.ID == w.ID {
		replacement := Log{Snapshot: *write.Snapshot, Entries: write.Entries}
		if !replacement.containsEntry(w.Acknowledged.getEntry()) {
			keptIndex = write.Snapshot.Index
		}
	}
	if keptIndex < w.Acknowledged.Index {
		w.Acknowledged.Index, w.Acknowledged.LogTerm = keptIndex, log.getTerm(keptIndex)
	}
}

// Apply records log, which has made write durable.
func (w *Witness) Apply(write Write, log *Log) {
	if write.ID != 0 {
		*w = Witness{ID: write.ID, Reached: w.Reached}
	}
	if log.HardState.Term > foundingTerm {
		w.Reached.History = max(w.Reached.History, log.Snapshot.Configuration.History)
		w.Reached.Index = max(w.Reached.Index, log.Snapshot.Position.Index)
	}
	if write.IsVouched {
		w.Permission = PermissionVouched
	}
	if write.Revoke {
		w.Permission = PermissionRevoked
	} else if w.Permission == PermissionNormal || w.Permission == PermissionVouched {
		index := log.getLastIndex()
		w.Acknowledged = Acknowledgement{
			Term: log.HardState.Term, Vote: log.HardState.Vote, Index: index, LogTerm: log.getTerm(index),
		}
	}
}

// checkWitness fails unless witness proves that log is complete.
func checkWitness(witness Witness, log *Log) error {
	switch {
	case log.ID == 0:
		return errors.New("the data directory has no Raft log")
	case witness.Permission == PermissionRevoked:
		return fmt.Errorf("a peer has shown that the Raft log of ID %d is incomplete", witness.ID)
	case witness.ID == 0:
		return errors.New("the witness file is missing or unreadable")
	case witness.ID != log.ID:
		return fmt.Errorf("the Raft log belongs to ID %d, the witness file to ID %d", log.ID, witness.ID)
	default:
		return cmp.Or(
			log.checkTermOrder(),
			checkAcknowledgement(witness.Acknowledged, log.HardState, log.containsEntry),
		)
	}
}
