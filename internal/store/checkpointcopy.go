package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// Every node writes the same chunks, so a node may copy them instead of encoding its changes. The source needs no
// trust: the node's own log certifies the manifest's hash, and the manifest has the hash of each chunk. Nor does the
// node depend on it: after any failure it writes the checkpoint itself, from the changes that it has kept meanwhile.
//
// A copy replaces those changes without reading them, so it would correct a wrong state without reporting it. The node
// therefore still computes one in copyCycleLength checkpoints, which the certificate then checks.

const (
	copyCycleLength = 10
	// defaultMinCopiedSize bytes of changes take about 30 ms to encode. Less is not worth waiting for another node.
	defaultMinCopiedSize = 8 << 20
	// maxCopyDelay after the mark outlasts a replica's paced checkpoint.
	maxCopyDelay = time.Minute
	// CopyTimeout bounds one transfer.
	CopyTimeout = 15 * time.Second
	// copyBufferSize holds the largest usual patch.
	copyBufferSize = 12 << 20
	// minCopyBytesPerSecond is twice the rated log. It is measured over copyRateWindow; see copyRateGuard.
	minCopyBytesPerSecond, copyRateWindow = 10_000_000 / 8, time.Second
)

// ErrCopyNotReady reports a CopyRequest that may succeed later.
var ErrCopyNotReady = errors.New("the checkpoint cannot be copied yet")

var errCheckpointNeeded = errors.New("the checkpoint is needed at once")

// CopyRequest asks for the chunks that a certified checkpoint adds to an earlier one.
type CopyRequest struct {
	Sequence     uint64     `json:"sequence"`
	ManifestHash block.Hash `json:"manifest_hash"`
	BaseHash     block.Hash `json:"base_hash"`
	// MaxSize is the size of the changes that the node would have to encode. Larger chunks are no cheaper to copy.
	MaxSize int64 `json:"max_size"`
}

// CheckpointSource supplies the checkpoints that another node has written.
type CheckpointSource interface {
	// CanCopy reports whether a transfer from the current source is cheap.
	CanCopy() bool
	// OpenCopy returns the encoded manifest, and the concatenated bytes of the chunks that PlanCopy lists.
	OpenCopy(ctx context.Context, request CopyRequest) (manifest []byte, chunks io.ReadCloser, err error)
}

// copyState belongs to the goroutine that writes checkpoints, except for its atomic fields.
type copyState struct {
	// source and minSize are constant while Run runs.
	source  CheckpointSource
	minSize int64
	// remainingCount checkpoints may be copied before one is computed. If it is negative, that many more are computed.
	remainingCount int
	copiedCount    atomic.Uint64
	// requestedSequence is the last pending checkpoint for which PlanCopy was called.
	requestedSequence atomic.Uint64
}

// SetCheckpointSource must precede Run.
func (s *Store) SetCheckpointSource(source CheckpointSource) {
	s.copying.source, s.copying.minSize = source, defaultMinCopiedSize
	s.copying.remainingCount = rand.IntN(copyCycleLength) // The followers of a host then take turns.
}

// PlanCopy returns the manifest that request names, and the chunks to send with it.
func (s *Store) PlanCopy(request CopyRequest) (*Manifest, []ChunkInfo, error) {
	if err := cmp.Or(s.CheckIntegrity(), s.CheckCheckpoints()); err != nil {
		return nil, nil, err
	}
	checkpoints := s.lockGeneration().checkpoints
	s.applyMutex.Unlock()
	if checkpoints[len(checkpoints)-1].Position.Sequence < request.Sequence {
		s.copying.requestedSequence.Store(request.Sequence)
		return nil, nil, ErrCopyNotReady
	}
	next, base := findManifest(checkpoints, request.ManifestHash), findManifest(checkpoints, request.BaseHash)
	if next == nil || base == nil {
		return nil, nil, fmt.Errorf("the node lacks manifest %s or %s", request.ManifestHash, request.BaseHash)
	}
	chunks, size := listAddedChunks(base, next)
	if size > request.MaxSize {
		return nil, nil, fmt.Errorf("the new chunks have %d bytes, over max_size %d", size, request.MaxSize)
	}
	return next, chunks, nil
}

