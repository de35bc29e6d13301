package store

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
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
	f.restoreFiles = failReads(t, s, pattern)
	f.store = reopenStore(t, s)
	return f
}

// failReads makes the files of pattern in the closed s unreadable. restoreFiles also finds them once they are retained.
func failReads(t *testing.T, s *Store, pattern string) (restoreFiles func()) {
	intactDirectory := copyDirectory(t, s.options.Directory)
	damageFiles(t, s.options.Directory, pattern, damageByName["unreadable"])
	return func() {
		for _, intactPath := range listFiles(t, intactDirectory, pattern) {
			for _, root := range []disk{s.disk, s.disk.getRetainedDisk(firstGeneration)} {
				if path := root.getPath(strings.TrimPrefix(intactPath, intactDirectory)); os.Remove(path) == nil {
					requireNoError(t, os.Link(intactPath, path))
				}
			}
		}
	}
}

func installCertifiedCheckpoint(t *testing.T, source, target *Store) error {
	checkpoint, _ := source.CertifiedCheckpoint()
	installer, _, err := transferChunks(source, target, checkpoint, nil)
	if err != nil {
		return err
	}
	return installer.Finish(t.Context(), nil)
}

// discardGenerations runs the periodic check as after a write to a full disk.
func discardGenerations(t *testing.T, s *Store) error {
	next := s.Acquire()
	return s.discardRetainedGenerations(t.Context(), successor{next.position, next, true})
}

// fillDiskUntilRemoval leaves s no free space while its first generation exists.
func fillDiskUntilRemoval(s *Store) {
	s.disk.freeSpace = func() int64 {
		if _, err := os.Stat(s.disk.getGenerationPath(firstGeneration, "")); err == nil {
			return 0
		}
		return 1 << 30
	}
}

func (f *lostWritesFixture) installBranch(t *testing.T) error {
	return installCertifiedCheckpoint(t, f.source, f.store)
}

// fillDisk leaves one byte less than the source's checkpoint needs.
func (f *lostWritesFixture) fillDisk() {
	checkpoint, _ := f.source.CertifiedCheckpoint()
	missingSize := listChunks(checkpoint.Manifest).sumSizesExcept(*f.store.generation.Load().liveChunks.Load())
	f.store.disk.freeSpace = func() int64 { return installReserve + missingSize - 1 }
}

func (f *lostWritesFixture) checkSavedState(t *testing.T) {
	requireNoError(t, errors.Join(discardGenerations(t, f.store), f.store.GetRetainedFilesError()))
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
			requireNoError(t, discardGenerations(t, f.store))
			requireEqual(t, "the error is EIO", errors.Is(f.store.GetRetainedFilesError(), syscall.EIO), true)
			f.restoreFiles()
			f.saveError = syscall.ENOSPC
			requireEqual(t, "the backup fails", IsDiskFull(discardGenerations(t, f.store)), true)
			f.saveError = nil
			f.checkSavedState(t)
		})
	}
}

func TestUnreadableStateIsSavedBeforeItMakesRoomForAnotherHistory(t *testing.T) {
	t.Parallel()
	f := newLostWritesFixture(t, "*/log/*")
	fillDiskUntilRemoval(f.store)
	requireEqual(t, "the installation fails", IsDiskFull(f.installBranch(t)), true)
	requireNoError(t, discardGenerations(t, f.store))
	requireEqual(t, "the error is EIO", errors.Is(f.store.GetRetainedFilesError(), syscall.EIO), true)
	f.restoreFiles()
	requireNoError(t, f.installBranch(t))
	f.checkSavedState(t)
}

