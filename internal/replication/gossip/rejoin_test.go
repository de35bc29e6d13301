package gossip

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

func TestGapsOpenOnlyIfNeighborHoldsNextBlock(t *testing.T) {
	for oldestOffset, expectedCount := range map[uint64]int{1: 100, 2: 0} {
		core := newTestCore(peer.Replica)
		head := core.window.head
		live := block.Position{History: head.History, Sequence: head.Sequence + 100}
		holder := core.getNeighbor(peer.Info{Name: "holder", Role: peer.Replica})
		holder.summary = summary{head: live, first: head.Sequence + oldestOffset}
		if core.gaps.openGapsThrough(live, 0); len(core.gaps.byID) != expectedCount {
			t.Errorf("%d gaps are open when the neighbor's oldest block is %d after the head, expected %d",
				len(core.gaps.byID), oldestOffset, expectedCount)
		}
	}
}
