package kv

import (
	"bytes"
	"iter"
)

// Limits on one request.
const (
	MaxKeySize         = 4 << 10
	MaxValueSize       = 16 << 20
	MaxTransactionOps  = 1_000_000
	MaxTransactionSize = 256 << 20
	// MaxSystemOps is a separate allowance, so that a transaction of the largest
	// size can also mark and freeze its prefix.
	MaxSystemOps = 100_000
)

// Limits on an item of any Space. An undo record in System wraps a user item.
const (
	MaxStoredKeySize   = MaxKeySize + 128
	MaxStoredValueSize = MaxValueSize + MaxStoredKeySize
)

// Space is an independent, ordered set of keys.
type Space uint8

const (
	// User holds the keys that clients read and write.
	User Space = iota
	// System holds the cluster's own records; see package system.
	System
)

// Item is a key's current state.
type Item struct {
	Key, Value []byte
	// ModIndex and CreateIndex are the indexes of the last put and of the first
	// put since the key was last absent. Version counts those puts.
	ModIndex, CreateIndex, Version uint64
	// ExpiresAt is the wall time, in Unix nanoseconds, at which the key is expected to end. It is
	// nonzero for every expiring key, and it is what clients see.
	ExpiresAt int64
	// ElapsedDeadline is on the scale of block.Header.Elapsed. If it is nonzero, as for a ttl, it
	// alone ends the key. If it is zero, as for an expires_at, ExpiresAt ends the key by wall time.
	// An item of format 2 has ElapsedDeadline = ExpiresAt.
	ElapsedDeadline int64
	// LeaseID, unless 0, names the lease whose end deletes the key. Such an item has no deadline. Like the other
	// attributes it belongs to one put, so any later put or delete detaches the key without knowing of leases.
	LeaseID int64
	// IsPublished is set if a publication of a rule set put the item.
	IsPublished bool
}

// Reader reads one immutable state. Callers must not modify returned bytes.
type Reader interface {
	GetItem(space Space, key []byte) (Item, bool)
	// Scan yields the items of keys in ascending key order.
	Scan(space Space, keys Range) iter.Seq[Item]
}

// Range is the keys from Start up to, but excluding, End. An empty End is
// unbounded, so the zero Range holds every key.
type Range struct{ Start, End []byte }

// PrefixRange returns the keys that start with prefix.
func PrefixRange(prefix []byte) Range {
	length := len(prefix)
	for length > 0 && prefix[length-1] == 0xff {
		length--
	}
	if length == 0 {
		return Range{Start: prefix}
	}
	end := bytes.Clone(prefix[:length])
	end[length-1]++
	return Range{Start: prefix, End: end}
}

// KeyRange returns the range that holds only key.
func KeyRange(key []byte) Range {
	return Range{Start: key, End: append(key[:len(key):len(key)], 0)}
}

// Contains reports whether key is in r.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && r.EndsAfter(key)
}

// EndsAfter reports whether key sorts before the end of r.
func (r Range) EndsAfter(key []byte) bool {
	return len(r.End) == 0 || bytes.Compare(key, r.End) < 0
}

// Overlaps reports whether some key is in both ranges.
func (r Range) Overlaps(other Range) bool {
	if bytes.Compare(r.Start, other.Start) > 0 {
		r, other = other, r
	}
	return r.EndsAfter(other.Start) && other.EndsAfter(other.Start)
}

// Covers reports whether the bounds of other are within those of r.
func (r Range) Covers(other Range) bool {
	if bytes.Compare(other.Start, r.Start) < 0 {
		return false
	}
	return len(r.End) == 0 || len(other.End) > 0 && bytes.Compare(other.End, r.End) <= 0
}

// IsSingleKey reports whether r equals KeyRange(r.Start).
func (r Range) IsSingleKey() bool {
	return len(r.End) == len(r.Start)+1 && r.End[len(r.Start)] == 0 && bytes.HasPrefix(r.End, r.Start)
}

// Intersect returns the keys that are in both of two overlapping ranges.
func (r Range) Intersect(other Range) Range {
	if bytes.Compare(other.Start, r.Start) > 0 {
		r.Start = other.Start
	}
	if len(other.End) > 0 && r.EndsAfter(other.End) {
		r.End = other.End
	}
	return r
}

// Extend returns the smallest range that covers both r and other.
func (r Range) Extend(other Range) Range {
	if bytes.Compare(other.Start, r.Start) < 0 {
		r.Start = other.Start
	}
	if !r.Covers(other) {
		r.End = other.End
	}
	return r
}

// FindCommonPrefix returns the longest start of a with which b starts too.
func FindCommonPrefix[T []byte | string](a, b T) T {
	length := 0
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return a[:length]
}
