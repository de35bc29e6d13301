package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrMalformed reports bytes that do not follow their format.
var ErrMalformed = errors.New("malformed encoding")

// AppendBytes appends value with a varint length prefix.
func AppendBytes[T []byte | string](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendUvarints appends each value as an unsigned varint.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// Reader decodes untrusted bytes. After the first failure every method returns
// a zero value, so a decoder checks Err or Finish once, at its end. Returned
// slices alias the input.
type Reader struct {
	remaining []byte
	err       error
}

// NewReader returns a Reader over data.
func NewReader(data []byte) *Reader { return &Reader{remaining: data} }

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.remaining) }

// Finish returns the first failure, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.remaining) > 0 {
		r.Failf("%d trailing bytes", len(r.remaining))
	}
	return r.err
}

// Failf records a failure that wraps ErrMalformed, unless one is recorded.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	r.remaining = nil
}

// Fixed reads exactly length bytes.
func (r *Reader) Fixed(length int) []byte {
	if length < 0 || length > len(r.remaining) {
		r.Failf("field of %d bytes exceeds the %d remaining", length, len(r.remaining))
		return nil
	}
	field := r.remaining[:length:length]
	r.remaining = r.remaining[length:]
	return field
}

// Rest reads all unread bytes.
func (r *Reader) Rest() []byte { return r.Fixed(len(r.remaining)) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if field := r.Fixed(1); len(field) > 0 {
		return field[0]
	}
	return 0
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Enum(1) == 1 }

// Enum reads one byte and fails if it exceeds maximum.
func (r *Reader) Enum(maximum byte) byte {
	value := r.Byte()
	if value > maximum {
		r.Failf("enumeration value %d exceeds maximum %d", value, maximum)
		return 0
	}
	return value
}

// Uint16 reads two bytes.
func (r *Reader) Uint16() uint16 { return uint16(r.readLittleEndian(2)) }

// Uint32 reads four bytes.
func (r *Reader) Uint32() uint32 { return uint32(r.readLittleEndian(4)) }

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 { return r.readLittleEndian(8) }

func (r *Reader) readLittleEndian(width int) uint64 {
	var padded [8]byte
	copy(padded[:], r.Fixed(width))
	return binary.LittleEndian.Uint64(padded[:])
}

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() uint64 {
	value, length := binary.Uvarint(r.remaining)
	if length <= 0 {
		r.Failf("truncated or overlong varint")
		return 0
	}
	r.remaining = r.remaining[length:]
	return value
}

// Count reads a varint element count. It fails unless the unread bytes can hold
// that many elements of minElementSize bytes, which bounds allocation.
func (r *Reader) Count(minElementSize int) int {
	count := r.Uvarint()
	if count > uint64(len(r.remaining)/minElementSize) {
		r.Failf("count %d does not fit in the %d remaining bytes", count, len(r.remaining))
		return 0
	}
	return int(count)
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte {
	if rest := r.remaining; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) { // A length of one byte.
		end := 1 + int(rest[0])
		r.remaining = rest[end:]
		return rest[1:end:end]
	}
	return r.Fixed(r.Count(1))
}

// Text reads what AppendBytes wrote and copies it into a string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// AppendList appends a count, then each element by appendElement.
func AppendList[T any](buffer []byte, elements []T, appendElement func([]byte, *T) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(elements)))
	for i := range elements {
		buffer = appendElement(buffer, &elements[i])
	}
	return buffer
}

// ReadList reads what AppendList wrote. An empty list is nil.
func ReadList[T any](r *Reader, minElementSize int, readElement func(*Reader) T) []T {
	return ReadListInto(nil, r, minElementSize, readElement)
}

// ReadListInto is ReadList, but overwrites buffer if the list fits in it.
func ReadListInto[T any](buffer []T, r *Reader, minElementSize int, readElement func(*Reader) T) []T {
	count := r.Count(minElementSize)
	if count == 0 {
		return nil
	}
	// A decoded element can be much larger than its encoding, so a count alone
	// reserves little memory.
	const maxReservedCount = 1 << 14
	if count > len(buffer) {
		buffer = make([]T, min(count, maxReservedCount))
	}
	elements := buffer[:0:min(count, len(buffer))]
	for len(elements) < count && r.err == nil {
		elements = append(elements, readElement(r))
	}
	return elements
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return ExtendChecksum(0, data) }

// ExtendChecksum returns the Checksum of the bytes that have checksum, followed by data.
func ExtendChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}
