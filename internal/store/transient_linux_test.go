package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/model/block"
)

// runScrubSteps runs enough steps to outlast the longest backoff.
func runScrubSteps(t *testing.T, scrub *scrubber) {
	for range maxSkippedStepCount + 1 {
		_ = scrub.runStep(t.Context()) // Run logs the error and continues.
	}
}

func TestStoreRepairsItselfAfterTransientErrors(t *testing.T) {
	for name, isFailed := range map[string]func(powerloss.Call) bool{
		"every sync": func(call powerloss.Call) bool { return call.Name == "sync" },
		"each read of a chunk": func(call powerloss.Call) bool {
			return call.Name == "read" && strings.HasSuffix(call.Path, ".chunk")
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, s := newModel(3), openStore(t, Options{Directory: t.TempDir()})
			addCertifiedCheckpoint(t, s, m, 10)
			scrub := &scrubber{store: s}
			powerloss.InjectErrors(t, func() {
				_, _ = s.Sync()
				runScrubSteps(t, scrub)
			}, func(call powerloss.Call, _ func() []string) syscall.Errno {
				if isFailed(call) {
					return syscall.EIO
				}
				return 0
			})
			requireEqual(t, "is damaged during the fault", s.CheckIntegrity() != nil, true)
			runScrubSteps(t, scrub)
			_, err := s.Sync()
			requireNoError(t, errors.Join(err, s.CheckIntegrity()))
			requireEqual(t, "NeedsSnapshot", s.NeedsSnapshot(), false)
			checkHead(t, s, m)
		})
	}
}

func failChunkSyncs(call powerloss.Call, _ func() []string) syscall.Errno {
	if call.Name == "sync" && strings.HasSuffix(call.Path, ".chunk") {
		return syscall.EIO
	}
	return 0
}

// The second of two full checkpoints of one state writes the chunks that the first lists.
func TestFailedSyncKeepsTheChunksOfTheCurrentCheckpoint(t *testing.T) {
	s, load := openLoadedStore(t, Options{})
	full := &block.Body{Checkpoint: true, IsFullCheckpoint: true}
	requireNoError(t, s.Apply(load.chain.SealBody(full)))
	writePendingCheckpoint(t, s)
	requireNoError(t, s.Apply(load.chain.SealBody(full)))
	var err error
	powerloss.InjectErrors(t, func() { err = writeCheckpoints(t.Context(), s) }, failChunkSyncs)
	requireEqual(t, "the checkpoint fails", errors.Is(err, syscall.EIO), true)
	requireNoError(t, reopenStore(t, s).CheckIntegrity())
}

func TestSnapshotFetchesAChunkAgainAfterItsSyncFails(t *testing.T) {
	m, source := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	checkpoint, s := addCertifiedCheckpoint(t, source, m, 10), openStore(t, Options{Directory: t.TempDir()})
	installer, _, err := transferChunks(source, s, checkpoint, nil)
	requireNoError(t, err)
	powerloss.InjectErrors(t, func() { err = installer.Finish(t.Context(), m) }, failChunkSyncs)
	requireEqual(t, "the installation fails", errors.Is(err, syscall.EIO), true)
	installer, count, err := transferChunks(source, s, checkpoint, nil)
	requireEqual(t, "chunks fetched again", count, 1)
	requireNoError(t, errors.Join(err, installer.Finish(t.Context(), m)))
	checkHead(t, s, m)
}

func TestLostLogPagesComeFromTheRepairSource(t *testing.T) {
	m, s := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	addCertifiedCheckpoint(t, s, m, 10)
	powerloss.InjectErrors(t, func() { _, _ = s.Sync() }, func(powerloss.Call, func() []string) syscall.Errno {
		return syscall.EIO
	})
	paths, _ := filepath.Glob(filepath.Join(s.disk.getGenerationPath(1, logName), "*.log"))
	content, err := os.ReadFile(paths[len(paths)-1])
	requireNoError(t, err)
	clear(content[len(content)-16:])
	requireNoError(t, os.WriteFile(paths[len(paths)-1], content, 0o600))
	scrub := &scrubber{store: s}
	for _, source := range []BlockSource{newModel(4), m} {
		requireEqual(t, "is damaged before a source has the blocks", s.CheckIntegrity() != nil, true)
		s.SetRepairSource(source)
		runScrubSteps(t, scrub)
	}
	requireNoError(t, s.CheckIntegrity())
	checkHead(t, s, m)
}

func TestReadErrorBeforeAVotersMigrationAsksForAnotherStart(t *testing.T) {
	fixture := loadFormat1Fixture(t)
	for _, suffix := range []string{catalogName, ".chunk"} {
		options := fixture.extractStore(t, "voter", t.TempDir())
		var err error
		powerloss.InjectErrors(t, func() { _, err = Open(options) },
			func(call powerloss.Call, _ func() []string) syscall.Errno {
				if call.Name == "open" && strings.HasSuffix(call.Path, suffix) {
					return syscall.EIO
				}
				return 0
			})
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("Open with an unreadable %s: error %v, expected EIO", suffix, err)
		}
		fixture.checkItems(t, "voter", openStore(t, options))
	}
}

func TestProvisionalStoreReportsOnlyWhatARestartRecovers(t *testing.T) {
	t.Parallel()
	m, s := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	restore := damageFiles(t, s.options.Directory, "*/manifests/*", damageByName["unreadable"])
	s = reopenStore(t, s)
	m.extendLog(3, false)
	applyLog(t, s, m)
	durable, err := s.Sync()
	requireNoError(t, err)
	restore()
	if recovered := reopenStore(t, s).Head(); recovered.Compare(durable) < 0 {
		t.Errorf("recovered sequence %d, expected at least the synced %d", recovered.Sequence, durable.Sequence)
	}
}

