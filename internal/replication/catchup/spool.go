package catchup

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

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/blocklog"
)

const (
	// maxSpoolSize holds over an hour of the reference load.
	maxSpoolSize = 4 << 30
	// maxRunCount bounds the open files.
	maxRunCount = 2048
)

// run is a range of consecutive blocks in its own block log.
type run struct {
	span      Span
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
	// runs are ascending, disjoint and not empty.
	runs []*run
}

// spoolState is a spool's content at one instant.
type spoolState struct {
	history uint64
	spans   []Span
	size    int64
	isFull  bool
}

// openSpool keeps the readable runs of the highest history and removes the rest.
func openSpool(directory string) (*spool, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	s := &spool{directory: directory, maxSize: maxSpoolSize}
	for _, entry := range entries {
		found := &run{directory: filepath.Join(directory, entry.Name())}
		if !s.recoverRun(found) {
			removeRuns(found)
		}
	}
	return s, err
}

func (s *spool) recoverRun(found *run) (isKept bool) {
	var err error
	if found.log, err = blocklog.Open(found.directory); err != nil {
		return false
	}
	first, hasBlocks := found.log.First()
	last, _ := found.log.Last()
	if !hasBlocks || !s.raiseHistory(first.History) {
		return false
	}
	index := s.searchRuns(first.Sequence)
	if index < len(s.runs) && s.runs[index].span.First <= last.Sequence {
		return false // It overlaps, because blocks that were trimmed have reappeared.
	}
	found.span = Span{first.Sequence, last.Sequence}
	s.runs = slices.Insert(s.runs, index, found)
	return true
}

// raiseHistory empties the spool for a higher history, and returns false for a lower one.
func (s *spool) raiseHistory(history uint64) bool {
	if history > s.history {
		removeRuns(s.runs...)
		s.history, s.runs = history, nil
	}
	return history == s.history
}

// searchRuns returns the index of the first run that ends at or after sequence.
func (s *spool) searchRuns(sequence uint64) int {
	return sort.Search(len(s.runs), func(i int) bool { return s.runs[i].span.Last >= sequence })
}

// addBlock ignores a block that is held or of a lower history.
func (s *spool) addBlock(added *block.Block) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.raiseHistory(added.History) {
		return nil
	}
	index := s.searchRuns(added.Sequence)
	if index < len(s.runs) && s.runs[index].span.First <= added.Sequence {
		return nil
	}
	if index > 0 && s.runs[index-1].span.Last+1 == added.Sequence {
		if err = s.runs[index-1].log.Append(added); err == nil {
			s.runs[index-1].span.Last++
		}
		return err
	}
	created := &run{span: Span{added.Sequence, added.Sequence}}
	if created.directory, err = os.MkdirTemp(s.directory, "run"); err != nil {
		return err
	}
	if created.log, err = blocklog.Open(created.directory); err == nil {
		err = created.log.Append(added)
	}
	if err != nil {
		removeRuns(created)
		return err
	}
	s.runs = slices.Insert(s.runs, index, created)
	return nil
}

// ReadBlocks implements store.BlockSource. It returns blocklog.ErrCompacted if
// block from is not held. It drops an unreadable run, which is then fetched again.
func (s *spool) ReadBlocks(from uint64, maxBytes int) ([]*block.Block, error) {
	found := s.findRun(from)
	if found == nil {
		return nil, fmt.Errorf("read spooled block %d: %w", from, blocklog.ErrCompacted)
	}
	blocks, err := found.log.ReadBlocks(from, maxBytes)
	if err != nil && !errors.Is(err, blocklog.ErrCompacted) {
		s.dropRuns(func(candidate *run) bool { return candidate == found })
	}
	return blocks, err
}

func (s *spool) findRun(sequence uint64) *run {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.searchRuns(sequence); index < len(s.runs) && s.runs[index].span.First <= sequence {
		return s.runs[index]
	}
	return nil
}

// trimThrough drops the blocks at or before position.
func (s *spool) trimThrough(position block.Position) {
	var partial *run
	s.dropRuns(func(candidate *run) bool {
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

// dropRuns calls predicate under the mutex, and removes files outside it.
func (s *spool) dropRuns(predicate func(*run) bool) {
	var dropped []*run
	s.mutex.Lock()
	s.runs = slices.DeleteFunc(s.runs, func(candidate *run) bool {
		isDropped := predicate(candidate)
		if isDropped {
			dropped = append(dropped, candidate)
		}
		return isDropped
	})
	s.mutex.Unlock()
	removeRuns(dropped...)
}

// removeRuns ignores errors: the next start trims or removes what remains.
func removeRuns(runs ...*run) {
	for _, removed := range runs {
		if removed.log != nil {
			_ = removed.log.Close()
		}
		_ = os.RemoveAll(removed.directory)
	}
}

func (s *spool) getState() spoolState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := spoolState{history: s.history}
	for _, held := range s.runs {
		state.spans = append(state.spans, held.span)
		state.size += held.log.SizeFrom(0)
	}
	state.isFull = state.size >= s.maxSize || len(s.runs) >= maxRunCount
	return state
}

func (s *spool) close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, closed := range s.runs {
		err = errors.Join(err, closed.log.Close())
	}
	return err
}
