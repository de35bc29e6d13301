package service

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// renewalInterval is the least time between two calls of the leader, unless the first is full. Each call costs
	// the voters a round of messages, however many renewals share it.
	renewalInterval = 10 * time.Millisecond
	// leaseQueryTimeout covers an election, and a round trip to the new leader.
	leaseQueryTimeout = 2 * DefaultReadTimeout
	// maxPendingRenewalCount bounds the memory of the renewals that wait for the leader.
	maxPendingRenewalCount = 1 << 18
)

// renewalQueue combines the renewals of all clients of a node. Its calls overlap, so a slow one delays no other.
type renewalQueue struct {
	mutex sync.Mutex
	// open is the batch that takes further renewals, or nil. nextSendTime is when the one after it may be sent.
	open         *renewalBatch
	nextSendTime time.Time
	pendingCount int
}

type renewalBatch struct {
	queries []txn.LeaseQuery
	// answers and err are set before finished is closed.
	answers  []txn.LeaseAnswer
	err      error
	finished chan struct{}
}

// Renewal is the renewal of one lease, on its way to the leader.
type Renewal struct {
	batch *renewalBatch
	index int
}

// Wait returns the TTL of the lease, or 0 if it has ended. The lease lasts that long from the call of StartRenewal.
func (r Renewal) Wait(ctx context.Context) (time.Duration, error) {
	select {
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	case <-r.batch.finished:
	}
	if r.batch.err != nil {
		return 0, r.batch.err
	}
	return r.batch.answers[r.index].TTL, r.batch.answers[r.index].Err
}

// StartRenewal renews the lease with id as caller. It does not block.
func (s *Service) StartRenewal(caller *Caller, id int64) (Renewal, error) {
	if err := cmp.Or(caller.CheckWriter(), s.requireFormat3("a lease")); err != nil {
		return Renewal{}, err
	}
	q := &s.renewals
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pendingCount == maxPendingRenewalCount {
		return Renewal{}, errcode.New(errcode.Overloaded, "%d renewals already wait for the leader", q.pendingCount)
	}
	if q.open == nil || len(q.open.queries) == txn.MaxLeaseQueryCount {
		batch := &renewalBatch{finished: make(chan struct{})}
		q.open = batch
		time.AfterFunc(time.Until(q.nextSendTime), func() { s.sendRenewals(batch) })
	}
	q.pendingCount++
	q.open.queries = append(q.open.queries, txn.LeaseQuery{Kind: txn.RenewLease, ID: id, Token: caller.secret})
	return Renewal{batch: q.open, index: len(q.open.queries) - 1}, nil
}

func (s *Service) sendRenewals(batch *renewalBatch) {
	q := &s.renewals
	q.mutex.Lock()
	if q.nextSendTime = time.Now().Add(renewalInterval); q.open == batch {
		q.open = nil
	}
	q.mutex.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), leaseQueryTimeout)
	defer cancel()
	batch.answers, batch.err = s.leader.QueryLeases(ctx, batch.queries)
	close(batch.finished)

	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pendingCount -= len(batch.queries)
}

// QueryLease asks the leader about the lease with id, or about all leases, as caller.
func (s *Service) QueryLease(
	ctx context.Context, caller *Caller, kind txn.LeaseQueryKind, id int64,
) (txn.LeaseAnswer, error) {
	if err := s.requireFormat3("a lease"); err != nil {
		return txn.LeaseAnswer{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, leaseQueryTimeout)
	defer cancel()
	answers, err := s.leader.QueryLeases(ctx, []txn.LeaseQuery{{Kind: kind, ID: id, Token: caller.secret}})
	if err != nil {
		return txn.LeaseAnswer{}, err
	}
	return answers[0], answers[0].Err
}
