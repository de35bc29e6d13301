package applier

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/blocklog"
)

// maxSegmentCount bounds the open files.
const maxSegmentCount = 2048

// spoolSegment is a range of consecutive blocks in its own block log.
type spoolSegment struct {
	span      block.Span
	directory string
	log       *blocklog.Log
}

// spool holds verified blocks of one history that the store cannot apply yet. It
// accepts them in any order and never syncs, since peers can supply them again.
// It is safe for concurrent use.
type spool struct {
	directory string
	maxSize   int64

	mutex   sync.Mutex
	history uint64
	// segments are ascending, disjoint and not empty.
	segments []*spoolSegment
}

// spoolState is a spool's content at one instant.
type spoolState struct {
	history uint64
	spans   []block.Span
	size    int64
	isFull  bool
}

// openSpool keeps the readable segments of the highest history and removes the rest.
func openSpool(directory string, maxSize int64) (*spool, error) {
	if err := fsutil.CreateUnsyncedDirectory(directory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	s := &spool{directory: directory, maxSize: maxSize}
	for _, entry := range entries {
		found := &spoolSegment{directory: filepath.Join(directory, entry.Name())}
		if !s.recoverSegment(found) {
			removeSegments(found)
		}
	}
	return s, err
}

func (s *spool) recoverSegment(found *spoolSegment) (isKept bool) {
	var err error
	if found.log, err = blocklog.Open(found.directory); err != nil {
		return false
	}
	first, hasBlocks := found.log.First()
	last, _ := found.log.Last()
	if !hasBlocks || !s.raiseHistory(first.History) {
		return false
	}
	index := s.searchSegments(first.Sequence)
	if index < len(s.segments) && s.segments[index].span.First <= last.Sequence {
		return false // It overlaps, because blocks that were trimmed have reappeared.
	}
	found.span = block.Span{First: first.Sequence, Last: last.Sequence}
	s.segments = slices.Insert(s.segments, index, found)
	return true
}

// raiseHistory empties the spool for a higher history, and returns false for a lower one.
func (s *spool) raiseHistory(history uint64) bool {
	if history > s.history {
		removeSegments(s.segments...)
		s.history, s.segments = history, nil
	}
	return history == s.history
}

// noteHistory is raiseHistory for a verified block that is not added.
func (s *spool) noteHistory(history uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.raiseHistory(history)
}

// searchSegments returns the index of the first segment that ends at or after sequence.
func (s *spool) searchSegments(sequence uint64) int {
	return sort.Search(len(s.segments), func(i int) bool { return s.segments[i].span.Last >= sequence })
}

// addBlock ignores a block that is held or of a lower history.
func (s *spool) addBlock(added *block.Block) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.raiseHistory(added.History) {
		return nil
	}
	index := s.searchSegments(added.Sequence)
	if index < len(s.segments) && s.segments[index].span.First <= added.Sequence {
		return nil
	}
	if index > 0 && s.segments[index-1].span.Last+1 == added.Sequence {
		if err = s.segments[index-1].log.Append(added); err == nil {
			s.segments[index-1].span.Last++
		}
		if !errors.Is(err, os.ErrNotExist) { // After the removal of its directory, a new segment follows.
			return err
		}
	}
	if err := fsutil.CreateUnsyncedDirectory(s.directory); err != nil {
		return err
	}
	created := &spoolSegment{span: block.Span{First: added.Sequence, Last: added.Sequence}}
	if created.directory, err = os.MkdirTemp(s.directory, "segment"); err != nil {
		return err
	}
	if created.log, err = blocklog.Open(created.directory); err == nil {
		err = created.log.Append(added)
	}
	if err != nil {
		removeSegments(created)
		return err
	}
	s.segments = slices.Insert(s.segments, index, created)
	return nil
}

// readBlocks returns blocklog.ErrCompacted if
// block from is not held. It drops an unreadable segment, which is then fetched again.
func (s *spool) readBlocks(from uint64, maxBytes int) ([]*block.Block, error) {
	found := s.findSegment(from)
	if found == nil {
		return nil, fmt.Errorf("read spooled block %d: %w", from, blocklog.ErrCompacted)
	}
	blocks, err := found.log.ReadBlocks(from, maxBytes)
	if err != nil && !errors.Is(err, blocklog.ErrCompacted) {
		s.dropSegments(func(candidate *spoolSegment) bool { return candidate == found })
	}
	return blocks, err
}

func (s *spool) findSegment(sequence uint64) *spoolSegment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.searchSegments(sequence); index < len(s.segments) && s.segments[index].span.First <= sequence {
		return s.segments[index]
	}
	return nil
}

// trimThrough drops the blocks at or before position.
func (s *spool) trimThrough(position block.Position) {
	var partial *spoolSegment
	s.dropSegments(func(candidate *spoolSegment) bool {
		if position.Compare(block.Position{History: s.history, Sequence: candidate.span.Last}) >= 0 {
			return true
		}
		if position.History == s.history && candidate.span.First <= position.Sequence {
			partial, candidate.span.First = candidate, position.Sequence+1
		}
		return false
	})
	if partial != nil {
		_ = partial.log.Trim(position.Sequence+1, time.Unix(0, math.MaxInt64)) // The next call retries.
	}
}

// dropSegments calls predicate under the mutex, and removes files outside it.
func (s *spool) dropSegments(predicate func(*spoolSegment) bool) {
	var dropped []*spoolSegment
	s.mutex.Lock()
	s.segments = slices.DeleteFunc(s.segments, func(candidate *spoolSegment) bool {
		isDropped := predicate(candidate)
		if isDropped {
			dropped = append(dropped, candidate)
		}
		return isDropped
	})
	s.mutex.Unlock()
	removeSegments(dropped...)
}

// removeSegments ignores errors: the next start trims or removes what remains.
func removeSegments(segments ...*spoolSegment) {
	for _, removed := range segments {
		if removed.log != nil {
			_ = removed.log.Close()
		}
		_ = os.RemoveAll(removed.directory)
	}
}

func (s *spool) getHistory() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.history
}

func (s *spool) isEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.segments) == 0
}

func (s *spool) getState() spoolState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := spoolState{history: s.history}
	for _, held := range s.segments {
		state.spans = append(state.spans, held.span)
		state.size += held.log.SizeFrom(0)
	}
	state.isFull = state.size >= s.maxSize || len(s.segments) >= maxSegmentCount
	return state
}

func (s *spool) close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, closed := range s.segments {
		err = errors.Join(err, closed.log.Close())
	}
	return err
}
