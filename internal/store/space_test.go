package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// measureDirectory returns the bytes of the files under directory.
func measureDirectory(t *testing.T, directory string) (size int64) {
	t.Helper()
	requireNoError(t, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return err
	}))
	return size
}

func TestSnapshotTakesTheSpaceOfObsoleteFiles(t *testing.T) {
	t.Parallel()
	const keyCount = 40_000
	tests := []struct {
		name string
		// The source keeps keptKeyCount keys, and the full store has its keys in the log, the base or value files.
		keptKeyCount                                 int
		hasLog, hasValueFiles                        bool
		isAccepted, isServedUntilSnapshotIsInstalled bool
	}{
		{name: "log", keptKeyCount: 2000, hasLog: true, isAccepted: true, isServedUntilSnapshotIsInstalled: true},
		{name: "base", keptKeyCount: 2000, isAccepted: true},
		{name: "value files", keptKeyCount: 15_000, hasLog: true, hasValueFiles: true, isAccepted: true},
		{name: "state does not fit", keptKeyCount: keyCount, isServedUntilSnapshotIsInstalled: true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			directory, diskSize := t.TempDir(), int64(1<<40)
			source := openStore(t, Options{Directory: t.TempDir(), layout: smallLayout})
			s := openStore(t, Options{
				Directory: directory, layout: smallLayout, Voter: test.hasValueFiles,
				freeSpace: func() int64 { return diskSize - measureDirectory(t, directory) },
			})
			load, number := newWorkload(keyCount, 100), -1
			for range 4 {
				next := load.sealPuts(keyCount/4, func() int { number++; return number }, true)
				requireNoError(t, errors.Join(source.Apply(next), s.Apply(next)))
			}
			if !test.hasLog {
				writePendingCheckpoint(t, s)
				// The log's last segment is never trimmed.
				requireNoError(t, errors.Join(s.dropHistory(), s.generation.Load().log.Reset()))
			}
			diskSize = measureDirectory(t, directory) + installReserve
			head := s.Head()

			refused := load.chain.SealBody(&block.Body{Transactions: []block.Transaction{{
				Modifies: true, Ops: []kv.Op{{Kind: kv.DeleteRange}},
			}}})
			number = -1
			requireNoError(t, errors.Join(source.Apply(refused),
				source.Apply(load.sealPuts(test.keptKeyCount/2, func() int { number++; return number }, false)),
				source.Apply(load.sealPuts(test.keptKeyCount/2, func() int { number++; return number }, true))))
			target := certifyCheckpoint(t, source, load.chain)
			installer, _, err := transferChunks(source, s, target, nil)
			load.keyCount = keyCount
			requireEqual(t, "the old state is served", s.CheckIntegrity() == nil && countFailedReads(t, s, load) == 0,
				test.isServedUntilSnapshotIsInstalled)
			requireEqual(t, "the shortage is reported", IsDiskFull(s.CheckSnapshotSpace()), !test.isAccepted)
			if !test.isAccepted {
				requireEqual(t, "error is ENOSPC", errors.Is(err, syscall.ENOSPC), true)
				requireEqual(t, "head after a restart", reopenStore(t, s).Head(), head)
				return
			}
			requireNoError(t, err)
			if size := measureDirectory(t, directory); size > diskSize {
				t.Errorf("the store has %d bytes, expected at most %d", size, diskSize)
			}
			_, syncError := s.Sync()
			requireEqual(t, "Apply and Sync fail, NeedsSnapshot",
				[]bool{errors.Is(s.Apply(refused), ErrGap), syncError != nil, s.NeedsSnapshot()},
				[]bool{true, true, true})
			requireNoError(t, installer.Finish(t.Context(), source))
			load.keyCount = test.keptKeyCount
			s = reopenStore(t, s)
			requireEqual(t, "head", s.Head(), source.Head())
			requireEqual(t, "failed reads", countFailedReads(t, s, load), 0)
		})
	}
}

