// Package format1 reads the catalog and chunks of store format 1, so that the store
// can migrate them. It writes nothing, and must not change with later formats.
package format1

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// Version is the format version in the catalog's envelope.
const Version = 1

// Catalog describes a base whose ranges may come from different checkpoints, as
// while one was being written or after a snapshot.
type Catalog struct {
	// Every range is as of a checkpoint from Oldest to Newest.
	Oldest, Newest block.Position
	OldestTime     int64
	Generation     uint64
	// Ranges is ordered by space and key, and covers every key exactly once.
	Ranges []Range
}

// Range says that a chunk holds the items of Keys as of block Sequence. The chunk may hold other items too.
type Range struct {
	Space    kv.Space
	Keys     kv.Range
	Sequence uint64
	// itemCount is that of the chunk, or 0 if the range has none.
	itemCount uint64
	hash      block.Hash
}

// ReadCatalog decodes the payload of a catalog, up to its list of manifests, which a migration does not need.
func ReadCatalog(reader *wire.Reader) (*Catalog, error) {
	const spaceCount, minRangeSize = 4, 4
	catalog := &Catalog{
		Oldest: block.ReadPosition(reader), Newest: block.ReadPosition(reader),
		OldestTime: int64(reader.Uvarint()), Generation: reader.Uvarint(),
	}
	for space := range kv.Space(spaceCount) {
		ranges := wire.ReadList(reader, minRangeSize, readRange)
		if len(ranges) == 0 || len(ranges[0].Keys.Start) > 0 {
			reader.Failf("no range of space %d starts at the empty key", space)
		}
		for i := range ranges {
			ranges[i].Space = space
			if i == 0 {
				continue
			}
			if bytes.Compare(ranges[i-1].Keys.Start, ranges[i].Keys.Start) >= 0 {
				reader.Failf("range %d of space %d is out of order", i, space)
			}
			ranges[i-1].Keys.End = ranges[i].Keys.Start
		}
		catalog.Ranges = append(catalog.Ranges, ranges...)
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode catalog of format 1: %w: %w", mapped.ErrCorrupt, err)
	}
	return catalog, nil
}

func readRange(reader *wire.Reader) Range {
	decoded := Range{Keys: kv.Range{Start: reader.Bytes()}, Sequence: reader.Uvarint()}
	_, hasChunk := reader.Bool(), reader.Bool() // The first tells whether the chunk has other items.
	if hasChunk {
		decoded.hash, _, decoded.itemCount = block.ReadHash(reader), reader.Uvarint(), reader.Uvarint()
		_, _, _ = reader.Byte(), reader.Bytes(), reader.Bool() // The space, the last key, and whether an item expires.
	}
	return decoded
}

// VisitItems verifies the range's chunk in directory, and calls visit for the range's items in key order.
func (r *Range) VisitItems(directory string, visit func(*kv.Item) error) error {
	if r.itemCount == 0 {
		return nil
	}
	path := filepath.Join(directory, r.hash.String()+".chunk")
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if actual := block.Hash(sha256.Sum256(data)); actual != r.hash {
		return fmt.Errorf("%s has hash %s: %w", path, actual, mapped.ErrCorrupt)
	}
	reader := wire.NewReader(data)
	reader.Fixed(len("EPCHUNK1"))
	for range r.itemCount {
		item := readRecord(reader)
		if err := reader.Err(); err != nil {
			return fmt.Errorf("decode %s: %w: %w", path, mapped.ErrCorrupt, err)
		}
		if !r.Keys.Contains(item.Key) {
			continue
		}
		if err := visit(&item); err != nil {
			return err
		}
	}
	return nil
}

// readRecord ignores the record's checksums, since the whole file has been verified.
func readRecord(reader *wire.Reader) (item kv.Item) {
	const prefixSize = 12 // The header's checksum and size, and the value's checksum.
	prefix := reader.Fixed(prefixSize)
	if reader.Err() != nil {
		return item
	}
	header := wire.NewReader(reader.Fixed(int(binary.LittleEndian.Uint32(prefix[4:])) - prefixSize))
	valueSize := header.Uvarint()
	item.ModIndex, item.CreateIndex, item.Version = header.Uvarint(), header.Uvarint(), header.Uvarint()
	item.SetAttributes(kv.NewFormat2Attributes(int64(header.Uvarint())))
	_ = header.Uvarint() // The record's ordinal.
	item.Key, item.Value = header.Rest(), reader.Fixed(int(valueSize))
	if err := header.Err(); err != nil {
		reader.Failf("%v", err)
	}
	return item
}