func TestProvisionalStoreResumesWhenItsFilesAreReadable(t *testing.T) {
	t.Parallel()
	m, s := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	addCertifiedCheckpoint(t, s, m, 10)
	restore := damageFiles(t, s.options.Directory, "*/manifests/*", damageByName["unreadable"])
	s = reopenStore(t, s)
	scrub := &scrubber{store: s}
	runScrubSteps(t, scrub)
	requireEqual(t, "sequence during the fault", s.Head().Sequence, 0)
	restore()
	runScrubSteps(t, scrub)
	durable, err := s.Sync()
	requireNoError(t, err)
	requireEqual(t, "durable position", durable, m.chain.Head)
	checkHead(t, s, m)
	checkHead(t, reopenStore(t, s), m)
}

// After ErrGap, the applier fetches the blocks that it had counted as local.
func TestUnreadableLogIsAGapForASnapshot(t *testing.T) {
	m, source := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	checkpoint := addCertifiedCheckpoint(t, source, m, 10)
	s := openStore(t, Options{Directory: t.TempDir()})
	applyLog(t, s, m)
	installer, _, err := transferChunks(source, s, checkpoint, nil)
	requireNoError(t, err)
	var localErr error
	oldLog := s.disk.getGenerationPath(1, logName)
	powerloss.InjectErrors(t, func() {
		localErr = installer.Finish(t.Context(), nil)
		err = installer.Finish(t.Context(), m)
	}, func(call powerloss.Call, _ func() []string) syscall.Errno {
		if call.Name == "read" && strings.HasPrefix(call.Path, oldLog) {
			return syscall.EIO
		}
		return 0
	})
	if !errors.Is(localErr, ErrGap) {
		t.Errorf("Finish from the local log: error %v, expected ErrGap", localErr)
	}
	requireNoError(t, err)
	checkHead(t, s, m)
}

// Only a start can migrate, so a provisional store would never resume these files.
func TestFailedMigrationAsksForAnotherStart(t *testing.T) {
	fixture := loadFormat1Fixture(t)
	for name, isFailed := range map[string]func(powerloss.Call) bool{
		"removal": func(call powerloss.Call) bool {
			return call.Name == "unlink" && !strings.Contains(call.Path, generationPrefix)
		},
		"manifest write": func(call powerloss.Call) bool {
			return call.Name == "write" && strings.Contains(call.Path, "/"+manifestsName+"/")
		},
		"catalog read and stat": func(call powerloss.Call) bool {
			return strings.HasSuffix(call.Path, catalogName) ||
				strings.HasSuffix(call.Path, generationPrefix+"1/"+manifestsName)
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := fixture.extractStore(t, "voter", t.TempDir())
			var err error
			powerloss.InjectErrors(t, func() { _, err = Open(options) },
				func(call powerloss.Call, _ func() []string) syscall.Errno {
					if isFailed(call) {
						return syscall.EIO
					}
					return 0
				})
			requireEqual(t, "Open returns EIO", errors.Is(err, syscall.EIO), true)
			fixture.checkItems(t, "voter", openStore(t, options))
		})
	}
}

// A damaged block before the newest checkpoint is harmless, unless recovery starts from an older one.
func TestUnreadableManifestStaysIfTheLogCannotReplaceIt(t *testing.T) {
	t.Parallel()
	m, s := newModel(3), openStore(t, Options{Directory: t.TempDir(), Retention: 1000 * time.Hour})
	checkpoint := addCertifiedCheckpoint(t, s, m, 10)
	log := s.generation.Load().log
	requireNoError(t, errors.Join(log.Reset(), log.Append(m.blocks[len(m.blocks)-1]))) // As after such damage.
	restore := damageFiles(t, s.options.Directory, "*/manifests/"+checkpoint.Manifest.Hash().String(),
		damageByName["unreadable"])
	s = reopenStore(t, s)
	runScrubSteps(t, &scrubber{store: s})
	restore()
	checkKeptGeneration(t, s, m)
}

func TestUnreadableManifestStaysIfTheLogEndsBeforeIt(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"truncated log", "empty log", "empty log and unreadable catalog"} {
		t.Run(fault, func(t *testing.T) {
			m, s := newModel(3), openStore(t, Options{Directory: t.TempDir(), Retention: 1000 * time.Hour})
			manifest, log := addCertifiedCheckpoint(t, s, m, 10).Manifest, s.generation.Load().log
			if requireNoError(t, log.TruncateAfter(2)); fault != "truncated log" {
				requireNoError(t, log.Reset())
			}
			if fault == "empty log and unreadable catalog" {
				damageFiles(t, s.options.Directory, catalogName, damageByName["unreadable"])
			}
			restore := damageFiles(t, s.options.Directory, "*/manifests/"+manifest.Hash().String(),
				damageByName["unreadable"])
			s = reopenStore(t, s)
			runScrubSteps(t, &scrubber{store: s})
			restore()
			runScrubSteps(t, &scrubber{store: s})
			requireEqual(t, "head", s.Head(), manifest.Position)
			checkHead(t, reopenStore(t, s), m)
		})
	}
}

func TestIntactLogReplacesAnUnreadableManifest(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		m, s := newModel(3), openStore(t, Options{Directory: t.TempDir(), Retention: 1000 * time.Hour, Voter: true})
		addCertifiedCheckpoint(t, s, m, 10)
		addCertifiedCheckpoint(t, s, m, 10)
		damageFiles(t, s.options.Directory, "*/manifests/"+s.generation.Load().checkpoints[index].Hash().String(),
			damageByName["unreadable"])
		requireEqual(t, "head", reopenStore(t, s).Head(), m.chain.Head)
	}
}