func TestSnapshotShortageIsReportedUntilItEnds(t *testing.T) {
	t.Parallel()
	source, load := openStore(t, Options{Directory: t.TempDir()}), newWorkload(1000, 100)
	first := load.sealPuts(100, load.drawUniform, false)
	requireNoError(t, errors.Join(source.Apply(first), source.Apply(load.sealPuts(100, load.drawUniform, true))))
	target, freeSize := certifyCheckpoint(t, source, load.chain), int64(0)
	s := openStore(t, Options{Directory: t.TempDir(), freeSpace: func() int64 { return freeSize }})
	installer, err := s.OpenInstaller()
	requireNoError(t, err)
	for _, endShortage := range []func(){
		func() { s.refusal.Load().at = time.Now().Add(-2 * snapshotRefusalTTL) },
		func() { requireNoError(t, s.Apply(first)) },
		func() { freeSize = 1 << 40; requireNoError(t, installer.SetTarget(target)) },
	} {
		requireEqual(t, "the snapshot is refused", IsDiskFull(installer.SetTarget(target)), true)
		requireEqual(t, "the shortage is reported", IsDiskFull(s.CheckSnapshotSpace()), true)
		endShortage()
		requireNoError(t, s.CheckSnapshotSpace())
	}
}

// makeRoom counts no space for the chunks that the target shares with the base.
func TestDiscardedStateKeepsTheChunksOfTheSnapshot(t *testing.T) {
	t.Parallel()
	s, _ := openLoadedStore(t, Options{})
	manifest, _ := s.NewestCheckpoint()
	g, shared := s.generation.Load(), manifest.Chunks[1]
	requireNoError(t, s.changeFiles(g, func() error { return s.discardState(g, chunkSizes{shared.Hash: shared.Size}) }))
	for _, info := range manifest.Chunks {
		err := verifyChunkFile(s.disk.getChunkDirectory(g.number), info.Hash)
		requireEqual(t, "the chunk is intact", err == nil, info.Hash == shared.Hash)
	}
}

func TestFullDiskDropsHistoryButKeepsTheCertifiedCheckpoint(t *testing.T) {
	t.Parallel()
	var failure error
	s, load := openLoadedStore(t, Options{Voter: true, beforeWrite: func() error { return failure }})
	var certified Checkpoint
	for range 3 {
		requireNoError(t, s.Apply(load.sealPuts(3000, load.drawUniform, true)))
		certified = certifyCheckpoint(t, s, load.chain)
	}
	requireNoError(t, s.Apply(load.sealPuts(3000, load.drawUniform, true)))
	writePendingCheckpoint(t, s)
	requireNoError(t, s.dropOldCheckpoints())
	initialSize, next := measureDirectory(t, s.options.Directory), load.sealPuts(1, load.drawUniform, false)

	failure = syscall.ENOSPC
	requireEqual(t, "Apply fails", IsDiskFull(s.Apply(next)), true)
	failure = nil
	requireNoError(t, errors.Join(s.dropOldCheckpoints(), s.Apply(next)))
	requireEqual(t, "first sequence", s.FirstSequence(), certified.Manifest.Position.Sequence+1)
	if size := measureDirectory(t, s.options.Directory); size >= initialSize {
		t.Errorf("the store has %d bytes, expected fewer than %d", size, initialSize)
	}
	s = reopenStore(t, s)
	actual, _ := s.CertifiedCheckpoint()
	requireEqual(t, "certified manifest", actual.Manifest.Hash(), certified.Manifest.Hash())
	requireEqual(t, "failed reads", countFailedReads(t, s, load), 0)
}

