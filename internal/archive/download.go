package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/store"
)

// offerSelector finds the endpoint whose log, or whose oldest checkpoint, starts first. Any other would leave out
// states that the cluster still has.
//
// A round is one call of the Source, which tries its next endpoint after each refusal. The first round refuses every
// offer. The next ones accept the node with the oldest offer, or an offer that is no newer. The last round accepts any,
// because a load balancer may never select that node again, and a recorded gap is better than an archive that stops.
type offerSelector struct {
	nodeName string
	oldest   block.Position
	round    int
	// hasRefused is set if the current round has refused an offer.
	hasRefused bool
}

// lastOfferRound lets a round-robin load balancer return to the first of that many nodes.
const lastOfferRound = 8

func (s *offerSelector) checkOffer(nodeName string, offer block.Position) error {
	isBest := nodeName == s.nodeName || offer.Compare(s.oldest) <= 0
	if s.round > 0 && isBest || s.round == lastOfferRound {
		return nil
	} else if s.oldest.History == 0 || offer.Compare(s.oldest) < 0 {
		s.nodeName, s.oldest = nodeName, offer
	}
	s.hasRefused = true
	return errcode.New(errcode.Compacted, "%s starts after index %d, and %s after index %d", nodeName, offer.Index,
		s.nodeName, s.oldest.Index)
}

// runRounds calls stream until it succeeds, or fails without a refused offer.
func (s *offerSelector) runRounds(stream func() error) error {
	for *s = (offerSelector{}); ; s.round++ {
		s.hasRefused = false
		if err := stream(); err == nil || !s.hasRefused {
			return err
		}
	}
}

// checkpointDownload reads one checkpoint in as many responses as that takes. A node ends a response that is not
// read for 30 s, and nothing is read while the location receives a part of the object.
type checkpointDownload struct {
	*Archiver
	start       block.Position
	needsOldest bool
	offers      offerSelector
	yield       func([]byte, error) bool
	// checkpoint has no Manifest until a node's announcement is accepted. chunkCount of its chunks are yielded.
	checkpoint                 store.Checkpoint
	chunkCount                 int
	isStopped, hasDamagedChunk bool
}

// scanPayloads yields the payload of a follower.FrameCheckpoint, and then each chunk once it has verified that.
// So no damaged checkpoint is stored.
func (d *checkpointDownload) scanPayloads(ctx context.Context) iter.Seq2[[]byte, error] {
	receive := func(input io.Reader) error {
		manifest, chunkCount := d.checkpoint.Manifest, d.chunkCount
		err := d.readResponse(ctx, input)
		if manifest != d.checkpoint.Manifest || chunkCount != d.chunkCount {
			return nil // The next attempt needs a request for the remaining chunks.
		}
		return err
	}
	return func(yield func([]byte, error) bool) {
		d.yield = yield
		err := d.offers.runRounds(func() error {
			if d.needsOldest {
				return d.Source.StreamOldestCheckpoint(ctx, d.start.History, d.start.Sequence, 0, receive)
			}
			return d.Source.StreamCheckpoint(ctx, d.start.History, d.start.Sequence, receive)
		})
		for err == nil && !d.isComplete() {
			position := d.checkpoint.Manifest.Position
			err = d.Source.StreamOldestCheckpoint(ctx, position.History, position.Sequence, d.chunkCount, receive)
		}
		if err != nil && !d.isStopped {
			yield(nil, err)
		}
	}
}

func (d *checkpointDownload) isComplete() bool {
	return d.isStopped || d.chunkCount == len(d.checkpoint.Manifest.Chunks)
}

func (d *checkpointDownload) readResponse(ctx context.Context, input io.Reader) error {
	if err := d.readAnnouncement(ctx, input); err != nil {
		return err
	}
	for chunks := d.checkpoint.Manifest.Chunks; !d.isComplete(); {
		expected := chunks[d.chunkCount].Hash
		frame, err := follower.ReadFrame(input)
		if err != nil {
			return fmt.Errorf("download chunk %s: %w", expected, err)
		}
		hash := block.Hash(sha256.Sum256(frame.Payload))
		switch {
		case frame.Kind == follower.FrameChunk && hash == expected:
			d.chunkCount, d.hasDamagedChunk = d.chunkCount+1, false
			d.isStopped = !d.yield(frame.Payload, nil)
		case slices.ContainsFunc(chunks[:d.chunkCount], func(info store.ChunkInfo) bool { return info.Hash == hash }):
			// A node that ignores the request's first chunk repeats those before it.
		default:
			d.hasDamagedChunk = true
			return errcode.New(errcode.Compacted, "the node has no intact copy of chunk %s", expected)
		}
	}
	return nil
}

// readAnnouncement reads input up to its follower.FrameCheckpoint, and fails unless the download can use that.
func (d *checkpointDownload) readAnnouncement(ctx context.Context, input io.Reader) (err error) {
	var status follower.Status
	var frame follower.Frame
	for frame.Kind != follower.FrameCheckpoint {
		if frame, err = follower.ReadFrame(input); err == nil && frame.Kind == follower.FrameStatus {
			status, err = d.acceptStatus(ctx, frame.Payload)
		}
		if err != nil {
			return err
		}
	}
	offered, err := protocol.ParseCheckpoint(frame.Payload, anySigner{})
	if err != nil {
		return err
	}
	position := offered.Manifest.Position
	if accepted := d.checkpoint.Manifest; accepted != nil {
		if accepted.Hash() != offered.Manifest.Hash() {
			return errcode.New(errcode.Compacted, "%s lacks the checkpoint at index %d", status.Name,
				accepted.Position.Index)
		}
		return nil
	}
	if d.needsOldest && position.Index > d.start.Index {
		if err := d.offers.checkOffer(status.Name, position); err != nil {
			return err
		}
	}
	d.checkpoint = offered
	d.isStopped = !d.yield(frame.Payload, nil)
	return nil
}
