package checkpoint

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/delta"
)

// FormatVersion is the newest version of manifests, chunks, the catalog and the rules that derive one
// checkpoint from the previous one. A checkpoint has the version of the block that marks it, and the catalog
// that of its newest checkpoint. So until the log switches, a release that knows only format 2 computes
// the same manifests, and can open these files.
const FormatVersion = block.FormatVersion

// The private key spaces put bookkeeping into views, checkpoints and snapshots
// without further code.
const (
	// RequestSpace maps a block's sequence to the records of its request IDs.
	RequestSpace = kv.System + 1 + iota
	// StagingSpace holds the fragments of open stagings.
	StagingSpace

	spaceCount kv.Space = delta.SpaceCount
)

// ChunkInfo describes one chunk of a checkpoint.
type ChunkInfo struct {
	Hash block.Hash
	// ItemCount includes tombstones.
	Size, ItemCount int
	Space           kv.Space
	HasExpiry       bool
	// IsPatch is set for a chunk that overrides the preceding ones of its key range. Any other is a base chunk.
	IsPatch bool
	// ContinuesRange is set for a base chunk that shares its patches with the preceding one. Format 2 has none.
	ContinuesRange bool

	// LastKey and Index are set in a base chunk. It holds the items as of Index
	// that follow the previous base chunk's LastKey, up to and including its own.
	LastKey []byte
	Index   uint64

	// patchTotals is set in a patch.
	patchTotals
	// mergeCredit is set in a patch; see layout.selectKeptPatches.
	mergeCredit int
}

// patchTotals describes a key range up to and including one of its patches.
type patchTotals struct {
	// keyCount is the number of keys that exist.
	keyCount int
	// replacedSize estimates the bytes of the base chunks that patches override.
	replacedSize int
	// patchedCount is the number of checkpoints that have patched the range, or 0 in format 2.
	patchedCount int
}

// Manifest lists the chunks that hold the state at Position. Every node
// computes the same one. It must not be modified.
type Manifest struct {
	Position block.Position
	block.Stamp
	// Scope is nil unless the state is that of a scoped follower. Only that follower has such a checkpoint.
	Scope *system.Scope
	// Chunks has the key ranges in order of space and key. Each is its base chunks, then its patches, oldest first.
	Chunks []ChunkInfo
}

// NewOriginManifest returns the checkpoint of an empty store, which is the same in every release since format 2.
func NewOriginManifest() *Manifest {
	return &Manifest{Position: block.Origin, Stamp: block.NewFormat2Stamp(0)}
}

// GetVersion returns the format version of the encoding and of the chunks.
func (m *Manifest) GetVersion() byte { return max(m.Format, block.Format2) }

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
	buffer := m.AppendTimes(block.AppendPosition([]byte{m.GetVersion()}, m.Position))
	if m.Scope != nil {
		buffer[0] |= block.FilteredFlag
		buffer = system.AppendScope(buffer, m.Scope)
	}
	return wire.AppendList(buffer, m.Chunks, func(buffer []byte, info *ChunkInfo) []byte {
		return appendChunkInfo(buffer, info, m.GetVersion())
	})
}

// DecodeManifest reverses Manifest.Encode. The result aliases encoded.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	reader := wire.NewReader(encoded)
	manifest := ReadManifest(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	return manifest, nil
}

// ReadManifest is DecodeManifest for a manifest that other fields follow.
func ReadManifest(reader *wire.Reader) *Manifest {
	const minChunkInfoSize = 39
	firstByte := reader.Byte()
	version := firstByte &^ block.FilteredFlag
	if version < block.Format2 || version > FormatVersion {
		reader.Failf("manifest format version %d, expected %d to %d", version, block.Format2, FormatVersion)
	}
	manifest := &Manifest{Position: block.ReadPosition(reader), Stamp: block.ReadStamp(reader, version)}
	if firstByte != version {
		manifest.Scope = system.ReadScope(reader)
	}
	manifest.Chunks = wire.ReadList(reader, minChunkInfoSize, func(reader *wire.Reader) ChunkInfo {
		return readChunkInfo(reader, version)
	})
	var previous *ChunkInfo // The last base chunk.
	for i := range manifest.Chunks {
		switch next := &manifest.Chunks[i]; {
		case next.IsPatch:
			if previous == nil || previous.Space != next.Space || next.Space > kv.System {
				reader.Failf("patch %d of space %d has no base chunk", i, next.Space)
			}
		case next.ContinuesRange && (i == 0 || previous != &manifest.Chunks[i-1] || previous.Space != next.Space):
			reader.Failf("base chunk %d of space %d continues no key range", i, next.Space)
		case previous != nil &&
			cmp.Or(cmp.Compare(previous.Space, next.Space), bytes.Compare(previous.LastKey, next.LastKey)) >= 0:
			reader.Failf("chunk %d is out of order", i)
		default:
			previous = next
		}
	}
	return manifest
}

func appendChunkInfo(buffer []byte, info *ChunkInfo, version byte) []byte {
	buffer = wire.AppendUvarints(append(buffer, info.Hash[:]...), uint64(info.Size), uint64(info.ItemCount))
	buffer = wire.AppendBool(wire.AppendBool(append(buffer, byte(info.Space)), info.HasExpiry), info.IsPatch)
	if info.IsPatch {
		buffer = wire.AppendUvarints(buffer, uint64(info.keyCount), uint64(info.replacedSize), uint64(info.mergeCredit))
	} else {
		buffer = wire.AppendUvarints(wire.AppendBytes(buffer, info.LastKey), info.Index)
	}
	switch {
	case !hasWideRanges(version, info.Space):
		return buffer
	case info.IsPatch:
		return wire.AppendUvarints(buffer, uint64(info.patchedCount))
	default:
		return wire.AppendBool(buffer, info.ContinuesRange)
	}
}

func readChunkInfo(reader *wire.Reader, version byte) ChunkInfo {
	hash, size, itemCount := block.ReadHash(reader), reader.Uvarint(), reader.Uvarint()
	if size > chunk.MaxSize || itemCount == 0 || itemCount > size {
		reader.Failf("chunk %s has %d items in %d bytes", hash, itemCount, size)
	}
	info := ChunkInfo{
		Hash: hash, Size: int(size), ItemCount: int(itemCount),
		Space: readSpace(reader), HasExpiry: reader.Bool(), IsPatch: reader.Bool(),
	}
	if info.IsPatch {
		info.patchTotals = patchTotals{keyCount: int(reader.Uvarint()), replacedSize: int(reader.Uvarint())}
		info.mergeCredit = int(reader.Uvarint())
	} else {
		info.LastKey, info.Index = reader.Bytes(), reader.Uvarint()
	}
	switch {
	case !hasWideRanges(version, info.Space):
	case info.IsPatch:
		info.patchedCount = int(reader.Uvarint())
	default:
		info.ContinuesRange = reader.Bool()
	}
	return info
}

func readSpace(reader *wire.Reader) kv.Space { return kv.Space(reader.Enum(byte(spaceCount - 1))) }
