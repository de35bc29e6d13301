package store

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/block"
)

// sharedBody is the decoded body of source. It is immutable.
type sharedBody struct {
	source *block.Block
	body   *block.Body
}

// DecodeBody is logged.DecodeBody, but the caller must not modify the result. Each call makes Apply keep the body
// of its next block, so a caller that follows the head decodes nothing itself.
func (s *Store) DecodeBody(logged *block.Block) (*block.Body, error) {
	g := s.generation.Load()
	g.isBodyRequested.Store(true)
	if last := g.lastBody.Load(); last != nil && bytes.Equal(last.source.Bytes(), logged.Bytes()) {
		return last.body, nil
	}
	return logged.DecodeBody()
}
