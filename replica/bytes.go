package replica

import (
	"io"
	"slices"

	"github.com/hulvane/epilog/internal/store"
)

// Bytes is an immutable key or value. It refers to a memory-mapped file, and keeps
// that mapping alive while it is reachable, so it is valid for as long as any Go
// value. Like a View it then occupies disk space: copy what you store.
//
// If the disk fails while the bytes are read, the replica starts a repair. WriteTo and
// Borrow then return an error, and the other methods panic with it.
//
// The zero Bytes is empty.
type Bytes struct {
	data  []byte
	owner *store.View
}

// Len returns the number of bytes.
func (b Bytes) Len() int { return len(b.data) }

// String returns a copy.
func (b Bytes) String() (text string) {
	b.mustAccess(func() { text = string(b.data) })
	return text
}

// AppendTo appends a copy to buffer.
func (b Bytes) AppendTo(buffer []byte) []byte {
	start := len(buffer)
	extended := slices.Grow(buffer, len(b.data))[:start+len(b.data)]
	b.mustAccess(func() { copy(extended[start:], b.data) })
	return extended
}

// Equal reports whether the bytes equal text.
func (b Bytes) Equal(text string) (isEqual bool) {
	b.mustAccess(func() { isEqual = string(b.data) == text })
	return isEqual
}

// WriteTo writes the bytes to writer without copying them.
func (b Bytes) WriteTo(writer io.Writer) (int64, error) {
	size := 0
	err := b.Borrow(func(data []byte) (err error) {
		size, err = writer.Write(data)
		return err
	})
	return int64(size), err
}

// Borrow calls use with the mapped bytes themselves, for a decoder, and returns its
// error. Modifying them, or retaining any part after the call, can crash the program.
func (b Bytes) Borrow(use func(data []byte) error) (err error) {
	if fault := b.access(func() { err = use(b.data) }); fault != nil {
		return fault
	}
	return err
}

// access calls use while the mapping is alive, and returns any fault on it.
func (b Bytes) access(use func()) error {
	if b.owner == nil {
		use()
		return nil
	}
	defer b.owner.Release()
	return b.owner.CatchFault(use)
}

func (b Bytes) mustAccess(use func()) {
	if err := b.access(use); err != nil {
		panic(err)
	}
}
