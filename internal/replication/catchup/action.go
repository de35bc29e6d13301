package catchup

import (
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

// LocalState is what this node holds.
type LocalState struct {
	// Head is the store's applied position.
	Head    block.Position
	Damaged bool
	// History is the highest one seen in a verified block, and at least Head's.
	History uint64
	// Log is the blocks of History on disk, applied or spooled.
	Log       Spans
	SpoolFull bool
}

// CheckpointSummary identifies a certified checkpoint. The zero value means none.
type CheckpointSummary struct {
	Position     block.Position
	ManifestHash block.Hash
	// Size is the sum of the uncompressed chunk sizes.
	Size uint64
}

// Chunk is one entry of the manifest that is being downloaded.
type Chunk struct {
	Hash    block.Hash
	Size    uint64
	Missing bool
	// IsPrerequisite is set if no other chunk of the manifest counts until this one has arrived.
	IsPrerequisite bool
}

// Installation is an unfinished snapshot on disk.
type Installation struct {
	// Target is the newest checkpoint. It supplies every missing key range.
	Target CheckpointSummary
	Chunks []Chunk
	// OldestSequence is the oldest checkpoint that supplies a key range. The
	// splice needs every block after it.
	OldestSequence uint64
}

// Offer is a source's answer to a Poll. Nothing in it is trusted: it only
// directs requests, whose responses are verified.
type Offer struct {
	Head block.Position
	// Log is the blocks that the source holds of the requested History.
	Log Spans
	// Checkpoint is the one that the source is downloading, or else that its store is built on.
	Checkpoint CheckpointSummary
	// SkippedLogBytes is the size of the log from the requested sequence to Checkpoint.
	SkippedLogBytes uint64
	// Chunks is what the source holds of the requested manifest.
	Chunks Bitmap
}

// ActionKind says what an Action does.
type ActionKind uint8

// The first four kinds are requests to a peer, and their values are on the wire.
const (
	// Poll asks for an Offer, given History, the first missing sequence in
	// Span.First, and the manifest Hash if there is one.
	Poll ActionKind = iota
	// FetchCheckpoint adds the checkpoint with manifest Hash to the installation.
	FetchCheckpoint
	// FetchChunk adds the chunk with Hash to the installation.
	FetchChunk
	// FetchLog spools a non-empty prefix of Span in History.
	FetchLog
	// Cancel makes the earlier action with the same ID end early. It has no Result of its own.
	Cancel
	// DropCheckpoints removes the checkpoints before Span.First from the installation.
	DropCheckpoints
	// Install splices the complete installation onto the log and switches the store.
	Install
)

// Request is the part of an Action that is sent to a peer.
type Request struct {
	Kind    ActionKind
	History uint64
	Span    Span
	Hash    block.Hash
	// BaseIndex lets a FetchChunk omit the items that the receiver has. The Runner sets it.
	BaseIndex uint64
}

// Action is an effect that the Core's caller performs and answers with a Result.
type Action struct {
	Request
	ID   uint64
	Peer peer.Info
	// Checkpoint is what a FetchCheckpoint must return.
	Checkpoint CheckpointSummary
	// ChunkSize is the uncompressed size that a FetchChunk must return.
	ChunkSize uint64
}

// Outcome says how an Action ended.
type Outcome uint8

// A source reports the first three outcomes, and their values are on the wire.
const (
	Succeeded Outcome = iota
	// Busy means that the source admits no more transfers.
	Busy
	// Unavailable means that the source no longer holds the data.
	Unavailable
	// Unreachable means that the source did not answer in time.
	Unreachable
	// Invalid means that the response failed verification.
	Invalid
	// FailedLocally means that this node's disk or store failed.
	FailedLocally
)

// Result is the end of the Action with the same ID.
type Result struct {
	ID      uint64
	Outcome Outcome
	// Bytes is the size of the response.
	Bytes uint64
	// BlockCount is the number of blocks that a FetchLog spooled.
	BlockCount uint64
	Offer      Offer
	// Redirects names the peers that a Busy source served last.
	Redirects []string
	// Installation is the state after FetchCheckpoint, DropCheckpoints or Install,
	// whatever the outcome. It is nil if there is none.
	Installation *Installation
}
