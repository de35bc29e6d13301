package grpcserver

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// budgetSize bounds the memory of the calls of all connections. A call that holds
	// more than smallCallSize must fit in largeBudgetSize, so it cannot starve small ones.
	budgetSize, largeBudgetSize = 384 << 20, 192 << 20
	smallCallSize               = 64 << 10

	// callOverhead covers a call's goroutine and a response of that size.
	callOverhead = 8 << 10
	// MessageOverhead approximates the memory of one decoded message without its bytes.
	MessageOverhead = 160
	// MaxChargedResponseSize is the part of a response that a Budget covers. The
	// handler must bound the rest.
	MaxChargedResponseSize = 1 << 20
	// maxMessageDepth bounds the stack that decoding takes.
	maxMessageDepth = 64
)

var (
	errRequestOverBudget = status.Error(codes.ResourceExhausted, "open requests already fill their memory budget; retry later")
	// The request may have had its effect, so this code must not be that of a refusal.
	errResponseOverBudget = status.Error(codes.Internal, "the response was dropped because open requests already fill their memory budget")
)

// Budget bounds the memory of calls. The zero value is ready and safe for concurrent use.
type Budget struct{ usedSize atomic.Int64 }

// Reservation is a share of a Budget. It is not safe for concurrent use.
type Reservation struct {
	budget *Budget
	size   int
}

// NewReservation returns an empty Reservation.
func (b *Budget) NewReservation() Reservation { return Reservation{budget: b} }

// ReserveResponse covers a response of size bytes while it waits for its client.
func (b *Budget) ReserveResponse(size int) (Reservation, error) {
	reservation := b.NewReservation()
	if size > callOverhead && reservation.Grow(min(size, MaxChargedResponseSize)) != nil {
		return reservation, errResponseOverBudget
	}
	return reservation, nil
}

// Grow adds size bytes. It does not wait, because calls that each hold a part of
// the budget would wait for each other.
func (r *Reservation) Grow(size int) error {
	limit := int64(budgetSize)
	if r.size+size > smallCallSize {
		limit = largeBudgetSize
	}
	for {
		if used := r.budget.usedSize.Load(); used+int64(size) > limit {
			return errRequestOverBudget
		} else if r.budget.usedSize.CompareAndSwap(used, used+int64(size)) {
			r.size += size
			return nil
		}
	}
}

func (r *Reservation) shrink(size int) {
	if r.size -= size; size > 0 {
		r.budget.usedSize.Add(-int64(size))
	}
}

// Release empties the Reservation.
func (r *Reservation) Release() { r.shrink(r.size) }

// countMessages returns the number of messages that decoding encoded allocates.
// Each can take as little as two bytes of input.
func countMessages(encoded []byte, descriptor protoreflect.MessageDescriptor, depth int) int {
	count := 1
	for len(encoded) > 0 && depth < maxMessageDepth {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break // Decoding stops here too.
		}
		if field := descriptor.Fields().ByNumber(number); wireType == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagSize:])
			count += countMessages(content, field.Message(), depth+1)
		}
		encoded = encoded[size:]
	}
	return count
}
