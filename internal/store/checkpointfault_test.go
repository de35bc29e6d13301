package store

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
)

func TestCheckpointReportsTheDamageThatItFinds(t *testing.T) {
	t.Parallel()
	source, load := openLoadedStore(t, Options{})
	manifest, _ := source.NewestCheckpoint()
	next := load.sealPuts(500, load.drawUniform, true)
	failureCount := 0
	for offset := 0; offset < manifest.Chunks[0].Size; offset += manifest.Chunks[0].Size / 40 {
		s := openStore(t, Options{Directory: copyDirectory(t, source.options.Directory), layout: smallLayout})
		// A run of bytes, so that the records of some changed keys are among them.
		for index := offset; index < offset+manifest.Chunks[0].Size/40; index += 16 {
			flipBit(t, getChunkPath(s.disk.getChunkDirectory(1), manifest.Chunks[0].Hash), index)
		}
		requireNoError(t, s.Apply(next))
		if err := writeCheckpoints(t.Context(), s); err != nil {
			failureCount++
			if s.CheckIntegrity() == nil {
				t.Fatalf("offset %d: the checkpoint failed (%v), and no damage is reported", offset, err)
			}
		}
	}
	requireEqual(t, "a checkpoint met the damage", failureCount > 0, true)
}

func TestRepeatedCheckpointFailureIsReportedUntilOneSucceeds(t *testing.T) {
	t.Parallel()
	var failure error
	s, load := openLoadedStore(t, Options{beforeWrite: func() error { return failure }})
	requireNoError(t, s.Apply(load.sealPuts(10, load.drawUniform, true)))
	failure = syscall.EACCES
	for range maxCheckpointFailureCount + 1 {
		requireNoError(t, s.CheckCheckpoints())
		requireEqual(t, "the checkpoint fails", errors.Is(writeCheckpoints(t.Context(), s), failure), true)
	}
	requireEqual(t, "the failure is reported", errors.Is(s.CheckCheckpoints(), failure), true)
	failure = nil
	writePendingCheckpoint(t, s)
	requireNoError(t, s.CheckCheckpoints())
}

func TestApplyWaitsForCheckpointsAtTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const limit = 100 << 10
	s, load := openStore(t, Options{Directory: t.TempDir(), minMemoryLimit: limit}), newWorkload(10_000, 100)
	// Any amount is applied while only one checkpoint is pending.
	requireNoError(t, s.Apply(load.sealPuts(15_000, load.drawUniform, true)))
	requireEqual(t, "IsBacklogged", s.IsBacklogged(), true)
	requireNoError(t, s.Apply(load.sealPuts(10, load.drawUniform, true)))
	next := load.sealPuts(10, load.drawUniform, false)
	requireEqual(t, "error is ErrBacklogged", errors.Is(s.Apply(next), ErrBacklogged), true)
	writePendingCheckpoint(t, s)
	requireNoError(t, s.Apply(next))
}

func TestFailingCheckpointsDoNotSlowTheLog(t *testing.T) {
	t.Parallel()
	var failure error
	s := openStore(t, Options{Directory: t.TempDir(), minMemoryLimit: 100 << 10, beforeWrite: func() error {
		return failure
	}})
	load := newWorkload(10_000, 100)
	requireNoError(t, s.Apply(load.sealPuts(15_000, load.drawUniform, true)))
	failure = syscall.EACCES
	for range maxCheckpointFailureCount + 1 {
		requireEqual(t, "NeedsSlowerLog before the failures", s.NeedsSlowerLog(), true)
		requireEqual(t, "the checkpoint fails", errors.Is(writeCheckpoints(t.Context(), s), failure), true)
	}
	requireEqual(t, "NeedsSlowerLog after the failures", s.NeedsSlowerLog(), false)
}

func TestCheckpointCountsItsCPUTime(t *testing.T) {
	t.Parallel()
	s, load := openStore(t, Options{Directory: t.TempDir(), minMemoryLimit: 100 << 10}), newWorkload(100_000, 100)
	for i := range 6 {
		requireNoError(t, s.Apply(load.sealPuts(15_000, load.drawUniform, i == 5)))
	}
	requireEqual(t, "CPU time before a checkpoint", s.GetCheckpointCPUTime(), 0)
	requireNoError(t, s.writePendingCheckpoints(t.Context()))
	requireEqual(t, "the checkpoint has had CPU time", s.GetCheckpointCPUTime() > 0, true)
}

