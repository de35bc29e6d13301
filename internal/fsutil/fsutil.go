// Package fsutil makes file changes that survive a power loss.
package fsutil

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/hulvane/epilog/internal/syncutil"
)

// WriteFileAtomic durably replaces path: after a crash it holds either its old
// content or data.
func WriteFileAtomic(path string, data []byte, mode os.FileMode) error {
	if err := replaceFile(path, data, mode); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(filepath.Dir(path))
}

// replaceFile writes in pieces: one write of megabytes can hold a CPU for over 10 ms.
func replaceFile(path string, data []byte, mode os.FileMode) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	var yielder syncutil.Yielder
	for piece := range slices.Chunk(data, syncutil.YieldChunkSize) {
		yielder.Yield()
		if _, err := file.Write(piece); err != nil {
			return err
		}
	}
	return file.CloseAtomicallyReplace()
}

// SyncDirectory makes the creations, renames and removals in path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory durably creates path and its missing parents, for this user only.
func CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(path, 0o700), SyncDirectory(parent))
}
