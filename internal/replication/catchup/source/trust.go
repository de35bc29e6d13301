package source

import (
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// trustRefreshInterval bounds how long after a change of the trusted authorities
// a source still offers blocks that its peers reject.
const trustRefreshInterval = time.Second

type trustCache struct {
	mutex         sync.Mutex
	lastUntrusted block.Position
	refreshedAt   time.Time
}

// FindLastUntrustedBlock returns the position of the newest block in the store's
// log whose signature no longer verifies, as after a rotation of the authority,
// or the zero Position. Peers accept only the log and the checkpoints after it.
func (s *Server) FindLastUntrustedBlock() block.Position {
	s.trust.mutex.Lock()
	defer s.trust.mutex.Unlock()
	if stored := s.config.Store; time.Since(s.trust.refreshedAt) >= trustRefreshInterval {
		s.trust.lastUntrusted = s.searchUntrustedBlock(s.readSignature(stored.FirstSequence()),
			s.readSignature(stored.Head().Sequence))
		s.trust.refreshedAt = time.Now()
	}
	return s.trust.lastUntrusted
}

// signatureSample describes one block. Its term is 0 if the block is unreadable.
type signatureSample struct {
	position    block.Position
	term        uint64
	isUntrusted bool
}

func (s *Server) readSignature(sequence uint64) signatureSample {
	blocks, err := s.config.Store.ReadBlocks(sequence, 1)
	if err != nil || len(blocks) == 0 {
		return signatureSample{position: block.Position{Sequence: sequence}}
	}
	return signatureSample{
		position: blocks[0].Position(), term: blocks[0].Term, isUntrusted: blocks[0].Verify(s.config.Verifier) != nil,
	}
}

// searchUntrustedBlock bisects the log from first to last. One voter signs a whole
// term and never returns to an earlier authority, so the blocks between two
// trusted ones of a term are trusted too.
func (s *Server) searchUntrustedBlock(first, last signatureSample) block.Position {
	switch {
	case last.isUntrusted:
		return last.position
	case first.term == last.term && !first.isUntrusted:
		return block.Position{}
	case first.position.Sequence+1 >= last.position.Sequence:
		return s.searchUntrustedBlock(first, first)
	}
	middle := s.readSignature((first.position.Sequence + last.position.Sequence) / 2)
	if found := s.searchUntrustedBlock(middle, last); found != (block.Position{}) {
		return found
	}
	return s.searchUntrustedBlock(first, middle)
}
