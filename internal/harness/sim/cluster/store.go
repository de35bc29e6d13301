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

func newStoreModel() storeModel {
	return storeModel{first: 1, checkpoints: []uint64{0}, installer: installer.New(chunkCount)}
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

func (m *storeModel) listLog() block.Spans {
	return block.MergeSpans(append([]block.Span{{First: m.first, Last: m.head}}, m.spool...))
}

func (m *storeModel) spoolBlocks(first, count uint64) {
	m.spool = block.MergeSpans(append(m.spool, block.Span{First: first, Last: first + count - 1}))
}

// hasChunk treats the first chunk of a damaged store as unreadable.
func (m *storeModel) hasChunk(sequence uint64, index int) bool {
	return m.installer.HasChunk(sequence, index) ||
		slices.Contains(m.checkpoints, sequence) && (index > 0 || !m.isDamaged)
}

// getState returns what a reader of the store sees.
func (n *node) getState() *blocktest.State { return &n.history.commits[n.store.head].state }

func (n *node) isStoreFull() bool { return n.Now() < n.storeFullUntil }

// findCertifiedCheckpoint returns 0 if the log certifies none of the checkpoints.
func (n *node) findCertifiedCheckpoint() uint64 {
	for _, sequence := range slices.Backward(n.store.checkpoints) {
		if certifiedAt, found := n.history.certifiedAt[sequence]; found && certifiedAt <= n.store.head {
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
	return []*block.Block{n.history.commits[from].block}, nil
}

// FindRequest implements sequencer.Log.
func (n *node) FindRequest(requestKey string) (block.RequestRecord, bool) {
	// The clients share one token.
	found := n.clients.writes[requestKey[strings.IndexByte(requestKey, 0)+1:]]
	return found.record, found.sequence != 0 && found.sequence <= n.store.head
}

// applyBlock reports whether the store has the block afterwards.
func (p *process) applyBlock(committed *block.Block) bool {
	if p.requireCommitted(committed).Sequence == p.store.head+1 && !p.store.isDamaged && !p.isStoreFull() {
		p.store.head++
		p.notifyStoreChanged()
	}
	return committed.Sequence <= p.store.head
}

func (p *process) notifyStoreChanged() {
	if p.voter != nil {
		p.voter.scheduleApply()
	}
}

// maintainStore writes checkpoints and trims the log, by the rules of store.Run.
func (p *process) maintainStore() {
	store, commits := &p.store, p.history.commits
	if store.isDamaged || p.isStoreFull() {
		return
	}
	// A replica's checkpoint starts after a random delay.
	if mark := commits[store.head].checkpointMark; mark > store.base && (p.voter != nil || p.drawChance(3)) {
		store.checkpoints, store.base, store.durable = append(store.checkpoints, mark), mark, store.head
	}
	cutoff := p.getState().Time() - int64(p.settings.CheckpointInterval)
	certified := p.findCertifiedCheckpoint()
	var kept []uint64
	for index, sequence := range store.checkpoints {
		if index == len(store.checkpoints)-1 ||
			p.voter != nil && (sequence == certified || commits[store.checkpoints[index+1]].state.Time() >= cutoff) {
			kept = append(kept, sequence)
		}
	}
	store.checkpoints = kept
	oldest := store.base
	if len(store.checkpoints) > 0 {
		oldest = store.checkpoints[0]
	}
	for store.first <= oldest && store.first < store.head && commits[store.first].state.Time() < cutoff {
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
	target := store.installer.Target
	span, _ := store.listLog().FindSpan(target + 1)
	head := max(span.Last, target)
	if head < store.head {
		return false
	}
	*store = storeModel{
		first: target + 1, base: target, durable: head, head: head, checkpoints: []uint64{target}, spool: store.spool,
		installer: installer.New(chunkCount),
	}
	p.logger.Info("installed a snapshot", "checkpoint", target, "head", head)
	p.countEvent("snapshots installed")
	p.notifyStoreChanged()
	return true
}
