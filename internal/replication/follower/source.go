package follower

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/subflow"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport/auth"
)

const (
	// blocksFrameSize is what a stream reads at a time, and so what a follower that has stopped reading holds.
	blocksFrameSize = 128 << 10
	// maxResponseCount bounds that memory, at a hundred times the followers of a large site.
	maxResponseCount = 4096
	// maxSharedLag is how many blocks behind the head a stream still uses the shared frame.
	maxSharedLag = 16
	// A status goes with the first block after earlyStatusInterval, so that it wakes neither end by itself.
	earlyStatusInterval = statusInterval * 4 / 5
	// maxConcurrentDifferences bounds the cores that returning followers take from the upstream's own work.
	maxConcurrentDifferences = 2
)

// SourceConfig configures a Source.
type SourceConfig struct {
	Name  string
	Store *store.Store
	// CheckReady and Staleness are those of the node.
	CheckReady func() error
	Staleness  func() (bound time.Duration, isKnown bool)
	// MeasureLag, if set, gives Status.Lag.
	MeasureLag func() (lag time.Duration, isKnown bool)
	// ListSources, if set, gives Status.Sources.
	ListSources func() []string
	// GetAuthorities returns nil on a follower that has not opened a stream since its start.
	GetAuthorities func() *auth.Authorities
	// RequestCheckpoint, if set, asks the leader for a checkpoint beyond sequence. It must not block.
	RequestCheckpoint func(sequence uint64)
}

// Source is the upstream's end. Each response reads the store by itself, at the speed of its own
// connection. It is safe for concurrent use.
type Source struct {
	config                        SourceConfig
	differenceSlots               chan struct{}
	responseCount                 atomic.Int64
	pacer                         framePacer
	sentBytes, filteredBlockCount atomic.Uint64
	subflows                      subflow.Registry
	copies                        *copyLimits

	// sharedMutex guards shared, the newest frame of the live log. Every current follower needs the same one.
	sharedMutex sync.Mutex
	shared      blocksFrame
	// groupsMutex guards groups, which has those of the open scoped streams by their encoded scope.
	groupsMutex sync.Mutex
	groups      map[string]*scopeGroup
}

// blocksFrame is an encoded FrameBlocks with the blocks after from, up to and including to. It is immutable.
type blocksFrame struct {
	from, to block.Position
	encoded  []byte
}

// NewSource returns a Source.
func NewSource(config SourceConfig) *Source {
	return &Source{
		config: config, differenceSlots: make(chan struct{}, maxConcurrentDifferences),
		groups: map[string]*scopeGroup{}, copies: newCopyLimits(),
	}
}

// SourceStats holds the gauges and counters of a Source.
type SourceStats struct {
	StreamCount int
	// SentBytes counts blocks and chunks.
	SentBytes uint64
	// FilteredBlockCount counts how often a block was decoded and filtered for a scope.
	FilteredBlockCount uint64
}

// Stats returns the current gauges and counters.
func (s *Source) Stats() SourceStats {
	return SourceStats{
		StreamCount: int(s.pacer.streamCount.Load()), SentBytes: s.sentBytes.Load(),
		FilteredBlockCount: s.filteredBlockCount.Load(),
	}
}

var errUnknownAuthorities = errcode.New(errcode.NotReady, "the follower has reached no upstream since it started")

// GetStatus fails while the node answers no reads. A node that has diverged must not pass its log on.
func (s *Source) GetStatus() (Status, error) {
	authorities := s.config.GetAuthorities()
	if err := s.config.CheckReady(); err != nil {
		return Status{}, err
	} else if authorities == nil {
		return Status{}, errUnknownAuthorities
	}
	status := Status{ClusterID: authorities.GetClusterID(), Name: s.config.Name}
	if staleness, isKnown := s.config.Staleness(); isKnown {
		status.Staleness = &staleness
	}
	if s.config.ListSources != nil {
		status.Sources = s.config.ListSources()
	}
	if s.config.MeasureLag != nil {
		if lag, isKnown := s.config.MeasureLag(); isKnown {
			status.Lag = &lag
		}
	}
	status.Head = s.config.Store.Head() // The bound is taken first: it then holds for this position too.
	return status, nil
}

// WriteStatus sends the result of GetStatus.
func (s *Source) WriteStatus(output io.Writer) error {
	status, err := s.GetStatus()
	if err != nil {
		return err
	}
	return WriteJSONFrame(output, FrameStatus, status)
}

// ServePoll answers MethodPoll.
func (s *Source) ServePoll(request *PollRequest, digestRequests json.RawMessage, output io.Writer) error {
	if request.CheckpointAfter != nil && s.config.RequestCheckpoint != nil {
		s.config.RequestCheckpoint(*request.CheckpointAfter)
	}
	status, err := s.GetStatus()
	if err != nil {
		return err
	}
	status.DigestRequests = digestRequests
	return WriteJSONFrame(output, FrameStatus, status)
}

