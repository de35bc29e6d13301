package node

import (
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/leader/attestation"
	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/transport"
)

// serveQuorumQueries answers the calls with which a leader polls the other voters.
func (v *voter) serveQuorumQueries() {
	serveChannel := func(channel transport.Channel, encodeResponse func() []byte) {
		v.endpoint.HandleCalls(channel, func(context.Context, transport.Identity, []byte) ([]byte, error) {
			return encodeResponse(), nil
		})
	}
	v.endpoint.HandleCalls(transport.ChannelCheckpoint, v.serveCheckpointQuery)
	serveChannel(transport.ChannelLogAge, v.logAge.EncodeAge)
	serveChannel(transport.ChannelClock, func() []byte { return logtime.EncodeTime(time.Now()) })
}

// listPeerCalls returns a function that calls on channel for each other member that counts toward the
// size of a majority. That includes a learner while it replaces a voter.
func listPeerCalls[Call ~func(context.Context) ([]byte, error)](v *voter, channel transport.Channel) []Call {
	return listPeerRequests[Call](v, channel, nil)
}

// listPeerRequests is listPeerCalls for calls that send request.
func listPeerRequests[Call ~func(context.Context) ([]byte, error)](
	v *voter, channel transport.Channel, request []byte,
) (calls []Call) {
	for _, member := range v.consensus.Status().Members {
		if member.Learner && member.RetiredID == 0 || member.Name == v.name {
			continue
		}
		calls = append(calls, func(ctx context.Context) ([]byte, error) {
			return v.endpoint.Call(ctx, v.peerRegistry.GetConsensusAddress(member.Address), channel, request)
		})
	}
	return calls
}

// fetchClockBounds implements sequencer.Config.FetchClockBounds.
func (v *voter) fetchClockBounds(ctx context.Context) (logtime.Bounds, bool) {
	// A voter that does not know the members yet would take its own clock for a majority.
	if !slices.ContainsFunc(v.consensus.Status().Members, func(m consensus.Member) bool { return m.Name == v.name }) {
		return logtime.Bounds{}, false
	}
	return logtime.FetchBounds(ctx, listPeerCalls[logtime.Peer](v, transport.ChannelClock))
}

// FetchTime implements forward.Leader.
func (v *voter) FetchTime(ctx context.Context) (time.Time, error) {
	now, err := v.sequencer.FetchTime(ctx)
	if err != nil {
		return now, v.classifyError(err)
	}
	return now, nil
}

func (v *voter) listDigestPeers() []attestation.Peer {
	return listPeerCalls[attestation.Peer](v, transport.ChannelCheckpoint)
}

// proposeCertificate reports whether the sequencer had started its term, and so took certificate.
func (v *voter) proposeCertificate(certificate block.CheckpointAttestation) bool {
	if !v.sequencer.IsLeading() {
		return false
	}
	v.sequencer.AddCertificate(certificate)
	return true
}

// replaceUntrustedCheckpoint marks, on the leader, a new checkpoint if peers can no
// longer verify the log after its newest one, as after a rotation of the authority or damage to a block.
func (n *Node) replaceUntrustedCheckpoint(context.Context) error {
	if !n.voter.consensus.Status().IsLeader {
		return nil
	}
	newest, source := n.getNewestCheckpoint(), n.catchup.Source
	if newest.Compare(source.FindLastUntrustedBlock()) < 0 || newest.Sequence < source.FindUnreadableSpan().Last {
		n.voter.sequencer.RequestCheckpoint(newest.Sequence)
	}
	return nil
}

// getNewestCheckpoint returns the zero Position if there is none.
func (n *Node) getNewestCheckpoint() (position block.Position) {
	if manifest, found := n.store.NewestCheckpoint(); found {
		position = manifest.Position
	}
	return position
}
