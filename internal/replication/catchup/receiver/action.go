package receiver

import (
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

// LocalState is what this node holds.
type LocalState struct {
	applier.State
	// IsDamaged is set if only a snapshot can repair the store.
	IsDamaged bool
	// NeedsLaterSnapshot is set while only a snapshot beyond Head helps; see applier.Applier.NeedsLaterSnapshot.
	NeedsLaterSnapshot bool
	// DamagedChunks are the chunks that the store needs again. It is empty if IsDamaged is set.
	DamagedChunks []Chunk
	// ReceivedBytes counts all that this node has received from its peers.
	ReceivedBytes uint64
	// AcceptsOutdatedSources is set if the newest blocks may be lost, as after a vouch. The node then
	// polls every peer, and takes any later state once no source has reached its spool for targetLossTimeout.
	AcceptsOutdatedSources bool
	// IsSuspended stops all requests. What has been downloaded stays.
	IsSuspended bool
	// KnownHead is the newest block that gossip has seen. It is used only with AcceptsOutdatedSources.
	KnownHead block.Position
}

// Chunk is a file of a checkpoint.
type Chunk struct {
	Hash block.Hash
	Size uint64
	// Index is the position in the manifest of the installation.
	Index int
}

// Installation is an unfinished snapshot on disk.
type Installation struct {
	Target protocol.CheckpointSummary
	// ChunkCount is the length of the manifest.
	ChunkCount int
	// MissingChunks are in the order of the manifest.
	MissingChunks []Chunk
}

// ActionKind says what an Action does.
type ActionKind uint8

const (
	// SendRequest sends Request to Peer and stores the response. A FetchCheckpoint
	// makes Checkpoint the target of the installation.
	SendRequest ActionKind = iota
	// Cancel makes the earlier action with the same ID end early. It has no Result of its own.
	Cancel
	// Abort discards the installation.
	Abort
	// Install switches the store to the complete installation.
	Install
)

// Action is an effect that the Core's caller performs and answers with a Result.
type Action struct {
	ID      uint64
	Kind    ActionKind
	Peer    peer.Info
	Request protocol.Request
	// Checkpoint is what a FetchCheckpoint must return.
	Checkpoint protocol.CheckpointSummary
	// IsRepair is set if a FetchChunk is for the store instead of the installation.
	IsRepair bool
}

// ChangesInstallation reports whether the action's Result must describe the installation.
func (a *Action) ChangesInstallation() bool {
	return a.Kind != SendRequest || a.Request.Kind == protocol.FetchCheckpoint
}

// Outcome says how an Action ended.
type Outcome uint8

// The first three outcomes are a source's answers.
const (
	Succeeded   = Outcome(protocol.Succeeded)
	Busy        = Outcome(protocol.Busy)
	Unavailable = Outcome(protocol.Unavailable)
	// Unreachable means that the source did not answer in time.
	Unreachable Outcome = iota
	// Invalid means that the response failed verification.
	Invalid
	// FailedLocally means that this node's disk or store failed.
	FailedLocally
	// Outdated means that a valid response is no longer needed, because the target has changed.
	Outdated
	// Untrusted means that the source may still trust a signer that this node does not.
	Untrusted
)

// Result is the end of the Action with the same ID.
type Result struct {
	ID      uint64
	Outcome Outcome
	// Bytes is the size of the response.
	Bytes uint64
	// BlockCount is the number of blocks that a FetchLog returned.
	BlockCount uint64
	Offer      protocol.Offer
	// Installation is the state after an action that changes it, whatever the
	// outcome. It is nil if there is none.
	Installation *Installation
}

// outbox collects the actions for the next return of Core.Advance.
type outbox struct {
	lastID  uint64
	actions []Action
}

func (o *outbox) startAction(action Action) Action {
	o.lastID++
	action.ID = o.lastID
	o.actions = append(o.actions, action)
	return action
}

func (o *outbox) cancelAction(id uint64) { o.actions = append(o.actions, Action{ID: id, Kind: Cancel}) }

func (o *outbox) takeActions() (actions []Action) {
	actions, o.actions = o.actions, nil
	return actions
}
