package sequencer

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// heartbeatInterval lets replicas tell an idle log from a silent parent.
	heartbeatInterval = 250 * time.Millisecond
	// pipelinedBlockInterval is the least interval while an earlier block has yet
	// to commit. Each block costs every voter a sync, whatever its size.
	pipelinedBlockInterval = time.Millisecond
	// maxInFlightSize bounds the sealed bytes that the leader has yet to apply.
	maxInFlightSize = 32 << 20
	// settleTimeout is how long a former leader waits to learn whether its last
	// blocks committed. It covers an election.
	settleTimeout = 2 * time.Second
	// recordOverhead approximates the encoded size of a record beyond its strings.
	recordOverhead = 8
)

// batch is the content of one block, and the replies that wait for it.
type batch struct {
	body block.Body
	size int
	// replies are valid only if this block commits: their results depend on the
	// state before it, and on this node still having led when it was evaluated.
	replies []Reply
	// closeBatch sets the remaining fields. SealDrafts adds position.Hash and clears draft.
	position block.Position
	closedAt time.Duration
	draft    *block.Draft
	usages   []admission.Usage
}

func (b *batch) hasContent() bool {
	return b.size > 0 || len(b.replies) > 0 || len(b.body.AbortedStagings) > 0 || b.body.Certificate != nil
}

func measureOps(ops []kv.Op) int { return kv.SumSizes(ops) + recordOverhead*len(ops) }

// replyAfterCommit answers submission once the open block has committed.
func (c *Core) replyAfterCommit(submission *Submission, result txn.Result, err error) {
	submission.releaseRequest()
	c.uncommittedCount++
	c.open.replies = append(c.open.replies, Reply{Submission: submission, Result: result, Err: err})
}

// appendTransaction sequences transaction, whose net effect is that of writes in
// order, and charges it to chargedAccount.
func (c *Core) appendTransaction(
	transaction block.Transaction, chargedAccount *admission.Account, writes ...*writeset.Set,
) block.RequestRecord {
	transaction.Index = c.getLastIndex()
	if transaction.Modifies {
		transaction.Index++
		c.latestWriteWall = max(c.latestWriteWall, c.time.Wall)
	}
	size := measureOps(transaction.Ops) + 2*recordOverhead +
		len(transaction.RequestID) + len(transaction.Author) + len(transaction.Message)
	c.open.body.Transactions = append(c.open.body.Transactions, transaction)
	c.open.size += size
	c.limiter.AddUsage(chargedAccount, size, transaction.Ops)
	if transaction.RequestID != "" {
		c.pendingRequests[transaction.RequestKey()] = transaction.RequestRecord()
	}
	var amendedJobs []*job
	if transaction.Staged == nil { // A large transaction has too many keys to look up in the loop.
		amendedJobs = c.jobs.noteTemporaryWrites(&c.state, writes, transaction.Index)
	}
	var revoked []system.RevokedCredential
	for _, set := range writes {
		revoked = append(revoked, listRevokedCredentials(&c.state, set)...)
		c.state.Push(writeset.Layer{Set: set, Sequence: c.head.Sequence + 1, Index: transaction.Index})
		c.invalidateRecords(set)
		c.jobs.markConflicts(set, amendedJobs)
	}
	if len(revoked) > 0 && transaction.Modifies {
		c.appendReceipt(revoked)
	}
	return transaction.RequestRecord()
}

// getLastIndex returns the index after every sequenced transaction.
func (c *Core) getLastIndex() uint64 {
	if transactions := c.open.body.Transactions; len(transactions) > 0 {
		return transactions[len(transactions)-1].Index
	}
	return c.head.Index
}

func (c *Core) sealIfFull() {
	if c.open.size >= admission.FullBlockSize {
		c.sealBlock()
		c.backgroundBlockTime = c.now // A stream of full blocks must not starve background work.
	}
}

// sealBlock seals the open batch at once, so that admission is charged for it
// before the next decision.
func (c *Core) sealBlock() { c.SealDrafts(c.closeBatch()) }

// closeBatch fixes the content of the next block.
func (c *Core) closeBatch() *block.Draft {
	closed := c.open
	stamp := block.NewStamp(c.time.Wall, c.time.Elapsed)
	closed.draft, closed.usages = block.NewDraft(c.head, c.term, stamp, &closed.body), c.limiter.TakeUsages()
	closed.position, closed.closedAt = closed.draft.Position(), c.now
	c.open, c.head, c.lastSealTime = batch{}, closed.position, c.now
	c.backgroundBlockTime = c.now + c.limiter.GetBackgroundInterval()
	c.inFlight = append(c.inFlight, &closed)
	c.inFlightSize += closed.size
	return closed.draft
}

