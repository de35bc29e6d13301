package consensus

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// An entry is committed once a majority has acknowledged it in the entry's own
// term, whether or not the leader knows. Voters therefore copy each acknowledgement
// to the other followers, which apply that rule themselves instead of waiting a
// round trip for the leader's commit index. Raft's state is not affected.

// shareAcknowledgement copies a successful response to an append, whose Write is
// durable, to every voter but the leader.
func (c *Core) shareAcknowledgement(response *raftpb.Message) {
	log, acknowledged := c.log, entryID{term: response.GetTerm(), index: response.GetIndex()}
	if acknowledged.compare(log.shared) <= 0 || !log.isVoter() {
		return
	}
	log.shared = acknowledged
	configuration := log.applied.Configuration
	payload := appendAcknowledgement(wire.AppendUvarints([]byte{kindAcknowledgement}, configuration.History, log.id),
		Acknowledgement{Term: acknowledged.term, Index: acknowledged.index, LogTerm: response.GetLogTerm()})
	for _, member := range configuration.Members {
		if !member.Learner && member.ID != log.id && member.ID != response.GetTo() {
			c.effects.Messages = append(c.effects.Messages, Message{To: member.Name, Payload: payload, Datagram: true})
		}
	}
}

func (c *Core) receiveAcknowledgement(from string, reader *wire.Reader) error {
	history, id, acknowledged := reader.Uvarint(), reader.Uvarint(), readAcknowledgement(reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode acknowledgement: %w", err)
	}
	if c.recovery.phase != phaseActive {
		return nil
	}
	err := c.verifySender(from, history, id)
	if err == nil {
		c.ensurePeerID(from, id).acknowledged.merge(acknowledged)
	}
	return err
}

// reportEarlyCommits reports the blocks that the shared acknowledgements prove to
// be committed. It leaves an entry of another term to Raft, and also a member
// change, after which the quorum differs.
func (c *Core) reportEarlyCommits() {
	log := c.log
	lastIndex := min(log.shared.index, log.getLastEntry().index)
	for index := max(log.applied.Index, log.reportedIndex) + 1; index <= lastIndex; index++ {
		if !log.applied.Configuration.hasQuorum(func(voter Member) bool {
			peer := c.probes.peers[voter.Name]
			return voter.ID == log.id ||
				peer != nil && peer.id == voter.ID && peer.acknowledged.Term == log.shared.term &&
					peer.acknowledged.Index >= index
		}) {
			return
		}
		entries, err := log.Entries(index, index+1, math.MaxUint64)
		mustSucceed(err)
		committed, members, err := decodeEntry(entries[0])
		if err != nil || members != nil || entries[0].GetTerm() != log.shared.term {
			return
		}
		c.reportCommit(index, committed)
	}
}

// reportCommit reports the block of the entry at index once. It may be nil.
func (c *Core) reportCommit(index uint64, committed *block.Block) {
	if index > c.log.reportedIndex && committed != nil && c.isCommitFinal(index) &&
		committed.Position().Compare(c.startHead) > 0 {
		c.stats.CommittedBlocks++
		c.emitEvent(Event{Committed: committed})
	}
	c.log.reportedIndex = max(c.log.reportedIndex, index)
}