// startResponse counts a response until finish is called, which it must be even after an error.
func (s *Source) startResponse() (finish func(), err error) {
	if _, err = s.GetStatus(); s.responseCount.Add(1) > maxResponseCount {
		err = errcode.New(errcode.Overloaded, "the node is at its limit of %d followers", maxResponseCount)
	}
	return func() { s.responseCount.Add(-1) }, err
}

// ServeStream answers MethodStream, until it has sent a checkpoint, output fails or ctx ends.
// The caller fills hello, but for Authorities and UpstreamName. It makes output fail once Scope or Site changes.
// A scoped snapshot goes to bulkOutput, which leads to the same response.
func (s *Source) ServeStream(
	ctx context.Context, request StreamRequest, hello Hello, output, bulkOutput io.Writer,
) error {
	finish, err := s.startResponse()
	defer finish()
	if err != nil {
		return err
	}
	defer s.pacer.addStream()()
	hello.Authorities, hello.UpstreamName = s.config.GetAuthorities().Encode(), s.config.Name
	if err := WriteJSONFrame(output, FrameHello, hello); err != nil {
		return err
	}
	if hello.Scope != nil {
		return s.serveScopedStream(ctx, &request, hello.Scope, output, bulkOutput)
	}
	hasNextBlock := request.Position.Sequence+1 >= s.config.Store.FirstSequence()
	if request.Scope != nil {
		// A scoped state and its log can neither continue nor roll a checkpoint forward. It needs a later checkpoint.
		hasNextBlock, request.IsDamaged = false, false
	}
	for ; ; hasNextBlock = false {
		checkpoint, held := s.inspectStore(&request, hasNextBlock)
		next, needsCheckpoint := planStream(&request, held)
		if needsCheckpoint && s.config.RequestCheckpoint != nil {
			s.config.RequestCheckpoint(request.Position.Sequence)
		}
		switch next {
		case sendCheckpoint:
			// The follower will refuse a certificate that was stored with a wrong signature, and need a later one.
			if s.config.RequestCheckpoint != nil && checkpoint.Certificate.Verify(s.config.GetAuthorities()) != nil {
				s.config.RequestCheckpoint(held.checkpoint.Position.Sequence)
			}
			s.config.Store.RetainCheckpoint(held.checkpoint.ManifestHash)
			return WriteFrame(output, FrameCheckpoint, protocol.AppendCheckpoint(nil, checkpoint))
		case refuse:
			return errcode.New(errcode.NotReady, "%s has neither the log nor a checkpoint for block %d of history %d",
				s.config.Name, request.Position.Sequence+1, request.Position.History)
		}
		if err := s.sendLog(ctx, &request.Position, output); !errors.Is(err, errBlockMissing) {
			return err
		}
	}
}

func (s *Source) inspectStore(request *StreamRequest, hasNextBlock bool) (store.Checkpoint, holdings) {
	stored := s.config.Store
	held := holdings{head: stored.Head(), hasNextBlock: hasNextBlock}
	checkpoint, found := stored.FindCheckpoint(request.TargetHash)
	if !found || checkpoint.Manifest.Position.Compare(request.Position) <= 0 {
		checkpoint, found = stored.CertifiedCheckpoint()
	}
	if found {
		held.checkpoint = protocol.SummarizeCheckpoint(checkpoint)
		held.skippedLogBytes = uint64(max(0,
			stored.LogSizeFrom(request.Position.Sequence+1)-stored.LogSizeFrom(held.checkpoint.Position.Sequence+1)))
	}
	return checkpoint, held
}

// errBlockMissing reports that the next block is trimmed or unreadable, or that another history has replaced it.
var errBlockMissing = errors.New("the log lacks the follower's next block")

// sendLog sends each block after position as it is stored, and advances position.
func (s *Source) sendLog(ctx context.Context, position *block.Position, output io.Writer) error {
	return s.followLog(ctx, output, position, func(head block.Position) error {
		frame, err := s.getBlocksFrame(*position, head)
		if err == nil {
			*position = frame.to
			_, err = countingWriter{output, s}.Write(frame.encoded)
		}
		return err
	})
}

// followLog calls sendBlocks, which advances position, whenever the store's head is beyond that. A follower
// that is ahead of this node gets only statuses until the node has caught up.
func (s *Source) followLog(
	ctx context.Context, output io.Writer, position *block.Position, sendBlocks func(head block.Position) error,
) error {
	timer := time.NewTimer(statusInterval)
	defer timer.Stop()
	var statusSentAt time.Time
	sendStatusIfDue := func() error {
		if time.Since(statusSentAt) < earlyStatusInterval {
			return nil
		}
		statusSentAt = time.Now()
		timer.Reset(statusInterval)
		return s.WriteStatus(output)
	}
	for ctx.Err() == nil {
		if err := sendStatusIfDue(); err != nil {
			return err
		}
		changed, head := s.config.Store.Changed(), s.config.Store.Head()
		if head.Compare(*position) <= 0 {
			select {
			case <-changed:
			case <-timer.C:
			case <-ctx.Done():
			}
			// Blocks come first, so that a status does not delay them.
			if head = s.config.Store.Head(); head.Compare(*position) <= 0 || ctx.Err() != nil {
				continue
			}
		}
		err := sendBlocks(head)
		if err == nil {
			err = sendStatusIfDue()
		}
		if err != nil {
			return err
		} else if position.Compare(head) >= 0 {
			s.pacer.waitForNextFrame(ctx)
		}
	}
	return context.Cause(ctx)
}

