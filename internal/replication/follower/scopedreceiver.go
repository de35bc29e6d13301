package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
)

// errNeedsSnapshot ends a scoped stream that cannot repair the store, so that the next request asks for that.
var errNeedsSnapshot = errors.New("the store is damaged and needs a snapshot")

// needsSnapshot includes a damaged chunk of a scoped state, which no other node has.
func (f *StoreReceiver) needsSnapshot() bool {
	return f.Store.NeedsSnapshot() || f.Store.GetScope() != nil && len(f.Store.ListDamagedChunks()) > 0
}

// readScopedStream applies the frames after a Hello that names scope, until one fails.
// expectsSnapshot is set if the request has reported damage.
func (f *StoreReceiver) readScopedStream(
	ctx context.Context, session *Session, readOuter func() (Frame, error), scope *system.Scope, expectsSnapshot bool,
) error {
	input := newCompressedReader(func() (Frame, error) {
		if !expectsSnapshot && f.needsSnapshot() {
			return Frame{}, errNeedsSnapshot
		}
		return readOuter()
	})
	defer input.close()
	var payloads [][]byte
	session.batch.apply = func() (err error) {
		if len(payloads) > 1 {
			defer f.Store.DeferNotifications()()
		}
		for i := 0; i < len(payloads) && err == nil; i++ {
			err = f.applyFilteredBlock(payloads[i], scope)
		}
		clear(payloads)
		payloads = payloads[:0]
		return err
	}
	for {
		// A filtered block has each of its values whole, so it may take minutes, and a new stream would start it again.
		frame, err := input.readFrameAndNotify(func(size int64) { session.isUnresumable.Store(size > blocksFrameSize) })
		session.isUnresumable.Store(false)
		switch {
		case err != nil:
			err = cmp.Or(session.batch.end(), err)
		case frame.Kind == FrameStateStart:
			if err = session.batch.end(); err == nil {
				expectsSnapshot = true
				err = f.importState(ctx, session, input, frame.Payload, scope)
				expectsSnapshot = false
			}
		case frame.Kind == FrameFilteredBlock:
			payloads = append(payloads, frame.Payload)
			err = session.batch.addFrame(frame)
		}
		if err != nil {
			return err
		}
	}
}

func (f *StoreReceiver) applyFilteredBlock(payload []byte, scope *system.Scope) error {
	if stored := f.Store.GetScope(); !stored.Equal(scope) {
		return fmt.Errorf("the upstream has sent a block for %v, but the store holds %v", scope, stored)
	}
	received, err := block.CompressFiltered(payload)
	if err == nil {
		received, err = f.addTrainedTable(received, scope)
	}
	if err != nil {
		return err
	}
	if err := f.Applier.Apply(received); err != nil {
		return err
	}
	f.isBlockedByLog = false
	return nil
}

// importState replaces the store's state by the snapshot that begins with the payload start.
func (f *StoreReceiver) importState(
	ctx context.Context, session *Session, input *compressedReader, start []byte, scope *system.Scope,
) error {
	position, stamp, err := decodeStateStart(start)
	if err != nil {
		return fmt.Errorf("decode the start of a snapshot: %w", err)
	}
	session.SetProgress(&Progress{})
	defer session.SetProgress(nil)
	// What a full follower has fetched of a snapshot may be outside the scope.
	f.Applier.DropThrough(block.Position{History: position.History, Sequence: math.MaxUint64})
	if err := f.installer.Abort(); err != nil {
		return err
	}
	session.isUnresumable.Store(true)
	defer session.isUnresumable.Store(false)
	fill := func(importer *store.Importer) error {
		for doneBytes, reportedBytes := int64(0), int64(0); ; {
			frame, err := input.readFrame()
			if err != nil || frame.Kind == FrameStateEnd {
				return err
			}
			if err := importFrame(importer, frame); err != nil {
				return err
			}
			if doneBytes += int64(len(frame.Payload)); doneBytes > reportedBytes+blocksFrameSize {
				reportedBytes = doneBytes // The total is unknown until the upstream's scan ends.
				session.SetProgress(&Progress{DoneBytes: doneBytes})
			}
		}
	}
	err = f.importIfItFits(position, scope, func() error {
		return f.Store.ImportState(ctx, position, stamp, scope, fill)
	})
	if err == nil {
		f.snapshotCount.Add(1)
		f.isBlockedByLog = false
	}
	return err
}

func importFrame(importer *store.Importer, frame Frame) error {
	switch frame.Kind {
	case FrameStateItem:
		space, item, err := decodeStateItem(frame.Payload)
		if err != nil {
			return err
		}
		return importer.AddItem(space, &item)
	case FrameStateFragment:
		reader := wire.NewReader(frame.Payload)
		term, stagingID, ops := reader.Uvarint(), reader.Uvarint(), kv.ReadOps(reader)
		if err := reader.Finish(); err != nil {
			return err
		}
		return importer.AddFragment(term, stagingID, ops)
	default:
		// Unlike elsewhere it is not skipped, because the state would lack what it holds.
		return fmt.Errorf("the snapshot has a frame of the unknown kind %d", frame.Kind)
	}
}
