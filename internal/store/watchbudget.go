package store

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hulvane/epilog/internal/kv"
)

const (
	// eventBudgetSize bounds the large events of all watchers together. Each watcher
	// holds its own copy, so without it one import would be decoded for all at once.
	eventBudgetSize = 256 << 20
	// The size of an event is unknown until it is built, so its share is an estimate.
	minEventShare, eventSharePerFragment = 16 << 20, 1 << 20
	// eventLeaseTimeout bounds how long a slow consumer delays the other watchers.
	eventLeaseTimeout = 5 * time.Second
)

// eventLease is a Watcher's share of Store.eventBudget. Only a batch over
// maxBatchSize takes one, so a watcher of a few keys never waits.
type eventLease struct {
	budget *semaphore.Weighted
	// waitContext ends the wait for budget.
	waitContext context.Context
	// size counts the bytes of the batch so far. fragmentCount is that of its last
	// staged transaction.
	size          int
	fragmentCount uint64
	// returnShare is nil unless a share was taken.
	returnShare func()
}

// addSize must be called before the batch retains size more bytes.
func (l *eventLease) addSize(size int) error {
	if l.size += size; l.size <= maxBatchSize || l.returnShare != nil {
		return nil
	}
	budget, share := l.budget, int64(min(max(minEventShare, l.fragmentCount*eventSharePerFragment), eventBudgetSize))
	if !budget.TryAcquire(share) { // Unlike Acquire, it succeeds after waitContext has ended.
		if err := budget.Acquire(l.waitContext, share); err != nil {
			return err
		}
	}
	expiry := time.AfterFunc(eventLeaseTimeout, func() { budget.Release(share) })
	l.returnShare = func() {
		if expiry.Stop() {
			budget.Release(share)
		}
	}
	return nil
}

func (l *eventLease) addOps(ops []kv.Op) error {
	if len(ops) == 0 {
		return nil
	}
	return l.addSize(estimateDecodedSize(kv.SumSizes(ops), len(ops)))
}

func (l *eventLease) release() {
	if l.returnShare != nil {
		l.returnShare()
	}
}
