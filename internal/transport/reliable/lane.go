package reliable

import (
	"math/bits"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/transport/erasure"
)

const (
	maxSmallQueueSize = 256 << 20
	maxLargeQueueSize = 1 << 30
	maxBulkQueueSize  = 256 << 20

	// maxOpenSize and maxOpenCount bound a lane's unacknowledged groups. The size
	// is four round trips of 300 ms at 200 Mbit/s.
	maxOpenSize  = 32 << 20
	maxOpenCount = 2048
	// maxActiveTransfers is how many of a lane's oldest transfers may be started.
	maxActiveTransfers = 256

	// smallAllowance is how far small messages may exceed the pacer and the
	// window, so that they never wait behind a transfer.
	smallAllowance = 256 << 10

	// The accepted probabilities that a group needs another round trip. A large transaction sends hundreds of
	// groups a second to each voter, and the repair of any one delays every later write at that voter's sites.
	foregroundFailureProbability = 1e-5
	bulkFailureProbability       = 2e-2
)

// lane is a send queue of one priority.
type lane struct {
	sender *sender
	// queue holds small messages until they are packed, and transfers until they
	// are done.
	queue                     []*Outgoing
	queuedSize, maxQueuedSize int
	// prefersShortest alternates with each fragment.
	prefersShortest bool

	// A group is open from its creation until enough shards are acknowledged.
	openCount, openSize int
	// current has unsentCount more shards to send.
	current     *group
	unsentCount int
	// repairs holds groups that lost too many shards.
	repairs []*group
}

// shardSet is a set of shard indexes.
type shardSet [erasure.MaxShardCount / 64]uint64

func (s *shardSet) add(index int)           { s[index/64] |= 1 << (index % 64) }
func (s *shardSet) remove(index int)        { s[index/64] &^= 1 << (index % 64) }
func (s *shardSet) contains(index int) bool { return s[index/64]>>(index%64)&1 == 1 }

func (s *shardSet) findLowestAbsent() (int, bool) {
	for i, word := range s {
		if ^word != 0 {
			return i*64 + bits.TrailingZeros64(^word), true
		}
	}
	return 0, false
}

// group is the unit of erasure coding.
type group struct {
	lane   *lane
	number uint64
	// data is nil once the group is complete.
	data []byte
	// messages are the small messages in data.
	messages                             []*Outgoing
	dataCount, ackedCount, inFlightCount int
	// used holds the indexes that are acknowledged or in flight.
	acked, used shardSet
	// isQueued is set while the group is in lane.repairs.
	isQueued, isRepairing bool
}

func (g *group) isComplete() bool { return g.ackedCount >= g.dataCount }

// getDeficit returns how many more shards are needed if none in flight is lost.
func (g *group) getDeficit() int { return g.dataCount - g.ackedCount - g.inFlightCount }

func (l *lane) isSmall() bool { return l == &l.sender.conn.small }

func (l *lane) canOpenGroup() bool {
	if len(l.queue) == 0 || l.openCount >= maxOpenCount || l.openSize+maxGroupSize > maxOpenSize {
		return false
	}
	return l.isSmall() || slices.ContainsFunc(l.getActiveTransfers(), canSendFragment)
}

func (l *lane) hasWork() bool { return l.unsentCount > 0 || len(l.repairs) > 0 || l.canOpenGroup() }

func (l *lane) getDeadline(allowance int) time.Duration {
	if !l.hasWork() || !l.sender.hasWindow(allowance) {
		return Never
	}
	return max(l.sender.rate.getSendTime(allowance), l.sender.uplinkReadyAt)
}

// selectGroup returns the group of which the caller must now send one shard, or
// nil if the lane is idle or has to wait.
func (l *lane) selectGroup(allowance int, now time.Duration) *group {
	for l.hasWork() && l.sender.hasWindow(allowance) && l.sender.rate.canSend(allowance, now) &&
		l.sender.isUplinkReady(now) {
		switch {
		case l.unsentCount > 0:
			l.unsentCount--
			return l.current
		case len(l.repairs) > 0:
			g := popFront(&l.repairs)
			g.isQueued, g.isRepairing = false, true
			l.scheduleShards(g)
		case l.isSmall():
			l.packMessages()
		default:
			l.packFragment()
		}
	}
	return nil
}

// scheduleShards makes g current, with its deficit and the parity for it.
func (l *lane) scheduleShards(g *group) {
	deficit, path := g.getDeficit(), l.sender.conn.path
	if deficit <= 0 {
		return
	}
	l.current, l.unsentCount = g, deficit
	switch {
	case len(g.messages) > 0 && !g.isRepairing && !slices.ContainsFunc(g.messages, isUrgent):
		l.unsentCount += erasure.ParityCount(deficit, path.getLossBound(), bulkFailureProbability)
	case l.sender.class == classForeground:
		l.unsentCount += erasure.ParityCount(deficit, path.getLossBound(), foregroundFailureProbability)
	case g.isRepairing && !l.canOpenGroup():
		// Bulk data gets parity only where it displaces no other data.
		l.unsentCount += erasure.ParityCount(deficit, min(path.Loss(), maxRandomLoss), bulkFailureProbability)
	}
}

func isUrgent(m *Outgoing) bool { return !m.IsDelayTolerant }

// packMessages opens a group with as many queued small messages as fit.
func (l *lane) packMessages() {
	var messages []*Outgoing
	size := 0
	for len(l.queue) > 0 && size+len(l.queue[0].Payload) <= fragmentSize {
		message := popFront(&l.queue)
		l.queuedSize -= message.queueSize()
		if !message.isCancelled {
			messages = append(messages, message)
			size += len(message.Payload) + maxRecordHeaderSize
		}
	}
	if len(messages) == 0 {
		return
	}
	data := make([]byte, 0, size)
	for _, message := range messages {
		data = appendRecord(data, &record{Header: message.Header, payload: message.Payload})
		message.isSent = true
	}
	l.openGroup(data, messages)
}

func (l *lane) openGroup(data []byte, messages []*Outgoing) *group {
	c := l.sender.conn
	opened := &group{
		lane: l, number: c.nextGroupNumber, data: data, messages: messages,
		dataCount: erasure.DataCount(len(data), c.path.getMaxShardSize()),
	}
	l.scheduleShards(opened)
	c.nextGroupNumber++
	l.openCount++
	l.openSize += len(data)
	return opened
}

func (l *lane) acknowledgeShard(g *group, index int) {
	if g.isComplete() || g.acked.contains(index) {
		return
	}
	g.acked.add(index)
	g.used.add(index)
	g.ackedCount++
	if g.isComplete() {
		l.closeGroup(g)
	}
}

// closeGroup ends all sending of g.
func (l *lane) closeGroup(g *group) {
	g.ackedCount = g.dataCount
	l.openCount--
	l.openSize -= len(g.data)
	if l.current == g {
		l.current, l.unsentCount = nil, 0
	}
	for _, message := range g.messages {
		l.sender.conn.markDelivered(message)
	}
	releaseGroup(g.data)
	g.data, g.messages = nil, nil
}

// resolveShard records the fate of one shard in flight.
func (l *lane) resolveShard(g *group, index int, isLost bool) {
	g.inFlightCount--
	if !isLost {
		l.acknowledgeShard(g, index)
	} else if !g.acked.contains(index) {
		g.used.remove(index)
	}
	if g.getDeficit() > 0 && !g.isQueued && (g != l.current || g.getDeficit() > l.unsentCount) {
		g.isQueued = true
		l.repairs = append(l.repairs, g)
	}
}
