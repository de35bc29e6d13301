package cluster

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// The values of Violation.Check. docs/design/simulator.md defines them.
const (
	checkOneHistory       = "one history"
	checkCommittedPrefix  = "committed prefix"
	checkDurability       = "durability"
	checkRefusedWrites    = "refused writes"
	checkRetries          = "retries"
	checkResults          = "results"
	checkExpiry           = "expiry"
	checkClocks           = "clocks"
	checkLinearizableRead = "linearizable reads"
	checkStaleness        = "staleness"
	checkReadiness        = "readiness"
	checkConvergence      = "convergence"
	checkNoPanic          = "no panic"
)

// history is the one log that the cluster may have, until a disaster. It only grows, so a cluster
// that loses a committed block fails when it commits another in its stead.
type history struct {
	// number is that of its blocks, and ordinal its index in simulation.histories.
	number  uint64
	ordinal int
	// lastKeptIndex is the last index of the previous history that stays valid.
	genesisSequence, lastKeptIndex uint64
	isReplaced                     bool
	replacedAt                     time.Duration
	loggedWrites                   map[*write]loggedWrite
	// commits is indexed by sequence, and nil before the first state, at genesisSequence.
	commits []*commit
	// modelsByIndex is indexed by transaction index.
	modelsByIndex map[uint64]kvtest.Model
	// certifiedAt maps a checkpoint's sequence to that of its first certificate.
	certifiedAt map[uint64]uint64
	leaders     map[uint64]*node
	// lastProposed holds, by term, the last sequence that was proposed before the history was replaced.
	lastProposed map[uint64]uint64
	// newestTerm is the highest key of leaders.
	newestTerm uint64
}

type commit struct {
	block *block.Block
	state blocktest.State
	// time is when a voter first knew that the block had committed.
	time time.Duration
	// checkpointMark is the last block up to this one that asked for a checkpoint.
	checkpointMark uint64
	// leaderName is the leader that state names.
	leaderName string
}

// loggedWrite is the record of a write in the block at sequence.
type loggedWrite struct {
	sequence uint64
	record   block.RequestRecord
}

func newHistory() *history {
	return &history{
		number: block.Origin.History, commits: []*commit{{state: blocktest.NewState()}},
		modelsByIndex: map[uint64]kvtest.Model{}, loggedWrites: map[*write]loggedWrite{},
		certifiedAt: map[uint64]uint64{}, leaders: map[uint64]*node{}, lastProposed: map[uint64]uint64{},
	}
}

func (h *history) getLastCommit() *commit { return h.commits[len(h.commits)-1] }

func (h *history) getHead() block.Position { return h.getLastCommit().state.Position() }

func (h *history) containsPosition(position block.Position) bool {
	return h != nil && h.genesisSequence <= position.Sequence && position.Sequence < uint64(len(h.commits)) &&
		h.commits[position.Sequence].state.Position() == position
}

// findHistory returns nil unless the history with number has begun.
func (s *simulation) findHistory(number uint64) *history {
	if index := slices.IndexFunc(s.histories, func(h *history) bool { return h.number == number }); index >= 0 {
		return s.histories[index]
	}
	return nil
}

// requireCommitted returns the history's copy of a block that the node received.
func (n *node) requireCommitted(received *block.Block) *block.Block {
	h := n.findHistory(received.History)
	if !h.containsPosition(received.Position()) {
		n.failCheck(checkCommittedPrefix, "%s received block %d of term %d, which is not committed", n.info.Name,
			received.Sequence, received.Term)
	}
	return h.commits[received.Sequence].block
}

func (n *node) recordLeadership(term uint64) {
	if n.store.history != n.history {
		n.failCheck(checkOneHistory, "%s leads history %d, which has been replaced", n.info.Name,
			n.store.history.number)
	}
	n.checkBranchCopies()
	if other := n.history.leaders[term]; other != nil {
		n.failCheck(checkOneHistory, "%s leads term %d, which %s has led", n.info.Name, term, other.info.Name)
	}
	n.countEvent("leaders elected")
	n.history.leaders[term], n.history.newestTerm = n, max(n.history.newestTerm, term)
}

// recordCommit checks a block that this voter reports as committed.
func (n *node) recordCommit(committed *block.Block) {
	h := n.history
	if n.findHistory(committed.History).containsPosition(committed.Position()) {
		return
	} else if committed.History > h.number {
		n.recordBranch(committed)
		return
	}
	if n.isLateCommit(committed) {
		h = n.findHistory(committed.History)
	}
	previous := h.getLastCommit()
	state, transactions, err := previous.state.ApplyBlock(committed)
	if err != nil {
		n.failCheck(checkOneHistory, "%s committed a block of term %d that contradicts the history: %v", n.info.Name,
			committed.Term, err)
	}
	n.checkBlockTime(previous.state.GetTime(), committed)
	n.checkDurableCopies(committed)
	added := &commit{
		block: committed, state: state, time: n.Now(), checkpointMark: previous.checkpointMark,
		leaderName: previous.leaderName,
	}
	body, _ := committed.DecodeBody() // ApplyBlock has decoded it too.
	if body.Checkpoint {
		added.checkpointMark = committed.Sequence
	}
	if certificate := body.Certificate; certificate != nil && h.certifiedAt[certificate.Sequence] == 0 {
		h.certifiedAt[certificate.Sequence] = committed.Sequence
	}
	for _, transaction := range transactions {
		if !h.isReplaced { // Otherwise the current history has decided the write's outcome.
			n.checkTransaction(committed, &transaction)
		}
		if transaction.Modifies {
			h.modelsByIndex[transaction.Index] = transaction.After
		} else if len(transaction.Ops) > 0 {
			// Without a valid record, no node becomes ready.
			voterSet, _, _ := system.VoterSets.Get(transaction.After, "")
			added.leaderName = voterSet.Leader
		}
	}
	n.countEvent("blocks committed")
	h.commits = append(h.commits, added)
}

