package node

import (
	"context"
	"maps"
	"sync"

	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/store"
)

// A restore or a vouch can lose one key of a lease, such as a lock, and keep another. The leader then has no trace of
// the lost one, and a renewal names only the lease. But the holder has put that key through some node, which has
// usually applied it. So a node whose state is replaced refuses the renewals of such leases for its own clients and
// followers. It needs no proof, since it could drop their renewals anyway. The holder renews within a third of its
// TTL and then stops, so the list is not saved, and only a handover passes it on.

// noteLostLeaseKeys records the leases that lose a key when next replaces replaced. next may be nil.
func (s *localState) noteLostLeaseKeys(replaced, next *store.View) {
	if next == nil || next.Position().Compare(replaced.Position()) <= 0 || next.GetScope() != nil {
		return
	}
	losses := listLostRanges(replaced, next)
	if len(losses) == 0 {
		return
	}
	var grants []lease.Grant
	err := replaced.Guard(func() error {
		return next.Guard(func() error {
			grants = lease.ListGrantsWithLostKeys(replaced, next, losses)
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

// listLostRanges describes the indexes of replaced whose writes next may lack. A fork counts as a restore.
func listLostRanges(replaced, next *store.View) (losses []system.Restore) {
	later, laterErr := loadLineage(next)
	if laterErr != nil {
		return nil // A damaged state shows no loss, and has an alarm of its own.
	}
	position := replaced.Position()
	if next.Position().History > position.History {
		losses = later.Restores
	}
	if local, err := loadLineage(replaced); err == nil && len(later.TermStarts) > 0 {
		if sharedIndex, hasForked := local.FindFork(position.Index, later); hasForked {
			losses = append(losses, system.Restore{BackupIndex: sharedIndex, FirstIndex: position.Index + 1})
		}
	}
	return losses
}

func (s *localState) hasLeaseKey(id int64) (hasKey bool) {
	view := s.store.Acquire()
	defer view.Release()
	_ = view.Guard(func() error { hasKey = lease.HasKey(view, id); return nil })
	return hasKey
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
// Until the next state shows that, the leader renews the lease, but its holder gets no confirmation.
func (l checkedLeader) QueryLeases(ctx context.Context, queries []txn.LeaseQuery) ([]txn.LeaseAnswer, error) {
	answers, err := l.Router.QueryLeases(ctx, queries)
	mayLoseWrites := sync.OnceValue(func() bool { return l.mayLoseWrites(ctx) })
	for i, answer := range answers {
		switch id := queries[i].ID; { // The list is filled before the state is replaced, so it is read last.
		case queries[i].Kind != txn.RenewLease || answer.Err != nil || answer.TTL == 0:
		case mayLoseWrites() && l.state.hasLeaseKey(id):
			answers[i] = txn.LeaseAnswer{Err: errLeaseUnconfirmed}
		case l.state.hasLostLeaseKey(id):
			answers[i] = txn.LeaseAnswer{}
		}
	}
	return answers, err
}

// mayLoseWrites reports whether the local state may be of a log that the leader does not continue. A node that was
// cut off can reach the leader before its feed tells it so. It is stale then, and asks.
func (l checkedLeader) mayLoseWrites(ctx context.Context) bool {
	history := l.state.feed.getKnownHistory()
	if follower.IsStale(l.state.feed.Staleness()) {
		committed, err := l.ReadPosition(ctx)
		if err != nil {
			return true
		}
		history = committed.History
	}
	head := l.state.store.Head()
	return history > head.History || l.state.divergence.coversPosition(head)
}

var errLeaseUnconfirmed = errcode.New(errcode.NotReady,
	"the cluster may have lost a key of the lease; retry until this node has caught up")
