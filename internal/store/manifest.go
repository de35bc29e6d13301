package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/delta"
)

// formatVersion covers manifests, chunks, delta files and the catalog.
const formatVersion = 1

// The private key spaces put bookkeeping into views, checkpoints and snapshots
// without further code.
const (
	// requestSpace maps a block's sequence to the records of its request IDs.
	requestSpace = kv.System + 1 + iota
	// stagingSpace holds the fragments of open stagings. It must be the last
	// space; see base.
	stagingSpace

	spaceCount kv.Space = delta.SpaceCount
)

// ChunkInfo describes one chunk of a checkpoint. The chunk holds the items of
// Space after the previous chunk's LastKey, up to and including its own.
type ChunkInfo struct {
	Hash            block.Hash
	Size, ItemCount int
	Space           kv.Space
	LastKey         []byte
	HasExpiry       bool
}

// Manifest lists the chunks that hold the state at Position. Every node
// computes the same one. It must not be modified.
type Manifest struct {
	Position block.Position
	Time     int64
	// Chunks is ordered by Space, then LastKey.
	Chunks []ChunkInfo
}

// Hash returns the digest that a block.CheckpointAttestation names.
func (m *Manifest) Hash() block.Hash { return sha256.Sum256(m.Encode()) }

// Size returns the total bytes of the chunks.
func (m *Manifest) Size() (size int64) {
	for i := range m.Chunks {
		size += int64(m.Chunks[i].Size)
	}
	return size
}

// Encode returns the canonical encoding of m.
func (m *Manifest) Encode() []byte {
	buffer := wire.AppendUvarints(block.AppendPosition([]byte{formatVersion}, m.Position), uint64(m.Time))
	return wire.AppendList(buffer, m.Chunks, appendChunkInfo)
}

// DecodeManifest reverses Manifest.Encode. The result aliases encoded.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	reader := wire.NewReader(encoded)
	manifest := readManifest(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	return manifest, nil
}

const minChunkInfoSize, minManifestSize = 37, 38

func readManifest(reader *wire.Reader) *Manifest {
	if version := reader.Byte(); version != formatVersion {
		reader.Failf("manifest format version %d, expected %d", version, formatVersion)
	}
	manifest := &Manifest{
		Position: block.ReadPosition(reader), Time: int64(reader.Uvarint()),
		Chunks: wire.ReadList(reader, minChunkInfoSize, readChunkInfo),
	}
	for i := 1; i < len(manifest.Chunks); i++ {
		previous, next := &manifest.Chunks[i-1], &manifest.Chunks[i]
		if cmp.Or(cmp.Compare(previous.Space, next.Space), bytes.Compare(previous.LastKey, next.LastKey)) >= 0 {
			reader.Failf("chunk %d is out of order", i)
		}
	}
	return manifest
}

func appendChunkInfo(buffer []byte, info *ChunkInfo) []byte {
	buffer = wire.AppendUvarints(append(buffer, info.Hash[:]...), uint64(info.Size), uint64(info.ItemCount))
	return wire.AppendBool(wire.AppendBytes(append(buffer, byte(info.Space)), info.LastKey), info.HasExpiry)
}

func readChunkInfo(reader *wire.Reader) ChunkInfo {
	hash, size, itemCount := block.ReadHash(reader), reader.Uvarint(), reader.Uvarint()
	if size > chunk.MaxSize || itemCount == 0 || itemCount > size {
		reader.Failf("chunk %s has %d items in %d bytes", hash, itemCount, size)
	}
	return ChunkInfo{
		Hash: hash, Size: int(size), ItemCount: int(itemCount),
		Space: readSpace(reader), LastKey: reader.Bytes(), HasExpiry: reader.Bool(),
	}
}

func readSpace(reader *wire.Reader) kv.Space { return kv.Space(reader.Enum(byte(spaceCount - 1))) }
