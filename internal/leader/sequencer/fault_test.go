package sequencer_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

func TestDiskErrorInTheLoopEndsOnlyTheTerm(t *testing.T) {
	directory := t.TempDir()
	state, err := store.Open(store.Options{Directory: directory, Voter: true, ValueMemoryLimit: 1})
	testutil.RequireNoError(t, err)
	defer state.Close()
	testutil.RequireNoError(t, state.Apply(blocktest.NewChain().SealOps(blocktest.Put("key", "value"))))
	paths, err := filepath.Glob(filepath.Join(directory, "*/delta/*"))
	testutil.RequireNoError(t, err)

	runner := sequencer.NewRunner(sequencer.Config{
		Settings: sequencer.Settings{Signer: blocktest.Key{}, CheckpointInterval: time.Hour},
		Store:    state, Logger: slog.New(slog.DiscardHandler),
		Propose: func(_ uint64, proposal *block.Block) error { return state.Apply(proposal) },
		// The loop calls it. It uses a value after its lookup, as an evaluation does.
		GetVoterSet: func() system.VoterSet {
			item, _ := state.Acquire().GetItem(kv.User, []byte("key"))
			if err := os.Truncate(paths[0], 0); err != nil {
				t.Error(err)
			}
			return system.VoterSet{Leader: string(bytes.ToUpper(item.Value))}
		},
	})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { _ = runner.Run(ctx) })
	defer group.Wait()
	defer cancel()
	runner.SetLeadership(2, true)
	testutil.WaitUntil(t, "the term ends", func() bool { return runner.GetEndedTerm() == 2 })
	if state.CheckIntegrity() == nil {
		t.Error("the store reports no damage")
	}
}
