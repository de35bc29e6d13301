package block

import (
	"encoding/binary"
	"fmt"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/wire"
)

// RequestRetention is the least elapsed time for which request IDs are remembered.
const RequestRetention = requestid.PromisedLifetime + requestid.AttemptLifetime

// Body is the content of a block. It holds effects only: applying it takes no
// decision. A store applies Fragments, then Transactions, then AbortedStagings.
// An empty Body is a heartbeat.
type Body struct {
	Fragments       []Fragment
	Transactions    []Transaction
	AbortedStagings []uint64
	// Checkpoint tells every node to checkpoint the state after this block.
	Checkpoint bool
	// IsFullCheckpoint makes that checkpoint a function of the state alone. Otherwise it extends the previous one.
	IsFullCheckpoint bool
	// Certificate, if set, vouches for an earlier checkpoint.
	Certificate *CheckpointAttestation
	// Prefetch, if set, includes Attachments. Only Seal reads these two: DecodeBody returns the
	// attachments as the first Fragments.
	Prefetch    *PrefetchStep
	Attachments []*Attachment
}

// CheckpointAttestation records that a majority of voters computed ManifestHash for the
// checkpoint at Sequence.
type CheckpointAttestation struct {
	Sequence     uint64
	ManifestHash Hash
}

// Transaction is an atomic change, or the recorded outcome of a request that
// changed nothing.
type Transaction struct {
	// Index is the store's index after the transaction. Seal and DecodeBody
	// derive it from Modifies.
	Index uint64
	// Modifies is set if the transaction takes the next index. Otherwise its
	// operations, if any, are the cluster's own maintenance: of kv.System, or a kv.Restate.
	Modifies        bool
	ConditionFailed bool
	// Override is set if an administrator bypassed guards and freezes.
	Override  bool
	RequestID string
	// IsRequestIDScoped is set if RequestID is unique only among those of Author. It is
	// clear in blocks of format 1, whose IDs were shared by all tokens.
	IsRequestIDScoped bool
	// RequestDigest tells a retry from a different request with the same ID.
	RequestDigest   uint64
	Author, Message string
	// The operations of Staged, if set, apply before Ops.
	Staged *StagedReference
	Ops    []kv.Op
}

// RequestRecord is what is remembered of a request ID.
type RequestRecord struct {
	Digest, Index             uint64
	Modifies, ConditionFailed bool
}

// BuildRequestKey returns the key under which the request ID of author is remembered.
func BuildRequestKey(author, requestID string) string { return author + "\x00" + requestID }

// RequestKey returns the key of t's RequestRecord, or "" if t has no RequestID.
func (t *Transaction) RequestKey() string {
	if t.IsRequestIDScoped {
		return BuildRequestKey(t.Author, t.RequestID)
	}
	return t.RequestID
}

// RequestRecord returns what is remembered of t.RequestID.
func (t *Transaction) RequestRecord() RequestRecord {
	return RequestRecord{
		Digest: t.RequestDigest, Index: t.Index, Modifies: t.Modifies, ConditionFailed: t.ConditionFailed,
	}
}

// DecodeBody decompresses and decodes the body. Its keys and values share one
// new allocation.
func (b *Block) DecodeBody() (*Body, error) { return new(Decoder).DecodeBody(b) }

// Decoder holds the buffers of a decoded body. What does not fit in them is allocated.
type Decoder struct {
	encoded      []byte
	transactions []Transaction
	ops          []kv.Op
	// These many elements belong to the last body.
	usedTransactionCount, usedOpCount int
}

// ReusedOpCount is the operations of the largest fragment of short keys, such as those of a list of addresses.
const ReusedOpCount = 8 << 10

// NewDecoder returns a Decoder with room for a block at ten times the reference load, or for a fragment.
func NewDecoder() *Decoder {
	return &Decoder{
		encoded: make([]byte, 1<<20), transactions: make([]Transaction, 1<<10), ops: make([]kv.Op, ReusedOpCount),
	}
}

// DecodeBody is Block.DecodeBody, but its result is valid only until the next call.
func (d *Decoder) DecodeBody(source *Block) (*Body, error) {
	if source.IsDetached() {
		return nil, fmt.Errorf("decode block %d: %w", source.Sequence, ErrDetached)
	}
	encoded, err := source.decompressBody(d.encoded)
	if err != nil {
		return nil, fmt.Errorf("decode block %d: %w", source.Sequence, err)
	}
	if len(encoded) > len(d.encoded) {
		d = new(Decoder) // Reused operations would keep the allocation reachable.
	}
	clear(d.transactions[:d.usedTransactionCount])
	d.usedOpCount = 0
	body, err := d.decodeBody(encoded, source.Header)
	if err != nil || len(source.attachments) == 0 {
		return body, err
	}
	fragments, err := d.decodeAttachments(source, d.encoded[min(len(encoded), len(d.encoded)):])
	if err != nil {
		return nil, fmt.Errorf("decode the attachments of block %d: %w", source.Sequence, err)
	}
	body.Fragments = append(fragments, body.Fragments...)
	return body, nil
}

// decompressBody overwrites buffer if the result fits in it.
func (b *Block) decompressBody(buffer []byte) ([]byte, error) {
	switch {
	case b.plainBody != nil:
		return append(buffer[:0], b.plainBody...), nil
	case b.IsFiltered():
		return wire.Decompress(buffer, b.compressedBody, MaxFilteredBodySize)
	default:
		return wire.Decompress(buffer, b.compressedBody, MaxBodySize)
	}
}

