package store

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

var branchTime = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

func sealPut(previous block.Position, time int64, key string) *block.Block {
	return block.Seal(previous, 1, time, &block.Body{Transactions: []block.Transaction{
		{Modifies: true, Ops: []kv.Op{{Kind: kv.Put, Key: []byte(key), Value: []byte("value")}}},
	}}, blocktest.Key{})
}

func TestPreparedBranchSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	disk, m := powerloss.NewDisk(t), newModel(1)
	s := openStore(t, Options{Directory: filepath.Join(disk.Root, "store"), Voter: true})
	addCertifiedCheckpoint(t, s, m, 20)
	m.extendLog(10, false)
	applyLog(t, s, m)
	head, view := s.Head(), s.Acquire()
	pending := sealPut(head, view.Time(), "pending")
	first, err := s.PrepareBranch(t.Context(), BranchOptions{
		Pending: []*block.Block{pending, sealPut(head, view.Time(), "of another chain")},
		Term:    3, Now: branchTime, Signer: blocktest.Key{},
		IsIndexRecorded: func(block.Transaction) bool { return true },
	})
	requireNoError(t, err)
	requireNoError(t, s.InstallBranch(t.Context(), head.History))
	checkHead(t, s, m)

	image := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	branched := openStore(t, Options{Directory: filepath.Join(image, "store"), Voter: true})
	requireNoError(t, branched.InstallBranch(t.Context(), first.History))
	branched = reopenStore(t, branched)
	requireEqual(t, "head", branched.Head(), first.Position())
	restore, _, err := system.FindRestore(branched.Acquire(), first.History)
	requireNoError(t, err)
	requireEqual(t, "the head's index is lost", restore.HasLost(head.Index), false)
	requireEqual(t, "the pending block's index is lost", restore.HasLost(pending.Index), true)

	requireNoError(t, s.Apply(pending))
	expected := slices.Collect(s.Acquire().Scan(kv.User, kv.Range{}))
	requireItems(t, "the branch", slices.Collect(branched.Acquire().Scan(kv.User, kv.Range{})), expected)

	// A peer fetches it as a snapshot, and keeps its own state until that is saved.
	failure := errors.New("the disk is full")
	s.options.BeforeReplace = func(*View, *View) error { return failure }
	checkpoint, _ := branched.CertifiedCheckpoint()
	installer, count, err := transferChunks(branched, s, checkpoint, nil)
	requireNoError(t, err)
	requireEqual(t, "the peer had some of the chunks", count < len(checkpoint.Manifest.Chunks), true)
	requireEqual(t, "Finish reports the failure", errors.Is(installer.Finish(t.Context(), nil), failure), true)
	requireEqual(t, "head", s.Head(), pending.Position())
	failure = nil
	requireNoError(t, installer.Finish(t.Context(), nil))
	requireItems(t, "the snapshot", slices.Collect(s.Acquire().Scan(kv.User, kv.Range{})), expected)
}

func TestPendingWritesTakeIndexesOfTheBranch(t *testing.T) {
	t.Parallel()
	s, m := openStore(t, Options{Directory: t.TempDir(), Voter: true}), newModel(1)
	addCertifiedCheckpoint(t, s, m, 20)
	var pending []*block.Block
	previous, keys := s.Head(), []string{"pending-1", "recorded", "pending-2", "pending-3"}
	for i, key := range keys {
		pending = append(pending, sealPut(previous, s.Acquire().Time(), key))
		previous = pending[i].Position()
	}
	first, err := s.PrepareBranch(t.Context(), BranchOptions{
		Pending: pending, Term: 3, Now: branchTime, Signer: blocktest.Key{},
		IsIndexRecorded: func(transaction block.Transaction) bool {
			return string(transaction.Ops[0].Key) == "recorded"
		},
	})
	requireNoError(t, err)
	requireNoError(t, s.InstallBranch(t.Context(), first.History))
	view, firstIndex := reopenStore(t, s).Acquire(), first.History*system.IndexesPerHistory
	for i, expected := range []uint64{pending[0].Index, pending[1].Index, firstIndex + 1, firstIndex + 2} {
		item, _ := view.GetItem(kv.User, []byte(keys[i]))
		requireEqual(t, "ModIndex of "+keys[i], item.ModIndex, expected)
		requireEqual(t, "CreateIndex of "+keys[i], item.CreateIndex, expected)
	}
	requireEqual(t, "index", view.Position().Index, firstIndex+2)
}

