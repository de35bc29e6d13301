package servicetest

import (
	"context"

	"github.com/hulvane/epilog/internal/model/block"
)

// FindPosition implements service.Leader.
func (n *Node) FindPosition(_ context.Context, sequence uint64) (block.Position, error) {
	blocks, err := n.Store.ReadBlocks(sequence, 1)
	if len(blocks) == 0 {
		return block.Position{}, err
	}
	return blocks[0].Position(), nil
}