// getBlocksFrame reads a live block once for all streams. A stream that is further behind
// reads without the mutex, because it may wait for the disk.
func (s *Source) getBlocksFrame(from, head block.Position) (frame blocksFrame, err error) {
	if err := s.config.CheckReady(); err != nil {
		return frame, err
	}
	if head.History != from.History {
		return frame, errBlockMissing
	} else if head.Sequence-from.Sequence > maxSharedLag {
		return s.readBlocksFrame(from)
	}
	s.sharedMutex.Lock()
	defer s.sharedMutex.Unlock()
	if s.shared.from == from && s.shared.encoded != nil {
		return s.shared, nil
	}
	if frame, err = s.readBlocksFrame(from); err == nil && from.Compare(s.shared.from) > 0 {
		s.shared = frame
	}
	return frame, err
}

// readBlocksFrame does not compare the hash of from. If the follower is on another
// chain, the signed block that does not follow its head is what proves that to it.
func (s *Source) readBlocksFrame(from block.Position) (blocksFrame, error) {
	const maxLengthSize = 4
	blocks, _ := s.config.Store.ReadLiveBlocks(from.Sequence+1, blocksFrameSize) // A checkpoint replaces damage.
	if len(blocks) == 0 || blocks[0].History != from.History {
		return blocksFrame{}, errBlockMissing
	}
	blocks = extendPastWrongSignature(s.config.Store, blocks, s.config.GetAuthorities())
	size := frameHeaderSize
	for _, read := range blocks {
		size += maxLengthSize + len(read.Bytes())
	}
	encoded := make([]byte, frameHeaderSize, size)
	for _, read := range blocks {
		encoded = wire.AppendBytes(encoded, read.Bytes())
	}
	appendFrameHeader(encoded[:0], FrameBlocks, len(encoded)-frameHeaderSize)
	return blocksFrame{from: from, to: blocks[len(blocks)-1].Position(), encoded: encoded}, nil
}

// ServeChunks answers MethodChunks.
func (s *Source) ServeChunks(ctx context.Context, request ChunkRequest, output io.Writer) error {
	finish, err := s.startResponse()
	defer finish()
	if err != nil {
		return err
	}
	var listed []store.ChunkInfo
	if checkpoint, found := s.config.Store.FindCheckpoint(request.ManifestHash); found {
		listed = checkpoint.Manifest.Chunks
	}
	buffer := make([]byte, blocksFrameSize)
	for _, requested := range request.Chunks {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		s.config.Store.RetainCheckpoint(request.ManifestHash)
		if difference := s.buildDifference(listed, requested); difference != nil {
			s.sentBytes.Add(uint64(len(difference)))
			err = WriteFrame(output, FrameDifference, difference)
		} else {
			err = s.copyChunk(requested.Hash, output, buffer)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// buildDifference returns nil if the chunk must be sent whole. It holds a slot only while it computes, and never
// while a follower reads.
func (s *Source) buildDifference(listed []store.ChunkInfo, requested RequestedChunk) []byte {
	index := slices.IndexFunc(listed, func(info store.ChunkInfo) bool { return info.Hash == requested.Hash })
	if requested.BaseIndex == 0 || index < 0 {
		return nil
	}
	s.differenceSlots <- struct{}{}
	defer func() { <-s.differenceSlots }()
	difference, err := s.config.Store.AppendDifference(nil, listed[index], requested.BaseIndex)
	if err != nil {
		return nil
	}
	return difference
}

func (s *Source) copyChunk(hash block.Hash, output io.Writer, buffer []byte) error {
	file, err := s.config.Store.OpenChunk(hash)
	if err != nil {
		return WriteFrame(output, FrameUnavailable, nil)
	}
	defer file.Close()
	stat, err := file.Stat()
	if err != nil {
		return WriteFrame(output, FrameUnavailable, nil)
	}
	if _, err := output.Write(appendFrameHeader(nil, FrameChunk, int(stat.Size()))); err != nil {
		return err
	}
	// After a short read the follower takes the next bytes for the rest of the chunk, which then fails its hash.
	copied, err := io.CopyBuffer(output, io.LimitReader(file, stat.Size()), buffer)
	s.sentBytes.Add(uint64(copied))
	return err
}