// isLateCommit reports whether a delayed message has completed the majority of a block in a replaced history.
// The block was proposed before the replacement, and the voter is still in its term.
func (n *node) isLateCommit(committed *block.Block) bool {
	h := n.findHistory(committed.History)
	return h != nil && h.isReplaced && committed.Sequence <= h.lastProposed[committed.Term] &&
		n.running.voter.core.Status().Term == committed.Term
}

// checkDurableCopies requires the smallest quorum of any simulated configuration.
// A voter that has lost its disk may have had a copy.
func (s *simulation) checkDurableCopies(committed *block.Block) {
	const minQuorumSize = 2
	copyCount := 0
	for _, voter := range s.voters {
		if voter.hasLostData ||
			slices.ContainsFunc(voter.raftDisk.Log.Entries, func(entry *raftpb.Entry) bool {
				// The members precede the first block of a branch.
				return bytes.HasSuffix(entry.GetData(), committed.Bytes())
			}) {
			copyCount++
		}
	}
	if copyCount < minQuorumSize {
		s.failCheck(checkDurability, "block %d committed with %d synced copies, expected at least %d",
			committed.Sequence, copyCount, minQuorumSize)
	}
}

func (s *simulation) checkTransaction(committed *block.Block, transaction *blocktest.AppliedTransaction) {
	if w := s.clients.writes[transaction.Message]; w != nil {
		s.checkClientTransaction(w, committed.Sequence, transaction)
		return
	}
	for _, op := range transaction.Ops {
		if op.Space != kv.User {
			continue
		}
		if transaction.Author != sequencer.ExpiryAuthor || op.Kind != kv.Delete {
			s.failCheck(checkExpiry, "block %d changes %s without a request", committed.Sequence, op.Key)
		}
		item, _ := transaction.Before.GetItem(kv.User, op.Key)
		s.checkExpiredItem(committed, item)
	}
}

func (s *simulation) checkClientTransaction(w *write, sequence uint64, transaction *blocktest.AppliedTransaction) {
	name := w.request.Message
	ops, conditionFailed := evaluateRequest(&w.request, transaction.Before)
	switch {
	case s.history.loggedWrites[w].sequence != 0:
		s.failCheck(checkRetries, "%s is in blocks %d and %d", name, s.history.loggedWrites[w].sequence, sequence)
	case w.unrefusedCount == 0:
		s.failCheck(checkRefusedWrites, "%s is in block %d, but every attempt was refused", name, sequence)
	case conditionFailed != transaction.ConditionFailed || transaction.Modifies != (len(ops) > 0) ||
		!s.isLoggedAs(ops, transaction):
		s.failCheck(checkResults,
			"%s in block %d has ConditionFailed %t and %d operations, expected %t and the request's %d",
			name, sequence, transaction.ConditionFailed, len(transaction.Ops), conditionFailed, len(ops))
	case !conditionFailed && slices.ContainsFunc(w.request.Conditions, s.history.hasLostIndex):
		s.failCheck(checkResults, "%s in block %d has passed a condition on a lost index", name, sequence)
	case transaction.Staged != nil:
		s.countEvent("staged transactions committed")
	}
	w.sequence, s.history.loggedWrites[w] = sequence, loggedWrite{sequence, transaction.RequestRecord()}
}

func (h *history) hasLostIndex(condition txn.Condition) bool {
	return h.ordinal > 0 && h.lastKeptIndex < condition.Number && condition.Number < h.number*indexesPerHistory
}

// evaluateRequest returns the operations that request must perform on state. It shares
// no code with the sequencer, and knows only the conditions that clients send.
func evaluateRequest(request *txn.Request, state kvtest.Model) (ops []kv.Op, conditionFailed bool) {
	ops = request.Ops
	for _, condition := range request.Conditions {
		if item, _ := state.GetItem(kv.User, condition.Keys.Start); item.ModIndex != condition.Number {
			ops, conditionFailed = request.ElseOps, true
		}
	}
	for _, op := range ops {
		if op.Kind == kv.Put || len(slices.Collect(state.Scan(kv.User, op.Range()))) > 0 {
			return ops, conditionFailed
		}
	}
	return nil, conditionFailed
}
