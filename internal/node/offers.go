package node

import (
	"context"

	"github.com/hulvane/epilog/internal/node/revocation"
	"github.com/hulvane/epilog/internal/replication/follower"
)

// offerBlocks is the part that lets a vouch keep the writes that only this follower has.
func (f *Follower) offerBlocks(ctx context.Context) error {
	f.runner.OfferBlocks(ctx, f.store, func() bool {
		return follower.IsStale(f.Staleness()) && f.store.GetScope() == nil && f.isLogUndisputed()
	})
	return nil
}

// AcceptOffer implements service.OfferReceiver. A current node has every commit, and the blocks of a voter come
// from Raft unless an operator has vouched for it.
func (n *Node) AcceptOffer(request []byte) ([]byte, error) {
	followsRaft := n.voter != nil && !n.voter.consensus.Status().IsVouched
	if followsRaft || !follower.IsStale(n.Staleness()) || !n.isLogUndisputed() {
		return nil, nil
	}
	return follower.AcceptOffer(request, n.store, n.applier, revocation.WaitingVerifier{Verifier: n.verifier})
}

func (s *localState) isLogUndisputed() bool {
	return s.findContradiction() == nil && !s.divergence.hasDiverged(s.store)
}
