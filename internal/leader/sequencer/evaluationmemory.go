package sequencer

import (
	"cmp"
	"math"
	"sync/atomic"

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

var errEvaluationMemoryFull = errcode.New(errcode.Overloaded,
	"the large transactions in progress fill the leader's memory; retry later")

// evaluationMemory is what one evaluation has derived, while it runs.
type evaluationMemory struct {
	// sharedSize is the total of all running evaluations. It is nil in a preview.
	sharedSize    *atomic.Int64
	size, maxSize int
}

func (c *Core) newEvaluationMemory() evaluationMemory {
	memory := evaluationMemory{sharedSize: &c.derivedSize, maxSize: math.MaxInt}
	if c.settings.GetMemoryLimit != nil {
		if limit := c.settings.GetMemoryLimit(); limit > 0 {
			share := (limit - voterBaseMemory) / 100 * evaluationMemoryPercent
			memory.maxSize = int(max(share, limit/100*minEvaluationMemoryPercent))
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
	if err := e.undoMemory.addSize(size); err != nil {
		return err
	}
	// The scan's decoded values, the buffer of the record and their garbage exist beside the entry, which matters for
	// large values. The first entry is exempt, so that any leader can replace one value.
	const transientCopyCount = 4
	transientSize := transientCopyCount * min(size, e.memory.size)
	return cmp.Or(e.reserveMemory(size+transientSize), e.reserveMemory(-transientSize))
}

// releaseMemory ends Run. jobQueue.measureDecisions counts the decision from then on.
func (e *Evaluation) releaseMemory() { _ = e.reserveMemory(-e.memory.size) } // A decrease cannot fail.
