package store

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// format1Stores names the directories in testdata/format1.zip, which the store of commit b42310f wrote
// from one random log with open stagings. Beside each, NAME.items is what that commit read from it.
var format1Stores = []string{
	"no-checkpoint", "replica", "pending-checkpoint", "partial-checkpoint", "partial-local-checkpoint", "downloading",
	"combined-snapshot", "voter",
}

type format1Fixture struct {
	files fs.FS
	// blocks is the whole log, with the marks and attestations of format 1.
	blocks []*block.Block
}

func loadFormat1Fixture(t *testing.T) format1Fixture {
	archive, err := zip.OpenReader("testdata/format1.zip")
	requireNoError(t, err)
	t.Cleanup(func() { archive.Close() })
	encoded, err := fs.ReadFile(archive, "blocks")
	requireNoError(t, err)
	fixture := format1Fixture{files: archive}
	for reader := wire.NewReader(encoded); reader.Len() > 0; {
		parsed, err := block.Parse(reader.Bytes())
		requireNoError(t, err)
		fixture.blocks = append(fixture.blocks, parsed)
	}
	return fixture
}

func (f format1Fixture) extractStore(t *testing.T, name, parent string) Options {
	files, err := fs.Sub(f.files, name)
	options := Options{Directory: filepath.Join(parent, "store"), Voter: name == "voter"}
	requireNoError(t, errors.Join(err, os.CopyFS(options.Directory, files)))
	return options
}

// checkItems requires the state that the old store held, down to each item's indexes and version.
func (f format1Fixture) checkItems(t *testing.T, name string, s *Store) {
	t.Helper()
	expected, err := fs.ReadFile(f.files, name+".items")
	requireNoError(t, err)
	view := s.Acquire()
	defer view.Release()
	actual := fmt.Appendln(nil, "sequence", view.Position().Sequence)
	for _, space := range []kv.Space{kv.User, kv.System} {
		for item := range view.Scan(space, kv.Range{}) {
			actual = fmt.Appendf(actual, "%d %x %x %d %d %d %d\n", space, item.Key, item.Value, item.ModIndex,
				item.CreateIndex, item.Version, item.ExpiresAt)
		}
	}
	requireNoError(t, s.CheckIntegrity())
	requireEqual(t, "items of "+name, string(actual), string(expected))
}

func TestMigratedStoresContinueToOneManifest(t *testing.T) {
	t.Parallel()
	fixture, chain := loadFormat1Fixture(t), blocktest.NewChain()
	last := fixture.blocks[len(fixture.blocks)-1]
	chain.Head, chain.Time, chain.Term = last.Position(), last.Time, last.Term
	fixture.blocks = append(fixture.blocks, chain.SealOps(blocktest.Put("a", "after the upgrade")),
		chain.SealBody(&block.Body{Checkpoint: true}))
	finishLog := func(s *Store) *Manifest {
		for _, next := range fixture.blocks {
			requireNoError(t, s.Apply(next))
		}
		writePendingCheckpoint(t, s)
		requireNoError(t, s.CheckIntegrity())
		manifest, _ := s.NewestCheckpoint()
		return manifest
	}
	reference := openStore(t, Options{Directory: t.TempDir(), Voter: true})
	expected := finishLog(reference)
	for _, name := range format1Stores {
		s := openStore(t, fixture.extractStore(t, name, t.TempDir()))
		fixture.checkItems(t, name, s)
		s = reopenStore(t, s)
		fixture.checkItems(t, name, s)
		_, err := s.OpenInstaller()
		requireNoError(t, err)
		requireEqual(t, "manifest of "+name, *finishLog(s), *expected)
		if s.options.Voter {
			expectedRecord, _ := reference.FindRequest("request-90")
			record, found := s.FindRequest("request-90")
			requireEqual(t, "request record", []any{record, found}, []any{expectedRecord, true})
		}
	}
}

