package catchup

import (
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// docs/design/catch-up.md describes the wire format.
const (
	protocolVersion = 1
	// maxSequence keeps arithmetic on a peer's sequences from overflowing.
	maxSequence = math.MaxInt64
	// maxOfferedSpans covers the pieces of a window and the ranges around it.
	maxOfferedSpans = maxPieceCount
)

func encodeRequest(request Request) []byte {
	buffer := wire.AppendUvarints([]byte{protocolVersion, byte(request.Kind)}, request.History, request.Span.First,
		request.Span.Last, request.BaseIndex)
	return append(buffer, request.Hash[:]...)
}

func decodeRequest(encoded []byte) (Request, error) {
	reader := wire.NewReader(encoded)
	if version := reader.Byte(); version != protocolVersion {
		reader.Failf("catch-up protocol version %d, expected %d", version, protocolVersion)
	}
	request := Request{
		Kind: ActionKind(reader.Enum(byte(FetchLog))), History: reader.Uvarint(),
		Span: Span{reader.Uvarint(), reader.Uvarint()}, BaseIndex: reader.Uvarint(), Hash: block.ReadHash(reader),
	}
	return request, reader.Finish()
}

func appendOffer(buffer []byte, offer Offer) []byte {
	buffer = block.AppendPosition(block.AppendPosition(buffer, offer.Head), offer.Checkpoint.Position)
	buffer = wire.AppendUvarints(append(buffer, offer.Checkpoint.ManifestHash[:]...), offer.Checkpoint.Size,
		offer.SkippedLogBytes)
	var previousLast uint64
	buffer = wire.AppendList(buffer, offer.Log[:min(len(offer.Log), maxOfferedSpans)],
		func(buffer []byte, span *Span) []byte {
			buffer = wire.AppendUvarints(buffer, span.First-previousLast, span.Last-span.First)
			previousLast = span.Last
			return buffer
		})
	return wire.AppendBytes(buffer, []byte(offer.Chunks))
}

// readOffer ignores trailing bytes, where a newer release may add fields.
func readOffer(reader *wire.Reader) Offer {
	var sequence uint64
	readSequence := func() uint64 {
		delta := reader.Uvarint()
		if delta > maxSequence-sequence {
			reader.Failf("sequence %d + %d is out of range", sequence, delta)
		}
		sequence += delta
		return sequence
	}
	offer := Offer{
		Head: block.ReadPosition(reader),
		Checkpoint: CheckpointSummary{
			Position: block.ReadPosition(reader), ManifestHash: block.ReadHash(reader), Size: reader.Uvarint(),
		},
		SkippedLogBytes: reader.Uvarint(),
	}
	spanCount := reader.Count(2)
	if spanCount > maxOfferedSpans {
		reader.Failf("%d log spans exceed the limit of %d", spanCount, maxOfferedSpans)
	}
	for len(offer.Log) < spanCount && reader.Err() == nil {
		offer.Log = append(offer.Log, Span{readSequence(), readSequence()})
	}
	offer.Chunks = reader.Bytes()
	return offer
}

func appendRedirects(buffer []byte, names []string) []byte {
	for _, name := range names {
		buffer = wire.AppendBytes(buffer, name)
	}
	return buffer
}

func readRedirects(reader *wire.Reader) (names []string) {
	for reader.Len() > 0 && len(names) < maxRedirects {
		names = append(names, reader.Text())
	}
	return names
}

// readBlocks returns a non-empty prefix of the requested span, each block signed
// by a voter and following the one before.
func readBlocks(reader *wire.Reader, request Request, verifier block.Verifier) (blocks []*block.Block, err error) {
	for len(blocks) == 0 || reader.Len() > 0 {
		parsed, err := block.Parse(reader.Bytes())
		if err != nil {
			return nil, err
		}
		expected := request.Span.First + uint64(len(blocks))
		if parsed.History != request.History || parsed.Sequence != expected || expected > request.Span.Last ||
			len(blocks) > 0 && !parsed.Follows(blocks[len(blocks)-1].Position()) {
			reader.Failf("block %d of history %d does not continue the requested span %v", parsed.Sequence,
				parsed.History, request.Span)
			return nil, reader.Err()
		}
		if err := parsed.Verify(verifier); err != nil {
			return nil, err
		}
		blocks = append(blocks, parsed)
	}
	return blocks, nil
}

// readDifference decompresses frames of at most maxSize bytes in all, reusing buffer.
func readDifference(buffer []byte, reader *wire.Reader, maxSize int) ([]byte, error) {
	difference := slices.Grow(buffer[:0], maxSize)
	for reader.Len() > 0 {
		frame, err := wire.DecompressInto(difference[len(difference):], reader.Bytes(), maxSize-len(difference))
		if err != nil {
			return nil, err
		}
		difference = append(difference, frame...)
	}
	return difference, reader.Finish()
}
