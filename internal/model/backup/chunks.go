package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// hasChunksFlag is added to the version of a backup whose user items are in chunks.
	hasChunksFlag = 0x80
	// A frame's header is the kind, the item count (8 bytes), the size (4) and the hash.
	frameHeaderSize = 1 + 8 + 4 + len(block.Hash{})
	// maxChunkSize exceeds that of any chunk of the store.
	maxChunkSize = 32 << 20
)

// ChunkKind says how a chunk relates to those before it.
type ChunkKind byte

const (
	// endOfChunks is a frame without a chunk, whose item count is that of the user keys.
	endOfChunks ChunkKind = iota
	// FirstOfRange begins a key range, beyond the keys of all earlier chunks.
	FirstOfRange
	// NextOfRange has the keys that follow those of the previous chunk.
	NextOfRange
	// Patch overrides the earlier chunks of its key range.
	Patch
)

// Chunk holds user items as the store does. This package does not decode it.
type Chunk struct {
	Kind      ChunkKind
	ItemCount int
	// Hash is the SHA-256 of Data.
	Hash block.Hash
	Data []byte
}

// ChunkVisitor receives a chunk, whose Data is valid only during the call.
type ChunkVisitor func(Chunk) error

// ChunkState is a State that can hand out its chunks. *store.View implements it.
type ChunkState interface {
	State
	// ExportChunks passes every user item to visit, and returns their number.
	ExportChunks(visit ChunkVisitor) (keyCount uint64, err error)
}

// writeChunks writes uncompressed, because the items in a chunk are compressed already. The checksum
// covers each frame's header, and through the hash in that the chunk.
func writeChunks(output, digest io.Writer, state ChunkState) error {
	writeFrame := func(chunk Chunk) error {
		header := binary.LittleEndian.AppendUint64([]byte{byte(chunk.Kind)}, uint64(chunk.ItemCount))
		header = append(binary.LittleEndian.AppendUint32(header, uint32(len(chunk.Data))), chunk.Hash[:]...)
		_, err := io.MultiWriter(digest, output).Write(header)
		if err == nil && len(chunk.Data) > 0 {
			_, err = output.Write(chunk.Data)
		}
		return err
	}
	keyCount, err := state.ExportChunks(writeFrame)
	if err != nil {
		return err
	}
	return writeFrame(Chunk{Kind: endOfChunks, ItemCount: int(keyCount)})
}

// readChunk reports whether there was another intact chunk.
func (d *decoder) readChunk(input io.Reader) bool {
	var header [frameHeaderSize]byte
	if _, d.err = io.ReadFull(input, header[:]); d.err != nil {
		return false
	}
	d.digest.Write(header[:])
	fields := wire.NewReader(header[:])
	kind, itemCount, size := ChunkKind(fields.Enum(byte(Patch))), fields.Uint64(), int(fields.Uint32())
	d.chunk = Chunk{Kind: kind, ItemCount: int(itemCount), Hash: block.ReadHash(fields), Data: d.chunk.Data[:0]}
	if size > maxChunkSize {
		fields.Failf("chunk size %d exceeds the limit of %d", size, maxChunkSize)
	}
	if d.err = fields.Finish(); d.err != nil {
		return false
	} else if kind == endOfChunks {
		d.summary.KeyCount = itemCount
		return false
	}
	d.chunk.Data = slices.Grow(d.chunk.Data, size)[:size]
	if _, d.err = io.ReadFull(input, d.chunk.Data); d.err != nil {
		return false
	}
	if actual := block.Hash(sha256.Sum256(d.chunk.Data)); actual != d.chunk.Hash {
		d.err = fmt.Errorf("chunk %s has hash %s", d.chunk.Hash, actual)
	}
	return d.err == nil
}
