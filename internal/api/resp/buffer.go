package resp

import (
	"cmp"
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
	chargedSize int
	// The charge is a part of joint if that is set, and otherwise all of reservation.
	reservation budget.Reservation
	joint       *budget.Reservation
}

func (b *buffer) resizeCharge(ctx context.Context, size int) error {
	charged := cmp.Or(b.joint, &b.reservation)
	err := charged.Resize(ctx, charged.Size()-b.chargedSize+size)
	if err == nil {
		b.chargedSize = size
	}
	return err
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

// useShare selects what b is charged to, unless it is charged already. The buffers of a connection's
// writes have one reservation, because a connection that held one while it waited for another could deadlock.
func (s *session) useShare(b *buffer, share *budget.Share) {
	switch {
	case b.chargedSize > 0:
	case share == s.readShare:
		b.reservation.Share, b.joint = share, nil
	default:
		if b.joint = &s.writeMemory; b.joint.Size() == 0 {
			b.joint.Share = share
		}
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
	} else if err := b.resizeCharge(ctx, capacity); err != nil {
		return err
	}
	b.data = append(make([]byte, 0, capacity), b.data...)
	return nil
}

// discardPrefix removes the first size bytes, and returns a large buffer to the
// budget once the rest is small.
func (b *buffer) discardPrefix(size int) {
	rest := b.data[size:]
	if b.chargedSize > 0 && len(rest) < unmeteredBufferSize/2 {
		_ = b.resizeCharge(noWait, 0) // A decrease cannot fail.
		b.data = append([]byte(nil), rest...)
	} else if size > 0 {
		b.data = b.data[:copy(b.data, rest)]
	}
}

func (b *buffer) discardAll() { b.discardPrefix(len(b.data)) }
