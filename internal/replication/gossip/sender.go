package gossip

import (
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport/erasure"
)

const (
	// An idle sender may send pacingBurst of its rate at once, up to
	// maxBurstBytes, so that an ordinary block is never delayed.
	pacingBurst   = 5 * time.Millisecond
	maxBurstBytes = 512 << 10
	// pacingQuantum is the least time between two wakeups of a paced sender.
	pacingQuantum = time.Millisecond

	// Backup stripes get 1/backupRateDivisor of the egress rate, averaged over backupBurst.
	// That covers the rated load, and leaves a burst of log the voter's CPU and link.
	backupRateDivisor = 10
	backupBurst       = 100 * time.Millisecond

	// maxPushBytes bounds what one step sends to a child.
	maxPushBytes = 64 << 10
	// maxQueuedPushBytes bounds the shards that await a push. The oldest are
	// dropped, and children pull them elsewhere.
	maxQueuedPushBytes = 32 << 20
	// Pulls beyond these limits are dropped, and the requester tries another holder.
	maxQueuedResponses        = 1024
	maxQueuedResponsesPerPeer = 256
	// maxResponseBacklog is the queueing delay at which pulls are dropped.
	maxResponseBacklog = 100 * time.Millisecond
	// maxBlockedDuration exceeds the time from one reply to a probe to the next.
	maxBlockedDuration = 3 * refreshInterval
)

// getEgressRate returns the bytes per second of uplink that shards may take. The rest
// is for packet headers, other traffic and, on a voter, Raft.
func getEgressRate(role peer.Role, uplink int64) int64 {
	if role == peer.Voter {
		return uplink * 64 / 100
	}
	return uplink * 84 / 100
}

type encodedShard struct {
	index, stripe uint8
	recipients    audienceSet
	payload       []byte
}

// push is shards of one block, from segments of dataCount data shards. It is sent in steps of
// one child.
type push struct {
	id        blockID
	dataCount int
	shards    []encodedShard
	// stripes and byteCount sum the shards.
	stripes    stripeSet
	byteCount  int
	childIndex int
}

// response answers a pull. It is sent in steps of one segment.
type response struct {
	to      *neighbor
	block   *block.Block
	request pull
	// step is the next segment, or the next index of request.ranges.
	step int
	// sentCount shards of that step have been sent, and sentSize bytes of all steps.
	sentCount, sentSize int
}

type queueEntry[T any] struct {
	value    *T
	queuedAt time.Duration
}

type sendQueue[T any] []queueEntry[T]

func (q *sendQueue[T]) removeFirst() {
	(*q)[0].value = nil
	*q = (*q)[1:]
}

func (q sendQueue[T]) getBacklog(now time.Duration) time.Duration {
	if len(q) == 0 {
		return 0
	}
	return now - q[0].queuedAt
}

// sender paces all shards. Its queues take turns, so that a repair never waits
// for a large block, and pulls cannot stop the push.
type sender struct {
	*environment
	bytesPerSecond int64
	// busyUntil is when the bytes sent so far have left at bytesPerSecond, and
	// backupsBusyUntil the same for the backups and their share of it.
	busyUntil, backupsBusyUntil time.Duration
	// children is maintained by downstream.
	children             []*neighbor
	pushes               sendQueue[push]
	repairs, wholeBlocks sendQueue[response]
	paced                pacedQueue
	queuedPushBytes      int
}

func (s *sender) isIdle() bool { return len(s.pushes)+len(s.repairs)+len(s.wholeBlocks) == 0 }

func (s *sender) hasShardToSend() bool {
	return (!s.isIdle() || s.paced.getDueTime() <= s.now) && !s.uplink.isFull(s.now)
}

// dropBlockedShards discards what has waited for the uplink's window for too long to be of use.
func (s *sender) dropBlockedShards() {
	if !s.uplink.isFull(s.now) {
		return
	}
	for ; s.now-s.paced.getDueTime() > maxBlockedDuration; s.counters.PullsDropped++ {
		s.paced.takeFirst()
	}
	for ; s.pushes.getBacklog(s.now) > maxBlockedDuration; s.counters.PushesDropped++ {
		s.removeFirstPush()
	}
	for _, queue := range [...]*sendQueue[response]{&s.repairs, &s.wholeBlocks} {
		for ; queue.getBacklog(s.now) > maxBlockedDuration; s.counters.PullsDropped++ {
			queue.removeFirst()
		}
	}
}

func (s *sender) getDeadline() time.Duration {
	dueAt := s.busyUntil
	if s.isIdle() {
		dueAt = max(dueAt, s.paced.getDueTime())
	}
	if dueAt == never || s.uplink.isFull(s.now) {
		return never
	}
	return dueAt + pacingQuantum
}

func (s *sender) getSendTime(byteCount int) time.Duration {
	return time.Duration(int64(byteCount) * int64(time.Second) / s.bytesPerSecond)
}

// waitForMoreShards delays an idle sender, so that the shards that arrive meanwhile share a push.
func (s *sender) waitForMoreShards() {
	if s.isIdle() {
		s.busyUntil = max(s.busyUntil, s.now+pacingQuantum)
	}
}

func (s *sender) removeFirstPush() {
	s.queuedPushBytes -= s.pushes[0].value.byteCount
	s.pushes.removeFirst()
}

