package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// commitStaging is the kind of the operation that applies the staging in its Key.
const commitStaging = kv.Restate + 1

type indexedOp struct {
	kv.Op
	index uint64
}

// blockCompiler reduces one block to plain operations on all key spaces, without changing the generation.
type blockCompiler struct {
	source *block.Block
	// userKeys are the user keys whose operations are kept.
	userKeys kv.Range
	// stagings holds the open stagings as of the last compiled operation.
	stagings map[uint64]stagingSummary
	*applyScratch
}

// compileOps sets g.scratch.ops to the operations of source.
func (g *generation) compileOps(source *block.Block, body *block.Body) error {
	c := blockCompiler{
		source: source, userKeys: g.userKeys, stagings: map[uint64]stagingSummary{},
		applyScratch: &g.scratch,
	}
	for id, open := range g.stagings {
		c.stagings[id] = open.stagingSummary
		if open.term != source.Term {
			c.closeStaging(id, source.PreviousIndex)
		}
	}
	for i := range body.Fragments {
		c.addFragment(&body.Fragments[i])
	}
	for i := range body.Transactions {
		if err := c.addTransaction(&body.Transactions[i]); err != nil {
			return err
		}
	}
	for _, id := range body.AbortedStagings {
		c.closeStaging(id, source.Index)
	}
	// A request record ends by elapsed time. No client sees its ExpiresAt, and an equal one takes no bytes.
	deadline := source.Elapsed + int64(block.RequestRetention)
	if g.head != block.Origin && source.Elapsed-g.headStamp.Elapsed > maxBlockTimeStep {
		c.addOp(source.Index,
			&kv.Op{Space: requestSpace, Key: requestHoldKey, ExpiresAt: deadline, ElapsedDeadline: deadline})
	}
	start := len(c.records)
	c.records = appendRequests(c.records, body.Transactions)
	if len(c.records) > start {
		c.addOp(source.Index, &kv.Op{
			Space: requestSpace, Key: binary.BigEndian.AppendUint64(nil, source.Sequence),
			Value: c.records[start:], ExpiresAt: deadline, ElapsedDeadline: deadline,
		})
	}
	return nil
}

func (c *blockCompiler) isExcluded(op kv.Op) bool {
	return op.Space == kv.User && !op.Overlaps(c.userKeys)
}

func (c *blockCompiler) addOp(index uint64, op *kv.Op) {
	if !c.isExcluded(*op) {
		c.ops = append(c.ops, indexedOp{Op: *op, index: index})
	}
}

func (c *blockCompiler) addFragment(fragment *block.Fragment) {
	previous := c.stagings[fragment.StagingID]
	ops, pending := fragment.Assemble(previous.pending)
	summary := stagingSummary{
		term: c.source.Term, fragmentCount: previous.fragmentCount + 1, hash: fragment.ExtendHash(previous.hash),
		pending: pending,
	}
	c.stagings[fragment.StagingID] = summary
	if slices.ContainsFunc(ops, c.isExcluded) {
		ops = slices.DeleteFunc(slices.Clone(ops), c.isExcluded)
	}
	summary.pending = fragment.PartialValue
	stored := storedFragment{stagingSummary: summary, extendsPending: len(fragment.Ops) == 0, ops: ops}
	start := len(c.records)
	c.records = stored.appendTo(c.records)
	c.addOp(c.source.PreviousIndex, &kv.Op{
		Space: stagingSpace, Key: getFragmentKey(fragment.StagingID, summary.fragmentCount), Value: c.records[start:],
	})
}

func (c *blockCompiler) addTransaction(transaction *block.Transaction) error {
	if staged := transaction.Staged; staged != nil {
		// A filtered staging keeps each fragment, but not the content that its hash covers.
		actual := c.stagings[staged.ID]
		if actual.fragmentCount != staged.FragmentCount || actual.hash != staged.Hash && !c.source.IsFiltered() {
			return fmt.Errorf("staging %d has %d fragments with hash %s, expected %d with hash %s: %w",
				staged.ID, actual.fragmentCount, actual.hash, staged.FragmentCount, staged.Hash, ErrDiverged)
		}
		c.addOp(transaction.Index, &kv.Op{Kind: commitStaging, Space: stagingSpace, Key: getStagingPrefix(staged.ID)})
		c.closeStaging(staged.ID, transaction.Index)
	}
	for i := range transaction.Ops {
		c.addOp(transaction.Index, &transaction.Ops[i])
	}
	return nil
}

func (c *blockCompiler) closeStaging(id, index uint64) {
	if _, isOpen := c.stagings[id]; isOpen {
		delete(c.stagings, id)
		c.addOp(index, new(kv.DeletePrefix(stagingSpace, getStagingPrefix(id))))
	}
}
