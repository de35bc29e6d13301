package follower

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
)

const (
	// maxFilteredLag is how many blocks behind the head a stream still shares filtered blocks. Streams fall behind when
	// the upstream is short of CPU, and would never catch up if each then decoded the log by itself.
	maxFilteredLag = 256
	// A filtered block with fragments, or of over maxSmallFilteredSize bytes, is large. A scope keeps maxLargeLag.
	maxSmallFilteredSize, maxLargeLag = 8 << 10, 8
)

// scopeGroup is what the streams of one scope share, so that each live block is decoded and filtered once.
type scopeGroup struct {
	filter *filter
	// streamCount is guarded by Source.groupsMutex.
	streamCount int
	// mutex guards the two rings, which hold blocks by their sequence modulo the length. Large blocks have a ring of
	// their own, so its length bounds their memory in whatever order the streams ask for them.
	mutex       sync.Mutex
	smallBlocks [maxFilteredLag]*filteredBlock
	largeBlocks [maxLargeLag]*filteredBlock
}

// filteredBlock is a block of the log, with its result for a stream that holds no partial value. It is immutable.
type filteredBlock struct {
	position block.Position
	// body is that of the unfiltered block. Unless it has fragments, it holds only what partialValues needs.
	body    *block.Body
	encoded []byte
}

func (b *filteredBlock) isLarge() bool {
	return len(b.body.Fragments) > 0 || len(b.encoded) > maxSmallFilteredSize
}

// joinGroup returns the group of scope, and the function that leaves it.
func (s *Source) joinGroup(scope *system.Scope) (group *scopeGroup, leave func()) {
	isSourceScoped := s.config.Store.GetScope() != nil
	key := string(wire.AppendBool(system.AppendScope(nil, scope), isSourceScoped))
	s.groupsMutex.Lock()
	defer s.groupsMutex.Unlock()
	if group = s.groups[key]; group == nil {
		group = &scopeGroup{filter: newFilter(scope)}
		group.filter.isSourceScoped = isSourceScoped
		s.groups[key] = group
	}
	group.streamCount++
	return group, func() {
		s.groupsMutex.Lock()
		defer s.groupsMutex.Unlock()
		if group.streamCount--; group.streamCount == 0 {
			delete(s.groups, key)
		}
	}
}

// scopedStream is one response to a scoped follower.
type scopedStream struct {
	source *Source
	group  *scopeGroup
	// output takes the outer frames, or bulkOutput during a snapshot. compressed takes the inner ones.
	output, bulkOutput io.Writer
	compressed         *compressedWriter
	// position is what the follower has once it has applied every frame so far.
	position block.Position
	partial  partialValues
	// lease keeps the log after the last snapshot, until the stream has reached the head. It is nil otherwise.
	lease *store.LogLease
}

// serveScopedStream sends the filtered log after the request's position. Where that cannot continue the follower's
// state, a filtered snapshot comes first.
func (s *Source) serveScopedStream(
	ctx context.Context, request *StreamRequest, scope *system.Scope, output, bulkOutput io.Writer,
) (err error) {
	group, leave := s.joinGroup(scope)
	defer leave()
	stream := &scopedStream{
		source: s, group: group, output: output, bulkOutput: bulkOutput, position: request.Position,
		compressed: newCompressedWriter(countingWriter{output, s}),
	}
	defer stream.releaseLog()
	err = errBlockMissing
	if scope.Equal(request.Scope) && !request.IsDamaged && !request.PrefersSnapshot {
		stream.partial, err = loadPartialValues(ctx, s.config.Store, request.Position, request.FragmentCounts)
	}
	for mustAdvance := request.PrefersSnapshot; ; mustAdvance = true {
		if err == nil {
			err = s.followLog(ctx, output, &stream.position, stream.sendBlocks)
		}
		if !errors.Is(err, errBlockMissing) {
			return err
		}
		err = stream.sendSnapshot(ctx, mustAdvance)
	}
}

// countingWriter adds to SourceStats.SentBytes.
type countingWriter struct {
	output io.Writer
	source *Source
}

