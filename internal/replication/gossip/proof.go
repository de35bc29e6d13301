package gossip

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// A challenge combines at most maxBatchSize nonces. One datagram has room for a response with
	// 8 full batches, or with 34 batches of two nonces.
	maxBatchSize = 8
	// maxBatchCount only bounds the decoder.
	maxBatchCount = transport.MaxDatagramPayload / len(challengeNonce{})
	// maxHardwareTime keeps arithmetic on a signed time from overflowing.
	maxHardwareTime = never / 4
)

// ProofKey signs the proofs of a voter, and verifies those of other voters.
type ProofKey interface {
	SignProof(message []byte) []byte
	// VerifyProof fails unless signature is that of a trusted voter for message.
	VerifyProof(message, signature []byte) error
}

// clockID names the hardware clock of one voter process.
type clockID uint64

// challengeNonce is a random value, or the hash of a batch of challengeNonces.
type challengeNonce [16]byte

func hashBatch(batch []challengeNonce) challengeNonce {
	hash := sha256.Sum256(appendBatch(nil, &batch))
	return challengeNonce(hash[:])
}

func appendNonce(buffer []byte, nonce *challengeNonce) []byte { return append(buffer, nonce[:]...) }

func readNonce(reader *wire.Reader) (nonce challengeNonce) {
	copy(nonce[:], reader.Fixed(len(nonce)))
	return nonce
}

func appendBatch(buffer []byte, batch *[]challengeNonce) []byte {
	return wire.AppendList(buffer, *batch, appendNonce)
}

// proof is a voter's signed statement that position was the newest committed one at most age before
// its clock read signedAt. It does not change after signing, and replicas forward it.
type proof struct {
	clock         clockID
	signedAt, age time.Duration
	position      block.Position
	// nonce is that of the challenge that the proof answers, or zero.
	nonce     challengeNonce
	signature []byte
}

// encodeMessage returns the bytes that the signature covers.
func (p *proof) encodeMessage() []byte {
	return appendProofFields(block.AppendPosition(nil, p.position), p)
}

func appendProofFields(buffer []byte, p *proof) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(p.clock))
	return appendNonce(appendDuration(binary.AppendUvarint(buffer, uint64(p.signedAt)), p.age), &p.nonce)
}

// appendProof omits the position, which the enclosing message has.
func appendProof(buffer []byte, p *proof) []byte {
	return wire.AppendBytes(appendProofFields(buffer, p), p.signature)
}

func readHardwareTimeField(reader *wire.Reader) time.Duration {
	return time.Duration(readBounded(reader, "hardware time", uint64(maxHardwareTime)))
}

func readProof(reader *wire.Reader, position block.Position) *proof {
	return &proof{
		position: position, clock: clockID(reader.Uint64()),
		signedAt: readHardwareTimeField(reader),
		age:      readDuration(reader, never/2), nonce: readNonce(reader), signature: slices.Clone(reader.Bytes()),
	}
}

// challenge asks the voter that has clock for a proof that covers nonce.
type challenge struct {
	clock clockID
	nonce challengeNonce
}

func appendChallenge(buffer []byte, c *challenge) []byte {
	return appendNonce(binary.LittleEndian.AppendUint64(append(buffer, byte(kindChallenge)), uint64(c.clock)), &c.nonce)
}

func readChallenge(reader *wire.Reader) challenge {
	return challenge{clock: clockID(reader.Uint64()), nonce: readNonce(reader)}
}

// challengeResponse answers the challenge with the same nonce.
type challengeResponse struct {
	nonce challengeNonce
	// batches has one element for each node that forwarded the challenge, in that order.
	batches [][]challengeNonce
	proof   *proof
}

// coversNonce reports whether the nonce of the proof was computed from that of the challenge.
func (r *challengeResponse) coversNonce() bool {
	nonce := r.nonce
	for _, batch := range r.batches {
		if !slices.Contains(batch, nonce) {
			return false
		}
		nonce = hashBatch(batch)
	}
	return nonce == r.proof.nonce
}

func encodeChallengeResponse(r *challengeResponse) []byte {
	buffer := wire.AppendList(appendNonce([]byte{byte(kindChallengeResponse)}, &r.nonce), r.batches, appendBatch)
	return appendProof(block.AppendPosition(buffer, r.proof.position), r.proof)
}

func readChallengeResponse(reader *wire.Reader) challengeResponse {
	response := challengeResponse{nonce: readNonce(reader)}
	for range readBounded(reader, "batch count", uint64(maxBatchCount)) {
		batch := make([]challengeNonce, readBounded(reader, "batch size", maxBatchSize))
		for i := range batch {
			batch[i] = readNonce(reader)
		}
		response.batches = append(response.batches, batch)
	}
	response.proof = readProof(reader, block.ReadPosition(reader))
	return response
}
