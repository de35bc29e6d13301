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
	importName       = "import"
	replayName       = "replay"
	// keptCatalogName is a temporary file; see linkKeptCatalog and removeObsoleteFiles.
	keptCatalogName = "." + catalogName + ".kept"
	// These are directories of a generation.
	chunksName, manifestsName, logName, deltaName = "chunks", "manifests", "log", "delta"

	firstGeneration = 1
)

// disk makes every change to the store's files except those of the block log.
type disk struct {
	root string
	// See Options.
	beforeWrite func() error
	freeSpace   func() int64
}

func (d disk) measureFreeSpace() (int64, error) {
	if d.freeSpace != nil {
		return d.freeSpace(), nil
	}
	if err := d.makeDirectory(d.root); err != nil { // It may have been removed.
		return 0, err
	}
	return fsutil.MeasureFreeSpace(d.root)
}

func (d disk) getPath(name string) string { return filepath.Join(d.root, name) }

func (d disk) getGenerationPath(number uint64, child string) string {
	return filepath.Join(d.root, fmt.Sprint(generationPrefix, number), child)
}

func (d disk) getChunkDirectory(generation uint64) string {
	return d.getGenerationPath(generation, chunksName)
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

func (d disk) syncRoot() error {
	return d.runWrite(func() error { return fsutil.SyncDirectory(d.root) })
}

// writeChunk stores data, which has hash, and starts writing it to the disk. A catalog may
// list the chunk only after syncChunks. An intact file stays, since a catalog may list it already.
func (d disk) writeChunk(directory string, hash block.Hash, data []byte) error {
	path, err := getChunkPath(directory, hash), verifyChunkFile(directory, hash)
	if !isDamage(err) {
		return err
	}
	// Truncating a damaged file would fault the readers of its intact records.
	if !errors.Is(err, os.ErrNotExist) {
		return d.writeFile(path, data)
	}
	return d.runWrite(func() error {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(data)
		fsutil.StartWriteback(file)
		return errors.Join(err, file.Close())
	})
}

// chunkSyncError is the failed sync of one chunk. Unless that was durable before, the page cache may hold
// bytes that never reached the disk, so whoever wrote the file must remove it before a retry.
type chunkSyncError struct {
	hash block.Hash
	error
}

func (e chunkSyncError) Unwrap() error { return e.error }

// syncChunks makes chunks and their names durable. Syncing them together, after all
// are written, takes one commit of the file system's journal instead of one for each.
func (d disk) syncChunks(directory string, chunks chunkSizes) error {
	return d.runWrite(func() error {
		for hash := range chunks {
			file, err := os.Open(getChunkPath(directory, hash))
			if err != nil {
				return err
			}
			if err := errors.Join(file.Sync(), file.Close()); err != nil {
				return chunkSyncError{hash, err}
			}
		}
		return fsutil.SyncDirectory(directory)
	})
}

// makeDirectory durably creates path and its missing parents.
func (d disk) makeDirectory(path string) error {
	create := func() error { return fsutil.CreateDirectory(path) }
	if _, err := os.Stat(path); err == nil {
		return create() // It changes nothing, but may repeat a sync.
	}
	return d.runWrite(create)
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

// linkChunk gives a chunk a second name. syncChunks makes that durable.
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

// verifyReceivedChunk checks bytes from a peer, whose damage is not the store's.
func verifyReceivedChunk(data []byte, hash block.Hash) error {
	if actual := block.Hash(sha256.Sum256(data)); actual != hash {
		return fmt.Errorf("received chunk %s with hash %s: %w", hash, actual, ErrUnexpectedChunk)
	}
	return nil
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
	if actual := block.Hash(digest.Sum(nil)); actual != hash {
		return fmt.Errorf("chunk %s has hash %s: %w", hash, actual, ErrCorrupt)
	}
	return nil
}