func TestGenerationStaysWhileTheCatalogMayNameIt(t *testing.T) {
	t.Parallel()
	m, source := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	target := addCertifiedCheckpoint(t, source, m, 10)
	var beforeWrite func() error
	s := openStore(t, Options{Directory: t.TempDir(), beforeWrite: func() error {
		if beforeWrite == nil {
			return nil
		}
		return beforeWrite()
	}})
	installer, _, err := transferChunks(source, s, target, nil)
	requireNoError(t, err)
	// The write of the catalog replaces the file and then fails, and so does every later write of it.
	failureCount := 0
	beforeWrite = func() error {
		if s.filesMutex.TryLock() {
			s.filesMutex.Unlock()
			return nil
		}
		if failureCount++; failureCount == 1 {
			requireNoError(t, disk{root: s.disk.root}.writeCatalog(catalog{
				number: 2, checkpoints: []*Manifest{target.Manifest},
			}))
		}
		return syscall.EROFS
	}
	for range 2 {
		requireEqual(t, "Finish fails", errors.Is(installer.Finish(t.Context(), m), syscall.EROFS), true)
		recovered := openStore(t, Options{Directory: copyDirectory(t, s.options.Directory)})
		requireEqual(t, "head after a crash", recovered.Head(), m.chain.Head)
		checkHead(t, recovered, m)
	}
	if _, err := s.Sync(); err == nil {
		t.Error("Sync succeeded while the catalog names another generation")
	}
	beforeWrite = nil
	requireNoError(t, installer.Finish(t.Context(), m))
	checkHead(t, reopenStore(t, s), m)
}

func TestOpenSurvivesDamageAroundTheBaseInAnIndexedSegment(t *testing.T) {
	t.Parallel()
	s, load := openStore(t, Options{Directory: t.TempDir()}), newWorkload(1000, 1000)
	requireNoError(t, s.Apply(load.sealPuts(1, load.drawUniform, false)))
	baseOffset := s.LogSizeFrom(0)
	requireNoError(t, s.Apply(load.sealPuts(1, load.drawUniform, true)))
	writePendingCheckpoint(t, s)
	expected, successorOffset := s.Head(), s.LogSizeFrom(0)
	for len(listFiles(t, s.options.Directory, "*/log/*.index")) == 0 {
		requireNoError(t, s.Apply(load.sealPuts(2000, load.drawUniform, false)))
		_, err := s.Sync()
		requireNoError(t, err)
	}
	requireNoError(t, s.Close())
	segment := listFiles(t, s.options.Directory, "*/log/*.log")[0]
	flipBit(t, segment, int(baseOffset)+100)
	flipBit(t, segment, int(successorOffset)+100)
	s = openStore(t, s.options)
	requireEqual(t, "head", s.Head(), expected)
	requireNoError(t, s.CheckIntegrity())
	_, err := os.Stat(segment)
	requireEqual(t, "the damaged segment is removed", errors.Is(err, os.ErrNotExist), true)
}

// A replica of format 1 could write a checkpoint between two marks while it downloaded a snapshot.
// Its migrated store has the right items, but its next manifest differs from that of the voters.
func TestStoreWithAnotherBaseRejoinsTheVotersManifests(t *testing.T) {
	t.Parallel()
	for name, isMarkFull := range map[string]bool{"by a full checkpoint": true, "by a snapshot": false} {
		source, load := openLoadedStore(t, Options{Voter: true})
		s := openStore(t, Options{Directory: copyDirectory(t, source.options.Directory), layout: smallLayout})
		applyBlock := func(next *block.Block) { requireNoError(t, errors.Join(source.Apply(next), s.Apply(next))) }
		applyBlock(load.sealPuts(100, load.drawUniform, false))
		s.generation.Load().markCheckpoint(true)
		applyBlock(load.chain.SealBody(&block.Body{Checkpoint: true, IsFullCheckpoint: isMarkFull}))
		writePendingCheckpoint(t, s)
		target := certifyCheckpoint(t, source, load.chain)
		applyBlock(target.Certificate)
		requireEqual(t, name+": NeedsSnapshot", s.NeedsSnapshot(), !isMarkFull)
		if s.NeedsSnapshot() {
			installer, _, err := transferChunks(source, s, target, nil)
			requireNoError(t, errors.Join(err, installer.Finish(t.Context(), nil)))
		}
		applyBlock(load.sealPuts(100, load.drawUniform, true))
		writePendingCheckpoint(t, s)
		actual, _ := s.NewestCheckpoint()
		requireEqual(t, name+": manifest", actual.Hash(), certifyCheckpoint(t, source, load.chain).Manifest.Hash())
		requireEqual(t, name+": failed reads", countFailedReads(t, s, load), 0)
	}
}
