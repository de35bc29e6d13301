package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/internal/store/mapped"
)

// deltaFileCapacity is the size of a delta file's mapping, unless its first frame is larger.
const deltaFileCapacity = 64 << 20

// deltaFile holds consecutive frames.
type deltaFile struct {
	firstSequence uint64
	region        *mapped.Region
	size          int // Bytes of complete frames.
}

// frameLog holds the frames since the base. It is a cache of the block log: it
// is never synced, and recovery recreates whatever is missing or damaged.
type frameLog struct {
	disk      disk
	directory string
	// No file holds frames from both sides of a checkpoint.
	files []deltaFile
	// active appends to the last file. If it is nil, the next frame starts a file.
	active *os.File
}

func (l *frameLog) getPath(firstSequence uint64) string {
	return filepath.Join(l.directory, fmt.Sprintf("%020d.delta", firstSequence))
}

// writeFrame stores encoded. Until commitFrame, the next call overwrites it.
// It uses write calls, because a store to a mapping on a full disk is fatal.
func (l *frameLog) writeFrame(sequence uint64, encoded []byte) (stored storedBytes, err error) {
	err = l.disk.runWrite(func() error {
		if l.active == nil || l.getLast().size+len(encoded) > len(l.getLast().region.Data) {
			if err := l.createFile(sequence, max(deltaFileCapacity, len(encoded))); err != nil {
				return err
			}
		}
		stored = storedBytes{data: encoded, file: l.getLast().region, offset: l.getLast().size}
		_, err := l.active.WriteAt(encoded, int64(stored.offset))
		return err
	})
	return stored, err
}

func (l *frameLog) commitFrame(stored storedBytes) { l.getLast().size += len(stored.data) }

func (l *frameLog) getLast() *deltaFile { return &l.files[len(l.files)-1] }

func (l *frameLog) createFile(sequence uint64, capacity int) error {
	l.closeFile()
	file, err := os.OpenFile(l.getPath(sequence), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	region, err := mapped.MapFile(file, capacity)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.active, l.files = file, append(l.files, deltaFile{firstSequence: sequence, region: region})
	return nil
}

func (l *frameLog) closeFile() {
	if l.active != nil {
		_ = l.active.Close() // Checksums catch a write that failed late.
		l.active = nil
	}
}

// recoverFile passes the intact frames of the file that starts at sequence to
// accept, until it refuses one. It keeps the file if any was accepted.
func (l *frameLog) recoverFile(sequence uint64, accept func(storedBytes) bool) (isKept bool) {
	file, err := os.OpenFile(l.getPath(sequence), os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return false
	}
	region, err := mapped.MapFile(file, int(status.Size()))
	if err != nil {
		return false
	}
	size := 0
	for size < len(region.Data) {
		var encoded []byte
		err := mapped.Guard(func() (err error) {
			encoded, err = sliceFrame(region.Data[size:])
			return err
		})
		if err != nil || !accept(storedBytes{data: encoded, file: region, offset: size}) {
			// If the rest stays, the next recovery checks it again.
			_ = file.Truncate(int64(size))
			break
		}
		size += len(encoded)
	}
	if size > 0 {
		l.files = append(l.files, deltaFile{firstSequence: sequence, region: region, size: size})
	}
	return size > 0
}

// removeUnrecoveredFiles removes the files that recoverFile did not keep.
func (l *frameLog) removeUnrecoveredFiles() error {
	return l.disk.removeEntries(l.directory, func(path string) bool {
		return !slices.ContainsFunc(l.files, func(file deltaFile) bool { return l.getPath(file.firstSequence) == path })
	})
}

// detachFiles forgets the files up to the checkpoint at sequence and returns their paths.
func (l *frameLog) detachFiles(sequence uint64) (paths []string) {
	for len(l.files) > 0 && l.files[0].firstSequence <= sequence {
		paths = append(paths, l.getPath(l.files[0].firstSequence))
		l.files = slices.Delete(l.files, 0, 1)
	}
	return paths
}

func (l *frameLog) getSize() (size int64) {
	for _, file := range l.files {
		size += int64(file.size)
	}
	return size
}
