package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/wire"
)

// A voter that has just started withholds its vote while a reachable voter, the
// source, has a more up-to-date log than the candidate. The source may be unable to
// win an election, so the voter fetches the source's log and then campaigns itself.
//
// That is safe. By Raft's leader completeness, a more up-to-date log holds every entry
// that has committed, or still can, with this voter's acknowledgement. And fetched
// entries are acknowledged to nobody, so they count toward no commit.

const (
	// fetchSenderID is the sender under which Raft sees fetched entries. No member has
	// it, so Raft's response is dropped.
	fetchSenderID = maxID + 1
	// fetchRetryInterval lets maxAppendBytes cross a link at the transport's lowest rate.
	fetchRetryInterval = time.Second
	// fetchDuration is how long a withheld vote keeps the fetch going. It exceeds the
	// longest time between two campaigns of a healthy voter.
	fetchDuration = 5 * time.Second
)

type fetchState struct {
	activeUntil, nextRequestAt time.Duration
	// matchIndex is the last entry that the previous response left in the log.
	matchIndex uint64
}

// findAdvancedVoter returns the reachable voter with the most up-to-date log, if this
// voter may have acknowledged entries of it that a log ending at last lacks. Peers
// remember an acknowledgement at most until they restart. So a voter that has just
// started, perhaps from an old image of its whole machine, assumes that it
// acknowledged everything that any reachable voter holds.
func (c *Core) findAdvancedVoter(last entryID) (source Member, found bool) {
	if c.recovery.isCurrent {
		return source, false
	}
	for _, member := range c.newest.Members {
		if response := c.getRecentResponse(member.Name); response != nil && response.lastEntry.compare(last) > 0 {
			source, last, found = member, response.lastEntry, true
		}
	}
	return source, found
}

// withholdVote reports whether a vote for a log that ends at last could lose a
// write, and then starts the fetch.
func (c *Core) withholdVote(last entryID) bool {
	source, isWithheld := c.findAdvancedVoter(last)
	if !isWithheld {
		return false
	}
	if c.now >= c.fetch.activeUntil {
		c.logger.Warn("this voter has just started, and votes only for a log that is as up to date as another voter's",
			"voter", source.Name, "candidate_term", last.term, "candidate_index", last.index)
	}
	c.fetch.activeUntil = c.now + fetchDuration
	return true
}

// findFetchSource returns the voter to fetch from, while an election waits for that.
func (c *Core) findFetchSource() (source Member, found bool) {
	if c.recovery.phase != phaseActive || c.now >= c.fetch.activeUntil || c.election.leaderID != raft.None {
		return source, false
	}
	return c.findAdvancedVoter(c.log.getLastEntry())
}

// isLogDurable reports whether Raft holds no entry or snapshot beyond the durable log.
func (c *Core) isLogDurable() bool { return len(c.pendingWrites) == 0 && !c.log.node.HasReady() }

func (c *Core) requestFetch() {
	source, found := c.findFetchSource()
	if !found || c.now < c.fetch.nextRequestAt || !c.isLogDurable() {
		return
	}
	c.fetch.nextRequestAt = c.now + fetchRetryInterval
	payload := wire.AppendUvarints([]byte{kindFetchRequest},
		c.log.applied.Configuration.History, c.log.id, max(c.fetch.matchIndex, c.log.applied.Index))
	c.effects.Messages = append(c.effects.Messages, Message{To: source.Name, Payload: payload, Datagram: true})
}

// receiveFetchRequest answers with the entries after the requested index, or with a
// snapshot if they are compacted.
func (c *Core) receiveFetchRequest(from string, reader *wire.Reader) error {
	history, id, index := reader.Uvarint(), reader.Uvarint(), reader.Uvarint()
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode fetch request: %w", err)
	}
	if !c.canCampaign() || slices.ContainsFunc(c.pendingWrites, pendingWrite.changesLog) {
		return nil
	}
	if err := c.verifySender(from, history, id); err != nil {
		return err
	}
	last := c.log.getLastEntry()
	index = min(index, last.index)
	message := &raftpb.Message{From: new(c.log.id), To: &id, Term: new(c.election.term)}
	if logTerm := c.log.getTerm(index); logTerm == 0 {
		message.Type, message.Snapshot = raftpb.MsgSnap.Enum(), c.log.applied.buildSnapshot()
	} else {
		// The applied index can trail the durable log by several member changes. A recipient that
		// held them without knowing of their commit would campaign among outdated voters.
		message.Type, message.Commit = raftpb.MsgApp.Enum(), new(c.log.hardState.Commit)
		message.Index, message.LogTerm = &index, &logTerm
		if index < last.index {
			entries, err := c.log.Entries(index+1, last.index+1, maxAppendBytes)
			mustSucceed(err)
			message.Entries = entries
		}
	}
	if c.isUnreadableTo(from, message.GetEntries()) {
		return nil
	}
	payload := appendRaftMessage(
		wire.AppendUvarints(c.encodeKind(kindFetchResponse), last.term, last.index),
		history,
		message,
	)
	c.effects.Messages = append(c.effects.Messages, Message{To: from, Payload: payload})
	return nil
}

func (c *Core) receiveFetchResponse(from string, isSenderVouched bool, reader *wire.Reader) error {
	sourceLast := entryID{term: reader.Uvarint(), index: reader.Uvarint()}
	history, message, err := decodeRaftMessage(reader)
	if _, isFetching := c.findFetchSource(); err != nil || !isFetching {
		return err
	}
	if err := c.verifySender(from, history, message.GetFrom()); err != nil {
		return err
	}
	if !c.isLogDurable() {
		c.fetch.nextRequestAt = c.now
		return nil
	}
	if sourceLast.compare(c.log.getLastEntry()) <= 0 {
		return nil
	}
	if isSenderVouched {
		c.inheritVouch(from)
	}
	// Only entries from a leader prove that this voter is current.
	c.recovery.startIndex = max(c.recovery.startIndex, sourceLast.index)
	message.From, message.Term = new(uint64(fetchSenderID)), new(max(message.GetTerm(), c.election.term))
	switch message.GetType() {
	case raftpb.MsgSnap:
		return c.receiveSnapshot(message)
	case raftpb.MsgApp:
		c.appendFetchedEntries(message)
		return nil
	default:
		return fmt.Errorf("unexpected message type %s in a fetch response", message.GetType())
	}
}

func (c *Core) appendFetchedEntries(message *raftpb.Message) {
	c.fetch.matchIndex, c.fetch.nextRequestAt = 0, c.now
	if !c.log.containsEntry(entryID{term: message.GetLogTerm(), index: message.GetIndex()}) {
		return
	}
	lastIndex := c.log.getLastEntry().index
	if slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= lastIndex && !c.log.containsEntry(entryID{entry.GetTerm(), entry.GetIndex()})
	}) {
		// A leader relies on acknowledged entries staying in place throughout its term.
		message.Term = new(max(message.GetTerm(), c.election.term+1))
	}
	c.fetch.matchIndex = message.GetIndex() + uint64(len(message.GetEntries()))
	c.stepPeerMessage(message)
}
