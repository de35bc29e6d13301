package node

import (
	"context"

	"github.com/hulvane/epilog/internal/leader/diskspace"
	"github.com/hulvane/epilog/internal/transport"
)

// spaceQuery is the request on transport.ChannelCheckpoint that asks for a diskspace.Level. An empty
// request asks for the digest of a checkpoint.
const spaceQuery = "space"

// serveCheckpointQuery answers a call on transport.ChannelCheckpoint.
func (v *voter) serveCheckpointQuery(_ context.Context, _ transport.Identity, request []byte) ([]byte, error) {
	switch string(request) {
	case spaceQuery:
		return v.space.EncodeLevel(), nil
	case memoryQuery:
		return v.encodeMemoryLimit(), nil
	}
	return v.attester.EncodeDigest(), nil
}

// followMajoritySpace returns the task that tells the sequencer how full the voters' disks are. A new leader
// starts with its own level, which is the best estimate of the others'.
func (v *voter) followMajoritySpace() func(context.Context) error {
	wasRefusing := false
	return func(ctx context.Context) error {
		if !v.sequencer.IsLeading() {
			v.sequencer.SetSpaceLevel(v.space.GetLevel())
			return nil
		}
		peers := listPeerRequests[diskspace.Peer](v, transport.ChannelCheckpoint, []byte(spaceQuery))
		level, isKnown := v.space.FetchMajorityLevel(ctx, peers)
		if !isKnown {
			return nil
		}
		v.sequencer.SetSpaceLevel(level)
		isRefusing := level >= diskspace.Short
		if isRefusing && !wasRefusing {
			v.logger.Warn("refusing writes until a majority of the voters has more free disk space")
		} else if wasRefusing && !isRefusing {
			v.logger.Info("a majority of the voters has free disk space again")
		}
		wasRefusing = isRefusing
		return nil
	}
}

// IsLowOnSpace implements consensus.Store.
func (m raftStateMachine) IsLowOnSpace() bool { return m.voter.space.GetLevel() > diskspace.Ample }

// ReportWriteError implements consensus.Store.
func (m raftStateMachine) ReportWriteError(err error) { m.voter.space.ReportWriteError(err) }
