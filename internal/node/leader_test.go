package node

import (
	"context"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
)

func TestLinearizableReadTrustsOnlyAnIndexOfTheLeadersLog(t *testing.T) {
	earlier := block.Position{History: 1, Sequence: 8, Index: 5, Hash: block.Hash{1}}
	committed := block.Position{History: 1, Sequence: 9, Index: 5, Hash: block.Hash{2}}
	find := func(_ context.Context, sequence uint64) (found block.Position, _ error) {
		if sequence == earlier.Sequence {
			found = earlier
		}
		return found, nil
	}
	for head, expected := range map[block.Position]bool{
		earlier: false, committed: false,
		{History: 1, Sequence: 8, Index: 5, Hash: block.Hash{3}}: true,
		{History: 1, Sequence: 7, Index: 6}:                      true,
		{History: 1, Sequence: 7, Index: 4}:                      false, // The read waits for the leader's blocks.
		{History: 1, Sequence: 7, Index: 5}:                      false, // The leader's log has been trimmed.
		{History: 1, Sequence: 10, Index: 6}:                     false,
	} {
		if actual, err := hasIndexOfAnotherLog(t.Context(), head, committed, find); actual != expected || err != nil {
			t.Errorf("result for head %+v = %t, %v; expected %t", head, actual, err, expected)
		}
	}
}
