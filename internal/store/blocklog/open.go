package blocklog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
)

// Open opens or creates the log in directory. It keeps the longest intact,
// gap-free prefix and removes everything after it. If any segment has an unknown
// format version, it returns ErrUnknownVersion and changes nothing.
func Open(directory string) (*Log, error) { return OpenAfter(directory, 0) }

// OpenAfter is Open for a caller that has a checkpoint at baseSequence. If the log breaks before
// that block, it removes the segments before the break instead, since only the later ones can be replayed.
func OpenAfter(directory string, baseSequence uint64) (*Log, error) {
	log := &Log{directory: directory, segmentSize: defaultSegmentSize, writeAt: (*os.File).WriteAt}
	if err := log.recoverSegments(baseSequence); err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", directory, err), log.Close())
	}
	return log, nil
}

// DiscardedBytes returns how many bytes Open removed after a torn or damaged record.
func (l *Log) DiscardedBytes() int64 { return l.discardedBytes }

// segmentFile is a segment that has not been scanned yet.
type segmentFile struct {
	path          string
	firstSequence uint64
	size          int64
	hasIndex      bool
}

func (l *Log) recoverSegments(baseSequence uint64) error {
	files, err := listSegmentFiles(l.directory)
	if errors.Is(err, os.ErrNotExist) || err == nil && len(files) == 0 {
		err = fsutil.CreateDirectory(l.directory)
	}
	if err != nil {
		return err
	}
	var buffer []byte
	for len(files) > 0 {
		accepted, err := l.recoverSegment(files[0], &buffer)
		if err != nil {
			return err
		}
		if accepted {
			files = files[1:]
		} else if files, accepted = l.skipBreak(files, baseSequence); !accepted {
			break
		}
	}
	for _, discarded := range slices.Backward(files) {
		l.obsoletePaths = append(l.obsoletePaths, discarded.path)
		l.discardedBytes += discarded.size
	}
	if current := l.current.Load(); current != nil {
		removeIndex(current.active.file.Name()) // The segment may grow again.
	}
	return l.removeObsoleteFiles()
}

// skipBreak empties the log, or else drops files[0], which could not be added. It does
// so only if the log has not reached baseSequence, and the remaining files start early enough to continue from it.
func (l *Log) skipBreak(files []segmentFile, baseSequence uint64) (remaining []segmentFile, isSkipped bool) {
	current := l.current.Load()
	switch {
	case current == nil && len(files) > 1 && files[1].firstSequence <= baseSequence+1:
		l.obsoletePaths = append(l.obsoletePaths, files[0].path)
		return files[1:], true
	case current != nil && current.last.Sequence < baseSequence && files[0].firstSequence <= baseSequence+1:
		for skipped := range l.current.Swap(nil).scanSegments(0) {
			l.markObsolete(skipped.file)
		}
		return files, true
	default:
		return files, false
	}
}

// ReadHead returns the position of the last intact block of the last segment in directory. It changes no file.
func ReadHead(directory string) (head block.Position, found bool) {
	files, _ := listSegmentFiles(directory)
	if len(files) == 0 {
		return head, false
	}
	last := files[len(files)-1]
	file, err := os.Open(last.path)
	if err != nil {
		return head, false
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxSegmentSize)) // A part of it gives an earlier block.
	scanned := segment{file: file, firstSequence: last.firstSequence, entries: scanRecords(content, last.firstSequence)}
	if len(scanned.entries) == 0 {
		return head, false
	}
	newest, err := scanned.readBlock(scanned.endSequence() - 1)
	if err != nil {
		return head, false
	}
	return newest.Position(), true
}

