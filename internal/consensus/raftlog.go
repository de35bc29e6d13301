package consensus

import (
	"fmt"
	"io"
	stdlog "log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	maxAppendBytes = 1 << 20
	// The replication window per follower: 100 MB/s, or a block every 0.1 ms, at
	// a round trip of 160 ms.
	maxInflightBytes    = 16 << 20
	maxInflightMessages = 2048
	// maxUncommittedBytes is far above what admission control lets through.
	maxUncommittedBytes = 512 << 20
	// maxPendingWriteCount bounds the queue in front of a stalled disk.
	maxPendingWriteCount = 8192
)

// raftLog is the Raft instance of one ID, with its in-memory log.
type raftLog struct {
	// MemoryStorage holds the durable entries.
	*raft.MemoryStorage
	id   uint64
	node *raft.RawNode
	// hardState is that of the newest Write.
	hardState HardState
	// applied describes the last committed entry that Core has handled. The store
	// may be behind or ahead of it.
	applied SnapshotMetadata
	// active is the Configuration whose majority Raft counts. It is the applied one,
	// except that a candidate, and then the leader, may use an uncommitted one.
	active Configuration
	// shared is the newest durable acknowledgement, and reportedIndex the last entry
	// reported as committed, which may be beyond applied.
	shared        entryID
	reportedIndex uint64
	// finalCommitIndex is the commit index from before a vouch. A vouched voter stores no higher one.
	finalCommitIndex uint64
	// retained has one element for each applied entry that is not compacted.
	retained      []retainedEntry
	retainedBytes int
	// compacted is the position from which this log can bring a store up to date.
	compacted       block.Position
	pendingSnapshot *pendingSnapshot
	nextStoreSyncAt time.Duration
}

// pendingWrite is a Write in progress, with the messages that must wait for it.
type pendingWrite struct {
	issuedAt time.Duration
	// log is the instance that waits for the Write, or nil.
	log       *raftLog
	snapshot  *raftpb.Snapshot
	entries   []*raftpb.Entry
	responses []*raftpb.Message
}

func (w pendingWrite) changesLog() bool { return w.snapshot != nil || len(w.entries) > 0 }

// Snapshot implements raft.Storage. A snapshot costs nothing to build, so it is
// always the newest one, which names every learner.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) { return l.applied.buildSnapshot(), nil }

// getLastEntry returns the last durable entry.
func (l *raftLog) getLastEntry() entryID {
	index, err := l.LastIndex()
	mustSucceed(err)
	term, err := l.Term(index)
	mustSucceed(err)
	return entryID{term: term, index: index}
}

// getTerm returns the term of the durable entry at index, or 0 if it is compacted or absent.
func (l *raftLog) getTerm(index uint64) uint64 {
	term, err := l.Term(index)
	if err != nil {
		return 0
	}
	return term
}

// containsEntry is Log.containsEntry for the durable entries.
func (l *raftLog) containsEntry(entry entryID) bool {
	firstIndex, err := l.FirstIndex()
	mustSucceed(err)
	return entry.index < firstIndex || entry.matchesTerm(l.getTerm(entry.index))
}

func (l *raftLog) isVoter() bool { return l.applied.Configuration.isVoter(l.id) && l.applied.Index > 0 }

// computeCommitIndex returns the highest index that log proves to be committed.
// The stored one is not synced, and a voter that is two member changes behind
// could count a quorum that does not intersect the current one. A leader
// proposes a change only after the previous one has committed.
func computeCommitIndex(log *Log) uint64 {
	commit, previousChange := max(min(log.HardState.Commit, log.getLastIndex()), log.Snapshot.Index), uint64(0)
	for _, entry := range log.Entries {
		if entry.GetType() == raftpb.EntryConfChange {
			commit, previousChange = max(commit, previousChange), entry.GetIndex()
		}
	}
	return commit
}

// startRaft starts a Raft instance on log. Its first Write stores log again,
// because what a killed process left in the page cache may not be durable.
func (c *Core) startRaft(log Log) {
	log.HardState.Commit = computeCommitIndex(&log)
	c.log = &raftLog{
		MemoryStorage: raft.NewMemoryStorage(), id: log.ID, hardState: log.HardState,
		applied: log.Snapshot, active: log.Snapshot.Configuration, compacted: log.Snapshot.Position,
		finalCommitIndex: log.HardState.Commit,
	}
	if log.Snapshot.Index > 0 {
		mustSucceed(c.log.ApplySnapshot(log.Snapshot.buildSnapshot()))
	}
	mustSucceed(c.log.Append(log.Entries))
	mustSucceed(c.log.SetHardState(log.HardState.buildProto()))
	node, err := raft.NewRawNode(&raft.Config{
		ID: log.ID, Storage: c.log, AsyncStorageWrites: true,
		// Only a leader is ticked, once per heartbeat. Core runs the election,
		// quorum and transfer timeouts, which keeps crypto/rand out of them.
		HeartbeatTick: 1, ElectionTick: math.MaxInt32,
		PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		Logger: &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)},
	})
	mustSucceed(err)
	c.log.node = node
	c.recovery.startIndex, c.recovery.isCurrent = log.getLastIndex(), false
	c.election.term, c.election.leaderTerm, c.election.leaderID = log.HardState.Term, log.HardState.Term, 0
	c.adoptConfiguration(log.Snapshot.Configuration)
	c.issueWrite(Write{
		ID: log.ID, Snapshot: &log.Snapshot, Entries: slices.Clone(log.Entries), HardState: log.HardState,
	}, pendingWrite{})
}

