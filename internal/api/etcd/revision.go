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
	"github.com/hulvane/epilog/internal/store/overlay"
	"github.com/hulvane/epilog/internal/store/watch"
)

// eventOverhead is the memory of an event's entries in eventChunk.keys and offsets.
const eventOverhead = 32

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
// for as long as its client takes. Each token has its own encodedRevision, so it is charged for what its
// watches retain, and never waits for the memory of another token. It is safe for concurrent use.
type revisionCache struct {
	encodingSlots *encodingSlots

	// mutex guards revisions, and their referenceCount and isShareable.
	mutex     sync.Mutex
	revisions map[revisionID][]*encodedRevision
}

type revisionID struct {
	index  uint64
	format eventFormat
	// site is zero unless an overlay has a part in the events.
	site overlay.Site
}

func newRevisionCache() *revisionCache {
	return &revisionCache{
		encodingSlots: &encodingSlots{running: make(chan struct{}, maxConcurrentEncodings)},
		revisions:     map[revisionID][]*encodedRevision{},
	}
}

// encodedRevision holds the events of one revision on keys. They are in key order, so it
// serves every watch whose events are all within keys.
type encodedRevision struct {
	id   revisionID
	keys kv.Range
	// span is a part of keys that has all its events.
	span           kv.Range
	referenceCount int
	// isShareable is set once chunks is complete.
	isShareable bool
	// attempted is closed after the first attempt to fill chunks, which does not wait for memory.
	// predecessor is that channel of the latest earlier revision that covers span, or nil.
	attempted   chan struct{}
	predecessor <-chan struct{}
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
	ctx context.Context, event *watch.Event, keys kv.Range, format eventFormat, share *budget.Share,
) (*encodedRevision, error) {
	for ctx.Err() == nil {
		id := revisionID{event.Index, format, event.GetSite()}
		revision, isNew := c.referenceRevision(id, share, keys, nil)
		if revision == nil {
			span, err := event.FindSpan(ctx)
			if err != nil {
				return nil, service.ConvertEventError(event, err)
			}
			revision, isNew = c.referenceRevision(id, share, keys, &span)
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
		if isNew || errcode.Of(err) == errcode.TooLarge && keys.Covers(revision.keys) {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// referenceRevision finds a revision of share with every event on keys, or adds one that the caller
// must encode. span is the part of keys that has events. It is costly to find, so it may
// be nil, and the result is then nil if it depends on span.
func (c *revisionCache) referenceRevision(
	id revisionID, share *budget.Share, keys kv.Range, span *kv.Range,
) (revision *encodedRevision, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	needsSpan, required := false, *cmp.Or(span, &keys)
	var predecessor <-chan struct{}
	for _, revision := range c.revisions[id] {
		switch {
		case !revision.keys.Covers(required):
			needsSpan = needsSpan || span == nil && revision.keys.Overlaps(keys)
		case revision.reservation.Share == share:
			revision.referenceCount++
			return revision, false
		default:
			predecessor = revision.attempted
		}
	}
	if needsSpan {
		return nil, false
	}
	revision = &encodedRevision{
		id: id, keys: keys, span: required, referenceCount: 1, reservation: budget.Reservation{Share: share},
		attempted: make(chan struct{}), predecessor: predecessor, encoded: make(chan struct{}),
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
	finishAttempt := sync.OnceFunc(func() { close(revision.attempted) })
	defer finishAttempt()
	if revision.predecessor != nil {
		syncutil.Wait(ctx, revision.predecessor)
	}
	for requiredSize := 0; revision.err == nil && !c.shareChunks(revision); {
		if requiredSize > revision.reservation.Size() {
			finishAttempt()
			revision.err = revision.waitForMemory(ctx, requiredSize)
		} else if requiredSize, revision.err = c.encodeInSlot(ctx, revision, event); requiredSize == 0 {
			break
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if revision.isShareable = revision.err == nil; !revision.isShareable {
		c.removeLocked(revision)
	}
}

// shareChunks gives revision the chunks of one that has all its events, if its token has the memory for them.
func (c *revisionCache) shareChunks(revision *encodedRevision) (isShared bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, source := range c.revisions[revision.id] {
		if source.isShareable && source.keys.Covers(revision.span) &&
			revision.reservation.TryJoin(&source.reservation) {
			revision.chunks = source.chunks
			return true
		}
	}
	return false
}

func (c *revisionCache) encodeInSlot(
	ctx context.Context, revision *encodedRevision, event *watch.Event,
) (requiredSize int, err error) {
	err = event.HoldStates(ctx, func() (err error) {
		c.encodingSlots.runInSlot(ctx, revision.reservation.Share, func() {
			requiredSize, err = revision.encodeEvents(ctx, event)
		})
		return err
	})
	if err := cmp.Or(ctx.Err(), service.ConvertEventError(event, err)); err != nil {
		return 0, err
	}
	return requiredSize, nil
}

// waitForMemory reserves size bytes. After a timeout it returns nil, and the reservation is unchanged.
func (r *encodedRevision) waitForMemory(ctx context.Context, size int) error {
	if err := r.reservation.Resize(ctx, size); errcode.Of(err) != errcode.Overloaded {
		return err
	}
	syncutil.Sleep(ctx, reconnectDelay)
	return ctx.Err()
}

func (r *encodedRevision) waitUntilEncoded(ctx context.Context) error {
	select {
	case <-r.encoded:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// encodeEvents fills r.chunks and returns 0. If their memory is not available at once,
// it retains none, and returns the size to reserve before the next call.
func (r *encodedRevision) encodeEvents(ctx context.Context, event *watch.Event) (requiredSize int, err error) {
	var pending eventChunk
	var encoded []byte
	size, hasMemory := 0, true
	finishChunk := func() {
		size += pending.measureMemory()
		hasMemory = hasMemory && (size <= r.reservation.Size() || r.reservation.TryResize(size))
		if !hasMemory {
			r.chunks = nil
			r.reservation.Release()
		} else if len(pending.keys) > 0 {
			r.chunks = append(r.chunks, eventChunk{
				data: slices.Clone(pending.data), keys: slices.Clone(pending.keys),
				offsets: slices.Clone(pending.offsets),
			})
		}
		pending = eventChunk{data: pending.data[:0], keys: pending.keys[:0], offsets: pending.offsets[:0]}
	}
	err = event.VisitSortedChanges(ctx, func(change *watch.Change) bool {
		encoded = r.id.format.appendChange(encoded[:0], change)
		if len(encoded) == 0 {
			return true
		}
		if len(pending.data)+len(encoded) > chunkSize {
			if finishChunk(); ctx.Err() != nil || !hasMemory && size > budget.MaxSize {
				return false
			}
		}
		pending.keys = append(pending.keys, string(change.Item.Key))
		pending.offsets = append(pending.offsets, len(pending.data))
		pending.data = append(pending.data, encoded...)
		return true
	})
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return 0, err
	}
	if finishChunk(); hasMemory {
		return 0, nil
	}
	return size, nil
}

func (c *eventChunk) measureMemory() int {
	size := len(c.data)
	for _, key := range c.keys {
		size += len(key) + eventOverhead
	}
	return size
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