func TestHeldValueOutlivesDiscardedState(t *testing.T) {
	t.Parallel()
	s, load := openLoadedStore(t, Options{Voter: true})
	requireNoError(t, s.Apply(load.sealPuts(1, func() int { return 1 }, false)))
	view, g := s.Acquire(), s.generation.Load()
	inChunk, _, _ := view.Get(appendWorkloadKey(nil, 0))
	inValueFile, _, _ := view.Get(appendWorkloadKey(nil, 1))
	expected := inValueFile.AppendTo(inChunk.AppendTo(nil))
	requireNoError(t, s.changeFiles(g, func() error { return s.discardState(g, nil) }))
	var actual []byte
	requireNoError(t, view.CatchFault(func() { actual = inValueFile.AppendTo(inChunk.AppendTo(nil)) }))
	requireEqual(t, "held values", actual, expected)
}

func TestLargerStateReplacesTheOldOneAfterALastingShortage(t *testing.T) {
	t.Parallel()
	const keyCount = 40_000
	directory, diskSize := t.TempDir(), int64(1<<40)
	source := openStore(t, Options{Directory: t.TempDir(), layout: smallLayout})
	s := openStore(t, Options{
		Directory: directory, layout: smallLayout, Retention: 50 * time.Millisecond,
		freeSpace: func() int64 { return diskSize - measureDirectory(t, directory) },
	})
	load := newWorkload(keyCount*11/10, 100)
	putKeys := func(count int, targets ...*Store) {
		number := -1
		for range 4 {
			next := load.sealPuts(count/4, func() int { number++; return number }, true)
			for _, target := range targets {
				requireNoError(t, target.Apply(next))
			}
		}
	}
	putKeys(keyCount, source, s)
	writePendingCheckpoint(t, s)
	requireNoError(t, errors.Join(s.dropHistory(), s.generation.Load().log.Reset()))
	diskSize = measureDirectory(t, directory)*3/2 + installReserve
	putKeys(load.keyCount, source)
	target := certifyCheckpoint(t, source, load.chain)

	_, _, err := transferChunks(source, s, target, nil)
	requireEqual(t, "the first attempt fails and the state is served",
		[]bool{IsDiskFull(err), s.CheckIntegrity() == nil}, []bool{true, true})
	time.Sleep(s.options.Retention)
	installer, _, err := transferChunks(source, s, target, nil)
	requireNoError(t, err)
	requireNoError(t, installer.Finish(t.Context(), source))
	requireEqual(t, "failed reads", countFailedReads(t, s, load), 0)
}

func TestOverwrittenValuesDoNotMakeTheStateLookShrunk(t *testing.T) {
	t.Parallel()
	t.Run("with a checkpoint", func(t *testing.T) { requireStateAfterOverwrites(t, true) })
	t.Run("before any checkpoint", func(t *testing.T) { requireStateAfterOverwrites(t, false) })
}

func requireStateAfterOverwrites(t *testing.T, hasCheckpoint bool) {
	const keyCount = 10_000
	directory, diskSize := t.TempDir(), int64(1<<40)
	source := openStore(t, Options{Directory: t.TempDir(), layout: smallLayout})
	s := openStore(t, Options{
		Directory: directory, layout: smallLayout, Voter: true,
		freeSpace: func() int64 { return diskSize - measureDirectory(t, directory) },
	})
	load, number := newWorkload(keyCount, 100), -1
	putKeys := func(isMarked bool, targets ...*Store) {
		next := load.sealPuts(keyCount, func() int { number++; return number % keyCount }, isMarked)
		for _, target := range targets {
			requireNoError(t, target.Apply(next))
		}
	}
	if hasCheckpoint {
		putKeys(true, source, s)
		writePendingCheckpoint(t, s)
	}
	for range 5 {
		putKeys(false, source, s)
	}
	requireNoError(t, errors.Join(s.dropHistory(), s.generation.Load().log.Reset()))
	diskSize = measureDirectory(t, directory) + installReserve
	putKeys(true, source)
	_, _, err := transferChunks(source, s, certifyCheckpoint(t, source, load.chain), nil)
	if !IsDiskFull(err) || s.CheckIntegrity() != nil {
		t.Errorf("error = %v and damage = %v, expected a full disk and the old state", err, s.CheckIntegrity())
	}
}
