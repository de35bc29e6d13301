package service

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"net/netip"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/match"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// Read is one immutable state, as one caller may see it: its user keys are those of one site. Its methods check the
// node's scope, the caller's rights and the state's integrity. The bytes that they return are valid
// until Release, must not be modified, and must be read only inside Guard.
type Read struct {
	Freshness
	view   *store.View
	caller *Caller
	// site is zero for the base. stack has the overlays that it sees, and is nil if no site sees any.
	site  overlay.Site
	stack *overlay.Stack
	// meter is nil unless MeterMemory was called.
	meter *memoryMeter
	// ctx, unless nil, ends long scans. pacer is nil before paceScans.
	ctx   context.Context
	pacer *scanPacer
}

// Release ends the read.
func (r *Read) Release() {
	r.pacer.finishSlice()
	r.view.Release()
}

// Owner returns the view that, while it is reachable, keeps the returned bytes valid
// without a Release.
func (r *Read) Owner() *store.View { return r.view }

// TrackStream is store.Store.TrackStream for the view that Read.Owner has returned.
func (s *Service) TrackStream(owner *store.View, stream store.Stream) (release func()) {
	return s.store.TrackStream(owner, stream)
}

// Err fails once any read of the state has detected damage, was refused memory, or has ended with its context. An
// adapter that sends part of a scan before the scan returns must call it first.
func (r *Read) Err() error {
	if r.meter != nil && r.meter.err != nil {
		return r.meter.err
	}
	return checkIntact(r.view)
}

// Guard calls use, which must contain every access to the returned bytes. They are
// memory-mapped, so a disk error while reading them again would end the process. Guard
// instead ends use and fails like Err.
func (r *Read) Guard(use func() error) error {
	if err := r.view.Guard(use); err != nil {
		return cmp.Or(r.Err(), err)
	}
	return nil
}

// MeasureLifetime returns how long the key of record had left when the state was committed.
// It uses the log's time, because the node's wall clock may be wrong.
func (r *Read) MeasureLifetime(record *chunk.Record) time.Duration {
	return r.view.GetTime().MeasureLifetime(migration.FindDeadline(r.view, record.BuildItem(nil)))
}

// Get returns the value of key without decoding it. It is the fastest lookup.
func (r *Read) Get(key []byte) (value codec.Value, modIndex uint64, found bool, err error) {
	if err := r.CheckKey(key); err != nil {
		return codec.Value{}, 0, false, err
	}
	value, modIndex, found = r.getSiteReader().Get(key)
	return value, modIndex, found, r.Err()
}

// GetBatch is Get for up to store.MaxBatchSize keys, and faster than a Get of each.
func (r *Read) GetBatch(lookups []store.Lookup) error {
	for i := range lookups {
		if err := r.CheckKey(lookups[i].Key); err != nil {
			return err
		}
	}
	r.getSiteReader().GetBatch(lookups)
	return r.Err()
}

// GetItem returns the value of key with all its metadata.
func (r *Read) GetItem(key []byte) (kv.Item, bool, error) {
	if err := r.CheckKey(key); err != nil {
		return kv.Item{}, false, err
	}
	if r.stack.Contains(key) {
		for item := range r.view.DecodeUserRecords(r.getSiteState().Scan(kv.KeyRange(bytes.Clone(key)), false)) {
			return item, true, r.Err()
		}
		return kv.Item{}, false, r.Err()
	}
	item, found := r.view.GetItem(kv.User, key)
	return item, found, r.Err()
}

// GetRecord is GetItem without decoding the value.
func (r *Read) GetRecord(key []byte) (chunk.Record, bool, error) {
	if err := r.CheckKey(key); err != nil {
		return chunk.Record{}, false, err
	}
	record, found := r.getSiteReader().GetRecord(key)
	return record, found, r.Err()
}

// Scan calls visit for the items of keys, in ascending order, until it returns false.
func (r *Read) Scan(keys kv.Range, visit func(kv.Item) bool) error {
	return r.visitItems(keys, false, visit)
}

func (r *Read) scanSite(keys kv.Range, isReverse bool) iter.Seq[*chunk.Record] {
	switch {
	case r.stack.Overlaps(keys):
		return r.getSiteState().Scan(keys, isReverse)
	case isReverse:
		return r.view.ScanRecordsReverse(kv.User, keys)
	}
	return r.view.ScanRecords(kv.User, keys)
}

