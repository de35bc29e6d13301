package gossip

import (
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// An idle sender may send pacingBurst of its rate at once, up to
	// maxBurstBytes, so that an ordinary block is never delayed.
	pacingBurst   = 5 * time.Millisecond
	maxBurstBytes = 512 << 10
	// pacingQuantum is the least time between two wakeups of a paced sender.
	pacingQuantum = time.Millisecond

	// maxQueuedPushBytes bounds the blocks that await a push. The oldest are
	// dropped, and children pull them elsewhere.
	maxQueuedPushBytes = 32 << 20
	// Pulls beyond these limits are dropped, and the requester tries another holder.
	maxQueuedResponses        = 1024
	maxQueuedResponsesPerPeer = 256
	// maxResponseBacklog is the queueing delay at which pulls are dropped.
	maxResponseBacklog = 100 * time.Millisecond
)

// getEgressRate returns the bytes per second of uplink that shards may take. The rest
// is for packet headers, other traffic and, on a voter, Raft.
func getEgressRate(role peer.Role, uplink int64) int64 {
	if role == peer.Voter {
		return uplink * 64 / 100
	}
	return uplink * 84 / 100
}

// transfer is a queued block. It is sent in steps of one group to one peer.
type transfer struct {
	block    *block.Block
	queuedAt time.Duration
	// step is the next group, or the next index of request.ranges.
	step int
	// childIndex is the next receiver of a push.
	childIndex int
	// to and request are set for the response to a pull.
	to      *neighbor
	request pull
}

type transferQueue []*transfer

func (q *transferQueue) removeFirst() {
	(*q)[0] = nil
	*q = (*q)[1:]
}

func (q transferQueue) getBacklog(now time.Duration) time.Duration {
	if len(q) == 0 {
		return 0
	}
	return now - q[0].queuedAt
}

// sender paces all shards. Its queues take turns, so that a repair never waits
// for a large block, and pulls cannot stop the push.
type sender struct {
	bytesPerSecond int64
	// busyUntil is when the bytes sent so far have left at bytesPerSecond.
	busyUntil                    time.Duration
	pushes, repairs, wholeBlocks transferQueue
	queuedPushBytes              int
	// payloads are the datagrams of the current step. They alias buffer.
	payloads [][]byte
	buffer   []byte
}

func (s *sender) isIdle() bool { return len(s.pushes)+len(s.repairs)+len(s.wholeBlocks) == 0 }

func (s *sender) getDeadline() time.Duration {
	if s.isIdle() {
		return never
	}
	return s.busyUntil + pacingQuantum
}

func (s *sender) getPushBacklog(now time.Duration) time.Duration { return s.pushes.getBacklog(now) }

func (s *sender) getSendTime(byteCount int) time.Duration {
	return time.Duration(int64(byteCount) * int64(time.Second) / s.bytesPerSecond)
}

func (s *sender) removeFirstPush() {
	s.queuedPushBytes -= len(s.pushes[0].block.Bytes())
	s.pushes.removeFirst()
}

func (c *Core) enqueuePush(pushed *block.Block) {
	if len(c.children) == 0 {
		return
	}
	c.sender.pushes = append(c.sender.pushes, &transfer{block: pushed, queuedAt: c.now})
	c.sender.queuedPushBytes += len(pushed.Bytes())
	for c.sender.queuedPushBytes > maxQueuedPushBytes {
		c.sender.removeFirstPush()
		c.counters.PushesDropped++
	}
}

func (c *Core) enqueueResponse(to *neighbor, requested *block.Block, request pull) {
	queue, backlog := &c.sender.repairs, c.sender.repairs.getBacklog(c.now)
	if len(request.ranges) == 0 || request.blockSize != len(requested.Bytes()) {
		request.ranges = nil
		queue, backlog = &c.sender.wholeBlocks,
			max(c.sender.wholeBlocks.getBacklog(c.now), c.sender.getPushBacklog(c.now))
	}
	peerCount := 0
	for _, queued := range *queue {
		if queued.to == to {
			if queued.block == requested {
				return
			}
			peerCount++
		}
	}
	if backlog > maxResponseBacklog || len(*queue) >= maxQueuedResponses || peerCount >= maxQueuedResponsesPerPeer {
		c.counters.PullsDropped++
		return
	}
	c.counters.PullsServed++
	*queue = append(*queue, &transfer{block: requested, queuedAt: c.now, to: to, request: request})
}

