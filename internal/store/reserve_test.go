package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestCheckpointEstimateCoversAStagingInTheBase(t *testing.T) {
	// The staging exceeds the estimate's constant allowance for a compaction.
	const fragmentCount, valueSize = 160, 512 << 10
	s, random := openStore(t, Options{Directory: t.TempDir()}), rand.NewChaCha8([32]byte{})
	chain, reference := blocktest.NewChain(), block.StagedReference{ID: 1, FragmentCount: fragmentCount}
	for number := range fragmentCount {
		value := make([]byte, valueSize)
		_, _ = random.Read(value)
		fragment := block.Fragment{StagingID: reference.ID, Ops: []kv.Op{{Key: fmt.Append(nil, number), Value: value}}}
		reference.Hash = fragment.ExtendHash(reference.Hash)
		requireNoError(t, s.Apply(chain.SealBody(&block.Body{
			Fragments: []block.Fragment{fragment}, Checkpoint: number == fragmentCount-1,
		})))
	}
	writePendingCheckpoint(t, s)
	usage, err := s.MeasureSpace()
	requireNoError(t, err)

	previousSize := s.checkpointBytes.Load()
	requireNoError(t, s.Apply(chain.SealBody(&block.Body{
		Transactions: []block.Transaction{{Modifies: true, Staged: &reference}}, Checkpoint: true,
	})))
	writePendingCheckpoint(t, s)
	if writtenSize := int64(s.checkpointBytes.Load() - previousSize); usage.CheckpointSize < writtenSize*99/100 {
		t.Errorf("the estimate was %d bytes, and the checkpoint wrote %d", usage.CheckpointSize, writtenSize)
	}
}

func TestCheckpointEstimateOmitsOnlyUnchangedKeyRanges(t *testing.T) {
	const keyCount, valueSize = 400, 8 << 10
	buildPuts := func(prefix string, step int) (ops []kv.Op) {
		random := rand.NewChaCha8([32]byte{byte(step)})
		for number := 0; number < keyCount; number += step {
			value := make([]byte, valueSize)
			_, _ = random.Read(value)
			ops = append(ops, kv.Op{Key: fmt.Appendf(nil, "%s%03d", prefix, number), Value: value})
		}
		return ops
	}
	for name, row := range map[string]struct {
		ops             []kv.Op
		expectedPercent int64
	}{
		"other prefix": {buildPuts("feed/", 4), 90},
		"same prefix":  {buildPuts("data/", 3), 0},
		"deletion":     {[]kv.Op{kv.DeletePrefix(kv.User, []byte("data/"))}, 0},
	} {
		for _, isStaged := range []bool{false, true} {
			s, chain := openStore(t, Options{Directory: t.TempDir(), layout: smallLayout}), blocktest.NewChain()
			requireNoError(t, s.Apply(chain.SealOps(buildPuts("data/", 1)...)))
			requireNoError(t, s.Apply(chain.SealBody(&block.Body{Checkpoint: true})))
			writePendingCheckpoint(t, s)
			if isStaged {
				fragments := []block.Fragment{{StagingID: 1, Ops: row.ops}}
				requireNoError(t, s.Apply(chain.SealBody(&block.Body{Fragments: fragments})))
			} else {
				requireNoError(t, s.Apply(chain.SealOps(row.ops...)))
			}
			base := s.generation.Load().view.Load().base
			percent := 100 * s.sumUnchangedSizes(base.Manifest) / base.Size
			if percent < row.expectedPercent || percent >= row.expectedPercent+10 {
				t.Errorf("%s, isStaged = %t: %d%% of the base is unchanged, expected %d%% to %d%%", name, isStaged,
					percent, row.expectedPercent, row.expectedPercent+9)
			}
		}
	}
}

// estimateObserver is a pacer that records the least estimate before a step of a checkpoint.
type estimateObserver struct {
	store   *Store
	minSize int64
}

func (o *estimateObserver) runStep(step func()) {
	usage, _ := o.store.MeasureSpace() // The test's disk cannot fail.
	o.minSize = min(o.minSize, usage.CheckpointSize)
	step()
}

func (*estimateObserver) restAfterWork(context.Context) {}

func TestCheckpointEstimateCountsIncompressibleChangesOnce(t *testing.T) {
	const putCount, valueSize, importSize = 40, 512 << 10, 40 * 512 << 10
	s := openStore(t, Options{Directory: t.TempDir(), freeSpace: func() int64 { return 3 * importSize }})
	chain, random := blocktest.NewChain(), rand.NewChaCha8([32]byte{})
	for number := range putCount {
		value := make([]byte, valueSize)
		_, _ = random.Read(value)
		requireNoError(t, s.Apply(chain.SealOps(kv.Op{Key: fmt.Append(nil, number), Value: value})))
	}
	usage, err := s.MeasureSpace()
	requireNoError(t, err)
	requireNoError(t, s.Apply(chain.SealBody(&block.Body{Checkpoint: true})))
	observer := &estimateObserver{store: s, minSize: usage.CheckpointSize}
	requireNoError(t, s.writeCheckpoint(t.Context(), observer))
	if observer.minSize > usage.CheckpointSize/4 {
		t.Errorf("the estimate fell from %d to only %d bytes while the checkpoint was written", usage.CheckpointSize,
			observer.minSize)
	}
	writtenSize := int64(s.checkpointBytes.Load())
	if usage.CheckpointSize < writtenSize*99/100 || usage.CheckpointSize > writtenSize*5/4 {
		t.Errorf("the estimate was %d bytes, and the checkpoint wrote %d", usage.CheckpointSize, writtenSize)
	}
}
