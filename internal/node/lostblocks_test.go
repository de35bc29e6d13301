package node

import (
	"log/slog"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/store"
)

func TestDiscardedBlocksSurvivePowerLossUntilTheStoreHasThem(t *testing.T) {
	state, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, state.Close()) })
	disk, chain := powerloss.NewDisk(t), blocktest.NewChain()
	config := Config{DataDirectory: disk.Root, Logger: slog.New(slog.DiscardHandler)}
	n := &Node{localState: localState{config: config, store: state}}
	var blocks []*block.Block
	for _, key := range []string{"applied", "second", "third"} {
		blocks = append(blocks, chain.SealOps(blocktest.Put(key, "value")))
	}
	testutil.RequireNoError(t, state.Apply(blocks[0]))
	testutil.RequireNoError(t, n.saveDiscardedBlocks(blocks))
	testutil.RequireNoError(t, n.saveDiscardedBlocks(blocks[:2])) // A shorter log does not displace them.
	n.config.DataDirectory = disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	for i, expectedCount := range []int{2, 2, 0} {
		testutil.RequireNoError(t, state.Apply(blocks[i]))
		testutil.RequireNoError(t, n.removeDiscardedBlocks(t.Context()))
		if saved, err := n.readDiscardedBlocks(); err != nil || len(saved) != expectedCount {
			t.Errorf("after %d blocks: %d are saved (error %v), expected %d", i+1, len(saved), err, expectedCount)
		}
	}
}
