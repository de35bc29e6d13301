package store

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

// lostWritesFixture has a store that started with unreadable files, and a source whose branch lacks its last blocks.
type lostWritesFixture struct {
	store, source  *Store
	model          *model
	restoreFiles   func()
	saveError      error
	savedPositions []block.Position
}

func newLostWritesFixture(t *testing.T, pattern string) *lostWritesFixture {
	f := &lostWritesFixture{model: newModel(3), source: openStore(t, Options{Directory: t.TempDir(), Voter: true})}
	s := openStore(t, Options{Directory: t.TempDir(), BeforeDiscard: func(replaced, _ *View) error {
		if f.saveError == nil {
			checkView(t, replaced, f.model, kv.Range{})
			f.savedPositions = append(f.savedPositions, replaced.Position())
		}
		return f.saveError
	}, BeforeReplace: func(replaced, _ *View) error {
		_ = slices.Collect(replaced.Scan(kv.User, kv.Range{})) // As a backup does.
		return nil
	}})
	addCertifiedCheckpoint(t, s, f.model, 10)
	applyLog(t, f.source, f.model)
	first, err := f.source.PrepareBranch(t.Context(), BranchOptions{Term: 3, Now: branchTime, Signer: blocktest.Key{}})
	requireNoError(t, err)
	requireNoError(t, f.source.InstallBranch(t.Context(), first.History))
	f.model.extendLog(5, false)
	applyLog(t, s, f.model)
	requireNoError(t, s.Close())
	intactDirectory := copyDirectory(t, s.options.Directory)
	damageFiles(t, s.options.Directory, pattern, damageByName["unreadable"])
	f.restoreFiles = func() {
		for _, intactPath := range listFiles(t, intactDirectory, pattern) {
			for _, root := range []disk{s.disk, s.disk.getRetainedDisk(firstGeneration)} {
				if path := root.getPath(strings.TrimPrefix(intactPath, intactDirectory)); os.Remove(path) == nil {
					requireNoError(t, os.Link(intactPath, path))
				}
			}
		}
	}
	f.store = reopenStore(t, s)
	return f
}

func (f *lostWritesFixture) installBranch(t *testing.T) error {
	checkpoint, _ := f.source.CertifiedCheckpoint()
	installer, _, err := transferChunks(f.source, f.store, checkpoint, nil)
	if err != nil {
		return err
	}
	return installer.Finish(t.Context(), nil)
}

func (f *lostWritesFixture) discardGenerations(t *testing.T) error {
	next := f.store.Acquire()
	return f.store.discardRetainedGenerations(t.Context(), successor{next.position, next, true})
}

func (f *lostWritesFixture) checkSavedState(t *testing.T) {
	requireNoError(t, errors.Join(f.discardGenerations(t), f.store.GetRetainedFilesError()))
	requireEqual(t, "saved positions", f.savedPositions, []block.Position{f.model.chain.Head})
	requireEqual(t, "generation count", len(listFiles(t, f.store.options.Directory, "*-*")), 1)
}

func TestUnreadableStateIsSavedAfterAnotherHistoryHasReplacedIt(t *testing.T) {
	t.Parallel()
	for _, name := range []string{manifestsName, logName, chunksName} {
		t.Run(name, func(t *testing.T) {
			f := newLostWritesFixture(t, "*/"+name+"/*")
			requireNoError(t, f.installBranch(t))
			f.store = reopenStore(t, f.store)
			requireNoError(t, Inspect(f.store.options.Directory, (*View).Err))
			requireNoError(t, f.discardGenerations(t))
			requireEqual(t, "the error is EIO", errors.Is(f.store.GetRetainedFilesError(), syscall.EIO), true)
			f.restoreFiles()
			f.saveError = syscall.ENOSPC
			requireEqual(t, "the backup fails", IsDiskFull(f.discardGenerations(t)), true)
			f.saveError = nil
			f.checkSavedState(t)
		})
	}
}

