package block

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"

	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// MaxBodySize bounds a decompressed body. The leader stays far below it, and
	// splits larger transactions and values into fragments.
	MaxBodySize = 4 << 20
	// MaxSize bounds an encoded block, whose body may be incompressible.
	MaxSize = MaxBodySize + 64<<10
)

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("a hash has %d hexadecimal digits, expected %d", len(text), hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// ReadHash reads a Hash.
func ReadHash(reader *wire.Reader) (hash Hash) {
	copy(hash[:], reader.Fixed(len(hash)))
	return hash
}

// Signer signs block hashes with a voter's key.
type Signer interface{ Sign(hash Hash) []byte }

// ErrUntrustedSigner is the error of a Verifier for a key that it does not accept. Other nodes
// may have accepted that key, before a rotation of the authority or a revocation.
var ErrUntrustedSigner = errors.New("the signer is not a trusted voter")

// Verifier checks that a voter of this cluster signed a block.
type Verifier interface {
	VerifyBlock(signed *Block) error
}

// Position identifies the state after one block.
type Position struct {
	// History grows with each restore from a backup, and each vouch. The higher one wins.
	History uint64 `json:"history"`
	// Sequence counts blocks.
	Sequence uint64 `json:"sequence"`
	// Index counts modifying transactions. It is the index that clients see.
	Index uint64 `json:"index"`
	Hash  Hash   `json:"hash"`
}

// Origin is the position of an empty store. Its index is 1, as in etcd.
var Origin = Position{History: 1, Index: 1}

// Compare orders positions by History, then Sequence.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.History, other.History), cmp.Compare(p.Sequence, other.Sequence))
}

// AppendPosition appends the encoding of position.
func AppendPosition(buffer []byte, position Position) []byte {
	return append(wire.AppendUvarints(buffer, position.History, position.Sequence, position.Index), position.Hash[:]...)
}

// ReadPosition reads what AppendPosition wrote.
func ReadPosition(reader *wire.Reader) Position {
	return Position{
		History: reader.Uvarint(), Sequence: reader.Uvarint(), Index: reader.Uvarint(), Hash: ReadHash(reader),
	}
}

// Header is the uncompressed part of a block.
type Header struct {
	History, Sequence uint64
	// Term is the Raft term of the leader that sealed the block. A change of
	// term aborts every open staging.
	Term uint64
	// The modifying transactions have the indexes in (PreviousIndex, Index].
	PreviousIndex, Index uint64
	Stamp
	PreviousHash Hash
}

// Block is an immutable, parsed block.
type Block struct {
	Header
	hash Hash
	// compressedBody, signature and attachments alias encoded.
	encoded, compressedBody, signature []byte
	// attachments is empty in a detached block, and otherwise has those that step includes.
	step        *PrefetchStep
	attachments [][]byte
	// plainBody, if not nil, is the decompressed body; see CompressFiltered.
	plainBody []byte
}

// Seal is SealWithStamp for a block of FormatVersion whose wall time and elapsed time are both time.
func Seal(previous Position, term uint64, time int64, body *Body, signer Signer) *Block {
	return SealWithStamp(previous, term, NewStamp(time, time), body, signer)
}

// SealWithStamp returns the signed block that holds body and follows previous.
func SealWithStamp(previous Position, term uint64, stamp Stamp, body *Body, signer Signer) *Block {
	return NewDraft(previous, term, stamp, body).Seal(previous.Hash, signer)
}

// Draft is a block without its link to the hash chain, so several can be
// compressed in parallel. It is safe for concurrent use.
type Draft struct {
	header Header
	body   *Body
	// compressBody also returns the error with which a node would refuse to decode the body.
	compressBody func() ([]byte, error)
}

// NewDraft returns the Draft that follows previous, whose Hash it ignores. body
// must not change afterwards.
func NewDraft(previous Position, term uint64, stamp Stamp, body *Body) *Draft {
	header := Header{
		History: previous.History, Sequence: previous.Sequence + 1, Term: term,
		PreviousIndex: previous.Index, Index: body.assignIndexes(previous.Index), Stamp: stamp,
	}
	return &Draft{header: header, body: body, compressBody: sync.OnceValues(func() ([]byte, error) {
		encoded := body.encode()
		return wire.Compress(encoded), checkEncodedBody(encoded, header)
	})}
}

// Position returns the position of the block, without its Hash.
func (d *Draft) Position() Position {
	return Position{History: d.header.History, Sequence: d.header.Sequence, Index: d.header.Index}
}

// Compress does most of the work of Seal in advance.
func (d *Draft) Compress() { _, _ = d.compressBody() }

