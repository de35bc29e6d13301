package node

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/wire"
)

// digestCallTimeout covers a handshake and a round trip between two voters.
const digestCallTimeout = time.Second

// checkpointDigest identifies a voter's newest checkpoint. It is zero for none.
type checkpointDigest struct {
	position     block.Position
	manifestHash block.Hash
}

// certification is the last certificate that this voter proposed.
type certification struct {
	term   uint64
	digest checkpointDigest
}

func (v *voter) getCheckpointDigest() checkpointDigest {
	manifest, found := v.store.NewestCheckpoint()
	if !found {
		return checkpointDigest{}
	}
	return checkpointDigest{position: manifest.Position, manifestHash: manifest.Hash()}
}

func (v *voter) serveCheckpointDigest(context.Context, transport.Identity, []byte) ([]byte, error) {
	digest := v.getCheckpointDigest()
	return append(block.AppendPosition(nil, digest.position), digest.manifestHash[:]...), nil
}

// certifyCheckpoint logs, on the leader, the manifest hash on which a majority of
// voters agree. It runs until the leader's own newest checkpoint is certified.
func (v *voter) certifyCheckpoint(ctx context.Context) error {
	status := v.consensus.Status()
	var certifiedPosition block.Position
	if v.certified.term == status.Term {
		certifiedPosition = v.certified.digest.position
	} else if checkpoint, found := v.store.CertifiedCheckpoint(); found {
		certifiedPosition = checkpoint.Manifest.Position
	}
	if newest, found := v.store.NewestCheckpoint(); !status.IsLeader || !found || newest.Position.Compare(certifiedPosition) <= 0 {
		return nil
	}
	agreed := v.findMajorityDigest(ctx, status.Members)
	if agreed.position.History == v.store.Head().History && agreed.position.Compare(certifiedPosition) > 0 {
		v.certified = certification{term: status.Term, digest: agreed}
		v.sequencer.AddCertificate(block.Certificate{Sequence: agreed.position.Sequence, ManifestHash: agreed.manifestHash})
	}
	return nil
}

// replaceUntrustedCheckpoint marks, on the leader, a new checkpoint if peers can no
// longer verify the log after its newest one, as after a rotation of the authority.
func (n *Node) replaceUntrustedCheckpoint(context.Context) error {
	if !n.voter.consensus.Status().IsLeader {
		return nil
	}
	var newest block.Position
	if manifest, found := n.store.NewestCheckpoint(); found {
		newest = manifest.Position
	}
	if newest.Compare(n.catchup.FindLastUntrustedBlock()) < 0 {
		n.voter.sequencer.RequestCheckpoint(newest.Sequence)
	}
	return nil
}

// findMajorityDigest returns the zero digest if no majority agrees.
func (v *voter) findMajorityDigest(ctx context.Context, members []consensus.Member) checkpointDigest {
	ctx, cancel := context.WithTimeout(ctx, digestCallTimeout)
	defer cancel()
	digests, voterCount := make(chan checkpointDigest, len(members)), 0
	for _, member := range members {
		if !member.Learner {
			voterCount++
			go func() { digests <- v.fetchCheckpointDigest(ctx, member) }()
		}
	}
	counts := map[checkpointDigest]int{}
	for range voterCount {
		digest := <-digests
		if counts[digest]++; counts[digest] > voterCount/2 {
			return digest
		}
	}
	return checkpointDigest{}
}

// fetchCheckpointDigest returns the zero digest if member does not answer.
func (v *voter) fetchCheckpointDigest(ctx context.Context, member consensus.Member) checkpointDigest {
	if member.Name == v.name {
		return v.getCheckpointDigest()
	}
	response, err := v.endpoint.Call(ctx, v.directory.getRoute(member.Address).Address, transport.ChannelCheckpoint, nil)
	reader := wire.NewReader(response)
	digest := checkpointDigest{position: block.ReadPosition(reader), manifestHash: block.ReadHash(reader)}
	if err != nil || reader.Finish() != nil {
		return checkpointDigest{}
	}
	return digest
}
