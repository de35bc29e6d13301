package catchup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

// transferTimeout ends a transfer from a source that answers polls but sends
// nothing. A whole window arrives within it at 1 Mbit/s.
const transferTimeout = 5 * time.Minute

// checkpointTimeout is shorter, because a manifest is small and is requested
// from one source at a time.
const checkpointTimeout = 20 * time.Second

// errLocal marks a failure that is not the source's fault.
var errLocal = errors.New("local failure")

func markLocal(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errLocal, err)
}

// performAction runs one action to its end.
func (r *Runner) performAction(ctx context.Context, action Action) Result {
	result := Result{ID: action.ID}
	var err error
	switch {
	case action.Kind == Install:
		err = markLocal(r.installSnapshot(ctx))
	case action.Kind == DropCheckpoints:
		err = markLocal(r.installer.Abort())
	case action.Kind == FetchChunk:
		err = r.fetchChunk(ctx, action, &result)
	default:
		err = r.requestFromPeer(ctx, action, &result)
	}
	if errors.Is(err, errLocal) {
		result.Outcome = FailedLocally
		if ctx.Err() == nil {
			r.config.Logger.Error("catch-up step failed and will be retried", "error", err)
			r.cache.clear() // The disk may be full.
		}
	} else if err != nil {
		// A cancelled chunk may be refused only because its checkpoint was dropped.
		result.Outcome = Invalid
		if ctx.Err() == nil {
			r.invalidResponses.Add(1)
			r.config.Logger.Warn("catch-up source sent invalid data", "peer", action.Peer.Name, "error", err)
		}
	}
	if action.Kind == FetchCheckpoint || action.Kind == DropCheckpoints || action.Kind == Install {
		result.Installation = r.describeInstallation()
		if result.Installation != nil {
			r.spool.trimThrough(result.Installation.Target.Position)
		}
	}
	return result
}

