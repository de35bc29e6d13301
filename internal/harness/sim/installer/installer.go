// Package installer models the store's snapshot installer for simulations. Chunk
// i covers the same key range in every checkpoint, and always differs between two,
// which is the worst case for a target that moves.
package installer

import (
	"encoding/binary"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/replication/catchup/receiver"
)

// Model is an unfinished snapshot.
type Model struct {
	// Target is the sequence of the checkpoint, or zero if there is none.
	Target     uint64
	IsReceived []bool
}

// New returns an empty Model for checkpoints of chunkCount chunks.
func New(chunkCount int) Model { return Model{IsReceived: make([]bool, chunkCount)} }

// EncodeHash names a chunk, or with index 0 also a manifest.
func EncodeHash(sequence uint64, index int) (hash block.Hash) {
	binary.LittleEndian.PutUint64(hash[:], sequence)
	binary.LittleEndian.PutUint64(hash[8:], uint64(index))
	return hash
}

// DecodeHash is the inverse of EncodeHash.
func DecodeHash(hash block.Hash) (sequence uint64, index int) {
	return binary.LittleEndian.Uint64(hash[:]), int(binary.LittleEndian.Uint64(hash[8:]))
}

// ApplyAction records a successful FetchChunk, FetchCheckpoint or Abort, and ignores other actions.
func (m *Model) ApplyAction(action receiver.Action) {
	switch sequence, index := DecodeHash(action.Request.Hash); {
	case action.Kind == receiver.Abort, action.Request.Kind == protocol.FetchCheckpoint:
		m.Target = sequence
		clear(m.IsReceived)
	case action.Request.Kind == protocol.FetchChunk && sequence == m.Target:
		m.IsReceived[index] = true
	}
}

// HasChunk reports whether a chunk of the checkpoint at sequence has arrived.
func (m *Model) HasChunk(sequence uint64, index int) bool {
	return sequence == m.Target && m.IsReceived[index]
}

// IsComplete reports whether every chunk has arrived.
func (m *Model) IsComplete() bool { return !slices.Contains(m.IsReceived, false) }

// DescribeInstallation returns nil if there is no Target. summarize describes the
// checkpoint at a sequence.
func (m *Model) DescribeInstallation(
	summarize func(sequence uint64) protocol.CheckpointSummary,
) *receiver.Installation {
	if m.Target == 0 {
		return nil
	}
	installation := &receiver.Installation{Target: summarize(m.Target), ChunkCount: len(m.IsReceived)}
	chunkSize := installation.Target.Size / uint64(len(m.IsReceived))
	for index, isReceived := range m.IsReceived {
		if !isReceived {
			installation.MissingChunks = append(installation.MissingChunks,
				receiver.Chunk{Hash: EncodeHash(m.Target, index), Size: chunkSize, Index: index})
		}
	}
	return installation
}

// BuildBitmap returns Offer.Chunks for a poll that names manifestHash.
func (m *Model) BuildBitmap(manifestHash block.Hash, hasChunk func(sequence uint64, index int) bool) protocol.Bitmap {
	sequence, _ := DecodeHash(manifestHash)
	if sequence == 0 {
		return nil
	}
	bitmap := protocol.NewBitmap(len(m.IsReceived))
	for index := range m.IsReceived {
		if hasChunk(sequence, index) {
			bitmap.Add(index)
		}
	}
	return bitmap
}
