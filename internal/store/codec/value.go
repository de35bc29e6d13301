package codec

import (
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/store/mapped"
)

// Value is a byte string as it is stored. The zero Value is empty.
//
// Data has passed a checksum, so it is malformed only if the disk changed it since. The methods
// then panic with an error that mapped.Guard returns, as it does for a memory fault.
type Value struct {
	// Data is the string itself if it has Size bytes, and otherwise its encoding by Table.
	Data []byte
	Size int
	// Table is also set if Data is not compressed because that table would not shorten it.
	Table *Table
}

// Plain returns data as an uncompressed Value.
func Plain(data []byte) Value { return Value{Data: data, Size: len(data)} }

// IsCompressed reports whether Data has to be decoded.
func (v Value) IsCompressed() bool { return len(v.Data) != v.Size }

// AppendTo appends the string to buffer.
func (v Value) AppendTo(buffer []byte) []byte {
	if !v.IsCompressed() {
		return append(buffer, v.Data...)
	}
	start := len(buffer)
	buffer = slices.Grow(buffer, v.Size)[:start+v.Size]
	v.decodeInto(buffer[start:])
	return buffer
}

// Decode returns Data if it is not compressed, and otherwise a new slice.
func (v Value) Decode() []byte {
	if !v.IsCompressed() {
		return v.Data
	}
	return v.AppendTo(nil)
}

func (v Value) decodeInto(output []byte) {
	if size, isValid := v.Table.DecodeInto(output, v.Data); !isValid || size != v.Size {
		panic(fmt.Errorf("decode a value of %d bytes from %d: %w", v.Size, len(v.Data), mapped.ErrCorrupt))
	}
}

// Buffer decodes the values of a scan into few allocations. The zero value is ready for use.
type Buffer struct {
	block    []byte
	usedSize int
}

// Decode is Value.Decode. The result is valid until Reset, and forever without one.
func (b *Buffer) Decode(value Value) []byte {
	if !value.IsCompressed() {
		return value.Data
	}
	if neededSize := value.Size + Slack; b.usedSize+neededSize > len(b.block) {
		// A short scan allocates little, and a retained result pins little.
		const maxBlockSize = 32 << 10
		b.block, b.usedSize = make([]byte, max(neededSize, min(2*len(b.block), maxBlockSize))), 0
	}
	output := b.block[b.usedSize:]
	value.decodeInto(output)
	b.usedSize += value.Size
	return output[:value.Size:value.Size]
}

// Reset lets later calls of Decode overwrite earlier results.
func (b *Buffer) Reset() { b.usedSize = 0 }
