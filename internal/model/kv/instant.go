package kv

import (
	"math"
	"time"
)

// Instant is one moment on both clocks of the cluster, in nanoseconds.
//
// One clock cannot serve both kinds of deadline. After every host has rebooted, an outage of an
// hour looks the same as wall clocks that are an hour fast. An expires_at must then end, because
// it names a time of day, while a ttl must not, because nothing proves that it has passed.
type Instant struct {
	// Wall is the Unix time that a majority of the voters' clocks has reached. It may step in either direction.
	Wall int64
	// Elapsed never decreases, and advances only as monotonic clocks prove. Only its differences have a meaning.
	Elapsed int64
}

// Deadline is when a key ends. It is zero for a permanent key. Its fields are those of Item.
type Deadline struct{ ExpiresAt, ElapsedDeadline int64 }

// InfiniteLifetime is the lifetime of a permanent key.
const InfiniteLifetime = time.Duration(math.MaxInt64)

// GetDeadline returns when the key ends.
func (i *Item) GetDeadline() Deadline { return Deadline{i.ExpiresAt, i.ElapsedDeadline} }

// GetDeadline returns when the key of a Put ends. It ignores TTL.
func (op *Op) GetDeadline() Deadline { return Deadline{op.ExpiresAt, op.ElapsedDeadline} }

// GetDeadline returns when a key with a ends.
func (a Attributes) GetDeadline() Deadline { return Deadline{a.ExpiresAt, a.ElapsedDeadline} }

// SetDeadline sets when the key of a Put ends, and clears TTL.
func (op *Op) SetDeadline(deadline Deadline) {
	op.ExpiresAt, op.ElapsedDeadline, op.TTL = deadline.ExpiresAt, deadline.ElapsedDeadline, 0
}

// Add returns the Instant that is duration later on both clocks.
func (now Instant) Add(duration time.Duration) Instant {
	return Instant{Wall: now.Wall + int64(duration), Elapsed: now.Elapsed + int64(duration)}
}

// GetWallTime returns Wall in UTC.
func (now Instant) GetWallTime() time.Time { return time.Unix(0, now.Wall).UTC() }

// ComputeDeadline returns the deadline of a key that is put at now with a positive ttl.
func (now Instant) ComputeDeadline(ttl time.Duration) Deadline {
	end := now.Add(ttl)
	return Deadline{ExpiresAt: end.Wall, ElapsedDeadline: end.Elapsed}
}

// MeasureLifetime returns the time from now until deadline, on the clock that decides it.
// That is at most 0 for a key that has expired, and InfiniteLifetime for a permanent one.
func (now Instant) MeasureLifetime(deadline Deadline) time.Duration {
	switch {
	case deadline.ExpiresAt == 0:
		return InfiniteLifetime
	case deadline.ElapsedDeadline != 0:
		return time.Duration(deadline.ElapsedDeadline - now.Elapsed)
	default:
		return time.Duration(deadline.ExpiresAt - now.Wall)
	}
}

// HasReached reports whether a key with deadline has expired at now.
func (now Instant) HasReached(deadline Deadline) bool { return now.MeasureLifetime(deadline) <= 0 }

// EndsLater reports whether a key with deadline outlives one with other, unless wall time steps
// after now. The result depends on now only if one has a ttl and the other an expires_at.
func (now Instant) EndsLater(deadline, other Deadline) bool {
	return now.MeasureLifetime(deadline) > now.MeasureLifetime(other)
}
