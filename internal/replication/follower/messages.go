package follower

import (
	"encoding/json"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// A follower sends each request as POST PathPrefix+method. TimeoutParameter, if present, holds the
// milliseconds after which it no longer waits for the result.
const (
	PathPrefix       = "/v1/follow/"
	TimeoutParameter = "timeout_ms"
)

// The methods. Their requests are JSON, except those of MethodLeader and MethodOffer.
const (
	// MethodPoll answers a PollRequest with one FrameStatus.
	MethodPoll = "poll"
	// MethodStream answers a StreamRequest with a FrameHello, and then with the log or one checkpoint.
	MethodStream = "stream"
	// MethodChunks answers a ChunkRequest.
	MethodChunks = "chunks"
	// MethodCheckpoint answers a store.CopyRequest; see checkpointcopy.go.
	MethodCheckpoint = "checkpoint"
	// MethodLeader carries a call of package forward, and MethodFleet a query about other nodes.
	MethodLeader = "leader"
	MethodFleet  = "fleet"
	// MethodRenderers asks which renderers were registered at an earlier process of a follower.
	MethodRenderers = "renderers"
	// MethodReceipt passes a system.RevocationReceipt on to the leader.
	MethodReceipt = "receipt"
	// MethodOffer carries a sequence and the payload of a FrameBlocks, or less. See offer.go.
	MethodOffer = "offer"
)

// PollRequest is a follower's report on itself.
type PollRequest struct {
	Name string         `json:"name"`
	Head block.Position `json:"head"`
	// IsStandby is set if the follower takes its stream from another upstream, or has none.
	IsStandby bool `json:"is_standby,omitzero"`
	// Servers describes the follower and those below it, in the encoding of the registry.
	Servers []byte `json:"servers,omitempty"`
	// CheckpointAfter passes on the need of a follower further down for a checkpoint beyond that sequence.
	CheckpointAfter *uint64 `json:"checkpoint_after,omitzero"`
}

// Status is an upstream's report on itself. Only a node that answers reads sends one.
type Status struct {
	ClusterID string         `json:"cluster_id"`
	Name      string         `json:"name"`
	Head      block.Position `json:"head"`
	// Staleness bounds how long ago Head was the newest committed state. It is nil if there is no bound.
	Staleness *time.Duration `json:"staleness_ns"`
	// Lag is how long ago Head had every commit that the upstream knew of. It is nil while that one is cut off.
	Lag *time.Duration `json:"lag_ns,omitzero"`
	// Sources has the ID of the upstream, if that is a follower, and of each follower above it; see cycle.go.
	Sources []string `json:"sources,omitempty"`
	// DigestRequests, in the answer to a poll, is what the registry asks of the servers of that poll.
	DigestRequests json.RawMessage `json:"digest_requests,omitempty"`
}

// Hello describes the cluster whose log follows.
type Hello struct {
	// Authorities holds the PEM certificates that endorse the voters' keys. They also name the cluster.
	Authorities []byte `json:"authorities"`
	// Scope, if set, is what the follower may store. The frames that follow are then those of a scoped stream.
	Scope *system.Scope `json:"scope,omitzero"`
	// Site says whose state the follower serves. IsUpstreamSite is set if its token names none.
	Site           overlay.Site `json:"site,omitzero"`
	IsUpstreamSite bool         `json:"is_upstream_site,omitzero"`
	// UpstreamName names the node that sends the stream. The previous release omits it.
	UpstreamName string `json:"upstream_name,omitempty"`
	// IsFromFirstUpstream is set by the follower, for a stream from the first of Config.Upstreams.
	IsFromFirstUpstream bool `json:"-"`
}

// StreamRequest asks for everything after Position.
type StreamRequest struct {
	Position block.Position `json:"position"`
	// IsDamaged asks for a checkpoint, even one before Position.
	IsDamaged bool `json:"is_damaged,omitzero"`
	// PrefersSnapshot asks for a checkpoint if there is one beyond Position, although the log could follow.
	PrefersSnapshot bool `json:"prefers_snapshot,omitzero"`
	// TargetHash names the manifest of an interrupted download. The upstream offers that one while it has it,
	// so that a download which takes longer than the interval between checkpoints still ends.
	TargetHash block.Hash `json:"target_hash,omitzero"`
	// Scope is that of the state at Position. It grants nothing: an upstream that decides on another sends a snapshot.
	Scope *system.Scope `json:"scope,omitzero"`
	// FragmentCounts describes the open stagings of a scoped state; see loadPartialValues.
	FragmentCounts map[uint64]uint64 `json:"fragment_counts,omitzero"`
}

// maxRequestedChunks bounds the size of a ChunkRequest.
const maxRequestedChunks = 256

// ChunkRequest asks for chunks of the checkpoint with ManifestHash, which is zero for a repair.
type ChunkRequest struct {
	ManifestHash block.Hash       `json:"manifest_hash,omitzero"`
	Chunks       []RequestedChunk `json:"chunks"`
}

// RequestedChunk names a chunk. A positive BaseIndex allows a FrameDifference from the state at that index.
type RequestedChunk struct {
	Hash      block.Hash `json:"hash"`
	BaseIndex uint64     `json:"base_index,omitzero"`
}
