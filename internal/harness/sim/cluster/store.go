package cluster

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/installer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

const (
	chunkCount               = 4
	chunkSize                = 1 << 20
	storeMaintenanceInterval = 200 * time.Millisecond
)

var errNotInLog = errors.New("the block is not in the log")

// storeModel is a node's store and catch-up directory. It holds sequences only:
// each block that enters it is compared with the history, which has the content.
type storeModel struct {
	// history is that of the log, and spoolHistory the highest one of which a block was spooled or skipped.
	history, spoolHistory *history
	// The log holds the blocks from first to head, and is synced up to durable. base
	// is the checkpoint that the state is built on.
	// Invariant: first-1 <= base <= durable <= head.
	first, base, durable, head uint64
	// checkpoints holds the complete checkpoints, oldest first. 0 is the empty store.
	checkpoints []uint64
	isDamaged   bool
	spool       block.Spans
	installer   installer.Model
}

func (s *simulation) newStoreModel() storeModel {
	return storeModel{
		history: s.histories[0], spoolHistory: s.histories[0], first: 1, checkpoints: []uint64{0},
		installer: installer.New(chunkCount),
	}
}

// checkpointSequenceBits splits a checkpoint's ID into the ordinal of its history and its sequence.
const checkpointSequenceBits = 32

func (h *history) encodeCheckpointID(sequence uint64) uint64 {
	return uint64(h.ordinal)<<checkpointSequenceBits | sequence
}

func (s *simulation) decodeCheckpointID(id uint64) (h *history, sequence uint64) {
	return s.histories[id>>checkpointSequenceBits], id & (1<<checkpointSequenceBits - 1)
}

// switchTo replaces the state by the checkpoint of h at base, and the log after it up to head.
func (m *storeModel) switchTo(h *history, base, head uint64) {
	m.raiseSpoolHistory(h)
	*m = storeModel{
		history: h, first: base + 1, base: base, durable: head, head: head, checkpoints: []uint64{base},
		spoolHistory: m.spoolHistory, spool: m.spool, installer: installer.New(chunkCount),
	}
}

// raiseSpoolHistory empties the spool for a higher history, and returns false for a lower one.
func (m *storeModel) raiseSpoolHistory(h *history) bool {
	if h.number > m.spoolHistory.number {
		m.spoolHistory, m.spool = h, nil
	}
	return h == m.spoolHistory
}

func (m *storeModel) clone() storeModel {
	cloned := *m
	cloned.checkpoints, cloned.spool = slices.Clone(m.checkpoints), slices.Clone(m.spool)
	cloned.installer.IsReceived = slices.Clone(m.installer.IsReceived)
	return cloned
}

func (m *storeModel) truncateLog(head uint64) {
	m.head, m.durable = head, head
	m.isDamaged = m.isDamaged || head < m.base
}

// getNewestCheckpoint returns 0 if there is none.
func (m *storeModel) getNewestCheckpoint() uint64 {
	if len(m.checkpoints) == 0 {
		return 0
	}
	return m.checkpoints[len(m.checkpoints)-1]
}

// listLog returns the blocks of h that the store and the spool offer.
func (m *storeModel) listLog(h *history) block.Spans {
	if h != m.spoolHistory {
		return nil
	} else if h != m.history {
		return slices.Clone(m.spool)
	}
	return block.MergeSpans(append([]block.Span{{First: m.first, Last: m.head}}, m.spool...))
}

func (m *storeModel) spoolBlocks(h *history, first, count uint64) {
	if m.raiseSpoolHistory(h) {
		m.spool = block.MergeSpans(append(m.spool, block.Span{First: first, Last: first + count - 1}))
	}
}

// hasChunk treats the first chunk of a damaged store as unreadable.
func (m *storeModel) hasChunk(id uint64, index int) bool {
	return m.installer.HasChunk(id, index) || m.hasCheckpoint(id) && (index > 0 || !m.isDamaged)
}

func (m *storeModel) hasCheckpoint(id uint64) bool {
	return slices.ContainsFunc(m.checkpoints, func(sequence uint64) bool {
		return m.history.encodeCheckpointID(sequence) == id
	})
}