func (w countingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.source.sentBytes.Add(uint64(count))
	return count, err
}

// sendBlocks sends at least one of the blocks up to head.
func (t *scopedStream) sendBlocks(head block.Position) error {
	if err := t.source.config.CheckReady(); err != nil {
		return err
	}
	// A snapshot replaces damage.
	blocks, _ := t.source.config.Store.ReadLiveBlocks(t.position.Sequence+1, blocksFrameSize)
	if len(blocks) == 0 || blocks[0].History != t.position.History || head.History != t.position.History {
		return errBlockMissing
	}
	// The check comes after the read: if this node's own scope has narrowed, its later blocks lack keys.
	if err := t.checkCoverage(t.source.config.Store.GetScope()); err != nil {
		return err
	}
	for _, next := range blocks {
		if err := t.sendBlock(next, next.Sequence+maxFilteredLag > head.Sequence); err != nil {
			return err
		}
		t.position = next.Position()
	}
	if t.position.Compare(head) >= 0 {
		t.releaseLog()
	}
	return t.compressed.flush()
}

func (t *scopedStream) releaseLog() {
	if t.lease != nil {
		t.lease.Release()
		t.lease = nil
	}
}

func (t *scopedStream) checkCoverage(own *system.Scope) error {
	if own != nil && !t.group.filter.isSourceScoped {
		return errcode.New(errcode.NotReady, "the upstream has become a scoped follower")
	}
	return CheckCoverage(own, t.group.filter.scope)
}

// CheckCoverage fails unless an upstream that stores own can feed a follower that must store needed.
func CheckCoverage(own, needed *system.Scope) error {
	if own.Covers(needed) {
		return nil
	}
	return errcode.New(errcode.NotStored, "the follower needs %v, which this scoped upstream cannot supply", needed)
}

// sendBlock sends the FrameFilteredBlock for source. It returns errBlockMissing only before it has begun that frame.
//
// A block that completes a withheld value is filtered for this stream alone. The shared result never depends on
// a stream's state, so a follower that misreports its stagings cannot spoil the values of the others.
func (t *scopedStream) sendBlock(source *block.Block, isShared bool) error {
	filtered, err := t.getFilteredBlock(source, isShared)
	if err != nil {
		return errors.Join(errBlockMissing, err) // A snapshot also replaces a block that is too large.
	}
	completed := t.partial.addBlock(source, filtered.body, t.group.filter)
	if completed == nil {
		return t.compressed.writeFrame(FrameFilteredBlock, filtered.encoded)
	}
	log := t.source.config.Store
	pieces, size, err := splitCompletedBlock(log, source, filtered.body, completed, t.group.filter)
	if err != nil {
		return errors.Join(errBlockMissing, err)
	}
	err = t.compressed.writeHeader(FrameFilteredBlock, size)
	for i := 0; i < len(pieces) && err == nil; i++ {
		var data []byte
		if data, err = pieces[i].loadBytes(log); err == nil {
			err = t.compressed.writePayload(data)
		}
	}
	return err
}

// getFilteredBlock leaves the mutex to the current streams, unless isShared.
func (t *scopedStream) getFilteredBlock(source *block.Block, isShared bool) (*filteredBlock, error) {
	smallSlot, largeSlot := new(*filteredBlock), new(*filteredBlock)
	if isShared {
		t.group.mutex.Lock()
		defer t.group.mutex.Unlock()
		smallSlot = &t.group.smallBlocks[source.Sequence%maxFilteredLag]
		largeSlot = &t.group.largeBlocks[source.Sequence%maxLargeLag]
	}
	for _, cached := range []*filteredBlock{*smallSlot, *largeSlot} {
		if cached != nil && cached.position == source.Position() {
			return cached, nil
		}
	}
	t.source.filteredBlockCount.Add(1)
	body, err := t.source.config.Store.DecodeBody(source)
	if err != nil {
		return nil, err
	}
	encoded, err := block.EncodeFiltered(source, t.group.filter.filterBody(body))
	if err != nil {
		return nil, err
	}
	if len(body.Fragments) == 0 {
		body = &block.Body{AbortedStagings: slices.Clone(body.AbortedStagings)}
	}
	filtered := &filteredBlock{position: source.Position(), body: body, encoded: encoded}
	if filtered.isLarge() {
		*largeSlot = filtered
	} else {
		*smallSlot, *largeSlot = filtered, nil
	}
	return filtered, nil
}

