package replica

import (
	"io"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/codec"
)

// Bytes is an immutable key or value. It refers to a memory-mapped file, and keeps
// that mapping alive while it is reachable, so it is valid for as long as any Go
// value. Like a View it then occupies disk space: copy what you store.
//
// Each use verifies the bytes. If the disk has failed or changed them, the replica starts
// a repair. WriteTo and Borrow then return an error, and the other methods panic with it.
//
// The zero Bytes is empty.
type Bytes struct {
	data  codec.Value
	owner *store.View
	// checksum is that of data.Data at the lookup.
	checksum uint32
}

// decodeBuffers is per processor, so Borrow takes no lock and does not allocate.
var decodeBuffers = sync.Pool{New: func() any { return new(codec.Buffer) }}

// Len returns the number of bytes.
func (b Bytes) Len() int { return b.data.Size }

// String returns a copy.
func (b Bytes) String() (text string) {
	b.mustBorrow(func(data []byte) { text = string(data) })
	return text
}

// AppendTo appends a copy to buffer.
func (b Bytes) AppendTo(buffer []byte) []byte {
	start := len(buffer)
	extended := slices.Grow(buffer, b.Len())[:start+b.Len()]
	b.mustAccess(func() { b.data.AppendTo(extended[:start]) })
	return extended
}

// Equal reports whether the bytes equal text.
func (b Bytes) Equal(text string) (isEqual bool) {
	if len(text) == b.Len() {
		b.mustBorrow(func(data []byte) { isEqual = string(data) == text })
	}
	return isEqual
}

// WriteTo writes the bytes to writer.
func (b Bytes) WriteTo(writer io.Writer) (int64, error) {
	size := 0
	err := b.Borrow(func(data []byte) (err error) {
		size, err = writer.Write(data)
		return err
	})
	return int64(size), err
}

// Borrow calls use with the bytes, for a decoder, and returns its error. They are the mapped bytes
// themselves, or a reused buffer if they are stored compressed. Modifying them, or retaining any
// part after the call, can crash the program.
func (b Bytes) Borrow(use func(data []byte) error) error {
	if err := b.access(func() {}); err != nil { // use may act on the bytes before it returns.
		return err
	}
	return b.borrowDecoded(use)
}

func (b Bytes) borrowDecoded(use func(data []byte) error) (err error) {
	decoded := func() []byte { return b.data.Data }
	if b.data.IsCompressed() {
		buffer := decodeBuffers.Get().(*codec.Buffer)
		defer decodeBuffers.Put(buffer)
		buffer.Reset()
		decoded = func() []byte { return buffer.Decode(b.data) }
	}
	if fault := b.access(func() { err = use(decoded()) }); fault != nil {
		return fault
	}
	return err
}

func (b Bytes) mustBorrow(use func(data []byte)) {
	err := b.borrowDecoded(func(data []byte) error {
		use(data)
		return nil
	})
	if err != nil {
		panic(err)
	}
}

// access calls use while the mapping is alive, and returns any fault on it or change of the bytes.
func (b Bytes) access(use func()) error {
	if b.owner == nil {
		use()
		return nil
	}
	defer b.owner.Release()
	var actual uint32
	if err := b.owner.CatchFault(func() {
		use()
		actual = wire.Checksum(b.data.Data)
	}); err != nil {
		return err
	}
	return b.owner.VerifyChecksum(actual, b.checksum)
}

func (b Bytes) mustAccess(use func()) {
	if err := b.access(use); err != nil {
		panic(err)
	}
}