// requestFromPeer fills in result. It returns an error for an invalid response or a local failure.
func (r *Runner) requestFromPeer(ctx context.Context, action Action, result *Result) error {
	call, timeout := r.config.Endpoint.CallBulk, transferTimeout
	switch action.Kind {
	case Poll:
		call, timeout = r.config.Endpoint.Call, PollTimeout
	case FetchCheckpoint:
		timeout = checkpointTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := call(ctx, action.Peer.Address, transport.ChannelCatchup, encodeRequest(action.Request))
	if err != nil {
		r.config.Logger.Debug("catch-up source did not answer", "peer", action.Peer.Name, "error", err)
		result.Outcome = Unreachable
		return nil
	}
	reader := wire.NewReader(response)
	result.Outcome = Outcome(reader.Enum(byte(Unavailable)))
	switch {
	case result.Outcome != Succeeded:
		result.Redirects = readRedirects(reader)
		return reader.Err()
	case action.Kind == Poll:
		result.Offer = readOffer(reader)
		return reader.Err()
	}
	result.Bytes = uint64(len(response))
	r.receivedBytes.Add(result.Bytes)
	switch action.Kind {
	case FetchCheckpoint:
		err = r.acceptCheckpoint(action, reader)
	case FetchChunk:
		if err = r.acceptChunk(action, reader); err == nil && r.config.Store.Head() == block.Origin {
			r.cache.addResponse(action.Hash, response)
		}
	default:
		result.BlockCount, err = r.acceptBlocks(action, reader)
	}
	return err
}

// acceptCheckpoint trusts a manifest only through a voter-signed block that certifies it.
func (r *Runner) acceptCheckpoint(action Action, reader *wire.Reader) error {
	certificate, certificateError := block.Parse(reader.Bytes())
	manifest, manifestError := store.DecodeManifest(reader.Rest())
	if err := errors.Join(certificateError, manifestError); err != nil {
		return err
	}
	checkpoint := store.Checkpoint{Manifest: manifest, Certificate: certificate}
	if err := certificate.Verify(r.config.Verifier); err != nil {
		return err
	}
	if err := checkpoint.Check(); err != nil {
		return err
	}
	if actual := summarizeCheckpoint(checkpoint); actual != action.Checkpoint {
		return fmt.Errorf("received checkpoint %v, expected %v", actual, action.Checkpoint)
	}
	return markLocal(r.installer.SetTarget(checkpoint))
}

// fetchChunk requests only the items that the store lacks. If they do not give the
// chunk, the store's own items may be the cause, so it requests all before it blames the source.
func (r *Runner) fetchChunk(ctx context.Context, action Action, result *Result) error {
	info, _, _ := r.checkpoints.findChunk(action.Hash)
	action.BaseIndex = r.installer.GetBaseIndex(info)
	err := r.requestFromPeer(ctx, action, result)
	if action.BaseIndex == 0 || !errors.Is(err, store.ErrUnexpectedChunk) {
		return err
	}
	r.config.Logger.Debug("a difference did not give its chunk", "peer", action.Peer.Name, "error", err)
	action.BaseIndex = 0
	return r.requestFromPeer(ctx, action, result)
}

var differenceBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (r *Runner) acceptChunk(action Action, reader *wire.Reader) error {
	r.decompressionSlots <- struct{}{}
	defer func() { <-r.decompressionSlots }()
	buffer := differenceBuffers.Get().(*[]byte)
	defer differenceBuffers.Put(buffer)
	difference, err := readDifference(*buffer, reader, int(action.ChunkSize))
	if err != nil {
		return err
	}
	*buffer = difference
	addChunk := r.installer.AddChunk
	if action.BaseIndex > 0 {
		addChunk = r.installer.AddDifference
	}
	if err = addChunk(action.Hash, difference); errors.Is(err, store.ErrUnexpectedChunk) {
		return err
	}
	return markLocal(err)
}

func (r *Runner) acceptBlocks(action Action, reader *wire.Reader) (uint64, error) {
	blocks, err := readBlocks(reader, action.Request, r.config.Verifier)
	for i := 0; i < len(blocks) && err == nil; i++ {
		err = markLocal(r.spool.addBlock(blocks[i]))
	}
	syncutil.Notify(r.spoolChanged)
	return uint64(len(blocks)), err
}

// spliceSource is the part of the spool without which a snapshot cannot replace the
// store. The rest is applied after the switch, when the old state has left the disk.
type spliceSource struct {
	runner           *Runner
	newestCheckpoint block.Position
}

func (s spliceSource) ReadBlocks(from uint64, maxBytes int) ([]*block.Block, error) {
	head := s.runner.config.Store.Head()
	if from > s.newestCheckpoint.Sequence && (from > head.Sequence || head.History != s.newestCheckpoint.History) {
		return nil, nil
	}
	return s.runner.spool.ReadBlocks(from, maxBytes)
}

func (r *Runner) installSnapshot(ctx context.Context) error {
	target, found := r.installer.Target()
	if !found {
		return errors.New("install snapshot: no checkpoint was fetched")
	}
	newest := target.Manifest.Position
	err := r.installer.Finish(ctx, spliceSource{r, newest})
	head := r.config.Store.Head().Sequence
	if errors.Is(err, store.ErrGap) && r.unreadableSequence.Swap(head) == 0 && head != 0 {
		// This is no failure, and during localRetryDelay peers could trim that log.
		r.config.Logger.Warn("the local log is unreadable and will be fetched from peers", "reason", err)
		return nil
	}
	if err != nil {
		r.discardDivergedSpool(err)
		return err
	}
	r.unreadableSequence.Store(0)
	r.snapshotsInstalled.Add(1)
	r.config.Logger.Info("installed a snapshot", "history", newest.History,
		"checkpoint", newest.Sequence, "index",
		r.config.Store.Head().Index)
	syncutil.Notify(r.spoolChanged)
	return nil
}

func (r *Runner) describeInstallation() *Installation {
	target, found := r.installer.Target()
	if !found {
		r.target.Store(nil)
		return nil
	}
	isMissing := map[block.Hash]bool{}
	for _, info := range r.installer.MissingChunks() {
		isMissing[info.Hash] = true
	}
	installation := &Installation{
		Target: r.checkpoints.addCheckpoint(target), OldestSequence: target.Manifest.Position.Sequence,
	}
	r.target.Store(new(installation.Target))
	for _, info := range target.Manifest.Chunks {
		chunk := Chunk{
			Hash: info.Hash, Size: uint64(info.Size), Missing: isMissing[info.Hash],
		}
		installation.Chunks = append(installation.Chunks, chunk)
	}
	return installation
}
