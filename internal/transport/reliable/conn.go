// Package reliable delivers messages exactly once, in any order, over a lossy
// packet path. It performs no I/O: frames and the time go in, frames come out.
//
// Messages become records, records are packed into groups, and each group is
// sent as erasure-coded shards, one per packet. Parity hides most losses; after
// the others the sender adds shards until enough are acknowledged. A large
// message is a transfer: one fragment per group, under the receiver's Budget.
package reliable

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
)

// Never is the deadline of a Conn that needs no timer.
const Never = time.Duration(math.MaxInt64)

const (
	// unreachableTimeout spans at least five rounds of retransmission.
	unreachableTimeout = 5 * time.Second
	// maxSmallStreak gives large messages a ninth of the packets when small ones
	// saturate the path.
	maxSmallStreak = 8
)

var (
	// ErrUnreachable reports a peer that stopped answering.
	ErrUnreachable = errors.New("peer is unreachable")
	// ErrQueueFull reports that a bounded send queue has no room.
	ErrQueueFull = errors.New("send queue is full")
)

// Handler receives a Conn's messages. Its methods may call Conn.Send.
type Handler interface {
	// MaxSize returns the largest valid payload for header.
	MaxSize(header Header) int
	// Deliver consumes message. An error fails the Conn.
	Deliver(message Incoming) error
}

// Conn is the reliable state shared with one peer. It is not safe for
// concurrent use. After any call that returns an error other than ErrQueueFull,
// both peers must discard their Conns.
type Conn struct {
	path     *Path
	budget   *Budget
	uplink   *Uplink
	downlink *Downlink
	handler  Handler
	err      error

	senders            [classCount]sender
	small, large, bulk lane
	// smallStreak counts the small lane's packets since the large lane's last.
	smallStreak                     int
	nextGroupNumber, lastTransferID uint64
	lastPolledAt                    time.Duration
	// silentSince is the later of the last acknowledgement and the last moment
	// with nothing to be acknowledged.
	silentSince time.Duration

	receiver
}

// NewConn returns a Conn that updates path's round trip and reads its loss.
func NewConn(path *Path, budget *Budget, uplink *Uplink, downlink *Downlink, handler Handler) *Conn {
	c := &Conn{path: path, budget: budget, uplink: uplink, downlink: downlink, handler: handler}
	foreground, background := &c.senders[classForeground], &c.senders[classBackground]
	*foreground = sender{class: classForeground, conn: c, rate: newRateController(&foregroundProfile)}
	*background = sender{class: classBackground, conn: c, rate: newRateController(&backgroundProfile)}
	background.rate.maxRate, background.rate.requiredRate = &path.MaxBackgroundRate, &path.MinBackgroundRate
	c.small = lane{sender: foreground, maxQueuedSize: maxSmallQueueSize}
	c.large = lane{sender: foreground, maxQueuedSize: maxLargeQueueSize}
	c.bulk = lane{sender: background, maxQueuedSize: maxBulkQueueSize}
	c.acks[classForeground].maxPendingCount, c.acks[classBackground].maxPendingCount = ackPacketCount,
		bulkAckPacketCount
	c.seenTransfers.next = 1
	return c
}

// Send queues message.
func (c *Conn) Send(message *Outgoing) error {
	l := &c.small
	if message.IsBackground && len(message.Payload) > baseShardSize {
		l = &c.bulk
	} else if len(message.Payload) > fragmentSize {
		l = &c.large
	}
	if l.queuedSize+message.queueSize() > l.maxQueuedSize {
		return fmt.Errorf("%w: %d bytes queued, limit %d", ErrQueueFull, l.queuedSize, l.maxQueuedSize)
	}
	message.lane = l
	l.queuedSize += message.queueSize()
	l.queue = append(l.queue, message)
	return nil
}

// SendControl queues a small message that the protocol cannot lose. If the
// queue is full, the Conn fails.
func (c *Conn) SendControl(header Header, payload []byte) {
	if err := c.Send(&Outgoing{Header: header, Payload: payload}); err != nil {
		c.err = err
	}
}

// SendKeepalive makes the Conn fail if the peer is unreachable.
func (c *Conn) SendKeepalive() { c.SendControl(Header{Kind: kindKeepalive}, nil) }

// Cancel withdraws a request. If the peer's Handler receives it nevertheless,
// KindCancel follows it. A small request that is in flight gets an earlier one too, which the peer ignores if it
// overtakes the request: on a flooded link, the acknowledgement waits behind the response that is to be stopped.
func (c *Conn) Cancel(request *Outgoing) {
	request.isCancelled = true
	switch {
	case request.isDelivered || request.lane == &c.small && request.isSent:
		c.SendControl(Header{Kind: KindCancel, ID: request.ID}, []byte{allowsDrop})
	case request.lane != &c.small && (!request.isSent || request.isPaused):
		c.abortTransfer(request)
	}
}

