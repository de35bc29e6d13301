package node

import (
	"context"
	"time"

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
	verifier := revocation.WaitingVerifier{Verifier: n.verifier}
	return n.offers.AnswerOffer(time.Now(), request, n.store, n.applier, verifier)
}

// noteSearch lets followers send their blocks for a vouch, and reports whether one is doing so.
func (n *Node) noteSearch() (awaitsFollower bool) {
	return n.offers.NoteSearch(time.Now(), n.store.Head())
}

func (s *localState) isLogUndisputed() bool {
	return s.findContradiction() == nil && !s.divergence.hasDiverged(s.store)
}
