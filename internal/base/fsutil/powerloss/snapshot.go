package powerloss

import (
	"errors"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// Snapshot holds the synced and the unsynced state of a Disk at one instant.
type Snapshot struct {
	root   *inode
	states map[*inode]inodeState
}

type inodeState struct{ durable, current version }

// listNames returns the names in either version, sorted so that a seed fixes an image.
func (s inodeState) listNames() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(s.durable.entries)), maps.Keys(s.current.entries))
	slices.Sort(names)
	return slices.Compact(names)
}

// Survival decides whether one unsynced change, to a directory entry or else to a
// file's content, survives a power loss.
type Survival func(isEntry bool) bool

// KeepSynced loses every unsynced change.
func KeepSynced(bool) bool { return false }

// KeepEntries loses only unsynced content, which exposes a rename before its file's sync.
func KeepEntries(isEntry bool) bool { return isEntry }

// KeepRandomly loses half of the unsynced changes.
func KeepRandomly(random *rand.Rand) Survival { return func(bool) bool { return random.IntN(2) == 0 } }

// WriteImage returns a new directory with what a power loss leaves of the snapshot.
func (s *Snapshot) WriteImage(t testing.TB, survives Survival) (directory string) {
	t.Helper()
	directory = t.TempDir()
	testutil.RequireNoError(t, s.writeDirectory(directory, s.root, survives))
	return directory
}

// ScanImages yields the images of KeepSynced, of KeepEntries and of randomCount
// random choices, and then a torn one. It removes each directory before it builds the next.
func (s *Snapshot) ScanImages(t testing.TB, random *rand.Rand, randomCount int) iter.Seq[string] {
	survivals := append(slices.Repeat([]Survival{KeepRandomly(random)}, randomCount), KeepSynced, KeepEntries)
	return func(yield func(string) bool) {
		for _, survives := range survivals {
			directory := s.WriteImage(t, survives)
			if !yield(directory) {
				return
			}
			testutil.RequireNoError(t, os.RemoveAll(directory))
		}
		var totalSize uint64
		for _, state := range s.states {
			totalSize += uint64(state.current.size)
		}
		if directory := s.WriteTornImage(t, totalSize); yield(directory) {
			testutil.RequireNoError(t, os.RemoveAll(directory))
		}
	}
}

func (s *Snapshot) writeDirectory(path string, directory *inode, survives Survival) (err error) {
	state := s.states[directory]
	for _, name := range state.listNames() {
		child, childPath := state.durable.entries[name], filepath.Join(path, name)
		if survives(true) {
			child = state.current.entries[name]
		}
		switch {
		case child == nil:
		case child.mode.IsDir():
			err = errors.Join(err, os.Mkdir(childPath, child.mode.Perm()), s.writeDirectory(childPath, child, survives))
		case survives(false):
			err = errors.Join(err, writeFile(childPath, child.mode, s.states[child].current))
		default:
			err = errors.Join(err, writeFile(childPath, child.mode, s.states[child].durable))
		}
	}
	return err
}

func writeFile(path string, mode os.FileMode, content version) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	for offset, data := range content.extents {
		_, writeError := file.WriteAt([]byte(data), offset)
		err = errors.Join(err, writeError)
	}
	return errors.Join(err, file.Truncate(content.size), file.Close())
}

// revertDirectory undoes the unsynced changes in place, so that synced files keep their inodes.
func (s *Snapshot) revertDirectory(path string, directory *inode) (err error) {
	state := s.states[directory]
	for name, child := range state.current.entries {
		if child != state.durable.entries[name] {
			err = errors.Join(err, os.RemoveAll(filepath.Join(path, name)))
		}
	}
	for name, child := range state.durable.entries {
		switch childPath := filepath.Join(path, name); {
		case child.mode.IsDir():
			err = errors.Join(err, os.MkdirAll(childPath, child.mode.Perm()), s.revertDirectory(childPath, child))
		default:
			err = errors.Join(err, writeFile(childPath, child.mode, s.states[child].durable))
		}
	}
	return err
}

// ListUnsynced returns the paths, relative to the root, of the existing files and
// directories that a power loss could remove or change.
func (s *Snapshot) ListUnsynced() []string { return s.appendUnsynced(nil, "", s.root) }

func (s *Snapshot) appendUnsynced(paths []string, path string, directory *inode) []string {
	entries := s.states[directory].current.entries
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		child, childPath := entries[name], filepath.Join(path, name)
		if !s.states[child].isContentDurable() || s.states[directory].durable.entries[name] != child {
			paths = append(paths, childPath)
		}
		paths = s.appendUnsynced(paths, childPath, child)
	}
	return paths
}
