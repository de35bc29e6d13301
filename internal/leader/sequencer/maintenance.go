package sequencer

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// checkpointRequests has one record, called "".
	checkpointRequests system.Table[checkpointRequest] = "checkpoint"
	// maxIdleBlockCount lets a log of nothing but heartbeats be trimmed too. It is
	// about seven hours and 20 MB.
	maxIdleBlockCount = 100_000
	// checkpointTimeout is how long a leader waits for its own store to write the
	// previous checkpoint before it requests another anyway.
	checkpointTimeout = 30 * time.Minute
	// opsPerMaintenance divides the leader's own changes of many records, so that they can span blocks.
	opsPerMaintenance = 256
)

// checkpointRequest is the last block that asked for a checkpoint, or the start of
// the history, for which Sequence is 0.
type checkpointRequest struct {
	History  uint64 `json:"history"`
	Sequence uint64 `json:"sequence"`
	Index    uint64 `json:"index"`
	Elapsed  int64  `json:"time"`
}

// appendMaintenance sequences changes to system records that take no index.
func (c *Core) appendMaintenance(ops ...kv.Op) {
	c.appendTransaction(block.Transaction{Ops: ops}, nil, writeset.New(ops))
}

// startHistory commits the genesis records, unless an earlier leader has. A
// large roster spans blocks; the checkpoint request comes last, so a successor
// repeats an incomplete genesis, and no client write precedes it.
func (c *Core) startHistory() (err error) {
	c.lastCheckpointRequest, _, err = checkpointRequests.Get(&c.state, "")
	if err != nil || c.lastCheckpointRequest.History == c.head.History {
		return err
	}
	c.updateLimits()
	// A restored state has its own records. Writing those of Genesis would make
	// revoked tokens and retired sites valid again.
	if restore, isRestored, err := system.FindRestore(&c.state, c.head.History); err != nil {
		return err
	} else if isRestored && (!restore.IsVouch || c.lastCheckpointRequest.History != 0) { // A vouch may precede genesis.
		draft, err := audit.DescribeRestore(&c.state, restore)
		if err != nil {
			return err
		}
		c.appendMaintenance(draft.BuildOps(&c.state, c.getLastIndex(), c.time.Wall)...)
		c.auditRestoreAborts(restore)
		c.putCheckpointRequest(0)
		return nil
	}
	for ops := range slices.Chunk(c.settings.Genesis.BuildOps(), opsPerMaintenance) {
		c.appendMaintenance(ops...)
		c.sealIfFull()
	}
	firstIndex, err := system.FindFirstIndex(&c.state)
	if firstIndex > block.Origin.Index && firstIndex == c.getLastIndex() {
		c.takeEmptyIndex() // The genesis records take no index, so nodes may differ at the first one.
	}
	c.putCheckpointRequest(0)
	return err
}

func (c *Core) putCheckpointRequest(sequence uint64) {
	c.lastCheckpointRequest = checkpointRequest{
		History: c.head.History, Sequence: sequence, Index: c.getLastIndex(), Elapsed: c.time.Elapsed,
	}
	c.appendMaintenance(checkpointRequests.Put("", c.lastCheckpointRequest))
}

// ConsiderCheckpoint requests a checkpoint if one is due. newestSequence
// is that of the local store's newest checkpoint. Call it periodically.
func (c *Core) ConsiderCheckpoint(newestSequence uint64, isUrgent bool) {
	elapsed := time.Duration(c.time.Elapsed - c.lastCheckpointRequest.Elapsed)
	if c.hasSteppedDown || newestSequence < c.lastCheckpointRequest.Sequence && elapsed < checkpointTimeout {
		return
	}
	hasChanged := c.getLastIndex() > c.lastCheckpointRequest.Index || c.head.Sequence-newestSequence > maxIdleBlockCount
	if isUrgent || hasChanged && elapsed >= c.settings.CheckpointInterval {
		c.open.body.IsFullCheckpoint = c.splitSequence != 0 && c.splitSequence == c.lastCheckpointRequest.Sequence
		c.putCheckpointRequest(c.head.Sequence + 1)
		c.open.body.Checkpoint = true
	}
}

// ConsiderEmptyIndex takes an index without a change if checkpointIndex, that of the local store's newest
// checkpoint, is still the last; see system.EmptyIndexes. Call it periodically.
func (c *Core) ConsiderEmptyIndex(checkpointIndex uint64) {
	if c.hasSteppedDown || checkpointIndex != c.getLastIndex() || checkpointIndex == block.Origin.Index {
		return
	}
	if isEmpty, err := system.IsEmptyIndex(&c.state, checkpointIndex); isEmpty || err != nil {
		return
	}
	c.takeEmptyIndex()
}

func (c *Core) takeEmptyIndex() {
	ops := []kv.Op{system.EmptyIndexes.Put("", c.getLastIndex()+1)}
	transaction := block.Transaction{Modifies: true, Author: audit.ClusterAuthor, Ops: ops}
	c.appendTransaction(transaction, nil, writeset.New(ops))
}

// NoteSplit makes the checkpoint after the one at sequence a full one, on which the voters agree again.
func (c *Core) NoteSplit(sequence uint64) { c.splitSequence = sequence }

// AddCertificate logs that a majority of voters agree on a checkpoint.
func (c *Core) AddCertificate(certificate block.CheckpointAttestation) {
	c.open.body.Certificate = &certificate
}
