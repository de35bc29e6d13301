package follower

import (
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

// holdings is what an upstream can send to one follower.
type holdings struct {
	head block.Position
	// hasNextBlock is set if the log has the block after the follower's position, or will have it.
	hasNextBlock bool
	// checkpoint is the certified one to offer. It is zero if there is none.
	checkpoint protocol.CheckpointSummary
	// skippedLogBytes is the size of the log between the follower's position and checkpoint.
	skippedLogBytes uint64
}

// step is what a stream sends next.
type step uint8

const (
	sendLog step = iota
	sendCheckpoint
	// refuse ends the stream, so that the follower tries its other upstreams. Waiting would look like health.
	refuse
)

// planStream returns the next step for request. needsCheckpoint asks the leader to mark one.
func planStream(request *StreamRequest, held holdings) (next step, needsCheckpoint bool) {
	position, checkpoint := request.Position, held.checkpoint.Position
	canContinueLog := held.hasNextBlock && held.head.History == position.History && !request.IsDamaged
	// A damaged follower can roll an earlier checkpoint forward to its head, so that readers never go back.
	canRepair := request.IsDamaged && checkpoint.History == position.History
	isCheckpointUseful := canRepair || checkpoint.Compare(position) > 0
	isCheckpointCheaper := held.skippedLogBytes > protocol.ComputeSnapshotThreshold(held.checkpoint.Size)
	switch {
	case held.head.History < position.History:
		return refuse, false
	case isCheckpointUseful && (!canContinueLog || request.PrefersSnapshot || isCheckpointCheaper):
		return sendCheckpoint, false
	case canContinueLog:
		return sendLog, request.PrefersSnapshot
	default:
		return refuse, true
	}
}
