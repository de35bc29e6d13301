package follower

import (
	"context"
	"errors"
	"io"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

// An archiver gets the frames of a follower, but chooses between the log and a checkpoint itself: it needs every
// block, also where a checkpoint would be cheaper. Each response starts with a FrameStatus, which names the cluster.

// ServeArchiveLog sends the blocks after position until output fails or ctx ends. If the log lacks the first, it
// returns errcode.Compacted, or with maySkip starts at the oldest later block.
func (s *Source) ServeArchiveLog(ctx context.Context, position block.Position, maySkip bool, output io.Writer) error {
	finish, err := s.startResponse()
	defer finish()
	if err != nil {
		return err
	}
	stored := s.config.Store
	if head := stored.Head(); maySkip && head.Compare(position) > 0 {
		if head.History != position.History {
			position = block.Position{History: head.History}
		}
		position.Sequence = max(position.Sequence, stored.FirstSequence()-1)
		if _, err := s.readBlocksFrame(position); err != nil { // That block is damaged, or was just trimmed.
			position = head
		}
	}
	if err = s.sendLog(ctx, &position, output); errors.Is(err, errBlockMissing) {
		return errcode.New(errcode.Compacted, "the log of %s lacks block %d of history %d", s.config.Name,
			position.Sequence+1, position.History)
	}
	return err
}

// ServeArchiveCheckpoint sends the newest certified checkpoint, and then each of its chunks. If that precedes
// minPosition, it asks the leader for another and returns errcode.NotReady. With firstChunk, it sends the oldest
// checkpoint from minPosition on, and omits that many chunks.
func (s *Source) ServeArchiveCheckpoint(
	ctx context.Context, minPosition block.Position, firstChunk *uint64, output io.Writer,
) error {
	if err := s.WriteStatus(output); err != nil {
		return err
	}
	checkpoint, found := s.config.Store.CertifiedCheckpoint()
	var omittedCount uint64
	if firstChunk != nil {
		checkpoint, found = s.config.Store.FindOldestCheckpoint(minPosition)
		omittedCount = *firstChunk
	}
	if !found || checkpoint.Manifest.Position.Compare(minPosition) < 0 {
		if s.config.RequestCheckpoint != nil {
			s.config.RequestCheckpoint(minPosition.Sequence)
		}
		return errcode.New(errcode.NotReady,
			"%s has no checkpoint from block %d of history %d on, and has asked for one",
			s.config.Name, minPosition.Sequence, minPosition.History)
	}
	request := ChunkRequest{ManifestHash: checkpoint.Manifest.Hash()}
	s.config.Store.RetainCheckpoint(request.ManifestHash)
	chunks := checkpoint.Manifest.Chunks
	for _, info := range chunks[min(omittedCount, uint64(len(chunks))):] {
		request.Chunks = append(request.Chunks, RequestedChunk{Hash: info.Hash})
	}
	if err := WriteFrame(output, FrameCheckpoint, protocol.AppendCheckpoint(nil, checkpoint)); err != nil {
		return err
	}
	return s.ServeChunks(ctx, request, output)
}