// listSegmentFiles returns the segments in sequence order and checks their versions.
func listSegmentFiles(directory string) (files []segmentFile, err error) {
	directoryEntries, err := os.ReadDir(directory)
	for _, directoryEntry := range directoryEntries {
		path := filepath.Join(directory, directoryEntry.Name())
		sequence, _ := strconv.ParseUint(strings.TrimSuffix(directoryEntry.Name(), segmentSuffix), 10, 63)
		if path != getSegmentPath(directory, sequence) {
			continue
		}
		info, err := directoryEntry.Info()
		if err = errors.Join(err, checkVersion(path)); err != nil {
			return nil, err
		}
		_, hasIndex := slices.BinarySearchFunc(directoryEntries, directoryEntry.Name()+indexSuffix,
			func(other os.DirEntry, name string) int { return strings.Compare(other.Name(), name) })
		files = append(files, segmentFile{path: path, firstSequence: sequence, size: info.Size(), hasIndex: hasIndex})
	}
	return files, err
}

func checkVersion(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	header, err := io.ReadAll(io.LimitReader(file, int64(segmentHeaderSize)))
	if version, valid := parseSegmentHeader(header); valid && version > formatVersion {
		return fmt.Errorf("%w: %s has version %d, expected at most %d", ErrUnknownVersion, path, version,
			formatVersion)
	}
	return err
}

// recoverSegment adds the intact records of source to the log, if there are any
// and they follow its last block. buffer is for the file's content.
func (l *Log) recoverSegment(source segmentFile, buffer *[]byte) (accepted bool, err error) {
	file, err := os.OpenFile(source.path, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer func() {
		if !accepted {
			err = errors.Join(err, file.Close())
		}
	}()
	scanned := segment{file: file, firstSequence: source.firstSequence}
	if isLoaded, indexError := scanned.loadIndex(source.size); !isLoaded {
		size := int(min(source.size, maxSegmentSize))
		*buffer = slices.Grow((*buffer)[:0], size)[:size]
		if _, err := io.ReadFull(file, *buffer); err != nil {
			return false, err
		}
		scanned.entries = scanRecords(*buffer, source.firstSequence)
		if source.hasIndex && fsutil.IsTransient(indexError) && scanned.size() < source.size {
			return false, indexError // The index may locate the records after the damaged one.
		}
		removeIndex(source.path)
		l.rewriteRecords(&scanned, *buffer)
	}
	if len(scanned.entries) == 0 {
		return false, nil
	}
	first, firstError := scanned.readBlock(scanned.firstSequence)
	last, lastError := scanned.readBlock(scanned.endSequence() - 1)
	if err := errors.Join(firstError, lastError); err != nil {
		return false, err
	}
	next := contents{active: scanned, first: first.Header, last: last.Header, head: last.Position()}
	if previous := l.current.Load(); previous != nil {
		if !first.Follows(previous.head) {
			return false, nil
		}
		next.first, next.sealed = previous.first, append(slices.Clip(previous.sealed), previous.active)
	}
	l.current.Store(&next)
	if source.size == scanned.size() {
		return true, nil
	}
	l.discardedBytes += source.size - scanned.size()
	return true, truncateFile(file, scanned.size())
}

// rewriteRecords makes the pages of a segment without an index dirty. If an earlier process failed to
// sync them, they are readable but clean, and no fsync would write them. A failure fails each Sync.
func (l *Log) rewriteRecords(scanned *segment, content []byte) {
	if len(scanned.entries) == 0 {
		return
	}
	if _, err := l.writeAt(scanned.file, content[:scanned.size()], 0); err != nil {
		l.syncError = fmt.Errorf("sync log: %w", err)
	}
}

// scanRecords indexes a segment's content up to its first invalid record.
func scanRecords(data []byte, firstSequence uint64) (entries []entry) {
	if _, valid := parseSegmentHeader(data); !valid {
		return nil
	}
	for offset := segmentHeaderSize; ; {
		parsed, encoded, valid := parseRecord(data[offset:], firstSequence+uint64(len(entries)))
		if !valid {
			return entries
		}
		offset += recordHeaderSize + len(encoded)
		parsed.endOffset = int64(offset)
		entries = append(entries, parsed)
	}
}
