package node

import (
	"context"
	"maps"

	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store"
)

// A restore or a vouch can lose one key of a lease, such as a lock, and keep another. The leader then has no trace of
// the lost one, and a renewal names only the lease. But the holder has put that key through some node, which has
// usually applied it. So a node whose state is replaced refuses the renewals of such leases for its own clients and
// followers. It needs no proof, since it could drop their renewals anyway. The holder renews within a third of its
// TTL and then stops, so the list is not saved.

// noteLostLeaseKeys records the leases that lose a key when next replaces replaced. next may be nil.
func (s *localState) noteLostLeaseKeys(replaced, next *store.View) {
	if next == nil || next.Position().History <= replaced.Position().History || next.GetScope() != nil {
		return
	}
	later, _ := loadLineage(next) // A damaged state shows no loss, and has an alarm of its own.
	var grants []lease.Grant
	err := replaced.Guard(func() error {
		return next.Guard(func() error {
			grants = lease.ListGrantsWithLostKeys(replaced, next, later.Restores)
			return nil
		})
	})
	if err != nil || len(grants) == 0 {
		return
	}
	lost := map[int64]uint64{}
	if previous := s.leasesWithLostKeys.Load(); previous != nil {
		maps.Copy(lost, *previous)
	}
	for _, grant := range grants {
		lost[grant.ID] = grant.Index
	}
	s.leasesWithLostKeys.Store(&lost)
}

// hasLostLeaseKey is false for a later lease with the same ID, whose grant is beyond every lost index.
func (s *localState) hasLostLeaseKey(id int64) (isLost bool) {
	lost := s.leasesWithLostKeys.Load()
	if lost == nil || (*lost)[id] == 0 {
		return false
	}
	view := s.store.Acquire()
	defer view.Release()
	_ = view.Guard(func() error { isLost = lease.HasLastedSince(view, id, (*lost)[id]); return nil })
	return isLost
}

// QueryLeases implements forward.Leader. A renewal of a lease that has lost a key is answered as if it had ended.
func (l checkedLeader) QueryLeases(ctx context.Context, queries []txn.LeaseQuery) ([]txn.LeaseAnswer, error) {
	answers, err := l.Router.QueryLeases(ctx, queries)
	for i := range answers {
		if queries[i].Kind == txn.RenewLease && answers[i].Err == nil && l.state.hasLostLeaseKey(queries[i].ID) {
			answers[i] = txn.LeaseAnswer{}
		}
	}
	return answers, err
}