// SealDrafts turns the drafts up to last into blocks, unless they are sealed or
// abandoned already.
func (c *Core) SealDrafts(last *block.Draft) {
	for _, closed := range c.inFlight {
		if c.effects.Failure != nil || closed.draft == nil || closed.position.Compare(last.Position()) > 0 {
			continue
		}
		if err := c.checker.CheckDraft(closed.draft); err != nil {
			c.rejectBatch(closed, err)
			return
		}
		proposal := closed.draft.Seal(c.sealed.Hash, c.settings.Signer)
		closed.draft, closed.position, c.sealed = nil, proposal.Position(), proposal.Position()
		c.limiter.ChargeBlock(c.now, time.Duration(proposal.Elapsed), closed.usages, proposal.GetDetachedSize())
		c.effects.Blocks = append(c.effects.Blocks, proposal)
	}
}

// rejectBatch makes Tick end the leadership, since c.state holds the writes of invalid. Their
// error is final: sent to the next leader, they would end its term too.
func (c *Core) rejectBatch(invalid *batch, cause error) {
	c.effects.Failure = cause
	c.inFlight = slices.DeleteFunc(c.inFlight, func(other *batch) bool { return other == invalid })
	c.finishBatch(invalid, errcode.New(errcode.Internal,
		"the leader built an invalid block; nothing was applied: %v", cause))
}

// Advance replaces the applied state and answers the requests that it settles.
// The Core reads state until the next Advance.
func (c *Core) Advance(state State) {
	applied := state.Position()
	settledCount := 0
	for settledCount < len(c.inFlight) && c.inFlight[settledCount].position.Compare(applied) <= 0 {
		settledCount++
	}
	// By the hash chain, if the last settled block committed then all did.
	allCommitted := settledCount > 0 && c.inFlight[settledCount-1].position == applied
	for _, settled := range c.inFlight[:settledCount] {
		var err error
		if !allCommitted {
			err = c.checkCommitted(settled.position)
		}
		c.limiter.RecordCommit(c.now - settled.closedAt)
		c.finishBatch(settled, err)
	}
	c.inFlight = slices.Delete(c.inFlight, 0, settledCount)
	c.migration.Advance(state)
	c.state.Rebase(c.migration.GetFacts().Wrap(state), applied.Sequence)
	c.appliedSequence = applied.Sequence
	if settledCount > 0 && !allCommitted || applied.Compare(c.head) > 0 {
		c.StepDown(nil) // Another leader has extended the log.
	}
}

var errOutcomeUnknown = errcode.New(errcode.OutcomeUnknown,
	"the leader lost its majority after proposing the write; retry with the same request_id")

// checkCommitted returns nil if the applied log holds position, and ErrNotLeader
// if it holds another block instead.
func (c *Core) checkCommitted(position block.Position) error {
	blocks, err := c.log.ReadBlocks(position.Sequence, 1)
	switch {
	case err != nil || len(blocks) == 0:
		return errOutcomeUnknown
	case blocks[0].Position() != position:
		return ErrNotLeader
	default:
		return nil
	}
}

// finishBatch sends the replies of a batch that committed, or else failure.
func (c *Core) finishBatch(finished *batch, failure error) {
	for _, reply := range finished.replies {
		if failure != nil {
			reply.Result, reply.Err = txn.Result{}, failure
		}
		c.reply(reply.Submission, reply.Result, reply.Err)
	}
	for i := range finished.body.Transactions {
		delete(c.pendingRequests, finished.body.Transactions[i].RequestKey())
	}
	c.uncommittedCount -= len(finished.replies)
	c.inFlightSize -= finished.size
}

// StepDown ends the leadership. refused, if not nil, is the first block that was
// certainly not proposed. Keep calling Advance and Tick until IsFinished.
func (c *Core) StepDown(refused *block.Block) {
	if !c.hasSteppedDown {
		c.hasSteppedDown, c.stepDownTime = true, c.now
		c.finishBatch(&c.open, ErrNotLeader)
		c.open = batch{}
		c.failInFlight(c.sealed.Sequence+1, ErrNotLeader)
		c.refuseUnsequenced()
	}
	if refused != nil {
		c.failInFlight(refused.Sequence, ErrNotLeader)
	}
}

func (c *Core) abandonInFlight() {
	if c.now >= c.stepDownTime+settleTimeout {
		c.failInFlight(0, errOutcomeUnknown)
	}
}

func (c *Core) failInFlight(fromSequence uint64, failure error) {
	c.inFlight = slices.DeleteFunc(c.inFlight, func(sealed *batch) bool {
		if sealed.position.Sequence < fromSequence {
			return false
		}
		c.finishBatch(sealed, failure)
		return true
	})
}
