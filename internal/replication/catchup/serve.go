package catchup

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// frameSize bytes are compressed as one zstd frame.
	frameSize = 256 << 10
	// A log response ends with the block that reaches logResponseSize.
	logResponseSize = 2 << 20
	logReadSize     = 128 << 10
	// checkpointRefreshInterval keeps polls off the store's apply lock.
	checkpointRefreshInterval = 200 * time.Millisecond
	// maxKnownCheckpoints covers the manifests that receivers may still be on.
	maxKnownCheckpoints = 4
)

// knownCheckpoint caches a manifest's hash and size.
type knownCheckpoint struct {
	store.Checkpoint
	summary CheckpointSummary
}

func summarizeCheckpoint(checkpoint store.Checkpoint) CheckpointSummary {
	manifest := checkpoint.Manifest
	return CheckpointSummary{Position: manifest.Position, ManifestHash: manifest.Hash(), Size: uint64(manifest.Size())}
}

// checkpointIndex remembers the checkpoints of which this node may hold chunks.
type checkpointIndex struct {
	mutex       sync.Mutex
	known       []knownCheckpoint
	stored      CheckpointSummary
	refreshedAt time.Time
}

func (x *checkpointIndex) addCheckpoint(added store.Checkpoint) CheckpointSummary {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, known := range x.known {
		if known.Manifest == added.Manifest {
			return known.summary
		}
	}
	x.known = slices.Insert(x.known[:min(len(x.known), maxKnownCheckpoints-1)], 0, knownCheckpoint{
		added, summarizeCheckpoint(added),
	})
	return x.known[0].summary
}

func (x *checkpointIndex) findCheckpoint(manifestHash block.Hash) (store.Checkpoint, bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, known := range x.known {
		if known.summary.ManifestHash == manifestHash {
			return known.Checkpoint, true
		}
	}
	return store.Checkpoint{}, false
}

// findChunk returns a chunk of a known checkpoint, and that checkpoint's size.
func (x *checkpointIndex) findChunk(hash block.Hash) (info store.ChunkInfo, checkpointSize uint64, found bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, known := range x.known {
		index := slices.IndexFunc(known.Manifest.Chunks, func(info store.ChunkInfo) bool { return info.Hash == hash })
		if index >= 0 {
			return known.Manifest.Chunks[index], known.summary.Size, true
		}
	}
	return info, 0, false
}

// getStoredCheckpoint returns the store's certified checkpoint, or the zero value.
func (x *checkpointIndex) getStoredCheckpoint(source *store.Store) CheckpointSummary {
	x.mutex.Lock()
	stored, isFresh := x.stored, time.Since(x.refreshedAt) < checkpointRefreshInterval
	x.mutex.Unlock()
	if isFresh {
		return stored
	}
	stored = CheckpointSummary{}
	if checkpoint, found := source.CertifiedCheckpoint(); found {
		stored = x.addCheckpoint(checkpoint)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.stored, x.refreshedAt = stored, time.Now()
	return stored
}

// serveCall answers a peer. A response starts with its Outcome.
func (r *Runner) serveCall(ctx context.Context, from transport.Identity, encoded []byte) ([]byte, error) {
	request, err := decodeRequest(encoded)
	if err != nil {
		return nil, err
	}
	if request.Kind == Poll {
		return appendOffer([]byte{byte(Succeeded)}, r.buildOffer(request)), nil
	}
	r.updateThrottle()
	r.mutex.Lock()
	redirects, admitted := r.core.AdmitTransfer(r.getTime(), from.Name)
	r.mutex.Unlock()
	if !admitted {
		r.refusedTransfers.Add(1)
		return appendRedirects([]byte{byte(Busy)}, redirects), nil
	}
	// ctx ends once the response has arrived or was abandoned.
	defer context.AfterFunc(ctx, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.core.ReleaseTransfer()
	})
	response := r.buildTransfer(ctx, request)
	if response == nil {
		return []byte{byte(Unavailable)}, nil
	}
	r.mutex.Lock()
	delay := r.core.PaceTransfer(r.getTime(), len(response))
	r.mutex.Unlock()
	if delay > 0 && !syncutil.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	r.servedBytes.Add(uint64(len(response)))
	return response, nil
}

