package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// The first byte of a payload. A changed format takes a new value.
const (
	kindRaft            = 1
	kindProbe           = 2
	kindAcknowledgement = 3
	kindFetchRequest    = 4
	kindFetchResponse   = 5
	// kindVouched precedes the kind of a vouched voter's Raft message or fetch response.
	kindVouched  = 6
	kindConflict = 7
)

// branchEntryMarker starts the entry that holds the first block of a branch. No block starts with it.
const branchEntryMarker = 0

// entryID identifies a Raft entry.
type entryID struct{ term, index uint64 }

func (e entryID) compare(other entryID) int {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index))
}

// matchesTerm reports whether a log that has term at e's index, or 0 for no entry,
// holds e. A term of 0 in e matches any entry.
func (e entryID) matchesTerm(term uint64) bool { return term != 0 && (e.term == 0 || e.term == term) }

// probe is what voters tell each other outside Raft, as a request or a response.
type probe struct {
	isResponse bool
	// nonce identifies the requesting process and sentAt is on its clock. A
	// response echoes both.
	nonce  uint64
	sentAt time.Duration

	// isFounding: the sender may form a cluster at genesis and has seen no election.
	isFounding bool
	// isFormed: the sender knows that an election has taken place.
	isFormed bool
	isLeader bool
	// canLead: the sender's disk, store and links work, and it reaches a majority.
	canLead bool
	// isUnstable: the sender's host has recently stalled or starved it; see health.go.
	isUnstable bool
	// joinID is the new ID under which the sender asks to be a learner, or 0.
	joinID uint64
	// quorumRoundTrip is the sender's commit latency if it succeeded the leader.
	quorumRoundTrip time.Duration
	// quorumQuality is the sender's computeQuorumQuality.
	quorumQuality uint64
	// lastEntry ends the sender's log. It is zero if the sender cannot campaign.
	lastEntry entryID
	// acknowledged is what the sender received from the recipient's acknowledgedID.
	acknowledgedID uint64
	acknowledged   Acknowledgement
	// genesis is the position of a founder's store, or of a vouched voter's.
	genesis       block.Position
	configuration Configuration
}

// unstableRoundTripFlag is the bit of the encoded quorumRoundTrip that holds isUnstable. A release without that field
// reads a round trip of 18 minutes, and so also prefers other voters.
const unstableRoundTripFlag time.Duration = 1 << 40

func encodeProbe(p *probe) []byte {
	buffer, roundTrip := []byte{kindProbe}, p.quorumRoundTrip
	if p.isUnstable {
		roundTrip |= unstableRoundTripFlag
	}
	for _, flag := range []bool{p.isResponse, p.isFounding, p.isFormed, p.isLeader, p.canLead} {
		buffer = wire.AppendBool(buffer, flag)
	}
	buffer = wire.AppendUvarints(buffer, p.nonce, uint64(p.sentAt), p.joinID, uint64(roundTrip),
		p.quorumQuality, p.lastEntry.term, p.lastEntry.index, p.acknowledgedID)
	buffer = block.AppendPosition(appendAcknowledgement(buffer, p.acknowledged), p.genesis)
	return appendConfiguration(buffer, p.configuration)
}

func decodeProbe(reader *wire.Reader) (*probe, error) {
	decoded := &probe{
		isResponse: reader.Bool(), isFounding: reader.Bool(), isFormed: reader.Bool(),
		isLeader: reader.Bool(), canLead: reader.Bool(),
		nonce: reader.Uvarint(), sentAt: time.Duration(reader.Uvarint()),
		joinID: reader.Uvarint(), quorumRoundTrip: time.Duration(reader.Uvarint()), quorumQuality: reader.Uvarint(),
		lastEntry:      entryID{term: reader.Uvarint(), index: reader.Uvarint()},
		acknowledgedID: reader.Uvarint(), acknowledged: readAcknowledgement(reader),
		genesis: block.ReadPosition(reader), configuration: readConfiguration(reader),
	}
	decoded.isUnstable = decoded.quorumRoundTrip&unstableRoundTripFlag != 0
	decoded.quorumRoundTrip &^= unstableRoundTripFlag
	return decoded, reader.Finish()
}

// isJoinRequest reports whether payload is a probe with a joinID.
func isJoinRequest(payload []byte) bool {
	if len(payload) == 0 || payload[0] != kindProbe {
		return false
	}
	message, err := decodeProbe(wire.NewReader(payload[1:]))
	return err == nil && message.joinID != 0
}

