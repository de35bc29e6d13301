// Package blocklog stores consecutive blocks in checksummed segment files.
package blocklog

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
)

var (
	// ErrCompacted reports a sequence or index older than the first retained block.
	ErrCompacted = errors.New("no longer in the log")
	// ErrCorrupt reports a record that fails its checksum.
	ErrCorrupt = errors.New("corrupt log record")
	// ErrNotSuccessor reports an appended block that does not follow the last one.
	ErrNotSuccessor = errors.New("block does not follow the last block")
	// ErrUnknownVersion reports a segment that a newer release wrote.
	ErrUnknownVersion = errors.New("unknown log format version")
)

// maxRetainedBufferSize keeps one large block from pinning its write buffer.
const maxRetainedBufferSize = 1 << 20

// cachedSize bytes at the end of the log stay in the page cache. That covers a restart's replay, and
// the peers that were away for a minute at the reference load.
const cachedSize = 48 << 20

// Log is a gap-free, hash-chained range of blocks. It is safe for concurrent
// use. Readers take no lock, and neither Sync nor Trim delays Append.
type Log struct {
	directory      string
	segmentSize    int64
	discardedBytes int64
	// writeAt is (*os.File).WriteAt, except in tests of a full disk.
	writeAt func(file *os.File, data []byte, offset int64) (int, error)

	// current is nil while the log is empty. Writers hold appendMutex.
	current atomic.Pointer[contents]

	// maintenanceMutex serializes Sync, Trim, TruncateAfter, Reset and Close. It
	// is acquired before appendMutex.
	maintenanceMutex sync.Mutex
	// Blocks before unsyncedSequence are durable.
	unsyncedSequence uint64
	// syncError is kept until Reset, because a kernel may drop the dirty pages of
	// a failed fsync and let the next one succeed.
	syncError error
	// obsoletePaths are the files that await removal, in the order that keeps the
	// remaining segments consecutive.
	obsoletePaths []string

	appendMutex sync.Mutex
	buffer      []byte
	// appendError refuses appends after Close, and after a failed Reset or
	// TruncateAfter until one succeeds.
	appendError error
}

// Append adds a block with one write and no fsync. The block must follow the last
// one, unless the log is empty. A failed Append changes nothing.
func (l *Log) Append(appended *block.Block) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if err := l.appendBlock(appended); err != nil {
		return fmt.Errorf("append block %d: %w", appended.Sequence, err)
	}
	return nil
}

func (l *Log) appendBlock(appended *block.Block) (err error) {
	if l.appendError != nil {
		return l.appendError
	}
	next := contents{first: appended.Header}
	if previous := l.current.Load(); previous != nil {
		if !appended.Follows(previous.head) {
			return fmt.Errorf("%w (history %d, sequence %d)", ErrNotSuccessor, previous.head.History,
				previous.head.Sequence)
		}
		next = *previous
	}
	data, offset := l.buffer[:0], next.active.size()
	version := getSegmentVersion(appended.Stamp)
	isNewSegment := next.active.file == nil || offset >= l.segmentSize || version != getSegmentVersion(next.last.Stamp)
	if isNewSegment {
		if next.active.file != nil {
			next.sealed = append(slices.Clip(next.sealed), next.active)
		}
		next.active = segment{firstSequence: appended.Sequence}
		path := getSegmentPath(l.directory, appended.Sequence)
		if next.active.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
			return err
		}
		data, offset = appendSegmentHeader(data, version), 0
	}
	data = appendRecord(data, appended)
	if cap(data) <= maxRetainedBufferSize {
		l.buffer = data
	}
	file := next.active.file
	if _, err := l.writeAt(file, data, offset); err != nil {
		// If this cleanup fails, the next append overwrites the partial record or
		// recovery discards it.
		if isNewSegment {
			return errors.Join(err, file.Close(), os.Remove(file.Name()))
		}
		return errors.Join(err, file.Truncate(offset))
	}
	added := entry{endOffset: offset + int64(len(data)), index: appended.Index, elapsed: appended.Elapsed}
	next.active.entries = append(next.active.entries, added)
	next.last, next.head = appended.Header, appended.Position()
	l.current.Store(&next)
	return nil
}

// Sync makes the blocks appended before the call durable.
func (l *Log) Sync() error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	current := l.current.Load()
	if l.syncError != nil || current == nil || current.last.Sequence < l.unsyncedSequence {
		return l.syncError
	}
	for unsynced := range current.scanSegments(l.unsyncedSequence) {
		if err := unsynced.file.Sync(); err != nil {
			l.syncError = fmt.Errorf("sync log: %w", err)
			return l.syncError
		}
	}
	if current.active.firstSequence >= l.unsyncedSequence {
		if err := fsutil.SyncDirectory(l.directory); err != nil {
			return fmt.Errorf("sync log: %w", err)
		}
	}
	// The segment before the first unsynced block may have been sealed since the last call.
	for synced := range current.scanSegments(max(l.unsyncedSequence, 1) - 1) {
		if synced != &current.active {
			synced.writeIndex()
		}
	}
	l.unsyncedSequence = current.last.Sequence + 1
	current.evictOldPages()
	return nil
}

