package node

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// A backup needs a whole state. If a voter's store is empty, damaged or older than the start of its Raft log, that log
// continues no state, but can still be the only copy of acknowledged writes. The voter then saves those transactions
// as the lines of a watch, from which an operator can repeat them.

const lostTransactionsSuffix = ".jsonl"

// lostTransaction is one line of that file.
type lostTransaction struct {
	apitypes.Commit
	Ops []apitypes.Op `json:"ops"`
	// IsIncomplete is set for a large transaction whose first fragments the Raft log no longer has.
	IsIncomplete bool `json:"incomplete,omitzero"`
}

// writeLostTransactions saves the lost writes of the Raft log after savedPosition, whose state is saved or kept.
func (n *Node) writeLostTransactions(savedPosition block.Position, later system.Lineage) error {
	// Blocks before savedPosition count too, because they may hold fragments of a later transaction.
	selectReplaced := func(_ block.Position, blocks []*block.Block) []*block.Block {
		return slices.DeleteFunc(blocks, func(held *block.Block) bool {
			return !slices.ContainsFunc(later.Restores, func(restore system.Restore) bool {
				return held.Index < restore.FirstIndex
			})
		})
	}
	blocks, err := n.listLostBlocks(savedPosition, later, selectReplaced)
	if len(blocks) == 0 {
		return err
	}
	name := fmt.Sprint(lostWritesPrefix, blocks[len(blocks)-1].Index, lostTransactionsSuffix)
	path := filepath.Join(n.config.DataDirectory, name)
	n.lostWritesMutex.Lock()
	defer n.lostWritesMutex.Unlock()
	err = writeLostWritesFile(path, func(file io.Writer) error {
		return encodeTransactions(file, blocks, func(index uint64) bool {
			return index > savedPosition.Index && system.CheckIndex(later.Restores, index) != nil
		})
	})
	if err == nil {
		n.config.Logger.Warn("saved the transactions that the cluster has lost", "path", path)
	}
	return err
}

// assembledStaging holds the fragments of a large transaction that have been read so far.
type assembledStaging struct {
	ops           []kv.Op
	partialValue  []byte
	fragmentCount uint64
}

// encodeTransactions writes a line for each modifying transaction of blocks whose index isLost accepts.
func encodeTransactions(output io.Writer, blocks []*block.Block, isLost func(index uint64) bool) error {
	stagings := map[uint64]assembledStaging{}
	for _, held := range blocks {
		body, err := held.DecodeBody()
		if err != nil {
			return fmt.Errorf("decode block %d: %w", held.Sequence, err)
		}
		for _, fragment := range body.Fragments {
			staging := stagings[fragment.StagingID]
			ops, partialValue := fragment.Assemble(staging.partialValue)
			allOps := append(kv.GrowOps(staging.ops, len(ops)), ops...)
			stagings[fragment.StagingID] = assembledStaging{allOps, partialValue, staging.fragmentCount + 1}
		}
		for _, transaction := range body.Transactions {
			line, ops := lostTransaction{Commit: apitypes.Commit{
				Index: transaction.Index, Time: time.Unix(0, held.Time).UTC(), Author: transaction.Author,
				Message: transaction.Message, RequestID: transaction.RequestID, Override: transaction.Override,
			}}, transaction.Ops
			if reference := transaction.Staged; reference != nil {
				staging := stagings[reference.ID]
				delete(stagings, reference.ID)
				if line.IsIncomplete = staging.fragmentCount != reference.FragmentCount; line.IsIncomplete {
					staging.ops = staging.ops[min(1, len(staging.ops)):] // The first value may lack its start.
				}
				ops = kv.ConcatOps(staging.ops, ops)
			}
			if !transaction.Modifies || !isLost(transaction.Index) {
				continue
			}
			for i := range ops {
				if ops[i].Space == kv.User {
					line.Ops = append(line.Ops, service.DescribeOp(&ops[i]))
				}
			}
			if _, err := output.Write(append(apitypes.Marshal(line), '\n')); err != nil {
				return err
			}
		}
	}
	return nil
}
