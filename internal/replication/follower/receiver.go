package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
)

// StoreReceiver is the Receiver that feeds a store. For a follower that holds everything, it takes blocks and
// chunks as they are stored, so its checkpoints equal those of every other node. If the upstream's Hello names
// a scope, it reads a scoped stream instead; see readScopedStream.
type StoreReceiver struct {
	Store    *store.Store
	Applier  *applier.Applier
	Verifier block.Verifier
	// HasDiverged reports whether the cluster's log is known to contradict the store.
	HasDiverged func() bool
	// OnLostHead, if not nil, receives a head of the store that an upstream knows to be lost. It must not block.
	OnLostHead func(head block.Position)

	snapshotCount atomic.Uint64
	// trainer belongs to TrainTable, and trained holds its result until the next filtered block.
	trainer tableTrainer
	trained atomic.Pointer[trainedTable]
	// The remaining fields belong to Receive.
	installer *store.Installer
	// isBlockedByLog is set while the log after the head cannot be applied, although a later checkpoint might
	// be: an authority that has signed it is retired, or the disk is too full for it.
	isBlockedByLog bool
	// isTargetStalled is set from the offer of a checkpoint until a chunk of it arrives. A download that makes no
	// progress must not insist on its target, which may be damaged at the upstream or too large for the disk.
	isTargetStalled bool
	oversized       oversizedSnapshot
}

// GetHead implements Receiver.
func (f *StoreReceiver) GetHead() (block.Position, time.Duration) {
	return f.Store.Head(), time.Duration(f.Store.HeadStamp().Elapsed)
}

// ContainsPosition implements Receiver. The next block names its predecessor, even if that is a checkpoint.
func (f *StoreReceiver) ContainsPosition(position block.Position) bool {
	blocks, _ := f.Store.ReadBlocks(position.Sequence+1, 1) // What is unreadable proves nothing.
	return len(blocks) > 0 && blocks[0].Follows(position)
}

// CountSnapshots returns how many snapshots were installed since the start.
func (f *StoreReceiver) CountSnapshots() uint64 { return f.snapshotCount.Load() }

// Receive implements Receiver.
func (f *StoreReceiver) Receive(ctx context.Context, session *Session) (err error) {
	if f.installer, err = f.Store.OpenInstaller(); err != nil {
		return err
	}
	f.waitForSpace(ctx)
	for {
		request := f.buildRequest()
		offered, err := f.readStream(ctx, session, request, func(blocks []*block.Block) (isDone bool, err error) {
			if f.needsSnapshot() != request.IsDamaged {
				return true, nil
			}
			return false, f.applyBlocks(blocks)
		})
		if offered != nil {
			err = f.installSnapshot(ctx, session, *offered)
		}
		if errors.Is(err, block.ErrUntrustedSigner) && offered == nil || store.IsDiskFull(err) {
			// An upstream always has a scoped snapshot. While that does not fit, the log is tried in turn with it.
			f.isBlockedByLog = request.Scope == nil || !f.isBlockedByLog
		}
		if err != nil {
			return err
		}
	}
}

func (f *StoreReceiver) buildRequest() StreamRequest {
	request := StreamRequest{
		Position: f.Store.Head(), Scope: f.Store.GetScope(), IsDamaged: f.needsSnapshot(),
		PrefersSnapshot: f.isBlockedByLog || f.HasDiverged() || f.Store.CheckStopped() != nil,
	}
	if request.Scope != nil {
		request.Position, request.FragmentCounts = f.Store.CountOpenFragments()
	}
	if target, found := f.installer.Target(); found && !f.isTargetStalled {
		request.TargetHash = target.Manifest.Hash()
	}
	return request
}

// errStreamIsDone ends a batch after which readStream returns without an error.
var errStreamIsDone = errors.New("no further block is needed")

// readStream passes the verified blocks of each batch of frames to use, even if there are none, until use is done. It
// returns the checkpoint if the upstream offers one instead.
func (f *StoreReceiver) readStream(
	ctx context.Context, session *Session, request StreamRequest, use func([]*block.Block) (isDone bool, err error),
) (offered *store.Checkpoint, err error) {
	response, err := session.Open(ctx, MethodStream, request)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	expected := protocol.Request{
		History: request.Position.History, Span: block.Span{First: request.Position.Sequence + 1, Last: math.MaxUint64},
	}
	var payloads [][]byte
	session.batch.apply = func() error {
		blocks, decodeErr := decodeBatch(payloads, expected, f.Verifier)
		clear(payloads)
		payloads, expected.Span.First = payloads[:0], expected.Span.First+uint64(len(blocks))
		isDone, err := use(blocks)
		if isDone && err == nil {
			return errStreamIsDone
		}
		return cmp.Or(err, decodeErr)
	}
	var frame Frame
	for err == nil {
		if frame, err = response.ReadFrame(); err != nil || frame.Kind == FrameCheckpoint {
			break
		} else if scope := response.hello.Scope; frame.Kind == FrameHello && scope != nil {
			return nil, f.readScopedStream(ctx, session, response.ReadFrame, scope, request.IsDamaged)
		} else if frame.Kind == FrameBlocks {
			payloads = append(payloads, frame.Payload)
		}
		err = session.batch.addFrame(frame)
	}
	if err = cmp.Or(session.batch.end(), err); errors.Is(err, errStreamIsDone) {
		return nil, nil //nolint:nilnil // No checkpoint was offered.
	} else if err != nil {
		return nil, err
	}
	f.isTargetStalled = true
	checkpoint, err := protocol.ParseCheckpoint(frame.Payload, f.Verifier)
	if err != nil {
		return nil, err
	}
	return &checkpoint, nil
}

// decodeBatch returns the blocks of payloads, each of a FrameBlocks. They form a hash chain, so the last signature
// proves them all. With an error it returns the blocks of the frames before the one that has failed.
func decodeBatch(
	payloads [][]byte, expected protocol.Request, verifier block.Verifier,
) (blocks []*block.Block, err error) {
	if len(payloads) > 1 {
		if blocks, err := protocol.DecodeBlocks(slices.Concat(payloads...), expected, verifier); err == nil {
			return blocks, nil
		}
	}
	for _, payload := range payloads {
		decoded, err := protocol.DecodeBlocks(payload, expected, verifier)
		if err != nil {
			return blocks, err
		}
		blocks, expected.Span.First = append(blocks, decoded...), expected.Span.First+uint64(len(decoded))
	}
	return blocks, nil
}

// applyBlocks fails unless readers see each of blocks. The next session then starts from the head again, so
// the stream never runs ahead of the store.
func (f *StoreReceiver) applyBlocks(blocks []*block.Block) error {
	if len(blocks) > 1 {
		defer f.Store.DeferNotifications()()
	}
	for _, received := range blocks {
		if err := f.Applier.Deliver(received); err != nil {
			return err
		}
		if f.Store.Head().Compare(received.Position()) < 0 {
			return fmt.Errorf("block %d waits for a snapshot or a repair of the store", received.Sequence)
		}
		f.isBlockedByLog = false
	}
	if _, hasTarget := f.installer.Target(); hasTarget && len(blocks) > 0 {
		return f.installer.Abort() // This upstream has the log that an earlier one lacked.
	}
	return nil
}
