package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// TestPowerLossBeforeEverySync names no file, so it holds for any layout on disk.
func TestPowerLossBeforeEverySync(t *testing.T) {
	t.Parallel()
	for name, isVoter := range map[string]bool{"replica": false, "voter": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario, disk, random := newFaultScenario(t), powerloss.NewDisk(t), rand.New(rand.NewPCG(1, 2))
			options := Options{Directory: filepath.Join(disk.Root, "store"), Voter: isVoter, Retention: time.Minute}
			s := openStore(t, options)
			// A completed checkpoint or snapshot is durable, and so is every block up to it.
			var checkpointSequence, syncedSequence uint64
			checkImages := func(snapshots ...*powerloss.Snapshot) {
				for _, snapshot := range snapshots {
					for image := range snapshot.ScanImages(t, random, 1) {
						options.Directory = filepath.Join(image, "store")
						minHeadSequence := max(checkpointSequence, syncedSequence)
						checkRecovery(t, options, scenario.model, minHeadSequence, checkpointSequence)
					}
				}
			}
			runStep := func(step func() error) {
				snapshots := disk.RecordSyncs(func() { requireNoError(t, step()) })
				checkImages(snapshots...)
				checkpointSequence = max(checkpointSequence, getCheckpointSequence(s))
				checkImages(disk.TakeSnapshot())
			}
			for i, step := range scenario.listSteps(t, s, new(uint64)) {
				head := s.Head()
				// Only the checkpoint's own sync may precede it, so that its absence shows.
				runStep(func() error { return writeCheckpoints(t.Context(), s) })
				runStep(step)
				if isInstalled := s.Head().Sequence > head.Sequence+1; isInstalled || i%5 == 0 {
					if !isInstalled {
						runStep(func() error { _, err := s.Sync(); return err })
					}
					syncedSequence = s.Head().Sequence
					checkImages(disk.TakeSnapshot())
				}
			}
			scenario.checkFinalState(t, s)
			scenario.model.extendLog(3, false)
			applyLog(t, s, scenario.model)
			runStep(s.Close)
			syncedSequence = scenario.model.chain.Head.Sequence
			checkImages(disk.TakeSnapshot())
		})
	}
}

// The restarted store reads unsynced files from the page cache. Its first Sync must cover them too.
func TestPowerLossAfterACrashBeforeEverySync(t *testing.T) {
	t.Parallel()
	scenario, disk, random := newFaultScenario(t), powerloss.NewDisk(t), rand.New(rand.NewPCG(1, 2))
	options := Options{Directory: filepath.Join(disk.Root, "store"), Voter: true, Retention: time.Minute}
	s := openStore(t, options)
	for i, step := range scenario.listSteps(t, s, new(uint64)) {
		snapshots := disk.RecordSyncs(func() {
			requireNoError(t, errors.Join(writeCheckpoints(t.Context(), s), step()))
		})
		for j, snapshot := range append(snapshots, disk.TakeSnapshot()) {
			t.Run(fmt.Sprintf("step %d, sync %d", i, j), func(t *testing.T) {
				restartedDisk := snapshot.CrashProcess(t)
				options.Directory = filepath.Join(restartedDisk.Root, "store")
				restarted := openStore(t, options)
				durable, err := restarted.Sync()
				requireNoError(t, err)
				for image := range restartedDisk.TakeSnapshot().ScanImages(t, random, 1) {
					options.Directory = filepath.Join(image, "store")
					checkRecovery(t, options, scenario.model, durable.Sequence, 0)
				}
			})
		}
	}
}

func getCheckpointSequence(s *Store) uint64 {
	if manifest, found := s.NewestCheckpoint(); found {
		return manifest.Position.Sequence
	}
	return 0
}

// checkRecovery requires an undamaged store that has reached both sequences and equals the model.
func checkRecovery(t *testing.T, options Options, m *model, minHeadSequence, minCheckpointSequence uint64) {
	t.Helper()
	recovered := openStore(t, options)
	requireNoError(t, recovered.CheckIntegrity())
	if sequence := recovered.Head().Sequence; sequence < minHeadSequence {
		t.Fatalf("recovered sequence %d, expected at least %d", sequence, minHeadSequence)
	}
	sequence := getCheckpointSequence(recovered)
	if sequence < minCheckpointSequence {
		t.Fatalf("recovered checkpoint %d, expected at least %d", sequence, minCheckpointSequence)
	}
	checkHead(t, recovered, m)
	requireNoError(t, recovered.Close())
}

func TestCreatedStoreSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	disk, position := powerloss.NewDisk(t), block.Position{History: 2, Sequence: 10, Index: 7}
	item := kv.Item{Key: []byte("key"), Value: []byte("value"), ModIndex: 3, CreateIndex: 3, Version: 1}
	scanItems := func(yield func(kv.Space, kv.Item) bool) { yield(kv.User, item) }
	requireNoError(t, Create(filepath.Join(disk.Root, "store"), position, 1, scanItems))
	image := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	view := openStore(t, Options{Directory: filepath.Join(image, "store"), Voter: true}).Acquire()
	defer view.Release()
	requireEqual(t, "position", view.Position(), position)
	requireItems(t, "items", slices.Collect(view.Scan(kv.User, kv.Range{})), []kv.Item{item})
}

func TestLogBeforeCheckpointSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	disk, m := powerloss.NewDisk(t), newModel(1)
	s := openStore(t, Options{Directory: filepath.Join(disk.Root, "store"), Voter: true})
	addCertifiedCheckpoint(t, s, m, 10)
	image := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	recovered := openStore(t, Options{Directory: filepath.Join(image, "store"), Voter: true})
	// AcquireAt would wait without end for an index that the store has lost.
	if index := recovered.Head().Index; index < 2 {
		t.Fatalf("recovered index %d, expected at least 2", index)
	}
	view, err := recovered.AcquireAt(t.Context(), 2, kv.Range{})
	requireNoError(t, err)
	checkView(t, view, m, kv.Range{})
}

// A generation may be removed only once the catalog that names the other one is durable.
func TestPowerLossAfterAnUnsyncedCatalogFindsAGeneration(t *testing.T) {
	t.Parallel()
	m, source := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	target := addCertifiedCheckpoint(t, source, m, 10)
	for _, isRestarted := range []bool{false, true} {
		disk := powerloss.NewDisk(t)
		s := openStore(t, Options{Directory: filepath.Join(disk.Root, "store")})
		requireNoError(t, s.Apply(m.blocks[0]))
		_, syncError := s.Sync()
		installer, _, err := transferChunks(source, s, target, nil)
		requireNoError(t, errors.Join(syncError, err))
		current := s.generation.Load()
		next, err := s.prepareGeneration(catalog{number: 2, checkpoints: []*Manifest{target.Manifest}},
			installer.chunkDirectory)
		requireNoError(t, errors.Join(err, next.close()))
		renameCatalog := func(files catalog) {
			other := s.disk
			other.root = s.disk.getPath(installName)
			requireNoError(t, errors.Join(other.writeCatalog(files),
				os.Rename(other.getPath(catalogName), s.disk.getPath(catalogName))))
		}
		if isRestarted {
			renameCatalog(next.catalog)
			reopenStore(t, s)
		} else {
			requireNoError(t, s.disk.writeCatalog(next.catalog))
			renameCatalog(current.catalog)
			current.hasUnknownCatalog.Store(true)
			requireNoError(t, s.removeNextGeneration(current))
		}
		for image := range disk.TakeSnapshot().ScanImages(t, rand.New(rand.NewPCG(1, 2)), 30) {
			// A start would hide a catalog that names a removed generation, by repairing it from the manifests.
			crashed := s.disk
			crashed.root = filepath.Join(image, "store")
			_, payload, err := readEnvelope(crashed.getPath(catalogName))
			requireNoError(t, err)
			_, err = crashed.readCatalog(payload)
			requireNoError(t, err)
			checkRecovery(t, Options{Directory: crashed.root}, m, 1, 0)
		}
	}
}

// Peers accept only a certified checkpoint, and after a vouch this store may be the only source.
func TestCertifiedCheckpointSurvivesPowerLossAfterARemoval(t *testing.T) {
	t.Parallel()
	for name, removeCheckpoints := range map[string]func(*Store) error{
		"retention": (*Store).dropOldCheckpoints, "full disk": (*Store).dropHistory,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, m := powerloss.NewDisk(t), newModel(1)
			s := openStore(t, Options{Directory: filepath.Join(disk.Root, "store"), Retention: time.Nanosecond})
			addCertifiedCheckpoint(t, s, m, 10)
			addCertifiedCheckpoint(t, s, m, 10)
			m.extendLog(5, false)
			applyLog(t, s, m)
			snapshots := disk.RecordSyncs(func() { requireNoError(t, removeCheckpoints(s)) })
			requireEqual(t, "checkpoint count", len(s.generation.Load().checkpoints), 1)
			for i, snapshot := range append(snapshots, disk.TakeSnapshot()) {
				for _, survives := range []powerloss.Survival{powerloss.KeepSynced, powerloss.KeepEntries} {
					image := snapshot.WriteImage(t, survives)
					recovered := openStore(t, Options{Directory: filepath.Join(image, "store")})
					if _, found := recovered.CertifiedCheckpoint(); !found {
						t.Errorf("no certified checkpoint remains after a power loss before sync %d", i)
					}
				}
			}
		})
	}
}
