package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// maxRecordSize holds the largest item, its space and six varints.
const maxRecordSize = kv.MaxStoredKeySize + kv.MaxStoredValueSize + 1 + 6*binary.MaxVarintLen64

// ErrInvalid reports input that is not a complete and intact backup.
var ErrInvalid = errors.New("invalid backup")

// Summary describes a backup that was read to its end.
type Summary struct {
	Header
	KeyCount uint64 `json:"key_count"`
	// Checksum is the SHA-256 of the chunks' frame headers and the uncompressed records, in hexadecimal.
	Checksum string `json:"checksum"`
}

// Visitor receives an item, whose bytes are valid only during the call.
type Visitor func(kv.Space, kv.Item) error

// Verify reads a backup and discards its items.
func Verify(input io.Reader) (Summary, error) {
	return Read(input, func(kv.Space, kv.Item) error { return nil }, SkipChunk)
}

// SkipChunk is the ChunkVisitor of a caller that needs no user items.
func SkipChunk(Chunk) error { return nil }

// Read calls visit for each item, ordered by space and then key. If the user items are in chunks, it
// first calls visitChunk for those instead. The checksum comes last, so the caller must not rely on
// any item until Read has succeeded.
func Read(input io.Reader, visit Visitor, visitChunk ChunkVisitor) (Summary, error) {
	version, hasChunks, err := readPreamble(input)
	if err != nil {
		return Summary{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	d := &decoder{digest: sha256.New()}
	for hasChunks && d.readChunk(input) {
		if err := visitChunk(d.chunk); err != nil {
			return Summary{}, err
		}
	}
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize),
		zstd.WithDecodeBuffersBelow(0), zstd.WithDecoderLowmem(false))
	if err != nil {
		return Summary{}, err
	}
	defer decompressor.Close()
	d.input = bufio.NewReader(decompressor)
	for d.readHeader(version); d.readItem(); {
		if err := visit(d.space, d.item); err != nil {
			return Summary{}, err
		}
	}
	d.readChecksum()
	if errors.Is(d.err, io.EOF) || errors.Is(d.err, io.ErrUnexpectedEOF) {
		d.err = errors.New("it is truncated")
	}
	if d.err != nil {
		return Summary{}, fmt.Errorf("%w: %w", ErrInvalid, d.err)
	}
	return d.summary, nil
}

func readPreamble(input io.Reader) (version byte, hasChunks bool, err error) {
	preamble, err := io.ReadAll(io.LimitReader(input, int64(len(magic))+1))
	if err != nil {
		return 0, false, err
	} else if len(preamble) <= len(magic) || string(preamble[:len(magic)]) != magic {
		return 0, false, errors.New("it was not written by `epilog backup`")
	}
	version, hasChunks = preamble[len(magic)]&^hasChunksFlag, preamble[len(magic)]&hasChunksFlag != 0
	if version < 1 || version > formatVersion {
		return 0, false, fmt.Errorf("format version is %d, expected 1 to %d; use the release that wrote it",
			version, formatVersion)
	}
	return version, hasChunks, nil
}

type decoder struct {
	input   *bufio.Reader
	digest  hash.Hash
	buffer  []byte
	summary Summary
	chunk   Chunk // The last one read.
	// space and item are the last item read. previousKey is a copy of its key.
	space       kv.Space
	item        kv.Item
	previousKey []byte
	// err is the first failure. Nothing is read after it.
	err error
}

// readRecord returns no bytes at the end marker, and after a failure.
func (d *decoder) readRecord() []byte {
	var size uint64
	if d.err == nil {
		size, d.err = binary.ReadUvarint(d.input)
	}
	if d.err == nil && size > maxRecordSize {
		d.err = fmt.Errorf("record size %d exceeds the limit of %d", size, maxRecordSize)
	}
	if d.err != nil {
		return nil
	}
	d.digest.Write(binary.AppendUvarint(d.buffer[:0], size))
	d.buffer = slices.Grow(d.buffer[:0], int(size))[:size]
	_, d.err = io.ReadFull(d.input, d.buffer)
	if d.err != nil {
		return nil
	}
	d.digest.Write(d.buffer)
	return d.buffer
}

func (d *decoder) readHeader(version byte) {
	if fields := wire.NewReader(d.readRecord()); d.err == nil {
		position := block.Position{History: fields.Uvarint(), Index: fields.Uvarint()}
		d.summary.Header = NewHeader(position, block.ReadStamp(fields, version))
		d.err = fields.Finish()
	}
}

// readItem reports whether there was another valid item.
func (d *decoder) readItem() bool {
	record := d.readRecord()
	if len(record) == 0 {
		return false
	}
	fields := wire.NewReader(record)
	flags, spaceNumber := kv.ReadFlagsAndEnum(fields, byte(kv.System))
	space := kv.Space(spaceNumber)
	d.item = kv.Item{ModIndex: fields.Uvarint(), CreateIndex: fields.Uvarint(), Version: fields.Uvarint()}
	d.item.SetAttributes(kv.ReadAttributes(fields, flags))
	d.item.Key, d.item.Value = fields.Bytes(), fields.Rest()
	if space < d.space || space == d.space && d.previousKey != nil && bytes.Compare(d.item.Key, d.previousKey) <= 0 {
		fields.Failf("key %.64q is out of order", d.item.Key)
	}
	d.space, d.previousKey, d.err = space, append(d.previousKey[:0], d.item.Key...), fields.Finish()
	if space == kv.User && d.err == nil {
		d.summary.KeyCount++
	}
	return d.err == nil
}

func (d *decoder) readChecksum() {
	if d.err != nil {
		return
	}
	// The extra byte detects data after the checksum.
	recorded, err := io.ReadAll(io.LimitReader(d.input, sha256.Size+1))
	computed := d.digest.Sum(nil)
	d.err = err
	if err == nil && !bytes.Equal(computed, recorded) {
		d.err = fmt.Errorf("checksum is %x, expected %x", computed, recorded)
	}
	d.summary.Checksum = hex.EncodeToString(computed)
}
