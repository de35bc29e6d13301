package etcd

import (
	"errors"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/budget"
)

// errMemoryInUse is the result of growResponse if the call must wait for memory. No client gets it.
var errMemoryInUse = errors.New("the memory of the response is not available at once")

// getResponseCharge returns the reservation that covers the response so far.
func (c *call) getResponseCharge() int {
	if c.responseSize <= unmeteredSize {
		return 0
	}
	return (c.responseSize/budget.PieceSize + 1) * budget.PieceSize
}

// growResponse accounts for size more bytes of response, without waiting. Beyond unmeteredSize they are
// reserved until the call ends.
func (c *call) growResponse(size int) error {
	c.responseSize += size
	switch {
	case c.responseSize <= max(unmeteredSize, c.reservation.Size()):
	case c.responseSize > maxResponseSize:
		return errcode.New(errcode.TooLarge,
			"response size in bytes is over the limit of %d; set a limit or use RangeStream", maxResponseSize)
	case !c.reservation.TryResize(c.getResponseCharge()):
		return errMemoryInUse
	}
	return nil
}

// buildWithinBudget calls build, which uses growResponse and must retain nothing if it fails. Calls that held
// partial responses would wait for each other, so it discards one that cannot grow, waits for more memory
// than that had, and calls build again.
func (c *call) buildWithinBudget(build func() error) error {
	requestSize := c.reservation.Size()
	for {
		c.responseSize = 0
		err := build()
		c.task.Finish()
		if !errors.Is(err, errMemoryInUse) {
			if size := max(requestSize, c.getResponseCharge()); size < c.reservation.Size() {
				c.reservation.TryResize(size) // A decrease cannot fail.
			}
			return err
		}
		charge := c.getResponseCharge()
		c.reservation.Shrink(requestSize)
		if err := c.reservation.Grow(c.ctx, charge, 2*charge); err != nil {
			return err
		} else if c.reservation.Size() < charge { // Grow stops at the size of the last tier.
			return c.reservation.Resize(c.ctx, charge)
		}
	}
}

// growChunk is growResponse for size more bytes of a streamed message, which is empty unless they fit in
// chunkMemory. It waits with no reservation beyond the first tier, because streams would wait for each other.
func (c *call) growChunk(size int) error {
	total := c.responseSize + size
	if total > chunkMemory {
		c.reservation.Release()
	} else if total > budget.SmallSize && c.reservation.Size() < chunkMemory {
		if err := c.reservation.Resize(c.ctx, chunkMemory); err != nil {
			return err
		}
	}
	if err := c.growResponse(size); !errors.Is(err, errMemoryInUse) {
		return err
	}
	return c.reservation.Resize(c.ctx, c.getResponseCharge())
}