// ScanRecords is Scan without decoding the values. visit must not retain the pointer.
func (r *Read) ScanRecords(keys kv.Range, visit func(*chunk.Record) bool) error {
	if err := r.CheckRange(keys); err != nil {
		return err
	}
	defer r.paceScans().finishSlice()
	r.scanSite(keys, false)(visit)
	return r.Err()
}

// HasKeys reports whether any of keys exists. Outside an overlay it does not allocate.
func (r *Read) HasKeys(keys kv.Range) (bool, error) {
	if err := r.CheckRange(keys); err != nil {
		return false, err
	} else if r.stack.Overlaps(keys) {
		defer r.paceScans().finishSlice()
		hasKeys := r.getSiteState().HasKeys(keys)
		return hasKeys, r.Err()
	}
	for range r.view.ScanRecords(kv.User, keys) {
		return true, r.Err()
	}
	return false, r.Err()
}

// ScanBorrowed is Scan for a visit that retains no value, so that all are decoded into one buffer.
// It first passes each value to admitValue, and ends at its error. It must be called inside Guard.
func (r *Read) ScanBorrowed(keys kv.Range, admitValue func(codec.Value) error, visit func(kv.Item) bool) error {
	var values codec.Buffer
	var refusal error
	err := r.ScanRecords(keys, func(record *chunk.Record) bool {
		values.Reset()
		refusal = admitValue(record.Value)
		return refusal == nil && visit(record.BuildItem(values.Decode(record.Value)))
	})
	return cmp.Or(err, refusal)
}

// ScanReverse is Scan in descending order.
func (r *Read) ScanReverse(keys kv.Range, visit func(kv.Item) bool) error {
	return r.visitItems(keys, true, visit)
}

func (r *Read) visitItems(keys kv.Range, isReverse bool, visit func(kv.Item) bool) error {
	if err := r.CheckRange(keys); err != nil {
		return err
	}
	defer r.paceScans().finishSlice()
	r.view.DecodeUserRecords(r.scanSite(keys, isReverse))(visit)
	return r.Err()
}

// siteReaderPool holds the readers of lookups under an overlay, which would escape to the heap through match.State.
var siteReaderPool = sync.Pool{New: func() any { return new(store.SiteReader) }}

// acquireMatchState returns the state of the keys under prefix. The caller must pass it to releaseMatchState.
func (r *Read) acquireMatchState(prefix []byte) match.State {
	if !r.stack.OverlapsPrefix(prefix) {
		return r.view
	}
	reader := siteReaderPool.Get().(*store.SiteReader)
	*reader = r.getSiteReader()
	return reader
}

func releaseMatchState(state match.State) {
	if reader, isPooled := state.(*store.SiteReader); isPooled {
		*reader = store.SiteReader{} // The pool must not keep the view reachable.
		siteReaderPool.Put(reader)
	}
}

// MatchPrefix is match.LongestPrefix.
func (r *Read) MatchPrefix(prefix, subject []byte) (match.Route, bool, error) {
	if err := r.checkPrefix(prefix); err != nil {
		return match.Route{}, false, err
	}
	state := r.acquireMatchState(prefix)
	route, found := match.LongestPrefix(state, prefix, subject)
	releaseMatchState(state)
	return route, found, r.Err()
}

// MatchCIDR is match.CIDR.
func (r *Read) MatchCIDR(prefix []byte, address netip.Addr) (match.Network, bool, error) {
	if err := r.checkPrefix(prefix); err != nil {
		return match.Network{}, false, err
	}
	state := r.acquireMatchState(prefix)
	network, found := match.CIDR(state, prefix, address)
	releaseMatchState(state)
	return network, found, r.Err()
}

// AuthorizeAddress reports whether address is in no network under denyPrefix, or in one under allowPrefix, which
// may be nil. It always reads both, so that a missing right shows at once and not at the first blocked client.
func (r *Read) AuthorizeAddress(denyPrefix, allowPrefix []byte, address netip.Addr) (isAllowed bool, err error) {
	_, isDenied, err := r.MatchCIDR(denyPrefix, address)
	var isExempt bool
	if err == nil && allowPrefix != nil {
		_, isExempt, err = r.MatchCIDR(allowPrefix, address)
	}
	return err == nil && (!isDenied || isExempt), err
}

// IsPaging reports whether the store exceeds the memory, so that any read may wait for the disk.
func (s *Service) IsPaging() bool { return s.store.IsPaging() }
