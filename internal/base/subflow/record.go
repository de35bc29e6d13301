package subflow

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"
)

// recordKind is the first byte of a record.
type recordKind byte

const (
	// kindSegment holds the part of the stream with the record's number, which counts from 0.
	kindSegment recordKind = iota
	// kindInvitation holds the count of subflows to add, in one byte, and the stream's ID. Its number is the round
	// trip, in nanoseconds.
	kindInvitation
	// kindEnd has the count of all segments as its number. It is the last record of the primary connection.
	kindEnd
)

const (
	// headerSize covers the kind, and the little-endian number and length of the payload.
	headerSize = 1 + 8 + 2
	// maxSegmentSize is what a connection with 5% loss carries in two round trips.
	maxSegmentSize = 8 << 10
	// minSubflowCount connections carry over three times the rated load at 5% loss and a round trip of
	// minSubflowCount*roundTripPerSubflow. A longer round trip needs more of them.
	minSubflowCount, maxSubflowCount, roundTripPerSubflow = 8, 64, 2500 * time.Microsecond
)

type record struct {
	kind    recordKind
	number  uint64
	payload []byte
}

func (r record) encode() []byte {
	encoded := append(make([]byte, 0, headerSize+len(r.payload)), byte(r.kind))
	encoded = binary.LittleEndian.AppendUint64(encoded, r.number)
	return append(binary.LittleEndian.AppendUint16(encoded, uint16(len(r.payload))), r.payload...)
}

// readRecord returns io.EOF only if input ends between two records.
func readRecord(input io.Reader) (record, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return record{}, err
	}
	size := binary.LittleEndian.Uint16(header[9:])
	if size > maxSegmentSize {
		return record{}, fmt.Errorf("a record has %d bytes, over the limit of %d", size, maxSegmentSize)
	}
	read := record{recordKind(header[0]), binary.LittleEndian.Uint64(header[1:]), make([]byte, size)}
	_, err := io.ReadFull(input, read.payload)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err == nil && read.kind == kindInvitation && size == 0 {
		err = errors.New("an invitation has no count of subflows")
	}
	return read, err
}

// countSubflows returns the most subflows that a stream takes.
func countSubflows(roundTrip time.Duration) int {
	return int(min(max(roundTrip/roundTripPerSubflow, minSubflowCount), maxSubflowCount))
}
