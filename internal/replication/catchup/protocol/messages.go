// Package protocol defines what a catch-up receiver and a source exchange: a
// Request, and a response that starts with a Status. docs/design/catch-up.md
// gives the wire format.
package protocol

import (
	"math/bits"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// MaxBacklog is how much of its own sending time a source admits. A receiver that
// requests more at the rate of an Offer is answered with Busy.
const MaxBacklog = 3 * time.Second

// LastResortBytesPerSecond is what a source without spare CPU offers, so that a catch-up ends even
// if no host has any. It takes under a tenth of a slow core. Receivers avoid such a source.
const LastResortBytesPerSecond = 1 << 20

// LogResponseSize ends the answer to a FetchLog, with the block that reaches it.
const LogResponseSize = 1 << 20

// Kind says what a Request asks for. The values are on the wire.
type Kind uint8

const (
	// Poll asks for an Offer, given History, the first missing sequence in
	// Span.First, and the Hash of the manifest that is being downloaded.
	Poll Kind = iota
	// FetchCheckpoint asks for the manifest with Hash and the block that attests it.
	FetchCheckpoint
	// FetchChunk asks for the stored bytes of the chunk with Hash.
	FetchChunk
	// FetchLog asks for a non-empty prefix of Span in History.
	FetchLog
)

// Request is a call from a receiver to a source.
type Request struct {
	Kind    Kind
	History uint64
	Span    block.Span
	Hash    block.Hash
	// BaseIndex, if not zero, makes a FetchChunk return a difference, which omits
	// the items that were last modified at or before that index.
	BaseIndex uint64
	// MaxBytesPerSecond limits all of the source's responses to this receiver, including
	// those in progress, until its next request. Zero means no limit.
	MaxBytesPerSecond uint64
	// MinBytesPerSecond, in a Poll, is the rate below which those responses do not yield to other
	// traffic, until the next Poll. The source's own limits still apply.
	MinBytesPerSecond uint64
}

// OmitTarget makes a Poll ask for the source's newest complete checkpoint, even during its own download.
// It is encoded in Span.Last, which a Poll does not otherwise use.
func (r *Request) OmitTarget() { r.Span.Last = 1 }

// OmitsTarget reports whether OmitTarget was called on this Poll.
func (r *Request) OmitsTarget() bool { return r.Span.Last == 1 }

// MarkSearch says that a Poll is part of a vouched voter's search for the newest state. OmitTarget implies it.
func (r *Request) MarkSearch() { r.Span.Last = 2 }

// IsSearch reports whether MarkSearch or OmitTarget was called on this Poll.
func (r *Request) IsSearch() bool { return r.Span.Last != 0 }

// Status is the first byte of a response.
type Status uint8

const (
	// Succeeded precedes the requested data.
	Succeeded Status = iota
	// Busy means that the source admits no more transfers.
	Busy
	// Unavailable means that the source does not hold the data.
	Unavailable
)

// CheckpointSummary identifies an attested checkpoint. The zero value means none.
type CheckpointSummary struct {
	Position     block.Position
	ManifestHash block.Hash
	// Size is the sum of the chunk sizes.
	Size uint64
}

// Offer is a source's answer to a Poll. Nothing in it is trusted: it only
// directs requests, whose responses are verified.
type Offer struct {
	Head block.Position
	// BytesPerSecond is the source's spare capacity, for all receivers together.
	// Zero means that it serves no chunks or log.
	BytesPerSecond uint64
	// Log is the blocks that the source holds of the requested History.
	Log block.Spans
	// Checkpoint is the one that the source is downloading, or else its newest. See Request.OmitTarget.
	Checkpoint CheckpointSummary
	// SkippedLogBytes is the size of the log from the requested sequence to Checkpoint.
	SkippedLogBytes uint64
	// Chunks is what the source holds of the requested manifest.
	Chunks Bitmap
	// FollowerIndex, in the answer to a search, is the index beyond Head that a follower of the source holds, or 0.
	FollowerIndex uint64
}

// Bitmap is a set of indexes into a manifest's chunks.
type Bitmap []byte

// NewBitmap returns an empty set with room for count indexes.
func NewBitmap(count int) Bitmap { return make(Bitmap, (count+7)/8) }

// Add inserts index.
func (b Bitmap) Add(index int) { b[index/8] |= 1 << (index % 8) }

// Count returns the number of indexes in the set.
func (b Bitmap) Count() (count int) {
	for _, indexes := range b {
		count += bits.OnesCount8(indexes)
	}
	return count
}

// Contains reports whether index is in the set.
func (b Bitmap) Contains(index int) bool { return index/8 < len(b) && b[index/8]&(1<<(index%8)) != 0 }

const (
	// A snapshot makes every watcher list again, so it must skip at least minSkippedLogBytes
	// of log, and a checkpointToLogRatio-th of the checkpoint's size. A store that has
	// most of the keys then fetches and applies much less than that log.
	minSkippedLogBytes   = 32 << 20
	checkpointToLogRatio = 8
)

// ComputeSnapshotThreshold returns the bytes of log above which a checkpoint of checkpointSize is the cheaper way.
func ComputeSnapshotThreshold(checkpointSize uint64) uint64 {
	return max(minSkippedLogBytes, checkpointSize/checkpointToLogRatio)
}
