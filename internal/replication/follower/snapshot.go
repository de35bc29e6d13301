package follower

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store"
)

// repairTimeout bounds the transfer of one damaged chunk. The store asks for a snapshot by then.
const repairTimeout = 10 * time.Second

// installSnapshot downloads target and switches the store to it. The chunks that have arrived outlast a
// failure, a move and a restart. The store serves its old state meanwhile.
func (f *StoreReceiver) installSnapshot(ctx context.Context, session *Session, target store.Checkpoint) error {
	position, size := target.Manifest.Position, target.Manifest.Size()
	session.SetProgress(&Progress{TotalBytes: size})
	defer session.SetProgress(nil)
	f.Applier.DropThrough(block.Position{History: position.History, Sequence: math.MaxUint64})
	if err := f.installer.SetTarget(target); err != nil {
		return err
	}
	if err := f.downloadChunks(ctx, session, target.Manifest); err != nil {
		return err
	}
	if !f.Store.NeedsSnapshot() && position.Compare(f.Store.Head()) <= 0 {
		return f.installer.Abort() // The store has repaired itself.
	}
	session.SetProgress(&Progress{IsInstalling: true, DoneBytes: size, TotalBytes: size})
	isInstalled, err := f.Applier.InstallSnapshot(ctx, f.installer)
	if lacksLog := !isInstalled && (err == nil || errors.Is(err, store.ErrGap)); lacksLog {
		if err = f.spoolLogAfter(ctx, session, position); err == nil {
			isInstalled, err = f.Applier.InstallSnapshot(ctx, f.installer)
		}
	}
	if isInstalled {
		f.snapshotCount.Add(1)
		f.isBlockedByLog = false
	}
	if err == nil && f.Store.NeedsSnapshot() {
		return errors.New("the store still needs a snapshot") // The delay before the next session paces the attempts.
	}
	return err
}

// spoolLogAfter fetches the blocks from a checkpoint up to the head of a damaged store whose own log is unreadable.
// Readers have seen that head, so the new state must reach it before it replaces the old one.
func (f *StoreReceiver) spoolLogAfter(ctx context.Context, session *Session, checkpoint block.Position) error {
	offered, err := f.readStream(ctx, session, StreamRequest{Position: checkpoint},
		func(blocks []*block.Block) (isDone bool, err error) {
			isDone = len(blocks) > 0 && blocks[len(blocks)-1].Position().Compare(f.Store.Head()) >= 0
			return isDone, f.Applier.AddBlocks(blocks)
		})
	if offered != nil {
		return fmt.Errorf("checkpoint %d has replaced checkpoint %d", offered.Manifest.Position.Sequence,
			checkpoint.Sequence)
	}
	return err
}

func (f *StoreReceiver) downloadChunks(ctx context.Context, session *Session, manifest *store.Manifest) error {
	// needsWhole holds the chunks whose difference has failed, for which the store's own items may be the cause.
	needsWhole := map[block.Hash]bool{}
	startTime, receivedBytes := time.Now(), int64(0)
	for missing := f.installer.MissingChunks(); len(missing) > 0; missing = f.installer.MissingChunks() {
		progress := Progress{DoneBytes: manifest.Size(), TotalBytes: manifest.Size()}
		request := ChunkRequest{ManifestHash: manifest.Hash()}
		for _, info := range missing {
			progress.DoneBytes -= int64(info.Size)
			if len(request.Chunks) < maxRequestedChunks {
				requested := RequestedChunk{Hash: info.Hash}
				if !needsWhole[info.Hash] {
					requested.BaseIndex = f.installer.GetBaseIndex(info)
				}
				request.Chunks = append(request.Chunks, requested)
			}
		}
		response, err := session.Open(ctx, MethodChunks, request)
		if err != nil {
			return err
		}
		for i := 0; i < len(request.Chunks) && err == nil; i++ {
			var isStored bool
			isStored, err = f.storeChunk(response, request.Chunks[i])
			if needsWhole[missing[i].Hash] = !isStored; isStored {
				f.isTargetStalled = false
				progress.DoneBytes += int64(missing[i].Size)
				receivedBytes += int64(missing[i].Size)
				progress.BytesPerSecond = float64(receivedBytes) / time.Since(startTime).Seconds()
				session.SetProgress(new(progress))
			}
		}
		if response.Close(); err != nil {
			return err
		}
	}
	return nil
}

// storeChunk reads the frame that answers requested. It returns false without an error for a useless difference.
func (f *StoreReceiver) storeChunk(response *Response, requested RequestedChunk) (isStored bool, err error) {
	frame, err := response.ReadFrame()
	switch {
	case err != nil:
	case frame.Kind == FrameChunk:
		err = f.installer.AddChunk(requested.Hash, frame.Payload)
	case frame.Kind == FrameDifference && requested.BaseIndex > 0:
		if err = f.installer.AddDifference(requested.Hash, frame.Payload); errors.Is(err, store.ErrUnexpectedChunk) {
			return false, nil
		}
	default:
		err = fmt.Errorf("the upstream lacks chunk %s", requested.Hash)
	}
	return err == nil, err
}

// RepairChunks replaces the store's damaged chunks from the current upstream of runner, beside the stream.
// If that fails for long, the store needs a snapshot, which Receive then fetches.
func (f *StoreReceiver) RepairChunks(ctx context.Context, runner *Runner) error {
	if f.Store.GetScope() != nil {
		return nil // See needsSnapshot.
	}
	for _, damaged := range f.Store.ListDamagedChunks() {
		frame, err := runner.fetchChunk(ctx, damaged.Hash)
		if err != nil {
			return err
		}
		if frame.Kind != FrameChunk {
			f.Store.NoteRefusedRepair()
			return nil
		}
		if err := f.Store.RepairChunk(damaged.Hash, frame.Payload); err != nil {
			return err
		}
	}
	return nil
}

func (r *Runner) fetchChunk(ctx context.Context, hash block.Hash) (Frame, error) {
	id := r.GetUpstream()
	r.mutex.Lock()
	to := r.findEndpoint(id)
	r.mutex.Unlock()
	if to == nil {
		return Frame{}, errNoUpstream
	}
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	request, err := json.Marshal(ChunkRequest{Chunks: []RequestedChunk{{Hash: hash}}})
	if err != nil {
		return Frame{}, err
	}
	response, err := r.sendRequest(ctx, to, MethodChunks, request, 0)
	if err != nil {
		return Frame{}, err
	}
	defer response.Close()
	return ReadFrame(response)
}
