package resp

import (
	"sync/atomic"

	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// unmeteredBufferSize is the capacity up to which a buffer is not charged to the
	// budget, so that large requests and replies cannot starve ordinary ones.
	unmeteredBufferSize = 64 << 10
	// maxBufferSize bounds one request, one MULTI block and one reply.
	maxBufferSize = 64 << 20
	// bufferBudgetSize bounds the large buffers of all connections together.
	bufferBudgetSize = 256 << 20
)

var errOverBudget = errcode.New(errcode.Overloaded,
	"large requests and replies already fill their memory budget of %d bytes; retry later", bufferBudgetSize)

// buffer is a byte slice whose growth is charged to a budget.
type buffer struct {
	data []byte
	// budgetUsed is the sum of chargedSize over the buffers of a Server.
	budgetUsed  *atomic.Int64
	chargedSize int
}

// reserveSpace makes room to append size bytes to data.
func (b *buffer) reserveSpace(size int) error {
	if size <= cap(b.data)-len(b.data) {
		return nil
	}
	return b.growTo(len(b.data) + size)
}

func (b *buffer) growTo(size int) error {
	if size > maxBufferSize {
		return errcode.New(errcode.TooLarge, "the request or its reply is over the limit of %d bytes", maxBufferSize)
	}
	capacity := min(max(size+size/8, 2*cap(b.data)), maxBufferSize)
	if size <= unmeteredBufferSize {
		capacity = min(capacity, unmeteredBufferSize)
	} else if !b.chargeBudget(capacity) {
		return errOverBudget
	}
	b.data = append(make([]byte, 0, capacity), b.data...)
	return nil
}

func (b *buffer) chargeBudget(capacity int) bool {
	for charge := int64(capacity - b.chargedSize); ; {
		if used := b.budgetUsed.Load(); used+charge > bufferBudgetSize {
			return false
		} else if b.budgetUsed.CompareAndSwap(used, used+charge) {
			b.chargedSize = capacity
			return true
		}
	}
}

// discardPrefix removes the first size bytes, and returns a large buffer to the
// budget once the rest is small.
func (b *buffer) discardPrefix(size int) {
	rest := b.data[size:]
	if b.chargedSize > 0 && len(rest) < unmeteredBufferSize/2 {
		b.budgetUsed.Add(-int64(b.chargedSize))
		b.data, b.chargedSize = append([]byte(nil), rest...), 0
	} else if size > 0 {
		b.data = b.data[:copy(b.data, rest)]
	}
}

func (b *buffer) discardAll() { b.discardPrefix(len(b.data)) }