// A site that is upgraded after the voters have trimmed their log takes most items from its own data.
func TestMigratedStoreSuppliesItemsOfDifferences(t *testing.T) {
	t.Parallel()
	fixture, chain := loadFormat1Fixture(t), blocktest.NewChain()
	voter := openStore(t, fixture.extractStore(t, "voter", t.TempDir()))
	site := openStore(t, fixture.extractStore(t, "combined-snapshot", t.TempDir()))
	last := fixture.blocks[len(fixture.blocks)-1]
	chain.Head, chain.Time, chain.Term = last.Position(), last.Time, last.Term
	requireNoError(t, voter.Apply(chain.SealBody(&block.Body{Checkpoint: true, IsFullCheckpoint: true})))
	checkpoint := certifyCheckpoint(t, voter, chain)
	installer, _, err := transferChunks(voter, site, checkpoint, func() bool { return false })
	requireNoError(t, err)
	var wholeSize, differenceSize int
	for _, info := range installer.MissingChunks() {
		if info.Space == kv.User {
			difference, err := voter.AppendDifference(nil, info, installer.GetBaseIndex(info))
			requireNoError(t, errors.Join(err, installer.AddDifference(info.Hash, difference)))
			wholeSize, differenceSize = wholeSize+info.Size, differenceSize+len(difference)
		}
	}
	if differenceSize >= wholeSize/2 {
		t.Errorf("differences have %d bytes, expected under half of %d", differenceSize, wholeSize)
	}
	_, _, err = transferChunks(voter, site, checkpoint, nil)
	requireNoError(t, errors.Join(err, installer.Finish(t.Context(), voter)))
	requireEqual(t, "head", site.Head(), voter.Head())
}

func TestMigrationSurvivesCrashAndFullDiskBeforeEveryWrite(t *testing.T) {
	t.Parallel()
	fixture := loadFormat1Fixture(t)
	for _, name := range []string{"voter", "partial-checkpoint"} {
		options := fixture.extractStore(t, name, t.TempDir())
		crashing := options
		crashing.beforeWrite = func() error {
			recovered := openStore(t, Options{Directory: copyDirectory(t, options.Directory), Voter: options.Voter})
			fixture.checkItems(t, name, recovered)
			return recovered.Close()
		}
		fixture.checkItems(t, name, openStore(t, crashing))

		for failedWrite := 1; ; failedWrite += 3 {
			options, writeCount := fixture.extractStore(t, name, t.TempDir()), 0
			failing := options
			failing.layout, failing.beforeWrite = testLayout, func() error {
				writeCount++
				if writeCount == failedWrite {
					return syscall.ENOSPC
				}
				return nil
			}
			s, err := Open(failing)
			if err == nil {
				requireNoError(t, s.Close())
				break
			}
			requireEqual(t, "error is ENOSPC", errors.Is(err, syscall.ENOSPC), true)
			fixture.checkItems(t, name, openStore(t, options))
		}
	}
}

func TestMigrationSurvivesPowerLossBeforeEverySync(t *testing.T) {
	t.Parallel()
	const name = "partial-checkpoint"
	fixture, disk, random := loadFormat1Fixture(t), powerloss.NewDisk(t), rand.New(rand.NewPCG(1, 2))
	options := fixture.extractStore(t, name, disk.Root)
	requireNoError(t, filepath.WalkDir(disk.Root, func(path string, _ fs.DirEntry, _ error) error {
		file, err := os.Open(path)
		return errors.Join(err, file.Sync(), file.Close())
	}))
	snapshots := disk.RecordSyncs(func() { openStore(t, options) })
	for _, snapshot := range append(snapshots, disk.TakeSnapshot()) {
		for image := range snapshot.ScanImages(t, random, 1) {
			recovered := openStore(t, Options{Directory: filepath.Join(image, "store")})
			fixture.checkItems(t, name, recovered)
			requireNoError(t, recovered.Close())
		}
	}
}

func TestMigrationOfDamagedStore(t *testing.T) {
	t.Parallel()
	fixture := loadFormat1Fixture(t)
	for _, name := range []string{"voter", "replica"} {
		options := fixture.extractStore(t, name, t.TempDir())
		paths := listFiles(t, options.Directory, "*/chunks/*")
		for _, path := range paths {
			flipBit(t, path, 30)
		}
		s, err := Open(options)
		switch {
		case !options.Voter:
			requireNoError(t, err)
			requireEqual(t, "head of a damaged replica", s.Head(), block.Origin)
			requireNoError(t, s.Close())
		case err == nil || !strings.Contains(err.Error(), "restore a backup"):
			t.Errorf("Open of a damaged voter: error %v, expected advice", err)
		default:
			requireEqual(t, "chunks of a damaged voter", listFiles(t, options.Directory, "*/chunks/*"), paths)
		}
	}
}