// findManifest returns nil if none of manifests has hash. It starts at the last, which is the likeliest.
func findManifest(manifests []*Manifest, hash block.Hash) *Manifest {
	for _, manifest := range slices.Backward(manifests) {
		if manifest.Hash() == hash {
			return manifest
		}
	}
	return nil
}

// listAddedChunks returns the chunks of next that base lacks, in order.
func listAddedChunks(base, next *Manifest) (added []ChunkInfo, totalSize int64) {
	known := listChunks(base)
	for _, info := range next.Chunks {
		if known[info.Hash] == 0 {
			added, totalSize, known[info.Hash] = append(added, info), totalSize+int64(info.Size), info.Size
		}
	}
	return added, totalSize
}

// copyPendingCheckpoint reports whether it has copied the oldest pending checkpoint. It waits for the certificate and
// for the source as long as memory allows.
func (s *Store) copyPendingCheckpoint(ctx context.Context) (isCopied bool) {
	const pollInterval = time.Second
	state := &s.copying
	switch {
	case state.source == nil:
		return false
	case state.remainingCount < 0:
		state.remainingCount++
		return false
	case state.remainingCount == 0:
		state.remainingCount = copyCycleLength - 1
		return false
	}
	for maxSize := s.measureChangeSize(); maxSize >= state.minSize; {
		request, isUseful := s.buildCopyRequest(maxSize)
		if !isUseful {
			return false
		}
		if request.ManifestHash != (block.Hash{}) {
			if err := s.copyCheckpoint(ctx, request); err == nil {
				state.remainingCount--
				return true
			} else if !errors.Is(err, ErrCopyNotReady) {
				s.options.Logger.Info("could not copy a checkpoint", "sequence", request.Sequence, "error", err)
				return false
			}
		}
		if !syncutil.Sleep(ctx, pollInterval) {
			return false
		}
	}
	return false
}

// measureChangeSize returns the uncompressed bytes of the changes since the base, with their index.
func (s *Store) measureChangeSize() int64 {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	memorySize, fileSize := g.values.GetSizes()
	return memorySize + fileSize + g.measureLayerMemory()
}

// buildCopyRequest returns that of the oldest pending checkpoint, unless waiting for a copy would do harm. Its
// ManifestHash is zero until the log has the certificate.
func (s *Store) buildCopyRequest(maxSize int64) (request CopyRequest, isUseful bool) {
	if s.getPacingLoad() >= 1 || s.needsSpace.Load() || s.CheckIntegrity() != nil || !s.copying.source.CanCopy() {
		return request, false
	}
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	if len(g.marks) == 0 || g.isSuperseded.Load() || g.base.Scope != nil ||
		time.Since(g.marks[0].appliedAt) > maxCopyDelay {
		return request, false
	}
	request = CopyRequest{Sequence: g.marks[0].position.Sequence, BaseHash: g.base.ManifestHash, MaxSize: maxSize}
	if index := slices.IndexFunc(g.certificates, func(certificate loggedCertificate) bool {
		return certificate.Sequence == request.Sequence
	}); index >= 0 {
		request.ManifestHash = g.certificates[index].ManifestHash
		return request, true
	}
	// The leader marks the next checkpoint without a certificate if the voters have disagreed.
	return request, len(g.marks) == 1
}