func (d *Decoder) decodeBody(encoded []byte, header Header) (*Body, error) {
	reader := wire.NewReader(encoded)
	body := d.readBody(reader)
	if lastIndex := body.assignIndexes(header.PreviousIndex); lastIndex != header.Index {
		reader.Failf("transactions end at index %d, expected %d", lastIndex, header.Index)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode block %d: %w", header.Sequence, err)
	}
	return body, nil
}

// assignIndexes numbers the transactions after index and returns the last index.
func (b *Body) assignIndexes(index uint64) uint64 {
	for i := range b.Transactions {
		if b.Transactions[i].Modifies {
			index++
		}
		b.Transactions[i].Index = index
	}
	return index
}

// estimateSize returns a buffer capacity that usually holds a record with ops.
func estimateSize(ops []kv.Op) int { return kv.SumSizes(ops) + 8*len(ops) + 96 }

func (b *Body) encode() []byte {
	capacity := 0
	for i := range b.Fragments {
		capacity += b.Fragments[i].estimateSize()
	}
	for i := range b.Transactions {
		capacity += estimateSize(b.Transactions[i].Ops)
	}
	return appendBody(make([]byte, 0, capacity), b)
}

func appendBody(buffer []byte, body *Body) []byte {
	buffer = wire.AppendList(buffer, body.Fragments, appendFragment)
	buffer = wire.AppendList(buffer, body.Transactions, appendTransaction)
	buffer = wire.AppendUvarints(wire.AppendUvarints(buffer, uint64(len(body.AbortedStagings))),
		body.AbortedStagings...)
	switch {
	case !body.Checkpoint:
		buffer = append(buffer, noCheckpoint)
	case body.IsFullCheckpoint:
		buffer = append(buffer, fullCheckpoint)
	default:
		buffer = append(buffer, incrementalCheckpoint)
	}
	if body.Certificate == nil {
		return append(buffer, 0)
	}
	buffer = wire.AppendUvarints(append(buffer, manifestVersion), body.Certificate.Sequence)
	return append(buffer, body.Certificate.ManifestHash[:]...)
}

// The values of a body's checkpoint byte.
const (
	noCheckpoint = iota
	fullCheckpoint
	incrementalCheckpoint
)

// manifestVersion marks an attestation of a manifest of format 2 or later, whose hash covers its own
// version. A store converts a manifest of format 1 when it opens, so an attestation of one is decoded as absent.
const manifestVersion = 2

func (d *Decoder) readBody(reader *wire.Reader) *Body {
	const minFragmentSize, minTransactionSize = 3, 8
	body := &Body{
		Fragments:       wire.ReadList(reader, minFragmentSize, d.readFragment),
		Transactions:    wire.ReadListInto(d.transactions, reader, minTransactionSize, d.readTransaction),
		AbortedStagings: wire.ReadList(reader, 1, (*wire.Reader).Uvarint),
	}
	d.usedTransactionCount = min(len(body.Transactions), len(d.transactions))
	checkpoint := reader.Enum(incrementalCheckpoint)
	body.Checkpoint, body.IsFullCheckpoint = checkpoint != noCheckpoint, checkpoint == fullCheckpoint
	if version := reader.Enum(manifestVersion); version > 0 {
		attestation := &CheckpointAttestation{Sequence: reader.Uvarint(), ManifestHash: ReadHash(reader)}
		if version == manifestVersion {
			body.Certificate = attestation
		}
	}
	return body
}

// The bits of a transaction's third byte.
const (
	optionOverride = 1 << iota
	optionScopedRequestID
)

func appendTransaction(buffer []byte, t *Transaction) []byte {
	var options byte
	if t.Override {
		options |= optionOverride
	}
	if t.IsRequestIDScoped {
		options |= optionScopedRequestID
	}
	buffer = append(wire.AppendBool(wire.AppendBool(buffer, t.Modifies), t.ConditionFailed), options)
	for _, text := range []string{t.Author, t.Message, t.RequestID} {
		buffer = wire.AppendBytes(buffer, text)
	}
	if t.RequestID != "" {
		buffer = binary.LittleEndian.AppendUint64(buffer, t.RequestDigest)
	}
	buffer = wire.AppendBool(buffer, t.Staged != nil)
	if t.Staged != nil {
		buffer = append(wire.AppendUvarints(buffer, t.Staged.ID, t.Staged.FragmentCount), t.Staged.Hash[:]...)
	}
	return kv.AppendOps(buffer, t.Ops)
}

func (d *Decoder) readTransaction(reader *wire.Reader) Transaction {
	t := Transaction{Modifies: reader.Bool(), ConditionFailed: reader.Bool()}
	options := reader.Enum(optionOverride | optionScopedRequestID)
	t.Override, t.IsRequestIDScoped = options&optionOverride != 0, options&optionScopedRequestID != 0
	t.Author, t.Message, t.RequestID = reader.Text(), reader.Text(), reader.Text()
	if t.RequestID != "" {
		t.RequestDigest = reader.Uint64()
	}
	if reader.Bool() {
		t.Staged = &StagedReference{ID: reader.Uvarint(), FragmentCount: reader.Uvarint(), Hash: ReadHash(reader)}
	}
	t.Ops = d.readOps(reader)
	return t
}

func (d *Decoder) readOps(reader *wire.Reader) []kv.Op {
	ops := kv.ReadOpsInto(d.ops[d.usedOpCount:], reader)
	d.usedOpCount = min(d.usedOpCount+len(ops), len(d.ops))
	return ops
}