func (r *Runner) updateThrottle() {
	r.mutex.Lock()
	isDue, isCurrent := r.core.throttle.isSampleDue(r.getTime()), r.core.attempt == nil
	r.mutex.Unlock()
	if !isDue || r.config.ReadIdleTime == nil {
		return
	}
	// A receiver's own catch-up leaves no idle time, and its neighbors depend on it.
	var idleTime time.Duration
	if isCurrent {
		idleTime = r.config.ReadIdleTime()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.core.throttle.updateRate(r.getTime(), idleTime)
}

func (r *Runner) buildOffer(request Request) Offer {
	local, source := r.readLocalState(), r.config.Store
	offer := Offer{Head: local.Head, Checkpoint: r.checkpoints.getStoredCheckpoint(source)}
	if target := r.target.Load(); target != nil && target.Position.Compare(offer.Checkpoint.Position) > 0 {
		offer.Checkpoint = *target
	}
	untrusted := r.FindLastUntrustedBlock()
	if offer.Checkpoint.Position.Compare(untrusted) < 0 {
		offer.Checkpoint = CheckpointSummary{}
	}
	if local.History == request.History {
		for i := 0; i < len(local.Log) && untrusted.History == local.History; i++ {
			local.Log[i].First = max(local.Log[i].First, untrusted.Sequence+1)
		}
		offer.Log = MergeSpans(local.Log)
		offer.SkippedLogBytes = uint64(max(0,
			source.LogSizeFrom(request.Span.First)-source.LogSizeFrom(offer.Checkpoint.Position.Sequence+1)))
	}
	if checkpoint, found := r.checkpoints.findCheckpoint(request.Hash); found && r.hasChunkQuota(checkpoint.Manifest) {
		r.cache.extendLifetime()
		offer.Chunks = NewBitmap(len(checkpoint.Manifest.Chunks))
		for index := range checkpoint.Manifest.Chunks {
			if source.HasChunk(checkpoint.Manifest.Chunks[index].Hash) {
				offer.Chunks.Add(index)
			}
		}
	}
	return offer
}

func (r *Runner) hasChunkQuota(manifest *store.Manifest) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.HasChunkQuota(r.getTime(), uint64(manifest.Size()))
}

// buildTransfer returns a successful response, or nil if the data is not here.
func (r *Runner) buildTransfer(ctx context.Context, request Request) []byte {
	switch request.Kind {
	case FetchLog:
		return r.buildLogResponse(request)
	case FetchChunk:
		return r.buildChunkResponse(ctx, request)
	default:
		checkpoint, found := r.checkpoints.findCheckpoint(request.Hash)
		if !found {
			return nil
		}
		return append(wire.AppendBytes([]byte{byte(Succeeded)}, checkpoint.Certificate.Bytes()),
			checkpoint.Manifest.Encode()...)
	}
}

func (r *Runner) buildLogResponse(request Request) (response []byte) {
	for next := request.Span.First; next <= request.Span.Last; {
		// The spool is read first, because blocks move from it to the store.
		blocks, _ := r.spool.ReadBlocks(next, logReadSize)
		if len(blocks) == 0 {
			blocks, _ = r.config.Store.ReadBlocks(next, logReadSize)
		}
		if len(blocks) == 0 || blocks[0].History != request.History {
			break
		}
		if response == nil {
			response = []byte{byte(Succeeded)}
		}
		for _, served := range blocks {
			if next > request.Span.Last || len(response) >= logResponseSize {
				return response
			}
			response, next = wire.AppendBytes(response, served.Bytes()), next+1
		}
	}
	return response
}

func (r *Runner) buildChunkResponse(ctx context.Context, request Request) []byte {
	info, checkpointSize, found := r.checkpoints.findChunk(request.Hash)
	r.mutex.Lock()
	isServed := found && r.core.ChargeChunk(r.getTime(), uint64(info.Size), checkpointSize)
	r.mutex.Unlock()
	if !isServed {
		return nil
	}
	if request.BaseIndex == 0 {
		if response, found := r.cache.findResponse(request.Hash); found {
			return response
		}
	}
	return r.compressChunk(ctx, info, request.BaseIndex)
}

// compressChunk uses at most half of each compression slot's core. Go has no
// goroutine priorities; sleeping after each step lets gossip and reads run
// within a millisecond, even on one core.
func (r *Runner) compressChunk(ctx context.Context, info store.ChunkInfo, baseIndex uint64) []byte {
	select {
	case r.compressionSlots <- struct{}{}:
		defer func() { <-r.compressionSlots }()
	case <-ctx.Done():
		return nil
	}
	buffer := differenceBuffers.Get().(*[]byte)
	defer differenceBuffers.Put(buffer)
	difference, err := r.appendChunk((*buffer)[:0], info, baseIndex)
	if err != nil {
		return nil
	}
	*buffer = difference
	response := append(make([]byte, 0, len(difference)/assumedCompressionRatio), byte(Succeeded))
	var compressed []byte
	for frame := range slices.Chunk(difference, frameSize) {
		compressed = wire.CompressInSteps(compressed, frame, sleepThread)
		response = wire.AppendBytes(response, compressed)
	}
	r.compressedChunks.Add(1)
	return response
}

func (r *Runner) appendChunk(buffer []byte, info store.ChunkInfo, baseIndex uint64) ([]byte, error) {
	if baseIndex > 0 {
		return r.config.Store.AppendDifference(buffer, info, baseIndex)
	}
	file, err := r.config.Store.OpenChunk(info.Hash)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buffer = slices.Grow(buffer, info.Size)[:info.Size]
	_, err = file.ReadAt(buffer, 0)
	return buffer, err
}

// sleepThread is time.Sleep without its rounding up to a millisecond.
func sleepThread(duration time.Duration) {
	_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(duration)))) // A signal only shortens the sleep.
}
