package source

import (
	"errors"
	"sync"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store"
)

// logDamage covers the blocks of the store's log that peers have asked for and that could not be read.
type logDamage struct {
	mutex sync.Mutex
	// span is zero if there is none.
	span block.Span
}

func (s *Server) isBlockUnreadable(sequence uint64) bool {
	_, err := s.config.Store.ReadBlocks(sequence, 1)
	return err != nil && !errors.Is(err, store.ErrCompacted)
}

// recordIfUnreadable takes the sequence of a block that a response had to leave out.
func (s *Server) recordIfUnreadable(sequence uint64) {
	if !s.isBlockUnreadable(sequence) {
		return
	}
	s.damage.mutex.Lock()
	defer s.damage.mutex.Unlock()
	if s.damage.span.First == 0 || sequence < s.damage.span.First {
		s.damage.span.First = sequence
	}
	s.damage.span.Last = max(s.damage.span.Last, sequence)
}

// FindUnreadableSpan returns the blocks that offers omit, or the zero Span. A peer without
// another source needs a checkpoint after them. They are forgotten once the last is readable or trimmed.
func (s *Server) FindUnreadableSpan() block.Span {
	s.damage.mutex.Lock()
	defer s.damage.mutex.Unlock()
	if last := s.damage.span.Last; last != 0 && !s.isBlockUnreadable(last) {
		s.damage.span = block.Span{}
	}
	return s.damage.span
}
