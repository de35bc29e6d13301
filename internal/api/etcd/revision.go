package etcd

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store/watch"
)

const (
	// maxConcurrentEncodings bounds the sorted keys in memory, which no budget covers.
	// An encoding never waits for a client.
	maxConcurrentEncodings = 4
	// eventOverhead is the memory of an event's entries in eventChunk.keys and offsets.
	eventOverhead = 32
)

// eventFormat is everything but the range that determines the bytes of a watch's events.
type eventFormat struct {
	encoding                                  encoding
	includesPrevious, omitsPuts, omitsDeletes bool
}

func (f *eventFormat) appendChange(buffer []byte, change *watch.Change) []byte {
	if change.Deleted && f.omitsDeletes || !change.Deleted && f.omitsPuts {
		return buffer
	}
	change.DecodeValues(f.includesPrevious)
	return f.encoding.appendEvent(buffer, change, f.includesPrevious)
}

// revisionCache shares the encoded events of large revisions between the watches that are
// sending them. A revision is one message, so each watch would otherwise hold a whole copy
// for as long as its client takes. It is safe for concurrent use.
type revisionCache struct {
	share *budget.Share
	// encodingSlots has one element for each running encoding.
	encodingSlots chan struct{}

	// mutex guards revisions and encodedRevision.referenceCount.
	mutex     sync.Mutex
	revisions map[revisionID][]*encodedRevision
}

type revisionID struct {
	index  uint64
	format eventFormat
}

func newRevisionCache(share *budget.Share) *revisionCache {
	return &revisionCache{
		share: share, encodingSlots: make(chan struct{}, maxConcurrentEncodings),
		revisions: map[revisionID][]*encodedRevision{},
	}
}

// encodedRevision holds the events of one revision on keys. They are in key order, so it
// serves every watch whose events are all within keys.
type encodedRevision struct {
	id             revisionID
	keys           kv.Range
	referenceCount int
	// Once encoded is closed, the fields below are constant.
	encoded     chan struct{}
	err         error
	chunks      []eventChunk
	reservation budget.Reservation
}

// eventChunk holds consecutive events: at most chunkSize bytes, or one event.
type eventChunk struct {
	data []byte
	// The event of keys[i] starts at data[offsets[i]].
	keys    []string
	offsets []int
}

