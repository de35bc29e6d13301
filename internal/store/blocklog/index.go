package blocklog

import (
	"encoding/binary"
	"errors"
	"os"

	"github.com/hulvane/epilog/internal/model/wire"
)

// An index file holds the entries of a sealed segment that has been synced, so that Open
// need not read the segment. It is a cache: it is never synced, and failures are ignored.
const indexSuffix = ".index"

func (s *segment) getIndexPath() string { return s.file.Name() + indexSuffix }

// writeIndex does nothing if the file exists.
func (s *segment) writeIndex() {
	if _, err := os.Stat(s.getIndexPath()); !errors.Is(err, os.ErrNotExist) {
		return
	}
	encoded := wire.AppendList(make([]byte, 4), s.entries, func(buffer []byte, e *entry) []byte {
		return wire.AppendUvarints(buffer, uint64(e.endOffset), e.index, uint64(e.elapsed))
	})
	binary.LittleEndian.PutUint32(encoded, wire.Checksum(encoded[4:]))
	_ = os.WriteFile(s.getIndexPath(), encoded, 0o600)
}

// loadIndex sets the entries of a segment of size bytes, if an intact index describes
// its length and its first and last records. Damage to the others shows when they are read.
func (s *segment) loadIndex(size int64) (isLoaded bool, err error) {
	const minEntrySize = 3
	encoded, err := os.ReadFile(s.getIndexPath())
	if err != nil {
		return false, err
	}
	reader := wire.NewReader(encoded)
	if checksum := reader.Uint32(); reader.Err() != nil || checksum != wire.Checksum(encoded[4:]) {
		return false, nil
	}
	s.entries = wire.ReadList(reader, minEntrySize, func(reader *wire.Reader) entry {
		return entry{endOffset: int64(reader.Uvarint()), index: reader.Uvarint(), elapsed: int64(reader.Uvarint())}
	})
	if reader.Finish() != nil || len(s.entries) == 0 || s.size() != size {
		return false, nil
	}
	for _, sequence := range []uint64{s.firstSequence, s.endSequence() - 1} {
		actual, err := s.readBlock(sequence)
		expected := s.entries[sequence-s.firstSequence]
		if err != nil || actual.Index != expected.index || actual.Elapsed != expected.elapsed {
			return false, err
		}
	}
	return true, nil
}

func removeIndex(segmentPath string) { _ = os.Remove(segmentPath + indexSuffix) }
