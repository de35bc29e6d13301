package store

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

// testBranchSource is a store with a prepared branch.
type testBranchSource struct {
	store      *Store
	first      *block.Block
	checkpoint []byte
	termError  error
	isCorrupt  bool
	fetchCount atomic.Int64
}

func prepareBranchSource(t *testing.T, s *Store, term uint64) *testBranchSource {
	first, err := s.PrepareBranch(t.Context(), BranchOptions{Term: term, Now: branchTime, Signer: blocktest.Key{}})
	requireNoError(t, err)
	checkpoint, err := s.ReadBranchCheckpoint()
	requireNoError(t, err)
	return &testBranchSource{store: s, first: first, checkpoint: checkpoint}
}

func (s *testBranchSource) CheckTerm(uint64) error { return s.termError }

func (s *testBranchSource) FetchChunk(_ context.Context, hash block.Hash) ([]byte, error) {
	s.fetchCount.Add(1)
	if s.isCorrupt {
		return []byte("other bytes"), nil
	}
	return s.store.ReadBranchChunk(hash)
}

func TestCopiedBranchSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	leader, m := openStore(t, Options{Directory: t.TempDir(), Voter: true}), newModel(1)
	addCertifiedCheckpoint(t, leader, m, 20)
	source, disk := prepareBranchSource(t, leader, 3), powerloss.NewDisk(t)
	s := openStore(t, Options{Directory: filepath.Join(disk.Root, "store"), Voter: true})
	requireNoError(t, s.CopyBranch(t.Context(), source.checkpoint, source))
	requireEqual(t, "head before the commit", s.Head(), block.Origin)
	emptyFetchCount := source.fetchCount.Swap(0)

	image := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	s = openStore(t, Options{Directory: filepath.Join(image, "store"), Voter: true})
	requireNoError(t, s.InstallBranch(t.Context(), block.Origin.History))
	requireNoError(t, s.InstallBranch(t.Context(), source.first.History))
	requireEqual(t, "head", s.Head(), source.first.Position())
	requireItems(t, "the copy", slices.Collect(s.Acquire().Scan(kv.User, kv.Range{})),
		slices.Collect(leader.Acquire().Scan(kv.User, kv.Range{})))

	current := openStore(t, Options{Directory: t.TempDir(), Voter: true})
	addCertifiedCheckpoint(t, current, newModel(1), 20)
	requireNoError(t, current.CopyBranch(t.Context(), source.checkpoint, source))
	requireEqual(t, "a current store fetches fewer chunks", source.fetchCount.Load() < emptyFetchCount, true)
}

func TestBranchOfAnEarlierTermDoesNotReplaceACopy(t *testing.T) {
	t.Parallel()
	earlier := prepareBranchSource(t, openStore(t, Options{Directory: t.TempDir(), Voter: true}), 3)
	later := prepareBranchSource(t, openStore(t, Options{Directory: t.TempDir(), Voter: true}), 4)
	s := openStore(t, Options{Directory: t.TempDir(), Voter: true})
	requireNoError(t, s.CopyBranch(t.Context(), earlier.checkpoint, earlier))
	requireNoError(t, s.CopyBranch(t.Context(), later.checkpoint, later))
	earlier.termError = errors.New("the term has ended")
	requireEqual(t, "error", s.CopyBranch(t.Context(), earlier.checkpoint, earlier), earlier.termError)
	requireNoError(t, s.InstallBranch(t.Context(), later.first.History))
	requireEqual(t, "head", s.Head(), later.first.Position())
}

func TestFailedCopyOfABranchIsNotInstalled(t *testing.T) {
	t.Parallel()
	source := prepareBranchSource(t, openStore(t, Options{Directory: t.TempDir(), Voter: true}), 3)
	full := openStore(t, Options{Directory: t.TempDir(), Voter: true, freeSpace: func() int64 { return 0 }})
	requireEqual(t, "the disk is full", IsDiskFull(full.CopyBranch(t.Context(), source.checkpoint, source)), true)
	requireEqual(t, "fetched chunks", source.fetchCount.Load(), 0)

	s := openStore(t, Options{Directory: t.TempDir(), Voter: true})
	source.isCorrupt = true
	err := s.CopyBranch(t.Context(), source.checkpoint, source)
	requireEqual(t, "the chunk is refused", errors.Is(err, ErrUnexpectedChunk), true)
	requireNoError(t, s.InstallBranch(t.Context(), source.first.History))
	requireEqual(t, "head", s.Head(), block.Origin)
}
