package store

import (
	"math"
	"slices"
	"time"
)

// LogLease keeps the log after a view that is being sent as a snapshot, as RetainCheckpoint does for a checkpoint.
// Without it, a transfer that takes longer than Retention would be followed by another, for ever. It lasts at most
// maxLeaseAge, and a full disk overrides it.
type LogLease struct {
	leases   *checkpointLeases
	sequence uint64
	// expiresAt is guarded by leases.mutex.
	expiresAt time.Time
}

// RetainLog keeps the blocks after sequence, until the caller ends the lease.
func (s *Store) RetainLog(sequence uint64) *LogLease {
	lease := &LogLease{leases: &s.leases, sequence: sequence, expiresAt: time.Now().Add(maxLeaseAge)}
	s.leases.mutex.Lock()
	defer s.leases.mutex.Unlock()
	s.leases.logLeases = append(s.leases.logLeases, lease)
	return lease
}

// Cancel ends the lease at once, for a snapshot that was not sent whole.
func (l *LogLease) Cancel() { l.expireWithin(0) }

// Release ends the lease after leaseDuration, within which a receiver may return for what it has not received.
func (l *LogLease) Release() { l.expireWithin(leaseDuration) }

func (l *LogLease) expireWithin(duration time.Duration) {
	l.leases.mutex.Lock()
	defer l.leases.mutex.Unlock()
	if end := time.Now().Add(duration); end.Before(l.expiresAt) {
		l.expiresAt = end
	}
}

// findFirstLeasedSequence returns the first block that a LogLease keeps, or math.MaxUint64.
func (l *checkpointLeases) findFirstLeasedSequence() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first, now := uint64(math.MaxUint64), time.Now()
	l.logLeases = slices.DeleteFunc(l.logLeases, func(lease *LogLease) bool { return !lease.expiresAt.After(now) })
	for _, lease := range l.logLeases {
		first = min(first, lease.sequence+1)
	}
	return first
}
