package node

import (
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/attestation"
	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// wallTimeRequest asks for the wall clock instead of the block time.
	wallTimeRequest byte = 1
	// clockBoundsInterval limits how long a new leader slews toward a wrong local clock.
	clockBoundsInterval = time.Second
	// fetchTimeTimeout ends the wait for more voters than a majority before the caller's timeout.
	fetchTimeTimeout = 1500 * time.Millisecond
)

// serveQuorumQueries answers the calls with which a leader polls the other voters.
func (v *voter) serveQuorumQueries() {
	serveChannel := func(channel transport.Channel, encodeResponse func() []byte) {
		v.endpoint.HandleCalls(channel, func(context.Context, transport.Identity, []byte) ([]byte, error) {
			return encodeResponse(), nil
		})
	}
	serveChannel(transport.ChannelCheckpoint, v.attester.EncodeDigest)
	serveChannel(transport.ChannelLogAge, v.logAge.EncodeAge)
	v.endpoint.HandleCalls(transport.ChannelClock,
		func(_ context.Context, _ transport.Identity, request []byte) ([]byte, error) {
			if slices.Equal(request, []byte{wallTimeRequest}) {
				return logtime.EncodeTime(time.Now()), nil
			}
			return logtime.EncodeTime(v.sequencer.EstimateTime()), nil
		})
}

// listPeerCalls returns a function that calls on channel for each other member that counts toward the
// size of a majority. That includes a learner while it replaces a voter.
func listPeerCalls[Call ~func(context.Context) ([]byte, error)](
	v *voter, channel transport.Channel, request ...byte,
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

func (v *voter) fetchMajorityTime() (time.Time, bool) {
	return logtime.FetchMajorityTime(listPeerCalls[logtime.Peer](v, transport.ChannelClock), v.logger)
}

func (v *voter) fetchInitialTime() (time.Time, bool) {
	return logtime.FetchInitialTime(listPeerCalls[logtime.Peer](v, transport.ChannelClock), v.logger)
}

// updateClockBounds compares, on the leader, the voters' wall clocks.
func (v *voter) updateClockBounds(ctx context.Context) error {
	if !v.sequencer.IsLeading() {
		return nil
	}
	if bounds, isKnown := v.fetchClockBounds(ctx); isKnown {
		v.sequencer.SetClockBounds(bounds)
	}
	return nil
}

func (v *voter) fetchClockBounds(ctx context.Context) (logtime.Bounds, bool) {
	return logtime.FetchBounds(ctx, listPeerCalls[logtime.Peer](v, transport.ChannelClock, wallTimeRequest))
}

// FetchTime implements forward.Leader. It polls the voters, whose clocks may have stepped since updateClockBounds.
func (v *voter) FetchTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeTimeout)
	defer cancel()
	bounds, isKnown := v.fetchClockBounds(ctx)
	if !isKnown || !v.sequencer.IsLeading() {
		return time.Time{}, v.classifyError(sequencer.ErrNotLeader)
	}
	blockTime := v.sequencer.EstimateTime().UnixNano()
	return time.Unix(0, max(blockTime, bounds.SelectTarget(blockTime, bounds.MeasuredAt.UnixNano(), 0))), nil
}

// isFollowing reports whether another voter is known to lead term now.
func (v *voter) isFollowing(term uint64) bool {
	status := v.consensus.Status()
	return status.Term == term && status.Leader.Name != "" && status.Leader.Name != v.name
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
