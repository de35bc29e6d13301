package blocklog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// docs/design/catch-up.md describes the format.
const (
	// A segment has version 1 while its blocks are of format 1 or 2, and formatVersion otherwise. The layouts are
	// equal. A release that cannot parse a later block thus refuses the log before it changes any file.
	formatVersion     = 2
	segmentMagic      = "EPILOGLG"
	segmentHeaderSize = len(segmentMagic) + 8
	segmentSuffix     = ".log"
	recordHeaderSize  = 32
	// defaultSegmentSize is the size at which a segment is closed. It bounds the
	// disk space that trimmed blocks still occupy.
	defaultSegmentSize = 16 << 20
	maxSegmentSize     = defaultSegmentSize + recordHeaderSize + block.MaxFilteredSize
)

// entry is the in-memory index of one record.
type entry struct {
	endOffset int64
	index     uint64
	elapsed   int64
}

// segment is one file of consecutive blocks. Copies share the backing array of
// entries, whose published elements never change.
type segment struct {
	file          *os.File
	firstSequence uint64
	entries       []entry
}

func getSegmentPath(directory string, firstSequence uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%020d%s", firstSequence, segmentSuffix))
}

// endSequence returns the sequence after the segment's last block.
func (s *segment) endSequence() uint64 { return s.firstSequence + uint64(len(s.entries)) }

// getOffset returns where the record of sequence starts. It accepts endSequence.
func (s *segment) getOffset(sequence uint64) int64 {
	if sequence <= s.firstSequence {
		return int64(segmentHeaderSize)
	}
	return s.entries[sequence-s.firstSequence-1].endOffset
}

func (s *segment) size() int64 { return s.getOffset(s.endSequence()) }

// readBlocks appends the blocks in [from, to) to blocks, with one system call.
// On an error it also returns the blocks before the damaged one.
func (s *segment) readBlocks(blocks []*block.Block, from, to uint64) ([]*block.Block, error) {
	data := make([]byte, s.getOffset(to)-s.getOffset(from))
	length, err := s.file.ReadAt(data, s.getOffset(from))
	if err != nil && !errors.Is(err, io.EOF) {
		return blocks, fmt.Errorf("read block %d: %w", from, err)
	}
	data = data[:length]
	for sequence := from; sequence < to; sequence++ {
		_, encoded, valid := parseRecord(data, sequence)
		if !valid {
			return blocks, fmt.Errorf("read block %d from %s: %w", sequence, s.file.Name(), ErrCorrupt)
		}
		parsed, err := block.ParseStored(encoded)
		if err != nil {
			return blocks, fmt.Errorf("read block %d from %s: %w", sequence, s.file.Name(), err)
		}
		blocks, data = append(blocks, parsed), data[recordHeaderSize+len(encoded):]
	}
	return blocks, nil
}

func (s *segment) readBlock(sequence uint64) (*block.Block, error) {
	blocks, err := s.readBlocks(nil, sequence, sequence+1)
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

func getSegmentVersion(stamp block.Stamp) uint32 {
	if stamp.IsAfterSwitch() {
		return formatVersion
	}
	return 1
}

func appendSegmentHeader(buffer []byte, version uint32) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, segmentMagic...), version)
	return binary.LittleEndian.AppendUint32(buffer, wire.Checksum(buffer[start:]))
}

// parseSegmentHeader returns the format version. The header's checksum tells a
// newer version from a flipped bit.
func parseSegmentHeader(data []byte) (version uint32, valid bool) {
	reader := wire.NewReader(data)
	reader.Fixed(len(segmentMagic))
	version = reader.Uint32()
	return version, bytes.HasPrefix(data, appendSegmentHeader(nil, version))
}

func appendRecord(buffer []byte, appended *block.Block) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, 0, 0, 0, 0), uint32(len(appended.Bytes())))
	for _, field := range [...]uint64{appended.Sequence, appended.Index, uint64(appended.Elapsed)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	buffer = append(buffer, appended.Bytes()...)
	binary.LittleEndian.PutUint32(buffer[start:], wire.Checksum(buffer[start+4:]))
	return buffer
}

// parseRecord decodes the record at the start of data, except for its endOffset.
func parseRecord(data []byte, expectedSequence uint64) (parsed entry, encoded []byte, valid bool) {
	reader := wire.NewReader(data)
	checksum, length, sequence := reader.Uint32(), reader.Uint32(), reader.Uint64()
	parsed = entry{index: reader.Uint64(), elapsed: int64(reader.Uint64())}
	encoded = reader.Fixed(int(length))
	valid = reader.Err() == nil && sequence == expectedSequence &&
		checksum == wire.Checksum(data[4:recordHeaderSize+len(encoded)])
	return parsed, encoded, valid
}