func TestUnreadableStateIsSavedBeforeItMakesRoomForAnotherHistory(t *testing.T) {
	t.Parallel()
	f := newLostWritesFixture(t, "*/log/*")
	f.store.disk.freeSpace = func() int64 {
		if _, err := os.Stat(f.store.disk.getGenerationPath(firstGeneration, "")); err == nil {
			return 0
		}
		return 1 << 30
	}
	requireEqual(t, "the installation fails", IsDiskFull(f.installBranch(t)), true)
	requireNoError(t, f.discardGenerations(t))
	requireEqual(t, "the error is EIO", errors.Is(f.store.GetRetainedFilesError(), syscall.EIO), true)
	f.restoreFiles()
	requireNoError(t, f.installBranch(t))
	f.checkSavedState(t)
}

func TestStateWithUnreadableChunksIsSavedBeforeItMakesRoom(t *testing.T) {
	t.Parallel()
	f := newLostWritesFixture(t, "*/chunks/*")
	checkpoint, _ := f.source.CertifiedCheckpoint()
	missingSize := listChunks(checkpoint.Manifest).sumSizesExcept(*f.store.generation.Load().liveChunks.Load())
	f.store.disk.freeSpace = func() int64 { return installReserve + missingSize - 1 }
	requireEqual(t, "the installation fails", IsDiskFull(f.installBranch(t)), true)
	requireNoError(t, f.discardGenerations(t))
	requireEqual(t, "the error is EIO", errors.Is(f.store.GetRetainedFilesError(), syscall.EIO), true)
	f.restoreFiles()
	requireEqual(t, "the installation fails before the repair", IsDiskFull(f.installBranch(t)), true)
	requireNoError(t, f.store.repairLocally(t.Context(), f.store.generation.Load()))
	f.store.generation.Load().readHealth.reportDamage(syscall.EIO) // This needs no repair.
	f.store.options.BeforeReplace = func(replaced, next *View) error {
		if next == nil {
			return f.store.options.BeforeDiscard(replaced, nil)
		}
		return nil
	}
	requireNoError(t, f.installBranch(t))
	f.checkSavedState(t)
}

// This test must not be parallel; see powerloss.InjectErrors.
func TestUnreadableStateIsSavedAfterAFailedMove(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f := newLostWritesFixture(t, "*/log/*")
		var err error
		powerloss.InjectErrors(t, func() { err = f.installBranch(t) },
			func(call powerloss.Call, _ func() []string) syscall.Errno {
				if call.Name == "rename" && strings.HasSuffix(call.Path, "generation-1") {
					return syscall.EIO
				}
				return 0
			})
		requireNoError(t, err)
		requireEqual(t, "generation count", len(listFiles(t, f.store.options.Directory, "generation-*")), 2)
		if restarts {
			f.store = reopenStore(t, f.store)
		}
		f.restoreFiles()
		f.checkSavedState(t)
	}
}

func TestOlderSnapshotDoesNotRemoveAnUnreadableStateToMakeRoom(t *testing.T) {
	t.Parallel()
	m, s := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	source := openStore(t, Options{Directory: t.TempDir()})
	addCertifiedCheckpoint(t, source, m, 10)
	m.extendLog(5, false)
	applyLog(t, s, m)
	requireNoError(t, s.Close())
	damageFiles(t, s.options.Directory, "*/log/*", damageByName["unreadable"])
	s = reopenStore(t, s)
	statGeneration := func() error {
		_, err := os.Stat(s.disk.getGenerationPath(firstGeneration, ""))
		return err
	}
	requireNoError(t, statGeneration())
	s.disk.freeSpace = func() int64 { return 0 }
	checkpoint, _ := source.CertifiedCheckpoint()
	_, _, err := transferChunks(source, s, checkpoint, nil)
	requireEqual(t, "the installation fails", IsDiskFull(err), true)
	testutil.ExpectFailure(t, "A full disk deletes a store that a read error hides", statGeneration)
}
