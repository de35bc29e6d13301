package faults

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// copyDirectory makes destination equal to source. Files that exist in both keep
// their inodes, as after the rollback of a volume snapshot.
func copyDirectory(source, destination string) error {
	entries, err := os.ReadDir(source)
	if err := errors.Join(err, os.MkdirAll(destination, 0o700)); err != nil {
		return err
	}
	existingEntries, err := os.ReadDir(destination)
	for _, existing := range existingEntries {
		if !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == existing.Name() }) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(destination, existing.Name())))
		}
	}
	for _, entry := range entries {
		copyEntry := copyFile
		if entry.IsDir() {
			copyEntry = copyDirectory
		}
		err = errors.Join(err, copyEntry(filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name())))
	}
	return err
}

func copyFile(source, destination string) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	// O_SYNC lets the copy survive a later power loss.
	file, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// corruptFiles flips bitCount random bits in each of the node's data files whose
// name matches pattern. The node may be running. It returns the number of files.
func (r *run) corruptFiles(n *node, pattern string, bitCount int) (fileCount int) {
	r.beginFault("flip bits in "+pattern+" of", n)
	r.requireNoError(filepath.WalkDir(n.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		isMatch, _ := filepath.Match(pattern, filepath.Base(path))
		if err == nil && isMatch && entry.Type().IsRegular() {
			if err = r.flipBits(path, bitCount); err == nil {
				fileCount++
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The node has just deleted it.
		}
		return err
	}))
	return fileCount
}

func (r *run) flipBits(path string, bitCount int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	// Trailing zeros are preallocated space, in which damage would have no effect.
	usedSize := len(bytes.TrimRight(content, "\x00"))
	for range min(bitCount, usedSize) {
		offset := r.random.IntN(usedSize)
		_, writeErr := file.WriteAt([]byte{content[offset] ^ 1<<r.random.IntN(8)}, int64(offset))
		err = errors.Join(err, writeErr)
	}
	return errors.Join(err, file.Close())
}

// listManifests returns the hashes of the manifests of the node's checkpoints.
func listManifests(n *node) []string {
	paths, _ := filepath.Glob(filepath.Join(n.DataDirectory, "store", "generation-*", "manifests", "*"))
	for i, path := range paths {
		paths[i] = filepath.Base(path)
	}
	return paths
}
