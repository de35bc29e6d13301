package codec

import (
	"encoding/binary"
	"math"
)

// These constants decide the encoder's output, so they are part of the format.
const (
	// maxExcessSize ends the attempt on an incompressible input after about 128 bytes.
	maxExcessSize = 64
	// A copy replaces the longest token if it is longer by this many bytes.
	minNearCopyGain, minFarCopyGain = 8, 14
	// The encoder remembers the last code boundary for each hash of minCopyLength bytes.
	positionHashBits       = 12
	positionHashMultiplier = 0x9e3779b97f4a7c15
	maxNearDistance        = codeCount
	maxFarDistance         = codeCount * codeCount
)

// Encoder holds the scratch memory of Encode. The zero value is ready for use.
type Encoder struct {
	// positions holds input offsets plus origin. Smaller entries belong to earlier inputs.
	positions [1 << positionHashBits]uint32
	origin    uint32
	codes     []uint16
	buffer    []byte
}

// Encode returns data in the form in which table stores it. The result is valid until the next
// call, and aliases data if it is not compressed.
func (e *Encoder) Encode(table *Table, data []byte) Value {
	value := Value{Data: data, Size: len(data), Table: table}
	// Storing the size of a compressed value takes about two bytes.
	const minSavedSize = 3
	if table != nil && e.parseCodes(table.getTrie(), data) && getPackedSize(len(e.codes))+minSavedSize <= len(data) {
		e.buffer = packCodes(e.buffer[:0], e.codes)
		value.Data = e.buffer
	}
	return value
}

// Transcode is Encode for a value of any table. It returns a value of table unchanged.
func (e *Encoder) Transcode(table *Table, value Value) Value {
	if value.Table == table {
		return value
	}
	return e.Encode(table, value.Decode())
}

func getPackedSize(codeCount int) int { return (3*codeCount + 1) / 2 }

// parseCodes sets e.codes to the greedy parse of data. It reports false if it gave up.
func (e *Encoder) parseCodes(tokens *trie, data []byte) bool {
	if e.origin == 0 || uint64(e.origin)+uint64(len(data)) >= math.MaxUint32 {
		clear(e.positions[:])
		e.origin = 1
	}
	codes, origin, offset := e.codes[:0], e.origin, 0
	e.origin += uint32(len(data))
	for offset < len(data) && getPackedSize(len(codes)) < offset+maxExcessSize {
		rest := data[offset:]
		code, size := tokens.findLongestToken(rest)
		if len(rest) >= minCopyLength {
			start := binary.LittleEndian.Uint64(rest)
			position := &e.positions[start*positionHashMultiplier>>(64-positionHashBits)]
			earlier := int(*position) - int(origin)
			*position = origin + uint32(offset)
			if earlier >= 0 && binary.LittleEndian.Uint64(data[earlier:]) == start {
				distance, length := offset-earlier, measureMatch(data[earlier:], rest)
				if isCopyBetter(distance, length, size) {
					codes, offset = appendCopy(codes, distance, length), offset+length
					continue
				}
			}
		}
		codes, offset = append(codes, uint16(code)), offset+size
	}
	e.codes = codes
	return offset == len(data)
}

// measureMatch returns the length of the common prefix of earlier and rest, up to maxCopyLength.
func measureMatch(earlier, rest []byte) int {
	length, limit := minCopyLength, min(len(rest), maxCopyLength)
	for length < limit && earlier[length] == rest[length] {
		length++
	}
	return length
}

func isCopyBetter(distance, length, tokenSize int) bool {
	if distance <= maxNearDistance {
		return length >= tokenSize+minNearCopyGain
	}
	return distance <= maxFarDistance && length >= tokenSize+minFarCopyGain
}

func appendCopy(codes []uint16, distance, length int) []uint16 {
	if distance <= maxNearDistance {
		return append(codes, uint16(firstNearCopyCode+length-minCopyLength), uint16(distance-1))
	}
	return append(codes, uint16(firstFarCopyCode+length-minCopyLength), uint16((distance-1)%codeCount),
		uint16((distance-1)/codeCount))
}

// packCodes appends codes as one little-endian bit string.
func packCodes(buffer []byte, codes []uint16) []byte {
	for ; len(codes) >= 2; codes = codes[2:] {
		buffer = append(buffer, byte(codes[0]), byte(codes[0]>>8|codes[1]<<4), byte(codes[1]>>4))
	}
	if len(codes) == 1 {
		buffer = binary.LittleEndian.AppendUint16(buffer, codes[0])
	}
	return buffer
}
