package replica

import (
	"io"
	"runtime"
)

// Bytes is an immutable key or value. It refers to a memory-mapped file, and keeps
// that mapping alive while it is reachable, so it is valid for as long as any Go
// value. Like a View it then occupies disk space: copy what you store.
//
// The zero Bytes is empty.
type Bytes struct {
	data  []byte
	owner any
}

// Len returns the number of bytes.
func (b Bytes) Len() int { return len(b.data) }

// String returns a copy.
func (b Bytes) String() string {
	defer runtime.KeepAlive(b.owner)
	return string(b.data)
}

// AppendTo appends a copy to buffer.
func (b Bytes) AppendTo(buffer []byte) []byte {
	defer runtime.KeepAlive(b.owner)
	return append(buffer, b.data...)
}

// Equal reports whether the bytes equal text.
func (b Bytes) Equal(text string) bool {
	defer runtime.KeepAlive(b.owner)
	return string(b.data) == text
}

// WriteTo writes the bytes to writer without copying them.
func (b Bytes) WriteTo(writer io.Writer) (int64, error) {
	defer runtime.KeepAlive(b.owner)
	size, err := writer.Write(b.data)
	return int64(size), err
}

// Borrow calls use with the mapped bytes themselves, for a decoder, and returns its
// error. Modifying them, or retaining any part after the call, crashes the program.
func (b Bytes) Borrow(use func(data []byte) error) error {
	defer runtime.KeepAlive(b.owner)
	return use(b.data)
}
