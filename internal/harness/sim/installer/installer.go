// Package installer models the store's snapshot installer for simulations. Chunk
// i covers the same key range in every checkpoint, and always differs between two.
package installer

import (
	"encoding/binary"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/catchup"
)

// Model is an unfinished snapshot.
type Model struct {
	// Target is the sequence of the newest checkpoint, and ChunkSequences that of
	// the checkpoint that supplied each key range. Zero means none.
	Target         uint64
	ChunkSequences []uint64
}

// New returns an empty Model for checkpoints of chunkCount chunks.
func New(chunkCount int) Model { return Model{ChunkSequences: make([]uint64, chunkCount)} }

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

// ApplyRequest records a successful FetchChunk, FetchCheckpoint or
// DropCheckpoints, and ignores other kinds.
func (m *Model) ApplyRequest(request catchup.Request) {
	sequence, index := DecodeHash(request.Hash)
	switch request.Kind {
	case catchup.FetchChunk:
		m.ChunkSequences[index] = sequence
	case catchup.FetchCheckpoint:
		m.Target = sequence
	case catchup.DropCheckpoints:
		for index, held := range m.ChunkSequences {
			if held < request.Span.First {
				m.ChunkSequences[index] = 0
			}
		}
		if m.Target < request.Span.First {
			m.Target = 0
		}
	}
}

// IsComplete reports whether every key range has a chunk.
func (m *Model) IsComplete() bool { return !slices.Contains(m.ChunkSequences, 0) }

// DescribeInstallation returns nil if there is no Target. summarize describes the
// checkpoint at a sequence.
func (m *Model) DescribeInstallation(summarize func(sequence uint64) catchup.CheckpointSummary) *catchup.Installation {
	if m.Target == 0 {
		return nil
	}
	installation := &catchup.Installation{Target: summarize(m.Target), OldestSequence: m.Target}
	chunkSize := installation.Target.Size / uint64(len(m.ChunkSequences))
	for index, sequence := range m.ChunkSequences {
		installation.Chunks = append(installation.Chunks, catchup.Chunk{
			Hash: EncodeHash(m.Target, index), Size: chunkSize, Missing: sequence == 0,
		})
		if sequence != 0 {
			installation.OldestSequence = min(installation.OldestSequence, sequence)
		}
	}
	return installation
}

// BuildBitmap returns Offer.Chunks for a poll that names manifestHash.
func (m *Model) BuildBitmap(manifestHash block.Hash, hasChunk func(sequence uint64, index int) bool) catchup.Bitmap {
	sequence, _ := DecodeHash(manifestHash)
	if sequence == 0 {
		return nil
	}
	bitmap := catchup.NewBitmap(len(m.ChunkSequences))
	for index := range m.ChunkSequences {
		if hasChunk(sequence, index) {
			bitmap.Add(index)
		}
	}
	return bitmap
}
