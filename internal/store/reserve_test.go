package store

import (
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