func (c *Core) issueWrite(write Write, pending pendingWrite) {
	pending.issuedAt, write.IsVouched = c.now, c.isVouched()
	c.pendingWrites = append(c.pendingWrites, pending)
	c.effects.Writes = append(c.effects.Writes, write)
}

func (c *Core) handleReady(ready raft.Ready) {
	c.recordReadStates(ready.ReadStates)
	var voteRequests []*raftpb.Message
	var committed *raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			c.appendToLog(message)
		case raftpb.MsgStorageApply:
			committed = message
		case raftpb.MsgVote:
			voteRequests = append(voteRequests, message)
		default:
			c.sendRaftMessage(message)
		}
	}
	if len(voteRequests) > 0 {
		// A candidate that won before its own term was durable could crash and
		// win the same term again.
		c.issueWrite(Write{}, pendingWrite{log: c.log, responses: voteRequests})
	}
	if committed != nil {
		c.applyEntries(committed)
	}
}

func (c *Core) appendToLog(message *raftpb.Message) {
	log := c.log
	if message.GetTerm() != 0 {
		log.hardState = HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
	}
	write := Write{Entries: message.GetEntries(), HardState: log.hardState}
	if !c.isCommitFinal(write.HardState.Commit) {
		write.HardState.Commit = log.finalCommitIndex
	}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		write.ID, write.Snapshot = log.id, c.installSnapshot(snapshot)
	}
	for _, response := range message.GetResponses() {
		c.deferToCandidate(response) // On a slow disk, this voter would otherwise campaign before the response leaves.
	}
	c.issueWrite(write, pendingWrite{
		log: log, snapshot: message.GetSnapshot(), entries: message.GetEntries(), responses: message.GetResponses(),
	})
}

// addResponse adds what message acknowledges. Raft sends only these two types
// after a sync.
func (a *Acknowledgement) addResponse(message *raftpb.Message) {
	if isAppendAccepted(message) {
		a.merge(Acknowledgement{Term: message.GetTerm(), Index: message.GetIndex(), LogTerm: message.GetLogTerm()})
	} else if message.GetType() == raftpb.MsgVoteResp && !message.GetReject() {
		a.merge(Acknowledgement{Term: message.GetTerm(), Vote: message.GetTo()})
	}
}

func isAppendAccepted(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}

// CompleteWrites reports that the oldest count outstanding Writes are durable.
func (c *Core) CompleteWrites(now time.Duration, count int) {
	c.now = now
	c.flushes.recordFlush(now, c.pendingWrites[:count])
	var lastAccepted *raftpb.Message
	for _, write := range c.pendingWrites[:count] {
		if write.log == nil || write.log != c.log {
			continue
		}
		if write.snapshot != nil {
			mustSucceed(c.log.ApplySnapshot(write.snapshot))
		}
		mustSucceed(c.log.Append(write.entries))
		for _, response := range write.responses {
			c.deferToCandidate(response)
			if isAppendAccepted(response) && response.GetTo() != fetchSenderID {
				// Raft leaves this field unused. Peers need it to recognize a rolled-back log.
				response.LogTerm = new(c.log.getTerm(response.GetIndex()))
				lastAccepted = response
			}
			if response.GetTo() == c.log.id {
				c.stepMessage(response)
			} else {
				c.sendRaftMessage(response)
			}
		}
	}
	if lastAccepted != nil {
		c.shareAcknowledgement(lastAccepted)
	}
	c.pendingWrites = slices.Delete(c.pendingWrites, 0, count)
}

// isBacklogged reports whether message must be dropped to bound the memory in
// front of a stalled disk or store. The leader sends it again.
func (c *Core) isBacklogged(message *raftpb.Message) bool {
	if len(c.pendingWrites) >= maxPendingWriteCount {
		return !raft.IsResponseMsg(message.GetType()) && message.GetType() != raftpb.MsgHeartbeat
	}
	return len(message.GetEntries()) > 0 && c.log.retainedBytes > maxRetainedBytes
}

func (c *Core) applyEntries(message *raftpb.Message) {
	log := c.log
	for _, entry := range message.GetEntries() {
		if err := c.applyEntry(entry); err != nil {
			// The log is complete, and the next start finds this entry again if the cause remains.
			c.startRejoin(fmt.Errorf("committed entry %d is invalid: %w", entry.GetIndex(), err))
			return
		}
		if history := log.applied.Position.History; history > log.applied.Configuration.History {
			c.followHistory(history, "a committed block")
			return
		}
	}
	for _, response := range message.GetResponses() {
		c.stepMessage(response)
	}
	c.checkOwnMembership()
}

func (c *Core) applyEntry(entry *raftpb.Entry) error {
	log := c.log
	committed, members, err := decodeEntry(entry)
	switch {
	case err != nil:
		return err
	case members != nil:
		c.applyMembers(entry.GetIndex(), members)
	case committed != nil:
		// The first block of a branch skips ahead. So may, in a stored log, the block that follows a vouch.
		if previous := committed.Previous(); previous != log.applied.Position &&
			previous.Compare(log.applied.Position) <= 0 {
			return fmt.Errorf("block %d does not follow block %d", committed.Sequence, log.applied.Position.Sequence)
		}
		log.applied.Position = committed.Position()
		c.reportCommit(entry.GetIndex(), committed)
	}
	log.applied.Index, log.applied.Term = entry.GetIndex(), entry.GetTerm()
	log.retainEntry(len(entry.GetData()))
	if entry.GetIndex() > c.recovery.startIndex && entry.GetTerm() == c.election.term {
		c.recovery.isCurrent = true
	}
	return nil
}
