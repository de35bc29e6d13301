package node

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/node/revocation"
	"github.com/hulvane/epilog/internal/replication/follower"
)

// offerBlocks is the part that lets a vouch keep the writes that only this follower has.
func (f *Follower) offerBlocks(ctx context.Context) error {
	f.runner.OfferBlocks(ctx, f.store, f.trust, func() bool {
		return follower.IsStale(f.Staleness()) && f.store.GetScope() == nil && f.isLogUndisputed()
	})
	return nil
}

// takesOffers is false for a current node, which has every commit. The blocks of a voter come from Raft unless an
// operator has vouched for it.
func (n *Node) takesOffers() bool {
	followsRaft := n.voter != nil && !n.voter.consensus.Status().IsVouched
	return !followsRaft && follower.IsStale(n.Staleness()) && n.isLogUndisputed()
}

// AcceptOffer implements service.OfferReceiver.
func (n *Node) AcceptOffer(request []byte) ([]byte, error) {
	if !n.takesOffers() {
		return nil, nil
	}
	verifier := revocation.WaitingVerifier{Verifier: n.verifier}
	return n.offers.AnswerOffer(time.Now(), request, n.store, n.applier, verifier)
}

// AdmitUnknownFollower implements service.OfferReceiver.
func (n *Node) AdmitUnknownFollower(followerHead block.Position) bool {
	return n.takesOffers() && n.offers.AdmitUnknownFollower(time.Now(), followerHead, n.store.Head())
}

// noteSearch lets followers send their blocks for a vouch. It returns the later index that one holds, or 0.
func (n *Node) noteSearch() (followerIndex uint64) {
	return n.offers.NoteSearch(time.Now(), n.store.Head())
}

func (s *localState) isLogUndisputed() bool {
	return s.findContradiction() == nil && !s.divergence.hasDiverged(s.store)
}