// sendSnapshot sends this node's newest state, once that does not precede the follower's: its readers must
// never go back. With mustAdvance, or if the follower is on another chain, it waits for a later one.
func (t *scopedStream) sendSnapshot(ctx context.Context, mustAdvance bool) error {
	stored := t.source.config.Store
	if head := stored.Head(); head.History < t.position.History {
		return errcode.New(errcode.NotReady, "%s is in history %d, but the follower in history %d",
			t.source.config.Name, head.History, t.position.History)
	} else if mustAdvance || head != t.position {
		errAdvanced := errors.New("the head is beyond the follower")
		err := t.source.followLog(ctx, t.output, &t.position, func(block.Position) error { return errAdvanced })
		if !errors.Is(err, errAdvanced) {
			return err
		}
	}
	view := t.acquireSnapshotView()
	defer view.Release()
	if err := t.checkCoverage(view.GetScope()); err != nil {
		return err
	}
	t.compressed.output = countingWriter{t.bulkOutput, t.source}
	defer func() { t.compressed.output = countingWriter{t.output, t.source} }()
	t.releaseLog()
	t.lease = stored.RetainLog(view.Position().Sequence)
	if err := view.Guard(func() error { return t.writeState(view) }); err != nil {
		t.lease.Cancel()
		return err
	}
	t.position = view.Position()
	// A scan that has met damage has omitted keys. Guard has reported that, before the end makes the state count.
	return errors.Join(t.compressed.writeFrame(FrameStateEnd, nil), t.compressed.flush())
}

// maxTrailingBlockCount bounds the log after an earlier view. It is a quarter of an hour of heartbeats.
const maxTrailingBlockCount = 4096

// acquireSnapshotView returns the newest view, or for an empty follower the one before the newest index.
//
// No watch can start at the index of a snapshot, because the state does not say what that index has deleted. In an idle
// cluster that would be the current revision, at which clients of etcd do start. So that index follows as a block,
// unless it commits a large transaction, for which the follower would have to load the keys of both states.
func (t *scopedStream) acquireSnapshotView() *store.View {
	stored := t.source.config.Store
	view := stored.AcquirePrecedingView()
	if view == nil {
		return stored.Acquire()
	}
	sequence := view.Position().Sequence
	if t.position.Sequence == 0 && stored.Head().Sequence-sequence <= maxTrailingBlockCount {
		if blocks, _ := stored.ReadBlocks(sequence+1, 1); len(blocks) > 0 && blocks[0].Follows(view.Position()) {
			body, err := stored.DecodeBody(blocks[0])
			isLarge := func(transaction block.Transaction) bool { return transaction.Staged != nil }
			if err == nil && !slices.ContainsFunc(body.Transactions, isLarge) {
				return view
			}
		}
	}
	view.Release()
	return stored.Acquire()
}

func (t *scopedStream) writeState(view *store.View) error {
	payload := appendStateStart(nil, view.Position(), view.Stamp())
	if err := t.compressed.writeFrame(FrameStateStart, payload); err != nil {
		return err
	}
	for space, item := range t.group.filter.scanState(view) {
		var err error
		if payload, err = t.compressed.writeStateItem(payload, space, item); err != nil {
			return err
		}
	}
	t.partial = partialValues{}
	return view.VisitOpenFragments(func(term uint64, fragment *block.Fragment) error {
		t.partial.addFragment(term, fragment, newHeldPart(bytes.Clone(fragment.PartialValue)))
		ops := t.group.filter.filterOps(fragment.Ops)
		payload = kv.AppendOps(wire.AppendUvarints(payload[:0], term, fragment.StagingID), ops)
		return t.compressed.writeFrame(FrameStateFragment, payload)
	})
}