func (c *Conn) markDelivered(message *Outgoing) {
	message.isDelivered = true
	message.notifyDone()
	if message.isCancelled {
		c.Cancel(message)
	}
}

// Receive processes a frame that the peer's Poll returned. It does not retain it.
func (c *Conn) Receive(frame []byte, now time.Duration) error {
	reader := wire.NewReader(frame)
	frameType := reader.Byte()
	switch class := frameType & 1; frameType &^ 1 {
	case frameShard:
		header := readShardHeader(reader)
		if err := reader.Err(); err != nil {
			return fmt.Errorf("decode shard: %w", err)
		}
		if class == classBackground {
			share, sourceCount := c.downlink.recordShard(&c.downlinkSample, len(frame)+packetOverhead, now)
			c.acks[class].share = uint64(share)
			c.acks[class].maxDelay = min(time.Duration(sourceCount)*time.Second/bulkAcksPerSecond, maxBulkAckDelay)
		}
		return c.receiveShard(&c.acks[class], header, reader.Rest(), now)
	case frameAck:
		ack := readAck(reader)
		if err := reader.Finish(); err != nil {
			return fmt.Errorf("decode acknowledgement: %w", err)
		}
		c.silentSince = now
		return c.senders[class].receiveAck(&ack, now)
	}
	// Later versions may add optional frames.
	return nil
}

// Advance runs the timers. Call it before a series of Poll calls.
func (c *Conn) Advance(now time.Duration) error {
	// A late timer means that this process was paused, which is no evidence
	// about the peer.
	if !c.hasOpenGroups() || now-c.lastPolledAt > 2*maxRetransmissionTimeout {
		c.silentSince = now
	}
	c.lastPolledAt = now
	if now-c.silentSince > unreachableTimeout {
		return fmt.Errorf("%w: no acknowledgement for %v", ErrUnreachable, unreachableTimeout)
	}
	for class := range c.senders {
		c.senders[class].advanceTimers(now)
	}
	if err := c.advanceTransfers(now); err != nil {
		return err
	}
	return c.err
}

// Poll appends the next frame to the empty buffer, or returns nil if nothing
// may be sent now. isRetransmission marks a shard sent because of a loss.
func (c *Conn) Poll(buffer []byte, now time.Duration) (frame []byte, isRetransmission bool) {
	for class := range c.acks {
		if state := &c.acks[class]; now >= state.getDeadline() {
			state.pendingCount, state.delay = 0, max(0, now-state.receivedAt)
			return appendAck(buffer, byte(class), &state.acknowledgement), false
		}
	}
	g := c.selectGroup(now)
	if g == nil {
		return nil, false
	}
	return g.lane.sender.appendShard(buffer, g, now), g.isRepairing
}

// selectGroup returns the group whose shard goes next, or nil.
func (c *Conn) selectGroup(now time.Duration) *group {
	for class := range c.senders {
		if g := c.senders[class].selectTimedOutGroup(); g != nil {
			return g
		}
	}
	if c.smallStreak >= maxSmallStreak {
		c.smallStreak = 0
		if g := c.large.selectGroup(smallAllowance, now); g != nil {
			return g
		}
	}
	if g := c.small.selectGroup(smallAllowance, now); g != nil {
		c.smallStreak++
		return g
	}
	if g := c.large.selectGroup(0, now); g != nil {
		return g
	}
	return c.bulk.selectGroup(0, now)
}

// Deadline returns when Advance and Poll are next due. Any other call can make
// it earlier.
func (c *Conn) Deadline() time.Duration {
	if c.err != nil {
		return 0
	}
	deadline := min(c.small.getDeadline(smallAllowance), c.large.getDeadline(0), c.bulk.getDeadline(0))
	for class := range classCount {
		deadline = min(deadline, c.acks[class].getDeadline(), c.senders[class].getDeadline())
	}
	if len(c.transfers) > 0 {
		deadline = min(deadline, c.transfersCheckedAt+transferCheckInterval)
	}
	return deadline
}

func (c *Conn) hasOpenGroups() bool { return c.small.openCount+c.large.openCount+c.bulk.openCount > 0 }

// HasSmallPending reports whether a small message is unsent or unacknowledged.
func (c *Conn) HasSmallPending() bool { return c.small.openCount+len(c.small.queue) > 0 }

// Close returns the Conn's memory to its Budget.
func (c *Conn) Close() {
	c.budget.decodingSize.Add(-int64(c.decodingSize))
	for _, transfer := range c.transfers {
		transfer.Reservation.Release()
	}
	c.receiver = receiver{}
}