// copyCheckpoint makes one attempt. A transfer that fails has cost both nodes and their link, and the cause may last.
// So it suspends copying for a cycle, unless the node has ended it because it needs the checkpoint at once.
func (s *Store) copyCheckpoint(ctx context.Context, request CopyRequest) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if s.restUnlessLoaded(ctx, CopyTimeout); s.getPacingLoad() >= unpacedMemoryLoad {
			cancel(errCheckpointNeeded)
		}
		cancel(nil)
	}()
	encoded, chunks, err := s.copying.source.OpenCopy(ctx, request)
	if err != nil {
		return err
	}
	defer chunks.Close()
	pending := s.startCheckpoint()
	if pending == nil {
		return errSuperseded
	}
	pending.isCopy = true
	// The work is short, and the source serves few nodes at a time. So it has no rests, and the usual priority.
	err = s.completeCheckpoint(pending, func(step func()) { step() }, func() error {
		return pending.copyChunks(request.ManifestHash, encoded, &copyRateGuard{input: chunks})
	})
	if err != nil {
		if !errors.Is(context.Cause(ctx), errCheckpointNeeded) {
			s.copying.remainingCount = 1 - copyCycleLength
		}
		return err
	}
	pending.generation.recordCheckpointResult(nil)
	s.copying.copiedCount.Add(1)
	return nil
}

// copyRateGuard fails a transfer that may take the link from the log.
//
// A copy and each stream of the log get about equal shares of a link. So below minCopyBytesPerSecond a stream may lack
// its own, and that may be another follower's, whose lag this node cannot see. Only the time within Read counts: a node
// that is short of CPU is slow too, but finds its bytes waiting, and computing the checkpoint would cost it far more.
type copyRateGuard struct {
	input io.Reader
	// readSize bytes have taken readDuration since the last check.
	readSize     int
	readDuration time.Duration
}

func (g *copyRateGuard) Read(buffer []byte) (int, error) {
	// An HTTP body may wait until buffer is full. One stall of either process says nothing about the link.
	const maxReadSize, maxReadDuration = 32 << 10, copyRateWindow / 4
	if g.readDuration >= copyRateWindow {
		if bytesPerSecond := float64(g.readSize) / g.readDuration.Seconds(); bytesPerSecond < minCopyBytesPerSecond {
			return 0, fmt.Errorf("the link gives the copy %.0f bytes a second, expected at least %d", bytesPerSecond,
				minCopyBytesPerSecond)
		}
		g.readSize, g.readDuration = 0, 0
	}
	startedAt := time.Now()
	count, err := g.input.Read(buffer[:min(len(buffer), maxReadSize)])
	g.readSize += count
	g.readDuration += min(time.Since(startedAt), maxReadDuration)
	return count, err
}

// copyChunks is chunkWriter.runJob for the result of CheckpointSource.OpenCopy.
func (p *pendingCheckpoint) copyChunks(certifiedHash block.Hash, encoded []byte, chunks io.Reader) error {
	if actual := block.Hash(sha256.Sum256(encoded)); actual != certifiedHash {
		return fmt.Errorf("received a manifest with hash %s, expected %s", actual, certifiedHash)
	}
	manifest, err := DecodeManifest(encoded)
	if err != nil {
		return err
	}
	// A snapshot may have replaced the base and the mark since the request.
	w := p.writer
	if w.manifest.Chunks = manifest.Chunks; w.manifest.Hash() != certifiedHash {
		return fmt.Errorf("manifest %s is not that of checkpoint %d", certifiedHash, p.mark.position.Sequence)
	}
	added, _ := listAddedChunks(p.view.base.Manifest, manifest)
	buffer := mapped.Allocate(copyBufferSize)
	defer runtime.KeepAlive(buffer)
	for _, info := range added {
		data := slices.Grow(buffer.Data[:0], info.Size)[:info.Size]
		if _, err := io.ReadFull(chunks, data); err != nil {
			return fmt.Errorf("receive chunk %s: %w", info.Hash, err)
		}
		if err := verifyReceivedChunk(data, info.Hash); err != nil {
			return err
		}
		if err := w.writeFile(info.Hash, data); err != nil {
			return err
		}
	}
	return nil
}
