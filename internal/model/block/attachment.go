package block

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/wire"
)

// An attachment is a compressed Fragment that travels ahead of the log. One block announces its hash, the nodes
// fetch it, and a later block includes it. The hash and the signature of that block cover only the attachment's
// hash, so the block has two encodings:
//
//   - The complete block ends with its attachments. Disks, catch-up and followers have only this one, so no reader
//     of the log depends on an attachment having arrived earlier.
//   - The detached block omits them. Gossip and Raft send it to nodes that hold the attachments already.
const (
	// prefetchFlag is added to the format version of a block that has a PrefetchStep.
	prefetchFlag = 0x40
	// MaxAttachmentSize bounds an attachment, both before and after compression.
	MaxAttachmentSize = 1 << 20
)

// ComputeMaxPendingSize bounds the attachments that a node holds and no block has included, and so how far a fast site
// can be ahead of the slowest. memoryLimit is that of the node's process in bytes, or 0 if there is none.
func ComputeMaxPendingSize(memoryLimit int64) int {
	const minSize, maxSize, divisor = 16 << 20, 64 << 20, 16
	return int(min(max(cmp.Or(memoryLimit/divisor, maxSize), minSize), maxSize))
}

// ErrDetached reports a block without its attachments, where the complete one is needed.
var ErrDetached = errors.New("the block lacks its attachments")

// AttachmentInfo identifies the compressed bytes of an attachment.
type AttachmentInfo struct {
	Hash Hash
	Size int
}

// DescribeAttachment returns the AttachmentInfo of data.
func DescribeAttachment(data []byte) AttachmentInfo {
	return AttachmentInfo{Hash: sha256.Sum256(data), Size: len(data)}
}

// PrefetchStep is one block's part of a prefetch: the attachments of one staging, numbered from 0. At most one
// prefetch is open. It ends with IsLast, with the first step of another, or with its term.
type PrefetchStep struct {
	// ID rises with each prefetch of a history, and is never 0.
	ID uint64
	// Announced has the numbers from FirstAnnounced on.
	FirstAnnounced uint64
	Announced      []AttachmentInfo
	// Included has the numbers from FirstIncluded on. They are fragments of StagingID, before those of the Body.
	FirstIncluded, StagingID uint64
	Included                 []AttachmentInfo
	// IsLast abandons the announced attachments that no block has included.
	IsLast bool
}

// PrefetchPosition states that a node holds, or has applied, the first Count attachments of prefetch ID.
type PrefetchPosition struct{ ID, Count uint64 }

// Compare orders positions by ID, then Count.
func (p PrefetchPosition) Compare(other PrefetchPosition) int {
	return cmp.Or(cmp.Compare(p.ID, other.ID), cmp.Compare(p.Count, other.Count))
}

// GetCount returns the attachments of prefetch id that p covers.
func (p PrefetchPosition) GetCount(id uint64) uint64 {
	if p.ID != id {
		return 0
	}
	return p.Count
}

// Covers reports whether a node at p can complete the block that has step.
func (p PrefetchPosition) Covers(step *PrefetchStep) bool {
	return p.GetCount(step.ID) >= step.FirstIncluded+uint64(len(step.Included))
}

// AppendPrefetchPosition appends the encoding of position.
func AppendPrefetchPosition(buffer []byte, position PrefetchPosition) []byte {
	return wire.AppendUvarints(buffer, position.ID, position.Count)
}

// ReadPrefetchPosition reads what AppendPrefetchPosition wrote.
func ReadPrefetchPosition(reader *wire.Reader) PrefetchPosition {
	return PrefetchPosition{ID: reader.Uvarint(), Count: reader.Uvarint()}
}

// Attachment is the leader's form of an attachment.
type Attachment struct {
	// Fragment's StagingID is not encoded, so an attachment can be announced before its staging starts.
	Fragment Fragment
	// Compress sets the remaining fields.
	Info        AttachmentInfo
	Data        []byte
	decodedSize int
}

// Compress returns the error with which a node would refuse to decode a.
func (a *Attachment) Compress() error {
	buffer := hashBuffers.Get().(*[]byte)
	defer hashBuffers.Put(buffer)
	*buffer = appendFragmentContent(slices.Grow((*buffer)[:0], a.Fragment.estimateSize()), &a.Fragment)
	a.Data = slices.Clone(wire.Compress(*buffer)) // The result has spare capacity, and is held for seconds.
	a.Info, a.decodedSize = DescribeAttachment(a.Data), len(*buffer)
	if size := max(len(*buffer), len(a.Data)); size > MaxAttachmentSize {
		return fmt.Errorf("attachment has %d bytes, over the limit of %d", size, MaxAttachmentSize)
	}
	return useCheckDecoder(func(decoder *Decoder) error {
		_, err := decoder.decodeAttachment(*buffer, 0)
		return err
	})
}

func (d *Decoder) decodeAttachment(encoded []byte, stagingID uint64) (Fragment, error) {
	reader := wire.NewReader(encoded)
	fragment := d.readFragmentContent(reader, stagingID)
	return fragment, reader.Finish()
}

