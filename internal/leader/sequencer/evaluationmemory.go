package sequencer

import (
	"cmp"
	"math"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
)

// The node's budget covers a request, but not what the leader derives from it. A rollback or a prefix deletion of a few
// bytes makes it copy a whole rule set. If that ended the process, the client's retry would end the next leader too.
// So an evaluation counts what it derives, together with its request, and fails before that is over the limit.

// The evaluations get evaluationMemoryPercent of the limit beyond voterBaseMemory, which Raft and gossip may hold, and
// at least minEvaluationMemoryPercent of all. That admits the rollback of the largest rule set on a voter of 2 GB.
// The rest is for the store's copy of the staged operations, and for garbage.
const evaluationMemoryPercent, minEvaluationMemoryPercent, voterBaseMemory = 63, 27, 160 << 20

// requestOpMemory is what an operation of a request takes beyond Submission.size, with its copy in the decision.
const requestOpMemory = 256

// transientCopyCount counts the scan's decoded values, the buffer of the record and their garbage.
// They exist beside an undo entry, which matters for large values.
const transientCopyCount = 4

var errEvaluationMemoryFull = errcode.New(errcode.Overloaded,
	"the large transactions in progress fill the leader's memory; retry later")

// evaluationMemory is what one evaluation has derived, while it runs.
type evaluationMemory struct {
	// sharedSize is the total of all running evaluations. It is nil in a preview.
	sharedSize    *atomic.Int64
	size, maxSize int
	// The rest is what a rollback of the changes so far would reserve.
	rollbackOpsSize, rollbackTargetSize, rollbackUndoSize, rollbackTransientSize int
}

func (c *Core) newEvaluationMemory(submission *Submission) evaluationMemory {
	memory := evaluationMemory{sharedSize: &c.derivedSize, maxSize: math.MaxInt}
	if c.settings.GetMemoryLimit != nil {
		if limit := c.settings.GetMemoryLimit(); limit > 0 {
			share := (limit - voterBaseMemory) / 100 * evaluationMemoryPercent
			memory.maxSize = int(max(share, limit/100*minEvaluationMemoryPercent))
			if submission.completion != nil {
				// Every site has the rollout already. Its start has passed, perhaps at another leader or before edits.
				memory.maxSize += memory.maxSize / 4
			}
		}
	}
	return memory
}

// reserveMemory adds size, which is negative for memory that has become garbage.
// The budget of an inline evaluation keeps that small, so it reserves nothing.
func (e *Evaluation) reserveMemory(size int) error {
	if e.undoMemory == nil {
		return nil
	}
	memory, requestSize := &e.memory, e.submission.size+requestOpMemory*len(e.submission.then.ops)
	memory.size += size
	totalSize := int(memory.sharedSize.Add(int64(size))) + e.undoMemory.decisionsSize + requestSize
	switch {
	case size <= 0:
	case memory.size+requestSize > memory.maxSize:
		return errcode.New(errcode.TooLarge, "the transaction and the values that it replaces or restores need over "+
			"the %d bytes that the leader's memory limit allows; change the keys in parts, or give the voters more "+
			"memory", memory.maxSize)
	case totalSize > memory.maxSize:
		return errEvaluationMemoryFull
	}
	return nil
}

// reserveUndoMemory is reserveMemory for an undo entry, which has a fixed limit too.
func (e *Evaluation) reserveUndoMemory(size int) error {
	transientSize := measureTransientCopies(size, e.undoMemory.size)
	if err := e.undoMemory.addSize(size); err != nil {
		return err
	}
	return cmp.Or(e.reserveMemory(size+transientSize), e.reserveMemory(-transientSize))
}

// measureTransientCopies exempts the first undo entry, so that any leader can replace one value.
func measureTransientCopies(entrySize, earlierEntriesSize int) int {
	return transientCopyCount * min(entrySize, earlierEntriesSize)
}

// limitVersionMemory makes transaction fail if it, or its rollback, needs more memory than an evaluation gets.
//
// A change can be made in parts, but its rollback cannot, and is needed in an incident. So the change is the one to
// refuse. That excludes a rollback itself, and what the leader commits of its own accord.
func (e *Evaluation) limitVersionMemory(transaction *versions.Transaction) {
	if e.undoMemory == nil {
		return
	}
	transaction.ReserveMemory = e.reserveUndoMemory
	isRollback := e.resolution != nil && e.resolution.Outcome.RestoredIndex != 0
	if !isRollback && e.submission.completion == nil && e.submission.expiredLease == nil {
		transaction.CheckChange = e.memory.addRollbackChange
	}
}

// addRollbackChange counts what a rollback reserves to undo change.
func (m *evaluationMemory) addRollbackChange(change *versions.KeyChange) error {
	entrySize := versions.MeasureUndoEntry(change.Key, &change.After)
	m.rollbackTransientSize = max(m.rollbackTransientSize, measureTransientCopies(entrySize, m.rollbackUndoSize))
	m.rollbackUndoSize += entrySize
	m.rollbackOpsSize += policy.MeasureDerivedOp(change.Key, change.Before.Visible)
	m.rollbackTargetSize += policy.MeasureTargetValue(change.Key, change.Before.Visible) +
		policy.MeasureTargetValue(change.Key, change.Before.Hidden)
	// It releases its target before it builds its undo entries.
	if m.rollbackOpsSize+max(m.rollbackTargetSize, m.rollbackUndoSize+m.rollbackTransientSize) > m.maxSize {
		return errcode.New(errcode.TooLarge, "a rollback of the transaction would need over the %d bytes that the "+
			"leader's memory limit allows; change the keys in parts, or give the voters more memory", m.maxSize)
	}
	return nil
}

// releaseMemory ends Run. jobQueue.measureDecisions counts the decision from then on.
func (e *Evaluation) releaseMemory() { _ = e.reserveMemory(-e.memory.size) } // A decrease cannot fail.
