package follower

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store"
)

// A receiver checks only the last signature of a frame or a batch, and a block's hash does not cover its signature. So
// a log may hold a right block with a wrong signature. That harms no data, but whoever passes the log on must not
// depend on that signature: the next receiver would refuse the same frame or certificate at each attempt.

// extendPastWrongSignature appends the next block of log if verifier refuses the last of blocks, which is not empty.
// The signature of that block then proves them all. Blocks that end at the head cost no check.
func extendPastWrongSignature(log *store.Store, blocks []*block.Block, verifier block.Verifier) []*block.Block {
	last := blocks[len(blocks)-1]
	if last.Position().Compare(log.Head()) >= 0 || last.Verify(verifier) == nil {
		return blocks
	}
	next, _ := log.ReadBlocks(last.Sequence+1, 1) // What is unreadable proves nothing.
	if len(next) == 0 || next[0].History != last.History || !next[0].Follows(last.Position()) {
		return blocks
	}
	return append(slices.Clip(blocks), next[0])
}