// decodeAttachments decompresses into buffer, as far as that has room.
func (d *Decoder) decodeAttachments(source *Block, buffer []byte) (fragments []Fragment, err error) {
	totalSize := 0
	for _, data := range source.attachments {
		encoded, err := wire.Decompress(buffer, data, min(MaxAttachmentSize, MaxBodySize-totalSize))
		if err != nil {
			return nil, err
		}
		fragment, err := d.decodeAttachment(encoded, source.step.StagingID)
		if err != nil {
			return nil, err
		}
		fragments, buffer = append(fragments, fragment), buffer[min(len(encoded), len(buffer)):]
		totalSize += len(encoded)
	}
	return fragments, nil
}

func appendPrefetchStep(buffer []byte, step *PrefetchStep) []byte {
	appendInfo := func(buffer []byte, info *AttachmentInfo) []byte {
		return wire.AppendUvarints(append(buffer, info.Hash[:]...), uint64(info.Size))
	}
	buffer = wire.AppendUvarints(buffer, step.ID, step.FirstAnnounced, step.FirstIncluded, step.StagingID)
	buffer = wire.AppendList(wire.AppendList(buffer, step.Announced, appendInfo), step.Included, appendInfo)
	return wire.AppendBool(buffer, step.IsLast)
}

func readPrefetchStep(reader *wire.Reader) *PrefetchStep {
	readInfo := func(reader *wire.Reader) AttachmentInfo {
		hash, size := ReadHash(reader), reader.Uvarint()
		if size == 0 || size > MaxAttachmentSize {
			reader.Failf("attachment of %d bytes, expected 1 to %d", size, MaxAttachmentSize)
			return AttachmentInfo{}
		}
		return AttachmentInfo{Hash: hash, Size: int(size)}
	}
	const minInfoSize = sha256.Size + 1
	return &PrefetchStep{
		ID: reader.Uvarint(), FirstAnnounced: reader.Uvarint(), FirstIncluded: reader.Uvarint(),
		StagingID: reader.Uvarint(), Announced: wire.ReadList(reader, minInfoSize, readInfo),
		Included: wire.ReadList(reader, minInfoSize, readInfo), IsLast: reader.Bool(),
	}
}

// HasPrefetchStep reports, without parsing it, whether the block in encoded has a PrefetchStep.
func HasPrefetchStep(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0] == FormatVersion+prefetchFlag
}

// GetPrefetchStep returns nil if b has none. Callers must not modify it.
func (b *Block) GetPrefetchStep() *PrefetchStep { return b.step }

// IsDetached reports whether b includes attachments that it does not hold.
func (b *Block) IsDetached() bool { return b.step != nil && len(b.attachments) < len(b.step.Included) }

// Detach returns b without its attachments, and shares no memory with those.
func (b *Block) Detach() *Block {
	if len(b.attachments) == 0 {
		return b
	}
	return b.copyWithAttachments(nil)
}

// Attach returns the complete form of the detached block b. The caller has checked
// attachments against the Included of its step.
func (b *Block) Attach(attachments [][]byte) *Block { return b.copyWithAttachments(attachments) }

// GetDetachedSize returns the encoded size of b without its attachments.
func (b *Block) GetDetachedSize() int {
	size := len(b.encoded)
	for _, data := range b.attachments {
		size -= len(data)
	}
	return size
}

func (b *Block) copyWithAttachments(attachments [][]byte) *Block {
	encoded := slices.Concat(append([][]byte{b.encoded[:b.GetDetachedSize()]}, attachments...)...)
	copied, err := parseSigned(encoded)
	if err != nil {
		panic(fmt.Errorf("copy block %d with %d attachments: %w", b.Sequence, len(attachments), err))
	}
	return copied
}

// ParseDetached is Parse for the result of Detach. It refuses a complete block with attachments, because
// the erasure code of gossip needs all nodes to hold the same bytes.
func ParseDetached(encoded []byte) (*Block, error) {
	parsed, err := parseSigned(encoded)
	if err == nil && len(parsed.attachments) > 0 {
		return nil, fmt.Errorf("parse block %d: it has %d attachments, expected none", parsed.Sequence,
			len(parsed.attachments))
	}
	return parsed, err
}

// parseComplete is Parse, except that it does not hash the attachments.
func parseComplete(encoded []byte) (*Block, error) {
	parsed, err := parseSigned(encoded)
	if err == nil && parsed.IsDetached() {
		return nil, fmt.Errorf("parse block %d: %w", parsed.Sequence, ErrDetached)
	}
	return parsed, err
}

func (b *Block) verifyAttachments() error {
	for i, data := range b.attachments {
		if actual, expected := DescribeAttachment(data), b.step.Included[i]; actual != expected {
			return fmt.Errorf("parse block %d: attachment %d has the hash %s, expected %s: %w", b.Sequence, i,
				actual.Hash, expected.Hash, wire.ErrMalformed)
		}
	}
	return nil
}
