package protocol

import (
	"errors"
	"fmt"
	"math"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
)

const (
	version = 2
	// maxSequence keeps arithmetic on a peer's sequences from overflowing.
	maxSequence = math.MaxInt64
	// maxOfferedSpans bounds the size of an Offer.
	maxOfferedSpans = 512
)

// getArgument returns the field that is encoded after the span. A source that does not know of
// MinBytesPerSecond ignores that of a Poll.
func (r *Request) getArgument() *uint64 {
	if r.Kind == Poll {
		return &r.MinBytesPerSecond
	}
	return &r.BaseIndex
}

// EncodeRequest returns the payload of a call.
func EncodeRequest(request Request) []byte {
	buffer := wire.AppendUvarints([]byte{version, byte(request.Kind)}, request.History, request.Span.First,
		request.Span.Last, *request.getArgument(), request.MaxBytesPerSecond)
	return append(buffer, request.Hash[:]...)
}

// DecodeRequest is the inverse of EncodeRequest.
func DecodeRequest(encoded []byte) (Request, error) {
	reader := wire.NewReader(encoded)
	if actual := reader.Byte(); actual != version {
		reader.Failf("catch-up protocol version %d, expected %d", actual, version)
	}
	request := Request{
		Kind: Kind(reader.Enum(byte(FetchLog))), History: reader.Uvarint(),
		Span: block.Span{First: reader.Uvarint(), Last: reader.Uvarint()},
	}
	*request.getArgument(), request.MaxBytesPerSecond = reader.Uvarint(), reader.Uvarint()
	request.Hash = block.ReadHash(reader)
	return request, reader.Finish()
}

// AppendOffer appends the answer to a Poll.
func AppendOffer(buffer []byte, offer Offer) []byte {
	buffer = block.AppendPosition(block.AppendPosition(buffer, offer.Head), offer.Checkpoint.Position)
	buffer = wire.AppendUvarints(append(buffer, offer.Checkpoint.ManifestHash[:]...), offer.Checkpoint.Size,
		offer.SkippedLogBytes, offer.BytesPerSecond)
	var previousLast uint64
	buffer = wire.AppendList(buffer, offer.Log[:min(len(offer.Log), maxOfferedSpans)],
		func(buffer []byte, span *block.Span) []byte {
			buffer = wire.AppendUvarints(buffer, span.First-previousLast, span.Last-span.First)
			previousLast = span.Last
			return buffer
		})
	buffer = wire.AppendBytes(buffer, []byte(offer.Chunks))
	if offer.FollowerIndex != 0 {
		buffer = wire.AppendUvarints(buffer, offer.FollowerIndex)
	}
	return buffer
}

// DecodeOffer ignores trailing bytes, where a newer release may add fields.
func DecodeOffer(encoded []byte) (Offer, error) {
	reader := wire.NewReader(encoded)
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
		SkippedLogBytes: reader.Uvarint(), BytesPerSecond: reader.Uvarint(),
	}
	spanCount := reader.Count(2)
	if spanCount > maxOfferedSpans {
		reader.Failf("%d log spans exceed the limit of %d", spanCount, maxOfferedSpans)
	}
	for len(offer.Log) < spanCount && reader.Err() == nil {
		offer.Log = append(offer.Log, block.Span{First: readSequence(), Last: readSequence()})
	}
	offer.Chunks = reader.Bytes()
	if reader.Len() > 0 {
		offer.FollowerIndex = reader.Uvarint()
	}
	return offer, reader.Err()
}

// SummarizeCheckpoint hashes the checkpoint's manifest.
func SummarizeCheckpoint(checkpoint store.Checkpoint) CheckpointSummary {
	manifest := checkpoint.Manifest
	return CheckpointSummary{Position: manifest.Position, ManifestHash: manifest.Hash(), Size: uint64(manifest.Size())}
}

// AppendCheckpoint appends the answer to a FetchCheckpoint.
func AppendCheckpoint(buffer []byte, checkpoint store.Checkpoint) []byte {
	return append(wire.AppendBytes(buffer, checkpoint.Certificate.Bytes()), checkpoint.Manifest.Encode()...)
}

// DecodeCheckpoint is ParseCheckpoint for the checkpoint of an offer.
func DecodeCheckpoint(encoded []byte, expected CheckpointSummary, verifier block.Verifier) (store.Checkpoint, error) {
	checkpoint, err := ParseCheckpoint(encoded, verifier)
	if err != nil {
		return checkpoint, err
	}
	if actual := SummarizeCheckpoint(checkpoint); actual != expected {
		return checkpoint, fmt.Errorf("received checkpoint %v, expected %v", actual, expected)
	}
	return checkpoint, nil
}

// ParseCheckpoint trusts a manifest only through a voter-signed block that attests it.
func ParseCheckpoint(encoded []byte, verifier block.Verifier) (store.Checkpoint, error) {
	reader := wire.NewReader(encoded)
	attestation, attestationError := block.Parse(reader.Bytes())
	manifest, manifestError := store.DecodeManifest(reader.Rest())
	checkpoint := store.Checkpoint{Manifest: manifest, Certificate: attestation}
	if err := errors.Join(attestationError, manifestError); err != nil {
		return checkpoint, err
	}
	if err := errors.Join(attestation.Verify(verifier), checkpoint.Check()); err != nil {
		return checkpoint, err
	}
	// A revoked key stays valid for earlier blocks, which therefore must not attest a later state.
	if attestation.Position().Compare(manifest.Position) <= 0 {
		return checkpoint, fmt.Errorf("block %d of history %d attests checkpoint %d of history %d, but is not later",
			attestation.Sequence, attestation.History, manifest.Position.Sequence, manifest.Position.History)
	}
	return checkpoint, nil
}

// DecodeBlocks returns a non-empty prefix of the span of a FetchLog. Each block
// holds the hash of the one before, so the last signature vouches for them all.
func DecodeBlocks(encoded []byte, request Request, verifier block.Verifier) (blocks []*block.Block, err error) {
	for reader := wire.NewReader(encoded); len(blocks) == 0 || reader.Len() > 0; {
		parsed, err := block.Parse(reader.Bytes())
		if err != nil {
			return nil, err
		}
		expected := request.Span.First + uint64(len(blocks))
		if parsed.History != request.History || parsed.Sequence != expected || expected > request.Span.Last ||
			len(blocks) > 0 && !parsed.Follows(blocks[len(blocks)-1].Position()) {
			return nil, fmt.Errorf("block %d of history %d does not continue the requested span %v", parsed.Sequence,
				parsed.History, request.Span)
		}
		blocks = append(blocks, parsed)
	}
	if err := blocks[len(blocks)-1].Verify(verifier); err != nil {
		return nil, err
	}
	return blocks, nil
}