// flushShards sends queued shards as far as the egress rate allows.
func (c *Core) flushShards() {
	s := &c.sender
	for !s.isIdle() && s.busyUntil <= c.now {
		s.busyUntil = max(s.busyUntil, c.now-min(pacingBurst, s.getSendTime(maxBurstBytes)))
		if len(s.repairs) > 0 && c.sendRepairStep(s.repairs[0]) {
			s.repairs.removeFirst()
		}
		if len(s.pushes) > 0 && c.sendPushStep(s.pushes[0]) {
			s.removeFirstPush()
		}
		if len(s.wholeBlocks) > 0 && c.sendWholeBlockStep(s.wholeBlocks[0]) {
			s.wholeBlocks.removeFirst()
		}
	}
}

func (c *Core) sendPushStep(t *transfer) (isDone bool) {
	blockSize := len(t.block.Bytes())
	if t.childIndex < len(c.children) && !c.isPushObsolete(t, c.children[t.childIndex]) {
		child := c.children[t.childIndex]
		// The rotation spreads the shards that do not divide evenly over all stripes.
		rotation := int(t.block.Sequence%stripeCount) + t.step
		for index := range child.subscription.countShards(locateGroup(blockSize, t.step).getDataCount()) {
			if child.subscription.stripes.contains((index + rotation) % stripeCount) {
				child.sentCounter++
				c.sender.addShard(t.block, shard{
					kind: kindPushedShard, group: t.step, index: uint8(index), counter: child.sentCounter,
				})
			}
		}
		c.sendShards(child)
	}
	t.childIndex++
	if t.childIndex >= len(c.children) {
		t.childIndex = 0
		t.step++
	}
	return t.step == countGroups(blockSize)
}

// isPushObsolete reports whether child has got the block elsewhere while t was
// queued. Skipping such pushes drains a backlog sooner.
func (c *Core) isPushObsolete(t *transfer, child *neighbor) bool {
	return c.now > t.queuedAt && child.summary.head.Compare(t.block.Position()) >= 0
}

func (c *Core) sendRepairStep(t *transfer) (isDone bool) {
	requested := t.request.ranges[t.step]
	for i := range requested.count {
		c.sender.addShard(t.block, shard{
			kind: kindPulledShard, group: requested.group, index: firstRepairIndex | (requested.offset + i),
		})
	}
	c.sendShards(t.to)
	t.step++
	return t.step == len(t.request.ranges)
}

func (c *Core) sendWholeBlockStep(t *transfer) (isDone bool) {
	dataCount := locateGroup(len(t.block.Bytes()), t.step).getDataCount()
	for index := range dataCount + t.request.loss.countParity(dataCount, pullFailureProbability) {
		c.sender.addShard(t.block, shard{kind: kindPulledShard, group: t.step, index: uint8(index)})
	}
	c.sendShards(t.to)
	t.step++
	return t.step == countGroups(len(t.block.Bytes()))
}

// addShard encodes the shard of source that header selects.
func (s *sender) addShard(source *block.Block, header shard) {
	header.id, header.blockSize = blockID{source.History, source.Sequence}, len(source.Bytes())
	start := len(s.buffer)
	s.buffer = appendShardData(appendShardHeader(s.buffer, &header), source.Bytes(), header.group, header.index)
	s.payloads = append(s.payloads, s.buffer[start:])
}

// sendShards sends the shards of addShard in one batch.
func (c *Core) sendShards(to *neighbor) {
	s := &c.sender
	c.config.Send(to.address, s.payloads...)
	c.counters.DatagramsSent += uint64(len(s.payloads))
	c.counters.BytesSent += uint64(len(s.buffer))
	s.busyUntil += s.getSendTime(len(s.buffer))
	s.payloads, s.buffer = s.payloads[:0], s.buffer[:0]
}
