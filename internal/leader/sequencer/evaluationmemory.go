package sequencer

import (
	"cmp"
	"math"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store/delta"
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

// entryOpMemory is the lists' share of the operation for an override's entry.
const entryOpMemory = 128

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
	// limit is that of the voter called limitOwner, from which maxSize results. limitOwner is empty for the leader.
	limit      int64
	limitOwner string
	// smallest is the zero VoterMemory unless a voter has less memory than the leader.
	smallest VoterMemory
	// layerSize is the result of measureLayerMemory, which may be nil, at the start of Run.
	measureLayerMemory func() int64
	layerSize          int64
	// validatorSize is the most that a schema check has reserved, or that of a rollback would.
	validatorSize int
	// The rest is what a rollback of the changes so far would reserve, and what it would add to each store.
	rollbackOpsSize, rollbackTargetSize, rollbackUndoSize, rollbackTransientSize, rollbackLayerSize int
}

// computeEvaluationShare returns what the evaluations may take of limit.
func computeEvaluationShare(limit int64) int {
	return int(max((limit-voterBaseMemory)/100*evaluationMemoryPercent, limit/100*minEvaluationMemoryPercent))
}

func (c *Core) newEvaluationMemory(submission *Submission) evaluationMemory {
	source := c.jobs.memorySource
	memory := evaluationMemory{
		sharedSize: &c.derivedSize, maxSize: math.MaxInt, measureLayerMemory: source.MeasureLayers,
	}
	if c.settings.GetMemoryLimit != nil {
		memory.limit = c.settings.GetMemoryLimit()
	}
	smallest := source.findSmallestVoter()
	if smallest.Limit > 0 && (memory.limit == 0 || smallest.Limit < memory.limit) {
		memory.smallest = smallest
		// Any voter may be the leader that has to complete a rollout, and nobody could be told of a refusal then.
		if submission.Request.HasOverlayAction(txn.StartRollout) {
			memory.limit, memory.limitOwner = smallest.Limit, smallest.Name
		}
	}
	if memory.limit > 0 {
		if memory.maxSize = computeEvaluationShare(memory.limit); submission.completion != nil {
			// Every site has the rollout already. Its start has passed, perhaps at another leader or before edits.
			memory.maxSize += memory.maxSize / 4
		}
	}
	return memory
}

func (m *evaluationMemory) describeLimit() string {
	if m.limitOwner != "" {
		return "the memory limit of voter " + m.limitOwner
	}
	return "the leader's memory limit"
}

func (m *evaluationMemory) newTooLargeError() error {
	return errcode.New(errcode.TooLarge, "the transaction and the values that it replaces or restores need over "+
		"the %d bytes that %s allows; change the keys in parts, or give the voters more memory",
		m.maxSize, m.describeLimit())
}

func (s *Submission) measureEvaluatedMemory() int {
	return s.size + requestOpMemory*len(s.then.ops) + s.longKeyMemory
}

func measureLongKeys(ops []kv.Op) (size int) {
	for i := range ops {
		size += policy.MeasureLongKey(ops[i].Key)
	}
	return size
}

