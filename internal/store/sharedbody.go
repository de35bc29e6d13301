package store

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// recentBlockCount covers 0.6 s of a large fleet's log, which is several frames of a paced stream to a follower.
	recentBlockCount = 32
	// A block of over maxRecentSize bytes, with its body, is kept only while it is the head.
	maxRecentSize = 256 << 10
)

// recentBlock is an applied block. It is immutable.
type recentBlock struct {
	source *block.Block
	// body is nil unless DecodeBody was called within recentBlockCount blocks before source.
	body *block.Body
	size int
}

// recentBlocks spares the streams to followers the reading, hashing and decoding of what was just applied. It has one
// writer, and its readers take no lock.
type recentBlocks struct {
	// slots is indexed by the sequence modulo its length.
	slots [recentBlockCount]atomic.Pointer[recentBlock]
	// These many next blocks are kept, and their bodies. So a node without followers keeps nothing.
	requestedBlockCount, requestedBodyCount atomic.Int32
}

func (r *recentBlocks) getSlot(sequence uint64) *atomic.Pointer[recentBlock] {
	return &r.slots[sequence%recentBlockCount]
}

// takeRequest decrements count, or returns false if that is 0.
func takeRequest(count *atomic.Int32) bool { return count.Load() > 0 && count.Add(-1) >= 0 }

// addBlock takes the new head. body is nil unless it was requested.
func (r *recentBlocks) addBlock(source *block.Block, body *block.Body) {
	if previous := r.getSlot(source.Sequence - 1).Load(); previous != nil && previous.size > maxRecentSize {
		r.getSlot(source.Sequence - 1).Store(nil)
	}
	if isRequested := takeRequest(&r.requestedBlockCount); !isRequested && body == nil {
		r.getSlot(source.Sequence).Store(nil)
		return
	}
	added := &recentBlock{source: source, body: body, size: len(source.Bytes())}
	if body != nil {
		added.size += estimateBodySize(body)
	}
	r.getSlot(source.Sequence).Store(added)
}

// listBlocks returns the blocks from sequence from up to head, or nil unless it has them all. It follows the hash chain
// backward, so a slot that a later or a discarded block has taken cannot pass for one of them.
func (r *recentBlocks) listBlocks(from uint64, head block.Position) (blocks []*block.Block) {
	for position := head; position.Sequence >= max(from, 1); position = blocks[len(blocks)-1].Previous() {
		recent := r.getSlot(position.Sequence).Load()
		if recent == nil || recent.source.Position() != position {
			return nil
		}
		blocks = append(blocks, recent.source)
	}
	slices.Reverse(blocks)
	return blocks
}

// ReadLiveBlocks is ReadBlocks, but takes the blocks from memory if the caller follows the head.
func (s *Store) ReadLiveBlocks(from uint64, maxBytes int) ([]*block.Block, error) {
	g := s.generation.Load()
	g.recent.requestedBlockCount.Store(recentBlockCount)
	blocks := g.recent.listBlocks(from, g.view.Load().position)
	if len(blocks) == 0 {
		return s.ReadBlocks(from, maxBytes)
	}
	for i, listed := range blocks {
		if maxBytes -= len(listed.Bytes()); maxBytes < 0 && i > 0 {
			return blocks[:i], nil
		}
	}
	return blocks, nil
}

// DecodeBody is logged.DecodeBody, but the caller must not modify the result. Each call makes Apply keep the bodies
// of its next blocks, so a caller that follows the head decodes nothing itself.
func (s *Store) DecodeBody(logged *block.Block) (*block.Body, error) {
	recent := &s.generation.Load().recent
	recent.requestedBodyCount.Store(recentBlockCount)
	kept := recent.getSlot(logged.Sequence).Load()
	if kept != nil && kept.body != nil && (kept.source == logged || bytes.Equal(kept.source.Bytes(), logged.Bytes())) {
		return kept.body, nil
	}
	return logged.DecodeBody()
}
