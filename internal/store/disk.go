package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
)

const (
	catalogName      = "catalog"
	generationPrefix = "generation-"
	installName      = "install"
	replayName       = "replay"
)

// disk makes every change to the store's files except those of the block log.
type disk struct {
	root        string
	beforeWrite func() error // See Options.
}

func (d disk) getPath(name string) string { return filepath.Join(d.root, name) }

func (d disk) getGenerationPath(number uint64, child string) string {
	return filepath.Join(d.root, fmt.Sprint(generationPrefix, number), child)
}

func (d disk) getChunkDirectory(generation uint64) string {
	return d.getGenerationPath(generation, "chunks")
}

func (d disk) runWrite(write func() error) error {
	if d.beforeWrite != nil {
		if err := d.beforeWrite(); err != nil {
			return err
		}
	}
	return write()
}

// writeFile replaces path atomically and durably.
func (d disk) writeFile(path string, data []byte) error {
	return d.runWrite(func() error { return fsutil.WriteFileAtomic(path, data, 0o600) })
}

// makeDirectory durably creates path and its missing parents.
func (d disk) makeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return d.runWrite(func() error { return fsutil.CreateDirectory(path) })
}

func (d disk) removeAll(path string) error {
	return d.runWrite(func() error { return os.RemoveAll(path) })
}

// removeEntries removes the entries of directory whose paths are obsolete.
func (d disk) removeEntries(directory string, isObsolete func(path string) bool) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); isObsolete(path) {
			err = errors.Join(err, d.removeAll(path))
		}
	}
	return err
}

// linkChunk gives a chunk a second name. The caller syncs targetDirectory.
func (d disk) linkChunk(sourceDirectory, targetDirectory string, hash block.Hash) error {
	return d.runWrite(func() error {
		return os.Link(getChunkPath(sourceDirectory, hash), getChunkPath(targetDirectory, hash))
	})
}

// removeChunksExcept removes every file of directory but the chunks in kept.
func (d disk) removeChunksExcept(directory string, kept chunkSizes) error {
	keptPaths := make(map[string]bool, len(kept))
	for hash := range kept {
		keptPaths[getChunkPath(directory, hash)] = true
	}
	return d.removeEntries(directory, func(path string) bool { return !keptPaths[path] })
}

func getChunkPath(directory string, hash block.Hash) string {
	return filepath.Join(directory, hash.String()+".chunk")
}

func verifyChunk(data []byte, hash block.Hash) error {
	return compareChunkHash(sha256.Sum256(data), hash)
}

// verifyChunkFile checks a chunk's hash without holding it in memory.
func verifyChunkFile(directory string, hash block.Hash) error {
	file, err := os.Open(getChunkPath(directory, hash))
	if err != nil {
		return err
	}
	defer file.Close()
	digest := sha256.New()
	if _, err := io.Copy(digest, file); err != nil {
		return err
	}
	return compareChunkHash(block.Hash(digest.Sum(nil)), hash)
}

func compareChunkHash(actual, expected block.Hash) error {
	if actual != expected {
		return fmt.Errorf("chunk %s has hash %s: %w", expected, actual, ErrCorrupt)
	}
	return nil
}