func appendAcknowledgement(buffer []byte, acknowledged Acknowledgement) []byte {
	return wire.AppendUvarints(buffer, acknowledged.Term, acknowledged.Vote, acknowledged.Index, acknowledged.LogTerm)
}

func readAcknowledgement(reader *wire.Reader) Acknowledgement {
	return Acknowledgement{
		Term: reader.Uvarint(), Vote: reader.Uvarint(), Index: reader.Uvarint(), LogTerm: reader.Uvarint(),
	}
}

func appendRaftMessage(buffer []byte, history uint64, message *raftpb.Message) []byte {
	payload, err := proto.MarshalOptions{}.MarshalAppend(wire.AppendUvarints(buffer, history), message)
	mustSucceed(err)
	return payload
}

func decodeRaftMessage(reader *wire.Reader) (history uint64, message *raftpb.Message, err error) {
	history, message = reader.Uvarint(), &raftpb.Message{}
	if err := errors.Join(proto.Unmarshal(reader.Rest(), message), reader.Err()); err != nil {
		return 0, nil, err
	}
	return history, message, validateRaftMessage(message)
}

// validateRaftMessage rejects what no voter sends: the library assumes
// well-formed input.
func validateRaftMessage(message *raftpb.Message) error {
	const readContextSize = 8
	if message.GetTerm() == 0 {
		return fmt.Errorf("%s has term 0", message.GetType())
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		if message.GetLogTerm() == 0 {
			return fmt.Errorf("MsgApp after index %d has log term 0", message.GetIndex())
		}
		for i, entry := range message.GetEntries() {
			if expected := message.GetIndex() + 1 + uint64(i); entry.GetIndex() != expected {
				return fmt.Errorf("entry has index %d, expected %d", entry.GetIndex(), expected)
			}
			if entry.GetTerm() < message.GetLogTerm() || entry.GetTerm() > message.GetTerm() {
				return fmt.Errorf(
					"entry has term %d, expected %d to %d",
					entry.GetTerm(),
					message.GetLogTerm(),
					message.GetTerm(),
				)
			}
		}
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if size := len(message.GetContext()); size != 0 && size != readContextSize {
			return fmt.Errorf("heartbeat context has %d bytes, expected 0 or %d", size, readContextSize)
		}
	case raftpb.MsgSnap, raftpb.MsgAppResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		return fmt.Errorf("unexpected message type %s", message.GetType())
	}
	return nil
}

// decodeEntry returns the block or the member list in entry, or neither for the
// empty entry that starts a term.
func decodeEntry(entry *raftpb.Entry) (*block.Block, []Member, error) {
	switch {
	case entry.GetType() == raftpb.EntryConfChange:
		change := &raftpb.ConfChange{}
		if err := proto.Unmarshal(entry.GetData(), change); err != nil {
			return nil, nil, err
		}
		reader := wire.NewReader(change.GetContext())
		members := readMembers(reader)
		return nil, members, reader.Finish()
	case entry.GetType() != raftpb.EntryNormal:
		return nil, nil, fmt.Errorf("unexpected entry type %s", entry.GetType())
	case len(entry.GetData()) == 0:
		return nil, nil, nil
	case entry.GetData()[0] == branchEntryMarker:
		first, _, err := decodeBranchEntry(entry)
		return first, nil, err
	}
	parsed, err := block.Parse(entry.GetData())
	return parsed, nil, err
}

func encodeBranchEntry(members []Member, first *block.Block) []byte {
	return append(appendMembers([]byte{branchEntryMarker}, members), first.Bytes()...)
}

// decodeBranchEntry returns the first block and the members of the history that entry starts, if it starts one.
func decodeBranchEntry(entry *raftpb.Entry) (*block.Block, []Member, error) {
	data := entry.GetData()
	if entry.GetType() != raftpb.EntryNormal || len(data) == 0 || data[0] != branchEntryMarker {
		return nil, nil, nil
	}
	reader := wire.NewReader(data[1:])
	members := readMembers(reader)
	if err := reader.Err(); err != nil {
		return nil, nil, err
	}
	first, err := block.Parse(reader.Rest())
	return first, members, err
}

// mustSucceed panics on an error that only a violated invariant can cause.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Errorf("consensus invariant violated: %w", err))
	}
}