// acquireRevision returns the encoding of event, whose watch has the range keys. It fails with
// TooLarge if that can never fit in the budget. Otherwise it waits until it does. The
// caller must call releaseRevision.
func (c *revisionCache) acquireRevision(
	ctx context.Context, event *watch.Event, keys kv.Range, format eventFormat,
) (*encodedRevision, error) {
	for ctx.Err() == nil {
		id := revisionID{event.Index, format}
		revision, isNew := c.referenceRevision(id, keys, nil)
		if revision == nil {
			span, err := event.FindSpan(ctx)
			if err != nil {
				return nil, service.ConvertEventError(event, err)
			}
			revision, isNew = c.referenceRevision(id, keys, &span)
		}
		if isNew {
			c.encodeRevision(ctx, revision, event)
		}
		err := revision.waitUntilEncoded(ctx)
		if err == nil {
			return revision, nil
		}
		c.releaseRevision(revision)
		// The failure of another watch's encoding may be due to its context or its wider range.
		switch code := errcode.Of(err); {
		case code == errcode.Overloaded:
			syncutil.Sleep(ctx, reconnectDelay)
		case isNew || code == errcode.TooLarge && keys.Covers(revision.keys):
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// referenceRevision finds a revision with every event on keys, or adds one that the caller
// must encode. span is the part of keys that has events. It is costly to find, so it may
// be nil, and the result is then nil if it depends on span.
func (c *revisionCache) referenceRevision(
	id revisionID, keys kv.Range, span *kv.Range,
) (revision *encodedRevision, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	needsSpan := false
	for _, revision := range c.revisions[id] {
		if revision.keys.Covers(*cmp.Or(span, &keys)) {
			revision.referenceCount++
			return revision, false
		}
		needsSpan = needsSpan || span == nil && revision.keys.Overlaps(keys)
	}
	if needsSpan {
		return nil, false
	}
	revision = &encodedRevision{
		id: id, keys: keys, referenceCount: 1, encoded: make(chan struct{}),
		reservation: budget.Reservation{Share: c.share},
	}
	c.revisions[id] = append(c.revisions[id], revision)
	return revision, true
}

func (c *revisionCache) releaseRevision(revision *encodedRevision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	revision.referenceCount--
	if revision.referenceCount == 0 {
		c.removeLocked(revision)
		revision.reservation.Release()
	}
}

func (c *revisionCache) removeLocked(revision *encodedRevision) {
	id := revision.id
	c.revisions[id] = slices.DeleteFunc(c.revisions[id], func(other *encodedRevision) bool { return other == revision })
	if len(c.revisions[id]) == 0 {
		delete(c.revisions, id)
	}
}

func (c *revisionCache) encodeRevision(ctx context.Context, revision *encodedRevision, event *watch.Event) {
	defer close(revision.encoded)
	select {
	case c.encodingSlots <- struct{}{}:
		revision.err = revision.encodeEvents(ctx, event)
		<-c.encodingSlots
	case <-ctx.Done():
		revision.err = ctx.Err()
	}
	if revision.err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeLocked(revision)
	}
}

func (r *encodedRevision) waitUntilEncoded(ctx context.Context) error {
	select {
	case <-r.encoded:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *encodedRevision) encodeEvents(ctx context.Context, event *watch.Event) (chunkErr error) {
	var pending eventChunk
	var encoded []byte
	err := event.VisitSortedChanges(ctx, func(change *watch.Change) bool {
		encoded = r.id.format.appendChange(encoded[:0], change)
		if len(encoded) == 0 {
			return true
		}
		if len(pending.data)+len(encoded) > chunkSize {
			chunkErr = r.moveToChunks(ctx, &pending)
		}
		pending.keys = append(pending.keys, string(change.Item.Key))
		pending.offsets = append(pending.offsets, len(pending.data))
		pending.data = append(pending.data, encoded...)
		return chunkErr == nil
	})
	if err != nil || chunkErr != nil {
		return cmp.Or(chunkErr, service.ConvertEventError(event, err))
	}
	return r.moveToChunks(ctx, &pending)
}

// moveToChunks reserves memory for a copy of pending, appends that to r.chunks, and empties pending.
func (r *encodedRevision) moveToChunks(ctx context.Context, pending *eventChunk) error {
	if len(pending.keys) == 0 {
		return nil
	}
	size := r.reservation.Size() + len(pending.data)
	for _, key := range pending.keys {
		size += len(key) + eventOverhead
	}
	if err := cmp.Or(ctx.Err(), r.reservation.Resize(ctx, size)); err != nil {
		return err
	}
	r.chunks = append(r.chunks, eventChunk{
		data: slices.Clone(pending.data), keys: slices.Clone(pending.keys), offsets: slices.Clone(pending.offsets),
	})
	*pending = eventChunk{data: pending.data[:0], keys: pending.keys[:0], offsets: pending.offsets[:0]}
	return nil
}

// selectEvents returns the encoded events on keys, as one non-empty slice for each chunk.
func (r *encodedRevision) selectEvents(keys kv.Range) (events [][]byte) {
	for i := range r.chunks {
		chunk := &r.chunks[i]
		start, end := chunk.findOffset(keys.Start), len(chunk.data)
		if len(keys.End) > 0 {
			end = chunk.findOffset(keys.End)
		}
		if start < end {
			events = append(events, chunk.data[start:end])
		}
	}
	return events
}

// findOffset returns the number of bytes of the events before key.
func (c *eventChunk) findOffset(key []byte) int {
	if index := sort.SearchStrings(c.keys, string(key)); index < len(c.keys) {
		return c.offsets[index]
	}
	return len(c.data)
}
