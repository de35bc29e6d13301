package blocklog

import (
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/hulvane/epilog/internal/model/block"
)

// contents is an immutable description of a log that holds at least one block.
type contents struct {
	// The segments are consecutive and not empty. The oldest one holds first, and
	// possibly trimmed blocks before it.
	sealed      []segment
	active      segment
	first, last block.Header
	head        block.Position
}

// findSegmentIndex returns the number of sealed segments that end before sequence.
func (c *contents) findSegmentIndex(sequence uint64) int {
	return sort.Search(len(c.sealed), func(i int) bool { return sequence < c.sealed[i].endSequence() })
}

func (c *contents) findSegment(sequence uint64) *segment {
	if index := c.findSegmentIndex(sequence); index < len(c.sealed) {
		return &c.sealed[index]
	}
	return &c.active
}

// scanSegments yields the segments that hold blocks at or after sequence. c may be nil.
func (c *contents) scanSegments(sequence uint64) iter.Seq[*segment] {
	return func(yield func(*segment) bool) {
		for next := sequence; c != nil && next <= c.last.Sequence; {
			found := c.findSegment(next)
			next = found.endSequence()
			if !yield(found) {
				return
			}
		}
	}
}

// searchEntries returns the first retained sequence that satisfies the monotonic
// predicate, or the sequence after the last block.
func (c *contents) searchEntries(predicate func(entry) bool) uint64 {
	return c.first.Sequence + uint64(sort.Search(int(c.last.Sequence-c.first.Sequence)+1, func(i int) bool {
		sequence := c.first.Sequence + uint64(i)
		found := c.findSegment(sequence)
		return predicate(found.entries[sequence-found.firstSequence])
	}))
}

// slicePrefix returns the contents up to and including sequence, or nil if
// that leaves no block.
func (c *contents) slicePrefix(sequence uint64) (*contents, error) {
	if sequence < c.first.Sequence {
		return nil, nil
	}
	active := *c.findSegment(sequence)
	last, err := active.readBlock(sequence)
	if err != nil {
		return nil, err
	}
	active.entries = slices.Clip(active.entries[:sequence-active.firstSequence+1])
	sealed := c.sealed[:c.findSegmentIndex(sequence)]
	return &contents{sealed: sealed, active: active, first: c.first, last: last.Header, head: last.Position()}, nil
}

func (c *contents) readBlocks(from uint64, maxBytes int64) (blocks []*block.Block, err error) {
	if c != nil && from < c.first.Sequence {
		return nil, fmt.Errorf("read block %d (first retained is %d): %w", from, c.first.Sequence, ErrCompacted)
	}
	for source := range c.scanSegments(from) {
		to := from
		for ; to < source.endSequence(); to++ {
			maxBytes -= source.getOffset(to+1) - source.getOffset(to) - recordHeaderSize
			if maxBytes < 0 && (to > from || len(blocks) > 0) {
				break
			}
		}
		if blocks, err = source.readBlocks(blocks, from, to); err != nil || maxBytes <= 0 {
			break
		}
		from = to
	}
	if len(blocks) > 0 {
		return blocks, nil
	}
	return nil, err
}

// ReadBlocks returns consecutive blocks starting at from: as many as fit in
// maxBytes, and at least one. It returns none if from is after the last block
// or the log is empty. It stops before a damaged block, and returns ErrCorrupt
// if that is the first.
func (l *Log) ReadBlocks(from uint64, maxBytes int) (blocks []*block.Block, err error) {
	// A read fails if its file is trimmed or truncated meanwhile. A retry on the
	// newer contents tells that from damage.
	const maxAttempts = 4
	for range maxAttempts {
		current := l.current.Load()
		if blocks, err = current.readBlocks(from, int64(maxBytes)); err == nil || current == l.current.Load() {
			break
		}
	}
	return blocks, err
}

// First returns the header of the first retained block, or false if the log is empty.
func (l *Log) First() (block.Header, bool) {
	if current := l.current.Load(); current != nil {
		return current.first, true
	}
	return block.Header{}, false
}

// Last returns the header of the last block, or false if the log is empty.
func (l *Log) Last() (block.Header, bool) {
	if current := l.current.Load(); current != nil {
		return current.last, true
	}
	return block.Header{}, false
}

// Head returns the position after the last block, or false if the log is empty.
func (l *Log) Head() (block.Position, bool) {
	if current := l.current.Load(); current != nil {
		return current.head, true
	}
	return block.Position{}, false
}

// FindIndex returns the sequence of the block whose transaction took index, or
// the sequence after the last block if none has yet. It returns ErrCompacted if
// that block was trimmed or the log is empty.
func (l *Log) FindIndex(index uint64) (uint64, error) {
	current := l.current.Load()
	// The two differ for a cluster's first block. The indexes between them name no state.
	if current == nil || index <= current.first.PreviousIndex && index != current.first.Previous().Index+1 {
		return 0, fmt.Errorf("find index %d: %w", index, ErrCompacted)
	}
	return current.searchEntries(func(e entry) bool { return e.index >= index }), nil
}

// SizeFrom returns the disk size in bytes of the retained blocks at or after sequence.
func (l *Log) SizeFrom(sequence uint64) (size int64) {
	current := l.current.Load()
	if current == nil {
		return 0
	}
	sequence = max(sequence, current.first.Sequence)
	for counted := range current.scanSegments(sequence) {
		size += counted.size() - counted.getOffset(sequence)
	}
	return size
}