func TestStateWithUnreadableChunksIsSavedBeforeItMakesRoom(t *testing.T) {
	t.Parallel()
	f := newLostWritesFixture(t, "*/chunks/*")
	f.fillDisk()
	requireEqual(t, "the installation fails", IsDiskFull(f.installBranch(t)), true)
	requireNoError(t, discardGenerations(t, f.store))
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

// openUnreadableStore returns a store whose unreadable files hold all of m, and a source with an older checkpoint.
func openUnreadableStore(t *testing.T, pattern string) (s, source *Store, m *model, restoreFiles func()) {
	m, s = newModel(3), openStore(t, Options{Directory: t.TempDir()})
	source = openStore(t, Options{Directory: t.TempDir()})
	addCertifiedCheckpoint(t, source, m, 10)
	m.extendLog(5, false)
	applyLog(t, s, m)
	requireNoError(t, s.Close())
	restoreFiles = failReads(t, s, pattern)
	return reopenStore(t, s), source, m, restoreFiles
}

func TestOlderSnapshotDoesNotRemoveAnUnreadableStateToMakeRoom(t *testing.T) {
	t.Parallel()
	for _, name := range []string{manifestsName, logName} {
		s, source, m, _ := openUnreadableStore(t, "*/"+name+"/*")
		fillDiskUntilRemoval(s)
		redundancyError := errors.New("no peer is current")
		s.options.CheckRedundancy = func(_ context.Context, minPosition block.Position) error {
			expected := map[string]block.Position{manifestsName: m.chain.Head, logName: block.Origin}[name]
			requireEqual(t, "minPosition", minPosition, expected)
			return redundancyError
		}
		requireEqual(t, "the installation fails", IsDiskFull(installCertifiedCheckpoint(t, source, s)), true)
		requireEqual(t, "the error is EIO", errors.Is(s.GetRetainedFilesError(), syscall.EIO), true)
		redundancyError = nil
		requireNoError(t, errors.Join(installCertifiedCheckpoint(t, source, s), s.GetRetainedFilesError()))
	}
}

func TestRetainedStateIsResumedAfterAnOlderSnapshotOnlyIfItIsCommitted(t *testing.T) {
	t.Parallel()
	s, source, m, restoreFiles := openUnreadableStore(t, "*/manifests/*")
	requireNoError(t, errors.Join(installCertifiedCheckpoint(t, source, s), discardGenerations(t, s)))
	restoreFiles()
	fork := *m.chain
	fork.Head = source.Head()
	for fork.Head.Sequence <= m.chain.Head.Sequence {
		requireNoError(t, source.Apply(fork.SealBody(&block.Body{})))
	}
	head := s.Head()
	s.SetRepairSource(source)
	requireNoError(t, discardGenerations(t, s))
	requireEqual(t, "head beside another committed log", s.Head(), head)

	s.SetRepairSource(singleBlockSource{m.blocks[len(m.blocks)-1]})
	requireNoError(t, errors.Join(discardGenerations(t, s), discardGenerations(t, s)))
	requireEqual(t, "head", s.Head(), m.chain.Head)
	requireEqual(t, "generation count", len(listFiles(t, s.options.Directory, "*-*")), 1)
	checkHead(t, reopenStore(t, s), m)
}

// newForkFixture is newLostWritesFixture with unreadable chunks, and a source that has forked within the history.
func newForkFixture(t *testing.T) *lostWritesFixture {
	f := newLostWritesFixture(t, "*/chunks/*")
	f.source = openStore(t, Options{Directory: t.TempDir()})
	addCertifiedCheckpoint(t, f.source, newModel(4), 30)
	return f
}

func TestForkedStateWithUnreadableChunksIsSavedAfterASnapshot(t *testing.T) {
	t.Parallel()
	f := newForkFixture(t)
	requireNoError(t, f.installBranch(t))
	f.restoreFiles()
	f.checkSavedState(t)
}

func TestStateWithUnreadableChunksMakesRoomOnlyIfItIsRedundant(t *testing.T) {
	t.Parallel()
	diverged := newForkFixture(t)
	diverged.store.options.HasDiverged = func(block.Position) bool { return true }
	for _, f := range []*lostWritesFixture{diverged, newLostWritesFixture(t, "*/chunks/*")} {
		f.fillDisk()
		requireEqual(t, "the installation fails", IsDiskFull(f.installBranch(t)), true)
		f.store.options.CheckRedundancy = func(context.Context, block.Position) error { return nil }
		requireNoError(t, f.installBranch(t))
	}
}

func TestRetainedStateThatContradictsItsCertificateIsRemoved(t *testing.T) {
	t.Parallel()
	m, source := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	s := openStore(t, Options{Directory: t.TempDir()})
	sequence := addCertifiedCheckpoint(t, s, m, 10).Manifest.Position.Sequence
	requireNoError(t, s.Apply(m.chain.SealBody(&block.Body{
		Certificate: &block.CheckpointAttestation{Sequence: sequence, ManifestHash: block.Hash{1}},
	})))
	requireEqual(t, "NeedsSnapshot", s.NeedsSnapshot(), true)
	addCertifiedCheckpoint(t, source, newModel(4), 30)
	requireNoError(t, errors.Join(installCertifiedCheckpoint(t, source, s), discardGenerations(t, s)))
	requireEqual(t, "generation count", len(listFiles(t, s.options.Directory, "*-*")), 1)
}
