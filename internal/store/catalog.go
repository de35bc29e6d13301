package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// catalog is the root of the store's files. Replacing its file is the commit
// point of each checkpoint step and of a snapshot.
type catalog struct {
	// number names the directory of the generation.
	number uint64
	base   *base
	// checkpoints holds complete checkpoints, oldest first, and is never modified
	// in place. A replica lists one at most, and keeps only the chunks in base.
	checkpoints []*Manifest
}

// newCatalog returns the first catalog of a store that starts at manifest.
func newCatalog(manifest *Manifest) catalog {
	return catalog{number: 1, base: newBase(manifest), checkpoints: []*Manifest{manifest}}
}

// chunkSizes is a set of chunks with their sizes in bytes.
type chunkSizes map[block.Hash]int

// listLiveChunks returns the chunks that must stay on disk.
func (c *catalog) listLiveChunks(isVoter bool) chunkSizes {
	live := chunkSizes{}
	for file := range c.base.scanChunks() {
		live[file.info.Hash] = file.info.Size
	}
	if isVoter {
		for _, manifest := range c.checkpoints {
			for _, info := range manifest.Chunks {
				live[info.Hash] = info.Size
			}
		}
	}
	return live
}

// sealEnvelope prefixes payload with a checksum and the format version. This
// prefix is the same in every version, which tells a newer file from a damaged one.
func sealEnvelope(version byte, payload []byte) []byte {
	sealed := append([]byte{0, 0, 0, 0, version}, payload...)
	binary.LittleEndian.PutUint32(sealed, wire.Checksum(sealed[4:]))
	return sealed
}

// openEnvelope returns a reader of the payload of sealed.
func openEnvelope(sealed []byte) (*wire.Reader, error) {
	reader := wire.NewReader(sealed)
	checksum, version := reader.Uint32(), reader.Byte()
	if reader.Err() != nil || checksum != wire.Checksum(sealed[4:]) {
		return nil, fmt.Errorf("verify file checksum: %w", ErrCorrupt)
	}
	if version != formatVersion {
		return nil, fmt.Errorf("%w %d, expected %d", ErrUnknownVersion, version, formatVersion)
	}
	return reader, nil
}

func (d disk) writeCatalog(c catalog) error { return d.writeFile(d.getPath(catalogName), c.encode()) }

func (c *catalog) encode() []byte {
	buffer := block.AppendPosition(block.AppendPosition(nil, c.base.oldest), c.base.newest)
	buffer = wire.AppendUvarints(buffer, uint64(c.base.oldestTime), c.number)
	for _, ranges := range c.base.spaces {
		buffer = wire.AppendList(buffer, ranges, appendBaseRange)
	}
	buffer = wire.AppendList(buffer, c.checkpoints, func(buffer []byte, manifest **Manifest) []byte {
		return append(buffer, (*manifest).Encode()...)
	})
	return sealEnvelope(formatVersion, buffer)
}

func decodeCatalog(encoded []byte) (catalog, error) {
	reader, err := openEnvelope(encoded)
	if err != nil {
		return catalog{}, fmt.Errorf("decode catalog: %w", err)
	}
	decoded := catalog{
		base: &base{
			oldest: block.ReadPosition(reader), newest: block.ReadPosition(reader), oldestTime: int64(reader.Uvarint()),
		},
		number: reader.Uvarint(),
	}
	for space := range spaceCount {
		decoded.base.spaces[space] = readBaseRanges(reader)
	}
	decoded.checkpoints = wire.ReadList(reader, minManifestSize, readManifest)
	if err := reader.Finish(); err != nil {
		return catalog{}, fmt.Errorf("decode catalog: %w: %w", ErrCorrupt, err)
	}
	return decoded, nil
}

func appendBaseRange(buffer []byte, r *shard) []byte {
	buffer = wire.AppendUvarints(wire.AppendBytes(buffer, r.keys.Start), r.sequence)
	buffer = wire.AppendBool(wire.AppendBool(buffer, r.isClipped), r.chunk != nil)
	if r.chunk != nil {
		buffer = appendChunkInfo(buffer, &r.chunk.info)
	}
	return buffer
}

func readBaseRanges(reader *wire.Reader) []shard {
	const minRangeSize = 4
	ranges := wire.ReadList(reader, minRangeSize, func(reader *wire.Reader) shard {
		r := shard{
			keys: kv.Range{Start: bytes.Clone(reader.Bytes())}, sequence: reader.Uvarint(), isClipped: reader.Bool(),
		}
		if reader.Bool() {
			r.chunk = &chunkFile{info: readChunkInfo(reader)}
		}
		return r
	})
	if len(ranges) == 0 || len(ranges[0].keys.Start) > 0 {
		reader.Failf("no base range starts at the empty key")
	}
	for i := 1; i < len(ranges); i++ {
		if bytes.Compare(ranges[i-1].keys.Start, ranges[i].keys.Start) >= 0 {
			reader.Failf("base range %d is out of order", i)
		}
		ranges[i-1].keys.End = ranges[i].keys.Start
	}
	return ranges
}
