package resp

import (
	"context"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/budget"
)

const (
	// unmeteredBufferSize is the capacity up to which a buffer is not charged to the
	// budget, so that large requests and replies cannot starve ordinary ones.
	unmeteredBufferSize = 64 << 10
	// maxBufferSize bounds one request, one MULTI block, one reply, and a pipeline whose client does not read.
	maxBufferSize = budget.MaxBufferSize
)

// noWait has ended, because neither an event loop nor an open read may wait for the budget.
var noWait = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// buffer is a byte slice whose growth is charged to a budget.
type buffer struct {
	data        []byte
	reservation budget.Reservation
}

// reserveSpace makes room to append size bytes to data.
func (b *buffer) reserveSpace(size int) error { return b.waitForSpace(noWait, size) }

// waitForSpace is reserveSpace that waits for the budget, unless ctx has ended.
func (b *buffer) waitForSpace(ctx context.Context, size int) error {
	if size <= cap(b.data)-len(b.data) {
		return nil
	}
	return b.growTo(ctx, len(b.data)+size)
}

// useShare selects what b is charged to, unless it is charged already.
func (b *buffer) useShare(share *budget.Share) {
	if b.reservation.Size() == 0 {
		b.reservation.Share = share
	}
}

func (b *buffer) growTo(ctx context.Context, size int) error {
	if size > maxBufferSize {
		return errcode.New(errcode.TooLarge, "the request, the pipeline or the reply is over the limit of %d bytes",
			maxBufferSize)
	}
	capacity := min(max(size+size/8, 2*cap(b.data)), maxBufferSize)
	if size <= unmeteredBufferSize {
		capacity = min(capacity, unmeteredBufferSize)
	} else if err := b.reservation.Resize(ctx, capacity); err != nil {
		return err
	}
	b.data = append(make([]byte, 0, capacity), b.data...)
	return nil
}

// discardPrefix removes the first size bytes, and returns a large buffer to the
// budget once the rest is small.
func (b *buffer) discardPrefix(size int) {
	rest := b.data[size:]
	if b.reservation.Size() > 0 && len(rest) < unmeteredBufferSize/2 {
		b.reservation.Release()
		b.data = append([]byte(nil), rest...)
	} else if size > 0 {
		b.data = b.data[:copy(b.data, rest)]
	}
}

func (b *buffer) discardAll() { b.discardPrefix(len(b.data)) }