func (n *node) getHeadCommit() *commit { return n.store.history.commits[n.store.head] }

// getState returns what a reader of the store sees.
func (n *node) getState() *blocktest.State { return &n.getHeadCommit().state }

func (n *node) isStoreFull() bool { return n.Now() < n.storeFullUntil }

// findCertifiedCheckpoint returns 0 if the log certifies none of the checkpoints.
func (n *node) findCertifiedCheckpoint() uint64 {
	for _, sequence := range slices.Backward(n.store.checkpoints) {
		if certifiedAt, found := n.store.history.certifiedAt[sequence]; found && certifiedAt <= n.store.head {
			return sequence
		}
	}
	return 0
}

// ReadBlocks implements sequencer.Log. It returns one block.
func (n *node) ReadBlocks(from uint64, _ int) ([]*block.Block, error) {
	if from < n.store.first || from > n.store.head {
		return nil, errNotInLog
	}
	return []*block.Block{n.store.history.commits[from].block}, nil
}

// FindRequest implements sequencer.Log.
func (n *node) FindRequest(requestKey string) (block.RequestRecord, bool) {
	// The clients share one token.
	found := n.store.history.loggedWrites[n.clients.writes[requestKey[strings.IndexByte(requestKey, 0)+1:]]]
	return found.record, found.sequence != 0 && found.sequence <= n.store.head
}

// applyBlock reports whether the store has the block afterwards.
func (p *process) applyBlock(committed *block.Block) bool {
	if p.requireCommitted(committed).Follows(p.getState().Position()) && !p.store.isDamaged && !p.isStoreFull() {
		p.store.head++
		p.notePrefetchBlocks(p.store.head - 1)
		p.notifyStoreChanged()
	}
	return committed.Position().Compare(p.getState().Position()) <= 0
}

func (p *process) notifyStoreChanged() {
	if p.voter != nil {
		p.voter.scheduleApply()
	}
}

// maintainStore writes checkpoints and trims the log, by the rules of store.Run.
func (p *process) maintainStore() {
	store, commits := &p.store, p.store.history.commits
	if store.isDamaged || p.isStoreFull() {
		return
	}
	// A replica's checkpoint starts after a random delay.
	if mark := commits[store.head].checkpointMark; mark > store.base && (p.voter != nil || p.drawChance(3)) {
		store.checkpoints, store.base, store.durable = append(store.checkpoints, mark), mark, store.head
	}
	cutoff := p.getState().Elapsed() - int64(p.settings.CheckpointInterval)
	certified := p.findCertifiedCheckpoint()
	var kept []uint64
	for index, sequence := range store.checkpoints {
		if index == len(store.checkpoints)-1 || sequence == certified && sequence != 0 ||
			p.voter != nil && (sequence == certified || commits[store.checkpoints[index+1]].state.Elapsed() >= cutoff) {
			kept = append(kept, sequence)
		}
	}
	if len(kept) < len(store.checkpoints) {
		store.durable = store.head // store.replaceCatalog syncs the log.
	}
	store.checkpoints = kept
	oldest := store.base
	if len(store.checkpoints) > 0 {
		oldest = store.checkpoints[0]
	}
	for store.first <= oldest && store.first < store.head && commits[store.first].state.Elapsed() < cutoff {
		store.first++
	}
}

// installSnapshot reports whether the log sufficed to switch the store.
func (p *process) installSnapshot() bool {
	store := &p.store
	if !store.installer.IsComplete() {
		p.failCheck(checkCommittedPrefix, "%s installs a snapshot with the chunks %v", p.info.Name,
			store.installer.IsReceived)
	}
	h, target := p.decodeCheckpointID(store.installer.Target)
	span, _ := store.listLog(h).FindSpan(target + 1)
	head := max(span.Last, target)
	if h.commits[head].state.Position().Compare(p.getState().Position()) < 0 {
		return false
	}
	store.switchTo(h, target, head)
	p.logger.Info("installed a snapshot", "checkpoint", target, "head", head)
	p.countEvent("snapshots installed")
	p.notifyStoreChanged()
	return true
}
