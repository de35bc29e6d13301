package node

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
)

// A voter's Raft log can hold acknowledged writes that its store lacks. After a vouch or a restore, the voter replaces
// both, in either order. Only the replacement of the store shows which writes the new history has lost. So if the
// Raft log goes first, its blocks beyond the store wait in a file, and saveReplacedState reads them from there.

const discardedBlocksFileName = "discarded-blocks"

func (n *Node) getDiscardedBlocksPath() string {
	return filepath.Join(n.config.DataDirectory, discardedBlocksFileName)
}

// readDiscardedBlocks returns the intact blocks at the start of the file.
func (n *Node) readDiscardedBlocks() (blocks []*block.Block, err error) {
	content, err := fsutil.ReadOptionalFile(n.getDiscardedBlocksPath())
	for reader := wire.NewReader(content); reader.Len() > 0; {
		parsed, parseErr := block.Parse(reader.Bytes())
		if parseErr != nil {
			n.config.Logger.Error("cannot read all blocks of the replaced Raft log", "error", parseErr)
			break
		}
		blocks = append(blocks, parsed)
	}
	return blocks, err
}

// saveDiscardedBlocks is consensus.Config.BeforeDiscard.
func (n *Node) saveDiscardedBlocks(blocks []*block.Block) error {
	n.discardedBlocksMutex.Lock()
	defer n.discardedBlocksMutex.Unlock()
	head := n.store.Head()
	if len(blocks) == 0 || blocks[0].History < head.History { // An empty store has the first history.
		return nil
	}
	// A power loss can take the store back to its last sync, and the Raft log would no longer make up for that.
	if durable, err := n.store.Sync(); err == nil {
		if blocks[len(blocks)-1].Index <= durable.Index {
			return nil
		}
		blocks = slices.DeleteFunc(slices.Clone(blocks), func(held *block.Block) bool {
			return held.Position().Compare(durable) <= 0
		})
	}
	saved, err := n.readDiscardedBlocks()
	if err != nil || compareLogs(blocks, saved) <= 0 {
		return err
	}
	var content []byte
	for _, held := range blocks {
		content = wire.AppendBytes(content, held.Bytes())
	}
	return fsutil.WriteFileAtomic(n.getDiscardedBlocksPath(), content, 0o600)
}

// compareLogs orders logs as a Raft election does. The greater one holds every committed block of the other.
func compareLogs(a, b []*block.Block) int {
	if len(a) == 0 || len(b) == 0 {
		return cmp.Compare(len(a), len(b))
	}
	x, y := a[len(a)-1], b[len(b)-1]
	return cmp.Or(cmp.Compare(x.History, y.History), cmp.Compare(x.Term, y.Term), cmp.Compare(x.Sequence, y.Sequence))
}

// listLostBlocks returns the blocks of this voter's current or discarded Raft log that selectBlocks takes to follow
// position, if they have a write that the state with the lineage later lacks. A Raft log does not show whether its
// last blocks have committed, so they all count.
func (n *Node) listLostBlocks(
	position block.Position, later system.Lineage, selectBlocks func(block.Position, []*block.Block) []*block.Block,
) ([]*block.Block, error) {
	if n.voter == nil {
		return nil, nil
	}
	// Blocks move from the log to the file, so this order cannot miss them.
	current := selectBlocks(position, n.voter.consensus.ListLogBlocks())
	saved, err := n.readDiscardedBlocks()
	blocks := slices.MaxFunc([][]*block.Block{current, selectBlocks(position, saved)}, compareLogs)
	if err != nil || len(blocks) == 0 {
		return nil, err
	}
	last := blocks[len(blocks)-1].Position()
	provesLastWriteKept := func(held *block.Block) bool {
		return held.Index == last.Index && slices.ContainsFunc(later.Restores, func(restore system.Restore) bool {
			return restore.HasKept(held.Term, held.Index)
		})
	}
	hasLostWrite := last.Index > position.Index && n.savesWritesAt(last, later)
	if !hasLostWrite || slices.ContainsFunc(blocks, provesLastWriteKept) {
		return nil, nil
	}
	return blocks, nil
}

// removeDiscardedBlocks removes the file once the store has durably passed its blocks.
func (n *Node) removeDiscardedBlocks(context.Context) error {
	n.discardedBlocksMutex.Lock()
	defer n.discardedBlocksMutex.Unlock()
	saved, err := n.readDiscardedBlocks()
	if len(saved) == 0 {
		return err
	}
	durable, err := n.store.Sync()
	if err != nil || durable.Compare(saved[len(saved)-1].Position()) < 0 {
		return err
	}
	return os.Remove(n.getDiscardedBlocksPath())
}