func TestRevisedOverlayTakesTheIndexOfTheFirstState(t *testing.T) {
	t.Parallel()
	for _, pendingWriteCount := range []uint64{0, 1} {
		s, overlay := openStore(t, Options{Directory: t.TempDir(), Voter: true}), system.Overlay{ID: 1}
		put := overlay.BuildPutOp()
		body := &block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: []kv.Op{put}}}}
		requireNoError(t, s.Apply(block.Seal(s.Head(), 1, 1, body, blocktest.Key{})))
		pending := []*block.Block{block.Seal(s.Head(), 1, 2, &block.Body{}, blocktest.Key{})}
		if pendingWriteCount > 0 {
			pending = append(pending, sealPut(pending[0].Position(), 3, "pending"))
		}
		var revisedIndex uint64
		first, err := s.PrepareBranch(t.Context(), BranchOptions{
			Pending: pending, Term: 3, Now: branchTime, Signer: blocktest.Key{},
			IsIndexRecorded: func(block.Transaction) bool { return false },
			ReviseOverlay: func(record kv.Item, _ system.Restore, index uint64, _ kv.Instant) (kv.Item, error) {
				record.Value, revisedIndex = append(slices.Clone(record.Value), ' '), index
				return record, nil
			},
		})
		requireNoError(t, err)
		requireNoError(t, s.InstallBranch(t.Context(), first.History))
		record, _ := reopenStore(t, s).Acquire().GetItem(kv.System, put.Key)
		expected := first.History*system.IndexesPerHistory + 2*pendingWriteCount
		requireEqual(t, "index of the first state", first.Index, expected)
		requireEqual(t, "index of the revision", revisedIndex, expected)
		requireEqual(t, "ModIndex", record.ModIndex, expected)
	}
}

func TestBranchOfAnotherLeaderIsNotInstalled(t *testing.T) {
	t.Parallel()
	s, m := openStore(t, Options{Directory: t.TempDir(), Voter: true}), newModel(1)
	m.extendLog(5, false)
	applyLog(t, s, m)
	first, err := s.PrepareBranch(t.Context(), BranchOptions{Term: 3, Now: branchTime, Signer: blocktest.Key{}})
	requireNoError(t, err)
	requireNoError(t, s.InstallBranch(t.Context(), first.History+1))
	requireNoError(t, s.InstallBranch(t.Context(), first.History))
	checkHead(t, s, m)
}

func TestStateIsSavedBeforeItMakesRoomForAnotherHistory(t *testing.T) {
	t.Parallel()
	source := openStore(t, Options{Directory: t.TempDir(), Voter: true})
	first, err := source.PrepareBranch(t.Context(), BranchOptions{Term: 3, Now: branchTime, Signer: blocktest.Key{}})
	requireNoError(t, err)
	requireNoError(t, source.InstallBranch(t.Context(), first.History))
	checkpoint, _ := source.CertifiedCheckpoint()

	failure := errors.New("the disk is full")
	s, load := openLoadedStore(t, Options{
		freeSpace: func() int64 { return 0 }, BeforeReplace: func(*View, *View) error { return failure },
	})
	installer, err := s.OpenInstaller()
	requireNoError(t, err)
	requireEqual(t, "SetTarget reports the failure", errors.Is(installer.SetTarget(checkpoint), failure), true)
	requireEqual(t, "failed reads", countFailedReads(t, reopenStore(t, s), load), 0)
}
