package applier

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/store"
)

// startApplier returns a running Applier with an empty store, and ten blocks that are 100 ms apart.
func startApplier(t *testing.T) (*Applier, []*block.Block) {
	opened, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	a, err := Open(Config{
		Store: opened, Directory: t.TempDir(), MaxSpoolSize: DefaultMaxSpoolSize, Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- a.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		testutil.RequireNoError(t, errors.Join(<-result, a.Close(), opened.Close()))
	})
	var blocks []*block.Block
	for position := block.Origin; len(blocks) < 10; position = blocks[len(blocks)-1].Position() {
		sealedAt := int64(len(blocks)+1) * int64(100*time.Millisecond)
		blocks = append(blocks, block.Seal(position, 1, sealedAt, &block.Body{}, blocktest.Key{}))
	}
	return a, blocks
}

func TestEverySourceClosesGapAndEachBlockCountsOnce(t *testing.T) {
	for name, addBlock := range map[string]func(*Applier, *block.Block) error{
		"Raft": (*Applier).Apply, "gossip": (*Applier).Deliver,
		"catch-up": func(a *Applier, fetched *block.Block) error { return a.AddBlocks([]*block.Block{fetched}) },
	} {
		t.Run(name, func(t *testing.T) {
			a, blocks := startApplier(t)
			var expectedBytes uint64
			for index, sealed := range blocks {
				expectedBytes += uint64(len(sealed.Bytes()))
				if index >= 5 {
					testutil.RequireNoError(t, a.Deliver(sealed))
				}
			}
			if head := a.GetState().Head; head != block.Origin {
				t.Fatalf("head = %v behind a gap, expected the origin", head)
			}
			for _, sealed := range blocks[:5] {
				testutil.RequireNoError(t, errors.Join(addBlock(a, sealed), addBlock(a, sealed)))
			}
			testutil.WaitUntil(t, "the spool is applied", func() bool {
				return a.GetState().Head == blocks[9].Position() && a.Stats().SpoolBytes == 0
			})
			if actual := a.Stats().AppliedBytes; actual != expectedBytes {
				t.Errorf("AppliedBytes = %d, expected %d", actual, expectedBytes)
			}
		})
	}
}

func TestSpoolOfAnotherChainIsDiscarded(t *testing.T) {
	a, blocks := startApplier(t)
	otherFirst := block.Seal(block.Origin, 2, 1, &block.Body{}, blocktest.Key{})
	testutil.RequireNoError(t, errors.Join(a.Deliver(blocks[1]), a.Deliver(blocks[2]), a.Apply(otherFirst)))
	testutil.WaitUntil(t, "the spool is empty", func() bool { return a.Stats().SpoolBytes == 0 })
	if head := a.GetState().Head; head != otherFirst.Position() {
		t.Errorf("head = %v, expected %v", head, otherFirst.Position())
	}
}

func TestLiveRateFollowsLeaderTimeAcrossJump(t *testing.T) {
	a, blocks := startApplier(t)
	for _, index := range []int{1, 2, 3, 8, 9} {
		testutil.RequireNoError(t, a.Deliver(blocks[index]))
	}
	expected := 10 * float64(len(blocks[9].Bytes()))
	if actual := a.GetState().LiveBytesPerSecond; math.Abs(actual-expected) > expected/50 {
		t.Errorf("LiveBytesPerSecond = %.0f, expected %.0f", actual, expected)
	}
}
