package diskspace

import (
	"math/rand/v2"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store"
)

func TestLowDiskMarksNoCheckpointForAnOpenStaging(t *testing.T) {
	const fragmentCount, valueSize = 20, 512 << 10
	s, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	defer s.Close()
	chain, reference := blocktest.NewChain(), block.StagedReference{ID: 1, FragmentCount: fragmentCount}
	random := rand.NewChaCha8([32]byte{})
	for number := range byte(fragmentCount) {
		value := make([]byte, valueSize)
		_, _ = random.Read(value)
		fragment := block.Fragment{StagingID: reference.ID, Ops: []kv.Op{{Key: []byte{number}, Value: value}}}
		reference.Hash = fragment.ExtendHash(reference.Hash)
		testutil.RequireNoError(t, s.Apply(chain.SealBody(&block.Body{Fragments: []block.Fragment{fragment}})))
	}
	if Low.NeedsCheckpoint(s) || !Short.NeedsCheckpoint(s) {
		t.Error("expected a checkpoint of an open staging only once the disk is short")
	}
	commit := block.Transaction{Modifies: true, Staged: &reference}
	testutil.RequireNoError(t, s.Apply(chain.SealBody(&block.Body{Transactions: []block.Transaction{commit}})))
	if !Low.NeedsCheckpoint(s) {
		t.Error("expected a checkpoint after the commit")
	}
}