// HasSyncFailed reports whether the kernel may have dropped appended blocks.
func (l *Log) HasSyncFailed() bool {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	return l.syncError != nil
}

// CheckLastSegment fails if the file that receives appends has lost its name. Appends and
// syncs then succeed, although no later Open finds their blocks.
func (l *Log) CheckLastSegment() (err error) {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	if current := l.current.Load(); current != nil {
		_, err = os.Stat(current.active.file.Name())
	}
	return err
}

// evictOldPages frees as many pages as the appends since its last call have taken, so the next
// appends reuse them. In a virtual machine, a page that has been free for long is slow to write.
// Pages further back stay if a reader has loaded them again.
func (c *contents) evictOldPages() {
	keptSize := cachedSize - c.active.size()
	for _, sealed := range slices.Backward(c.sealed) {
		fsutil.EvictPrefix(sealed.file, sealed.size()-max(keptSize, 0))
		if keptSize <= 0 {
			break
		}
		keptSize -= sealed.size()
	}
}

// Trim drops the blocks that are both before beforeSequence and older than
// olderThan, on the scale of elapsed time, except the last block. Files are removed whole, so the next Open
// may recover some trimmed blocks.
func (l *Log) Trim(beforeSequence uint64, olderThan time.Time) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	current := l.current.Load()
	if current == nil {
		return nil
	}
	firstRecent := current.searchEntries(func(e entry) bool { return !time.Unix(0, e.elapsed).Before(olderThan) })
	sequence := min(beforeSequence, firstRecent, current.last.Sequence)
	if sequence <= current.first.Sequence {
		return l.removeObsoleteFiles()
	}
	first, err := current.findSegment(sequence).readBlock(sequence)
	if err != nil {
		return fmt.Errorf("trim log: %w", err)
	}
	trimmedCount := current.findSegmentIndex(sequence)

	l.appendMutex.Lock()
	next := *l.current.Load()
	next.first, next.sealed = first.Header, slices.Clone(next.sealed[trimmedCount:])
	l.current.Store(&next)
	l.appendMutex.Unlock()

	for _, trimmed := range current.sealed[:trimmedCount] {
		l.markObsolete(trimmed.file)
	}
	return l.removeObsoleteFiles()
}

// TruncateAfter durably removes the blocks after sequence.
func (l *Log) TruncateAfter(sequence uint64) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if errors.Is(l.appendError, os.ErrClosed) {
		return l.appendError
	}
	l.appendError = l.truncateAfter(sequence)
	if l.appendError != nil {
		l.appendError = fmt.Errorf("truncate log after block %d: %w", sequence, l.appendError)
	}
	return l.appendError
}

func (l *Log) truncateAfter(sequence uint64) error {
	if current := l.current.Load(); current != nil && sequence < current.last.Sequence {
		next, err := current.slicePrefix(sequence)
		if err != nil {
			return err
		}
		l.current.Store(next)
		for _, removed := range slices.Backward(slices.Collect(current.scanSegments(0))) {
			if next == nil || removed.firstSequence > sequence {
				l.markObsolete(removed.file)
			}
		}
	}
	if err := l.removeObsoleteFiles(); err != nil {
		return err
	}
	current := l.current.Load()
	if current == nil {
		l.unsyncedSequence, l.syncError = 0, nil
		return nil
	}
	l.unsyncedSequence = min(l.unsyncedSequence, current.last.Sequence+1)
	removeIndex(current.active.file.Name())
	return truncateFile(current.active.file, current.active.size())
}

// Reset durably removes every block. The next one may have any position.
func (l *Log) Reset() error { return l.TruncateAfter(0) }

// Close releases the files without syncing them.
func (l *Log) Close() (err error) {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.appendError, l.syncError = os.ErrClosed, os.ErrClosed
	for closed := range l.current.Swap(nil).scanSegments(0) {
		err = errors.Join(err, closed.file.Close())
	}
	return err
}

func (l *Log) markObsolete(file *os.File) {
	_ = file.Close() // Its content is no longer needed.
	l.obsoletePaths = append(l.obsoletePaths, file.Name())
}

// removeObsoleteFiles syncs the directory after each removal. Otherwise a power
// loss could leave a gap, and recovery would discard the blocks after it.
func (l *Log) removeObsoleteFiles() error {
	for ; len(l.obsoletePaths) > 0; l.obsoletePaths = l.obsoletePaths[1:] {
		removeIndex(l.obsoletePaths[0])
		if err := os.Remove(l.obsoletePaths[0]); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if err := fsutil.SyncDirectory(l.directory); err != nil {
			return err
		}
	}
	return nil
}

func truncateFile(file *os.File, size int64) error {
	if err := file.Truncate(size); err != nil {
		return err
	}
	return file.Sync()
}
