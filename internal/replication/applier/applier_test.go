package applier

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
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

func TestDetachedBlockIsCompletedOrLeftToCatchUp(t *testing.T) {
	attachment := &block.Attachment{Fragment: block.Fragment{Ops: []kv.Op{blocktest.Put("key", "value")}}}
	testutil.RequireNoError(t, attachment.Compress())
	complete := blocktest.NewChain().SealBody(&block.Body{
		Prefetch:    &block.PrefetchStep{ID: 1, StagingID: 1, Included: []block.AttachmentInfo{attachment.Info}},
		Attachments: []*block.Attachment{attachment},
	})
	for _, isHeld := range []bool{true, false} {
		a, _ := startApplier(t)
		a.config.AwaitAttachments = func(*block.Block, bool) (*block.Block, bool) { return complete, isHeld }
		testutil.RequireNoError(t, a.Deliver(complete.Detach()))
		if state := a.GetState(); !isHeld {
			if state.Head != block.Origin || state.SkippedSequence != 1 || a.Stats().SpoolBytes > 0 {
				t.Errorf("state = %+v, expected block 1 to be skipped, and on no disk", state)
			}
			testutil.RequireNoError(t, a.AddBlocks([]*block.Block{complete}))
		}
		if logged := a.ReadBlocks(1, 1, 1); len(logged) != 1 || !bytes.Equal(logged[0].Bytes(), complete.Bytes()) {
			t.Errorf("isHeld=%t: the log has %d blocks, expected the complete one", isHeld, len(logged))
		}
	}
}

// During a long prefetch, a node that is behind skips every live block, so only those show it the new history.
func TestSkippedBlockRevealsItsHistory(t *testing.T) {
	attachment := &block.Attachment{Fragment: block.Fragment{Ops: []kv.Op{blocktest.Put("key", "value")}}}
	testutil.RequireNoError(t, attachment.Compress())
	later := block.Seal(block.Position{History: 7, Sequence: 4}, 1, 1, &block.Body{
		Prefetch:    &block.PrefetchStep{ID: 1, StagingID: 1, Included: []block.AttachmentInfo{attachment.Info}},
		Attachments: []*block.Attachment{attachment},
	}, blocktest.Key{})
	a, blocks := startApplier(t)
	a.config.AwaitAttachments = func(*block.Block, bool) (*block.Block, bool) { return nil, false }
	testutil.RequireNoError(t, errors.Join(a.Deliver(blocks[0]), a.Deliver(blocks[2]), a.Deliver(later.Detach())))
	if state := a.GetState(); state.History != 7 || a.GetHistory() != 7 || state.SkippedSequence != 5 ||
		len(state.Log) > 0 {
		t.Errorf("state = %+v, expected history 7, skipped block 5 and no log", state)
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

func TestDetachedBlockWaitsForAShortGapAndALongOneSkipsARun(t *testing.T) {
	attachment := &block.Attachment{Fragment: block.Fragment{Ops: []kv.Op{blocktest.Put("key", "value")}}}
	testutil.RequireNoError(t, attachment.Compress())
	body := &block.Body{
		Prefetch:    &block.PrefetchStep{ID: 1, StagingID: 1, Included: []block.AttachmentInfo{attachment.Info}},
		Attachments: []*block.Attachment{attachment},
	}
	for _, sealedAt := range []time.Duration{time.Second, time.Minute} {
		a, blocks := startApplier(t)
		complete := block.Seal(blocks[1].Position(), 1, int64(sealedAt), body, blocktest.Key{})
		next := block.Seal(complete.Position(), 1, int64(sealedAt), &block.Body{}, blocktest.Key{})
		a.config.AwaitAttachments = func(_ *block.Block, isNext bool) (*block.Block, bool) { return complete, isNext }
		testutil.RequireNoError(t, a.Deliver(blocks[0]))
		expectedHead, expectedSkip := blocks[0].Position(), next.Sequence
		if sealedAt < MaxGapWait {
			expectedHead, expectedSkip = next.Position(), 0
			time.AfterFunc(10*time.Millisecond, func() { _ = a.AddBlocks(blocks[1:2]) })
		}
		testutil.RequireNoError(t, errors.Join(a.Deliver(complete.Detach()), a.Deliver(next)))
		if state := a.GetState(); state.Head != expectedHead || state.SkippedSequence != expectedSkip ||
			a.Stats().SpoolBytes > 0 {
			t.Errorf("state = %+v after a gap of %v, expected head %d, skipped block %d and an empty spool", state,
				sealedAt, expectedHead.Sequence, expectedSkip)
		}
	}
}