// enqueueShard adds a shard to the last push if possible, since consecutive datagrams for one
// peer are cheaper to send and to receive.
func (s *sender) enqueueShard(added *shard, recipients audienceSet, payload []byte) {
	dataCount := locateSegment(added.blockSize, added.segment).getDataCount()
	var last *push
	if len(s.pushes) > 0 {
		last = s.pushes[len(s.pushes)-1].value
	}
	if last == nil || last.id != added.id || last.dataCount != dataCount || last.childIndex > 0 ||
		last.byteCount >= maxPushBytes {
		last = &push{id: added.id, dataCount: dataCount}
		s.pushes = append(s.pushes, queueEntry[push]{last, s.now})
	}
	last.shards = append(last.shards, encodedShard{added.index, uint8(added.getStripe()), recipients, payload})
	last.stripes |= 1 << added.getStripe()
	last.byteCount += len(payload)
	s.queuedPushBytes += len(payload)
	for s.queuedPushBytes > maxQueuedPushBytes {
		s.removeFirstPush()
		s.counters.PushesDropped++
	}
}

func (s *sender) enqueueResponse(to *neighbor, requested *block.Block, request pull) {
	queue, backlog := &s.repairs, s.repairs.getBacklog(s.now)
	if len(request.ranges) == 0 || request.blockSize != len(requested.Bytes()) {
		request.ranges = nil
		queue, backlog = &s.wholeBlocks, max(s.wholeBlocks.getBacklog(s.now), s.pushes.getBacklog(s.now))
	}
	if len(s.pushes) > 0 && s.pushes[0].value.id.sequence <= requested.Sequence {
		// The rest of this block's push is still queued, and pulls would only delay it further.
		backlog = max(backlog, s.pushes.getBacklog(s.now))
	}
	peerCount := 0
	for _, queued := range *queue {
		if queued.value.to == to {
			if queued.value.block == requested {
				return
			}
			peerCount++
		}
	}
	if backlog > maxResponseBacklog || len(*queue) >= maxQueuedResponses || peerCount >= maxQueuedResponsesPerPeer {
		s.counters.PullsDropped++
		return
	}
	added := response{to: to, block: requested, request: request}
	if request.bytesPerSecond > 0 {
		s.enqueuePacedResponse(added)
		return
	}
	*queue = append(*queue, queueEntry[response]{&added, s.now})
}

// flushShards sends queued shards as far as the egress rate allows.
func (s *sender) flushShards() {
	for s.hasShardToSend() && s.busyUntil <= s.now {
		s.busyUntil = max(s.busyUntil, s.now-min(pacingBurst, s.getSendTime(maxBurstBytes)))
		if len(s.repairs) > 0 && s.sendResponseStep(s.repairs[0].value, erasure.MaxShardCount) {
			s.repairs.removeFirst()
		}
		if len(s.pushes) > 0 && s.sendPushStep(s.pushes[0].value) {
			s.removeFirstPush()
		}
		if len(s.wholeBlocks) > 0 && s.sendResponseStep(s.wholeBlocks[0].value, erasure.MaxShardCount) {
			s.wholeBlocks.removeFirst()
		}
		if s.paced.getDueTime() <= s.now {
			s.sendPacedStep()
		}
	}
}

func (s *sender) sendShard(to *neighbor, payload []byte) {
	s.sendDatagram(to, payload)
	s.uplink.sentBytes += int64(len(payload))
	s.busyUntil += s.getSendTime(len(payload))
}

func (s *sender) sendPushStep(p *push) (isDone bool) {
	if p.childIndex < len(s.children) && s.children[p.childIndex].subscription.stripes&p.stripes != 0 {
		s.pushToChild(p, s.children[p.childIndex])
	}
	p.childIndex++
	return p.childIndex >= len(s.children)
}

func (s *sender) pushToChild(p *push, child *neighbor) {
	if child.summary.head.History == p.id.history && child.summary.head.Sequence >= p.id.sequence {
		return
	}
	shardCount := child.subscription.countShards(p.dataCount)
	for _, encoded := range p.shards {
		stripe := int(encoded.stripe)
		if int(encoded.index) < shardCount && child.subscription.stripes.contains(stripe) &&
			encoded.recipients>>child.audience&1 == 1 &&
			(!child.subscription.backups.contains(stripe) || s.reserveBackup(len(encoded.payload))) {
			s.sendShard(child, encoded.payload)
		}
	}
}

// reserveBackup reports whether the backups' share of the egress rate has room for byteCount.
func (s *sender) reserveBackup(byteCount int) bool {
	if s.backupsBusyUntil > s.now {
		return false
	}
	s.backupsBusyUntil = max(s.backupsBusyUntil, s.now-backupBurst) + backupRateDivisor*s.getSendTime(byteCount)
	return true
}

// sendResponseStep sends the rest of one range of r, but at most maxShardCount shards.
func (s *sender) sendResponseStep(r *response, maxShardCount int) (isDone bool) {
	blockSize := len(r.block.Bytes())
	requested := r.request.getRange(blockSize, r.step)
	for end := min(r.sentCount+maxShardCount, int(requested.count)); r.sentCount < end; r.sentCount++ {
		index := requested.offset + uint8(r.sentCount)
		if len(r.request.ranges) > 0 {
			index |= firstRepairIndex
		}
		s.sendShard(r.to, encodeShard(kindPulledShard, r.block, requested.segment, index))
		r.sentSize += locateSegment(blockSize, requested.segment).getShardSize()
	}
	if r.sentCount == int(requested.count) {
		r.step, r.sentCount = r.step+1, 0
	}
	return r.step == r.request.countRanges(blockSize)
}