// reserveMemory adds size, which is negative for memory that has become garbage.
// The budget of an inline evaluation keeps that small, so it reserves nothing. e may be its nil self.
func (e *Evaluation) reserveMemory(size int) error {
	if e == nil || e.undoMemory == nil {
		return nil
	}
	memory, requestSize := &e.memory, e.submission.measureEvaluatedMemory()
	memory.size += size
	totalSize := int(memory.sharedSize.Add(int64(size))) + e.undoMemory.decisionsSize + requestSize
	switch {
	case size <= 0:
	case memory.size+requestSize > memory.maxSize:
		return memory.newTooLargeError()
	case totalSize > memory.maxSize:
		return errEvaluationMemoryFull
	case totalSize > memory.maxSize-memory.measureLayerExcess(memory.limit):
		return errLayersFull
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

// reserveEntryMemory covers the operation that puts an override's entry, which copies a key and its value.
func (e *Evaluation) reserveEntryMemory(entry kv.Op) error {
	return e.reserveMemory(entryOpMemory + len(entry.Key) + len(entry.Value) + policy.MeasureLongKey(entry.Key))
}

// reserveValidatorMemory covers the compiled schemas with which rules check writes. Call release even after an error.
func (e *Evaluation) reserveValidatorMemory(rules policy.Rules, writes *writeset.Set) (release func(), err error) {
	if e.undoMemory == nil || !writes.HasPut() {
		return func() {}, nil
	}
	size := rules.EstimateValidatorMemory()
	e.memory.validatorSize = max(e.memory.validatorSize, size)
	self := e.self
	return func() { _ = self.reserveMemory(-size) }, e.reserveMemory(size) // A decrease cannot fail.
}

// limitVersionMemory makes transaction fail if it needs more memory than an evaluation gets. It returns the function
// that fails if its rollback does, or nil.
//
// A change can be made in parts, but its rollback cannot, and is needed in an incident. So the change is the one to
// refuse. That excludes a rollback itself, and what the leader commits of its own accord.
func (e *Evaluation) limitVersionMemory(
	transaction *versions.Transaction, rules policy.Rules,
) func(*versions.KeyChange, bool) error {
	if e.undoMemory == nil {
		return nil
	}
	self := e.self
	transaction.ReserveMemory = self.reserveUndoMemory
	isRollback := e.resolution != nil && e.resolution.Outcome.RestoredIndex != 0
	if isRollback || e.submission.completion != nil || e.submission.expiredLease != nil {
		return self.reserveRecordKeys
	}
	validatorSize := rules.EstimateValidatorMemory()
	return func(change *versions.KeyChange, isOwnKey bool) error {
		if change.Before.Visible != nil || change.Before.Hidden != nil { // The rollback has a put to check.
			self.memory.validatorSize = max(self.memory.validatorSize, validatorSize)
		}
		return cmp.Or(self.reserveRecordKeys(change, isOwnKey), self.memory.addRollbackChange(change, isOwnKey))
	}
}

func (e *Evaluation) reserveRecordKeys(change *versions.KeyChange, _ bool) error {
	return e.reserveMemory(measureRecordKeys(change.Key, versions.MeasureUndoEntry(change.Key, &change.Before)))
}

// measureRecordKeys returns the share of an undo entry in the copies of user keys that its record needs: in its own
// key, twice in its reference, and in the store. That matters if the keys are so long that a record has few.
func measureRecordKeys(key []byte, entrySize int) int {
	const copyCount, meanRecordSize = 4, 12 << 10
	return copyCount * policy.MeasureLongKey(key) * min(entrySize, meanRecordSize) / meanRecordSize
}

// addRollbackChange counts what a rollback reserves to undo change. Each rule set around the key has its own undo
// entry, but the key has one operation, which counts with the innermost.
func (m *evaluationMemory) addRollbackChange(change *versions.KeyChange, isOwnKey bool) error {
	entrySize := versions.MeasureUndoEntry(change.Key, &change.After)
	m.rollbackTransientSize = max(m.rollbackTransientSize, measureTransientCopies(entrySize, m.rollbackUndoSize))
	m.rollbackUndoSize += entrySize + measureRecordKeys(change.Key, entrySize)
	if isOwnKey {
		keptSize, listSize := policy.MeasureRollback(change.Key, change.Before.Visible, change.Before.Hidden)
		m.rollbackOpsSize, m.rollbackTargetSize = m.rollbackOpsSize+keptSize, m.rollbackTargetSize+listSize
		m.rollbackLayerSize += int(delta.EstimateMemory(&kv.Op{Kind: kv.Put, Key: change.Key}))
	}
	// It releases the list of its target, then checks the schemas, and then builds its undo entries.
	peakSize := max(m.rollbackTargetSize, m.validatorSize, m.rollbackUndoSize+m.rollbackTransientSize)
	if m.rollbackOpsSize+peakSize > m.maxSize {
		return errcode.New(errcode.TooLarge, "a rollback of the transaction would need over the %d bytes that %s "+
			"allows; change the keys in parts, or give the voters more memory", m.maxSize, m.describeLimit())
	}
	return m.checkLayerSize("a rollback of the transaction", m.rollbackLayerSize)
}

// releaseMemory ends Run. jobQueue.measureDecisions counts the decision from then on.
func (e *Evaluation) releaseMemory() { _ = e.reserveMemory(-e.memory.size) } // A decrease cannot fail.
