package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
)

var damageByName = map[string]func(t *testing.T, path string){
	"corrupt": func(t *testing.T, path string) { flipBit(t, path, 9) },
	"missing": func(t *testing.T, path string) { requireNoError(t, os.Remove(path)) },
	// Offset 0 is not mapped, so a read fails with EIO.
	"unreadable": func(t *testing.T, path string) {
		requireNoError(t, errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path)))
	},
}

// damageFiles returns a function that undoes the damage.
func damageFiles(t *testing.T, directory, pattern string, damage func(*testing.T, string)) (restore func()) {
	contents := map[string][]byte{}
	for _, path := range listFiles(t, directory, pattern) {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		contents[path] = content
		damage(t, path)
	}
	return func() {
		for path, content := range contents {
			requireNoError(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, content, 0o600)))
		}
	}
}

func TestDamagedCatalogLosesNothing(t *testing.T) {
	t.Parallel()
	for name, damage := range damageByName {
		t.Run(name, func(t *testing.T) {
			m, s := newModel(3), openStore(t, Options{Directory: t.TempDir()})
			for range 3 {
				addCertifiedCheckpoint(t, s, m, 5)
				damageFiles(t, s.options.Directory, catalogName, damage)
				s = reopenStore(t, s)
				checkHead(t, s, m)
			}
		})
	}
}

func TestStoreWithoutIntactManifestKeepsItsFilesUntilReplaced(t *testing.T) {
	t.Parallel()
	for name, damage := range damageByName {
		for _, outcome := range []string{"readable again", "snapshot", "snapshot on a full disk", "log"} {
			t.Run(name+", "+outcome, func(t *testing.T) {
				m, source := newModel(3), openStore(t, Options{Directory: t.TempDir()})
				checkpoint := addCertifiedCheckpoint(t, source, m, 10)
				options := Options{Directory: copyDirectory(t, source.options.Directory)}
				oldPath := filepath.Join(options.Directory, "generation-1")
				hasOldFiles := func() bool { return len(listFiles(t, oldPath, "chunks/*")) > 0 }
				options.freeSpace = func() int64 {
					if outcome == "snapshot on a full disk" && hasOldFiles() {
						return 0
					}
					return 1 << 30
				}
				options.CheckRedundancy = func(context.Context, block.Position) error { return nil }
				restore := damageFiles(t, oldPath, "manifests/*", damage)
				s := openStore(t, options)
				requireNoError(t, s.Apply(m.blocks[0]))
				s = reopenStore(t, s)
				requireEqual(t, "sequence of the provisional store", s.Head().Sequence, 1)
				switch outcome {
				case "readable again":
					restore()
				case "log":
					applyLog(t, s, m)
					writePendingCheckpoint(t, s)
				default:
					installer, _, err := transferChunks(source, s, checkpoint, nil)
					requireNoError(t, errors.Join(err, installer.Finish(t.Context(), nil)))
					requireEqual(t, "old files remain", hasOldFiles(), false)
					applyLog(t, s, m)
				}
				s = reopenStore(t, s)
				checkHead(t, s, m)
				requireEqual(t, "generation count", len(listFiles(t, options.Directory, "generation-*")), 1)
			})
		}
	}
}

// A second generation beside a damaged catalog would make the next start begin empty.
func TestCrashAfterDamagedCatalogLosesNothing(t *testing.T) {
	t.Parallel()
	m, source := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	addCertifiedCheckpoint(t, source, m, 5)
	directory, minSequence := copyDirectory(t, source.options.Directory), source.Head().Sequence
	checkpoint := addCertifiedCheckpoint(t, source, m, 5)
	damageFiles(t, directory, catalogName, damageByName["corrupt"])
	s := openStore(t, Options{Directory: directory, beforeWrite: func() error {
		recovered := openStore(t, Options{Directory: copyDirectory(t, directory)})
		if sequence := recovered.Head().Sequence; sequence < minSequence {
			t.Fatalf("recovered sequence %d, expected at least %d", sequence, minSequence)
		}
		checkHead(t, recovered, m)
		return recovered.Close()
	}})
	installer, _, err := transferChunks(source, s, checkpoint, nil)
	requireNoError(t, errors.Join(err, installer.Finish(t.Context(), m)))
}
