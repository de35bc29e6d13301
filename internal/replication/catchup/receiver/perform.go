package receiver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

// checkpointTimeout bounds the transfer of a manifest, which is small and is requested
// from one source at a time. The Core cancels other transfers that stall.
const checkpointTimeout = 20 * time.Second

// These failures are not the source's fault.
var (
	errLocal    = errors.New("local failure")
	errOutdated = errors.New("the target changed during the request")
)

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
	case action.Kind == Abort:
		err = markLocal(r.installer.Abort())
	case action.Request.Kind == protocol.FetchChunk && !action.IsRepair:
		err = r.fetchChunk(ctx, action, &result)
	default:
		err = r.sendRequest(ctx, action, &result)
	}
	if action.IsRepair && result.Outcome == Unavailable {
		r.config.Store.NoteRefusedRepair()
	}
	switch {
	case errors.Is(err, errLocal):
		result.Outcome = FailedLocally
		if ctx.Err() == nil {
			r.config.Logger.Error("catch-up step failed and will be retried", "error", err)
		}
	case errors.Is(err, errOutdated):
		result.Outcome = Outdated
	case err != nil:
		if result.Outcome = Invalid; errors.Is(err, block.ErrUntrustedSigner) {
			result.Outcome = Untrusted
		}
		r.invalidResponses.Add(1)
		r.config.Logger.Warn("catch-up source sent invalid data", "peer", action.Peer.Name, "error", err)
	}
	if action.ChangesInstallation() {
		result.Installation = r.describeInstallation()
	}
	return result
}

// sendRequest fills in result. It returns an error for an invalid response or a local failure.
func (r *Runner) sendRequest(ctx context.Context, action Action, result *Result) error {
	response, err := r.callSource(ctx, action)
	if err != nil {
		r.config.Logger.Debug("catch-up source did not answer", "peer", action.Peer.Name, "error", err)
		result.Outcome = Unreachable
		return nil
	}
	reader := wire.NewReader(response)
	result.Outcome = Outcome(reader.Enum(byte(protocol.Unavailable)))
	if result.Outcome != Succeeded || reader.Err() != nil {
		return reader.Err()
	}
	payload := reader.Rest()
	if action.Request.Kind == protocol.Poll {
		result.Offer, err = protocol.DecodeOffer(payload)
		return err
	}
	result.Bytes = uint64(len(response))
	r.receivedBytes.Add(result.Bytes)
	switch action.Request.Kind {
	case protocol.FetchCheckpoint:
		err = r.acceptCheckpoint(action, payload)
	case protocol.FetchChunk:
		err = r.acceptChunk(action, payload)
	default:
		result.BlockCount, err = r.acceptBlocks(action, payload)
	}
	return err
}

func (r *Runner) callSource(ctx context.Context, action Action) ([]byte, error) {
	call, cancel := r.config.Endpoint.CallBulk, func() {}
	switch action.Request.Kind {
	case protocol.Poll:
		call = r.config.Endpoint.Call
		ctx, cancel = context.WithTimeout(ctx, PollTimeout)
	case protocol.FetchCheckpoint:
		ctx, cancel = context.WithTimeout(ctx, checkpointTimeout)
	}
	defer cancel()
	return call(ctx, action.Peer.Address, transport.ChannelCatchup, protocol.EncodeRequest(action.Request))
}

func (r *Runner) acceptCheckpoint(action Action, payload []byte) error {
	checkpoint, err := protocol.DecodeCheckpoint(payload, action.Checkpoint, r.config.Verifier)
	if err != nil {
		return err
	}
	r.config.Applier.DropThrough(checkpoint.Manifest.Position)
	err = r.installer.SetTarget(checkpoint)
	if store.IsDiskFull(err) { // The snapshot needs the space first, and peers keep the log after it.
		r.config.Applier.DropThrough(block.Position{History: action.Request.History, Sequence: math.MaxUint64})
	}
	return markLocal(err)
}

// fetchChunk requests only the items that the store lacks. If they do not give the
// chunk, the store's own items may be the cause, so it requests all before it blames the source.
func (r *Runner) fetchChunk(ctx context.Context, action Action, result *Result) error {
	if target, found := r.installer.Target(); found {
		for _, info := range target.Manifest.Chunks {
			if info.Hash == action.Request.Hash {
				action.Request.BaseIndex = r.installer.GetBaseIndex(info)
			}
		}
	}
	err := r.sendRequest(ctx, action, result)
	if action.Request.BaseIndex == 0 || !errors.Is(err, store.ErrUnexpectedChunk) {
		return err
	}
	r.config.Logger.Debug("a difference did not give its chunk", "peer", action.Peer.Name, "error", err)
	action.Request.BaseIndex = 0
	return r.sendRequest(ctx, action, result)
}

func (r *Runner) acceptChunk(action Action, payload []byte) error {
	r.writeSlots <- struct{}{}
	defer func() { <-r.writeSlots }()
	addChunk := r.installer.AddChunk
	switch {
	case action.IsRepair:
		addChunk = r.config.Store.RepairChunk
	case action.Request.BaseIndex > 0:
		addChunk = r.installer.AddDifference
	}
	err := addChunk(action.Request.Hash, payload)
	switch {
	case !errors.Is(err, store.ErrUnexpectedChunk):
		return markLocal(err)
	case sha256.Sum256(payload) == action.Request.Hash:
		return errOutdated
	}
	return err
}

func (r *Runner) acceptBlocks(action Action, payload []byte) (blockCount uint64, err error) {
	blocks, err := protocol.DecodeBlocks(payload, action.Request, r.config.Verifier)
	if err != nil {
		return 0, err
	}
	return uint64(len(blocks)), markLocal(r.config.Applier.AddBlocks(blocks))
}

func (r *Runner) installSnapshot(ctx context.Context) error {
	isInstalled, err := r.config.Applier.InstallSnapshot(ctx, r.installer)
	if isInstalled {
		r.snapshotsInstalled.Add(1)
	}
	return err
}

// describeInstallation also tells the node's other parts about the target.
func (r *Runner) describeInstallation() *Installation {
	target, found := r.installer.Target()
	if !found {
		r.config.OnTargetChange(nil)
		return nil
	}
	r.config.OnTargetChange(&target)
	r.config.Applier.DropThrough(target.Manifest.Position)
	isMissing := map[block.Hash]bool{}
	for _, info := range r.installer.MissingChunks() {
		isMissing[info.Hash] = true
	}
	installation := &Installation{Target: protocol.SummarizeCheckpoint(target), ChunkCount: len(target.Manifest.Chunks)}
	for index, info := range target.Manifest.Chunks {
		if isMissing[info.Hash] {
			delete(isMissing, info.Hash) // A manifest may list equal chunks.
			installation.MissingChunks = append(installation.MissingChunks, Chunk{info.Hash, uint64(info.Size), index})
		}
	}
	return installation
}