// Seal returns the signed block. A leader must first pass d to its Checker.
func (d *Draft) Seal(previousHash Hash, signer Signer) *Block {
	header := d.header
	compressedBody, _ := d.compressBody()
	header.PreviousHash = previousHash
	if d.body.Prefetch != nil {
		return sealWithStep(header, compressedBody, d.body, signer)
	}
	encoded := header.encodeWithBody(0, compressedBody)
	signedSize, hash := len(encoded), Hash(sha256.Sum256(encoded))
	encoded = append(encoded, signer.Sign(hash)...)
	return &Block{
		Header: header, hash: hash, encoded: encoded,
		compressedBody: encoded[signedSize-len(compressedBody) : signedSize], signature: encoded[signedSize:],
	}
}

func sealWithStep(header Header, compressedBody []byte, body *Body, signer Signer) *Block {
	encoded := appendPrefetchStep(header.encodeWithBody(prefetchFlag, compressedBody), body.Prefetch)
	encoded = wire.AppendBytes(encoded, signer.Sign(sha256.Sum256(encoded)))
	var attachments [][]byte
	for _, included := range body.Attachments {
		attachments = append(attachments, included.Data)
	}
	return (&Block{Header: header, encoded: encoded}).copyWithAttachments(attachments)
}

// encodeWithBody returns a block up to the end of its body. flag is 0, prefetchFlag or FilteredFlag.
func (h Header) encodeWithBody(flag byte, body []byte) []byte {
	const headerAndSignatureSize = 256
	encoded := append(make([]byte, 0, len(body)+headerAndSignatureSize), h.Format+flag)
	encoded = h.AppendTimes(wire.AppendUvarints(encoded, h.History, h.Sequence, h.Term, h.PreviousIndex, h.Index))
	return wire.AppendBytes(append(encoded, h.PreviousHash[:]...), body)
}

// Parse decodes the header of a complete block and computes its hash. The block retains
// encoded. Call Verify before trusting a block from a peer.
func Parse(encoded []byte) (*Block, error) {
	parsed, err := parseComplete(encoded)
	if err == nil {
		err = parsed.verifyAttachments()
	}
	if err != nil {
		return nil, err
	}
	return parsed, nil
}

// parseSigned accepts a complete block and a detached one.
func parseSigned(encoded []byte) (*Block, error) {
	reader := wire.NewReader(encoded)
	var flag byte
	if HasPrefetchStep(encoded) {
		flag = prefetchFlag
	}
	parsed := readBlock(reader, encoded, flag, MaxSize)
	if flag != 0 {
		parsed.step = readPrefetchStep(reader)
	}
	signedSize := len(encoded) - reader.Len()
	if flag == 0 {
		parsed.signature = reader.Rest()
	} else if parsed.signature = reader.Bytes(); reader.Len() > 0 {
		for _, info := range parsed.step.Included {
			parsed.attachments = append(parsed.attachments, reader.Fixed(info.Size))
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("parse block: %w", err)
	}
	parsed.hash = sha256.Sum256(encoded[:signedSize])
	return parsed, nil
}

// readBlock reads what encodeWithBody wrote at the start of encoded.
func readBlock(reader *wire.Reader, encoded []byte, flag byte, maxSize int) *Block {
	if len(encoded) > maxSize {
		reader.Failf("size %d exceeds the limit of %d bytes", len(encoded), maxSize)
	}
	version := reader.Byte() - flag
	if version < 1 || version > FormatVersion {
		reader.Failf("format version %d, expected 1 to %d", version, FormatVersion)
	}
	parsed := &Block{encoded: encoded, Header: Header{
		History: reader.Uvarint(), Sequence: reader.Uvarint(), Term: reader.Uvarint(),
		PreviousIndex: reader.Uvarint(), Index: reader.Uvarint(),
		Stamp: ReadStamp(reader, version), PreviousHash: ReadHash(reader),
	}}
	parsed.compressedBody = reader.Bytes()
	return parsed
}

// Bytes returns the encoded block. Callers must not modify it.
func (b *Block) Bytes() []byte { return b.encoded[:len(b.encoded):len(b.encoded)] }

// Hash returns the digest of everything before the signature.
func (b *Block) Hash() Hash { return b.hash }

// Signature returns what the Signer has appended. Callers must not modify it.
func (b *Block) Signature() []byte { return b.signature }

// Position returns the position of a store that has applied b.
func (b *Block) Position() Position {
	return Position{History: b.History, Sequence: b.Sequence, Index: b.Index, Hash: b.hash}
}

// Previous returns the position that the block follows.
// A cluster's first block follows Origin, whatever its PreviousIndex: see system.FirstIndexes.
func (h Header) Previous() Position {
	previous := Position{History: h.History, Sequence: h.Sequence - 1, Index: h.PreviousIndex, Hash: h.PreviousHash}
	if previous.Compare(Origin) == 0 {
		previous.Index = min(previous.Index, Origin.Index)
	}
	return previous
}

// Follows reports whether the block is the successor of position.
func (h Header) Follows(position Position) bool { return h.Previous() == position }

// Verify checks the signature.
func (b *Block) Verify(verifier Verifier) error {
	if err := verifier.VerifyBlock(b); err != nil {
		return fmt.Errorf("verify block %d: %w", b.Sequence, err)
	}
	return nil
}
