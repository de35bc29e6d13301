package gossip

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A pull is sent pullLeadTime before the previous response should end. A starved host uses
	// starvedPullLeadTime, so that responses continue during its next pause.
	pullLeadTime, starvedPullLeadTime = 30 * time.Millisecond, 300 * time.Millisecond
	// reorderAllowance is how long a shard may arrive after one that was sent later.
	reorderAllowance = 10 * time.Millisecond
	// maxPacedShardInterval is the silence after which a holder has no paced response left to send.
	maxPacedShardInterval = 30 * time.Millisecond
	// retryLoss is added to the loss that sizes the parity of a repeated pull, since all later blocks wait for it.
	retryLoss = 0.05

	// The stream sends at least catchUpGain times what the log needs, and assumes that the log has at least
	// ratedLogRate bytes per second, so that it also works off a backlog beside an idle log. That minimum is limited
	// to maxPeakGain times the highest rate that has recently arrived.
	catchUpGain, ratedLogRate, maxPeakGain = 1.1, 650_000, 1.25
)

// streamRequest is a pull whose response has not ended yet.
type streamRequest struct {
	pull
	phase *phase
	// size is the bytes of the response. Until a shard has shown the size of the block, it is an estimate.
	size, receivedSize int
	// Before startsAt, a shard of its block belongs to a pull from before the stream. It would otherwise end every
	// earlier request, and a whole round trip of them would count as lost.
	startsAt time.Duration
	// A probe that is sent after endsAt reaches the holder when the response has left.
	endsAt time.Duration
	// overtakenAt is when a shard of a later response arrived after the latest of this one, or never.
	overtakenAt time.Duration
}

func (r *streamRequest) getDuration() time.Duration {
	return computeResponseDuration(r.size, r.bytesPerSecond)
}

// isAnsweredBy tells the shards of this response from those of earlier pulls for the same block.
func (r *streamRequest) isAnsweredBy(s *shard) bool {
	if s.kind != kindPulledShard || r.id != s.id {
		return false
	}
	if len(r.ranges) == 0 || r.blockSize != s.blockSize {
		return s.index < firstRepairIndex
	}
	return s.index >= firstRepairIndex && slices.ContainsFunc(r.ranges, func(requested shardRange) bool {
		return requested.segment == s.segment && (s.index-requested.offset)%firstRepairIndex < requested.count
	})
}

// pullStream takes the log from one holder while push is suspended, and for a moment after that. Each pull states a
// rate, and the holder sends the responses in order, each at its rate. So this node knows what was sent and when, and
// compares that with what arrives.
//
// The stream has no timeouts. A response has ended once the shards of a later one arrive, or the reply to a later
// probe. A queue, a longer route or a pause delays those as well, so none of them passes for a loss.
type pullStream struct {
	*environment
	gaps *gapTable
	// holder is set by holderSelector, and is nil while pulls are not paced.
	holder *neighbor
	link   linkModel
	// pending has the requests to holder in the order of their pulls. Invariant: their gaps have no retryAt.
	pending []*streamRequest
	// phase is that of the next pull.
	phase *phase
	// responsesEndAt is when the responses to the pulls so far end, less a round trip.
	responsesEndAt time.Duration
	// shardAt is the arrival of the latest shard of a pending request.
	shardAt time.Duration
	// roundTrip is that of the latest reply of holder, with any queue.
	roundTrip time.Duration
}

// start begins at the rate at which push and its repairs have arrived.
func (s *pullStream) start() {
	s.link, s.roundTrip = newLinkModel(s.inbound.arrivalRate, s.inbound.loss), 0
}

// setHolder takes nil to end the stream. The previous holder gets one round trip for its pending responses. The first
// phase is a low one, because it has the oldest blocks and the link's queue is probably full.
func (s *pullStream) setHolder(holder *neighbor) {
	for _, r := range s.pending {
		s.scheduleRetry(r.id, s.now+s.roundTrip+pullLeadTime)
	}
	s.holder, s.pending, s.phase = holder, nil, &phase{}
	if holder != nil {
		s.roundTrip = max(s.roundTrip, s.getRetryTimeout(holder))
	}
}

func (s *pullStream) scheduleRetry(id blockID, at time.Duration) {
	if g := s.gaps.byID[id]; g != nil {
		g.retryAt, s.gaps.repairAt = at, min(s.gaps.repairAt, at)
	}
}

// getNeededRate returns the bytes of blocks per second with which this node gains on the log.
func (s *pullStream) getNeededRate() float64 {
	logRate := float64(s.holder.summary.logRate)
	if logRate == 0 {
		// The holder is of the previous release, so the blocks that this node has seen stand in for its report.
		logRate = s.gaps.openRate * float64(min(s.gaps.recentBlockSize, s.inbound.meanBlockSize))
	}
	return catchUpGain * max(logRate, ratedLogRate)
}

// getMinRate returns the rate at which the holder must send for this node to keep up. Finding the rate of a link that
// has widened again takes several round trips, and on a long path the promise allows only one. So the stream does not
// slow down below the log while the link has recently carried it. If the link is still narrow, it drops the excess.
func (s *pullStream) getMinRate() float64 {
	blockSize, loss := max(s.gaps.recentBlockSize, 1), s.link.loss
	request := pull{loss: convertLoss(loss)}
	overhead := max(float64(request.measureResponse(blockSize))/float64(blockSize), 1/(1-loss))
	// The last factor pays for the pulls that are lost themselves, and for second attempts.
	return min(s.getNeededRate()*overhead, maxPeakGain*s.inbound.getPeakArrivalRate()/(1-loss)) * (1 + loss)
}

// getSendTime returns when the next pull is due.
func (s *pullStream) getSendTime() time.Duration {
	if s.now < s.starvedUntil {
		return s.responsesEndAt - starvedPullLeadTime
	}
	return s.responsesEndAt - pullLeadTime
}

func (s *pullStream) pullGap(id blockID, g *gap) {
	if s.holder == nil || !s.holder.mayHoldBlock(id, g) {
		g.retryAt = s.now + maintenanceInterval
		return
	}
	// The gap may have expired and opened again. The holder would drop a second pull, which would pass for a loss.
	if slices.ContainsFunc(s.pending, func(r *streamRequest) bool { return r.id == id }) {
		g.retryAt = never
		return
	}
	loss := s.link.loss
	if g.attemptCount > 0 {
		loss += retryLoss
	}
	request := &streamRequest{
		pull: s.gaps.buildPull(id, g, s.holder, convertLoss(loss)), phase: s.phase, overtakenAt: never,
		startsAt: s.now + s.holder.minRoundTrip - silenceTimeout,
	}
	rate := s.link.getSendRate(s.phase.isHigh, s.getMinRate(), s.inbound.queueingDelay)
	request.bytesPerSecond = int(min(rate, maxPullRate))
	request.size = request.measureResponse(cmp.Or(request.blockSize, s.gaps.recentBlockSize, maxShardSize))
	s.responsesEndAt = max(s.responsesEndAt, s.now) + request.getDuration()
	request.endsAt = s.responsesEndAt
	s.pending = append(s.pending, request)
	if s.phase.plannedDuration += request.getDuration(); s.phase.plannedDuration >= phaseDuration {
		s.phase = &phase{isHigh: !s.phase.isHigh}
	}
	s.sendPull(s.holder, request.pull)
	g.retryAt, g.lastHolder, g.requestedBytes = never, s.holder, 0
	g.attemptCount++
}

// noteShard takes every shard, needed or not.
func (s *pullStream) noteShard(from *neighbor, received *shard) {
	index := slices.IndexFunc(s.pending, func(r *streamRequest) bool {
		return s.now >= r.startsAt && r.isAnsweredBy(received)
	})
	if from != s.holder || index < 0 {
		if len(s.pending) > 0 {
			s.pending[0].phase.otherSize += len(received.data)
		}
		return
	}
	r, interval := s.pending[index], s.now-s.shardAt
	if r.receivedSize == 0 {
		s.correctSize(r, received.blockSize)
		// The holder may have been idle before this response.
		interval = min(interval, computeResponseDuration(len(received.data), r.bytesPerSecond))
	}
	r.receivedSize += len(received.data)
	r.phase.arrivalDuration += interval
	s.shardAt, r.overtakenAt = s.now, never
	for _, earlier := range s.pending[:index] {
		earlier.overtakenAt = min(earlier.overtakenAt, s.now)
	}
	s.finishRequests(func(r *streamRequest) bool { return s.now-r.overtakenAt >= reorderAllowance })
}

// correctSize moves the next pull, now that the response to r has turned out to be of a block of blockSize.
func (s *pullStream) correctSize(r *streamRequest, blockSize int) {
	assumedDuration := r.getDuration()
	if r.blockSize != blockSize {
		r.ranges = nil // The holder sends the whole block.
	}
	r.size = r.measureResponse(blockSize)
	s.responsesEndAt += r.getDuration() - assumedDuration
	s.gaps.repairAt = s.now
}

// noteReply takes the reply to a probe that was sent at sentAt.
func (s *pullStream) noteReply(from *neighbor, sentAt time.Duration) {
	if from != s.holder {
		return
	}
	s.roundTrip = s.now - sentAt
	// While shards arrive, the responses may be larger than endsAt assumed.
	if s.now-s.shardAt > maxPacedShardInterval {
		s.finishRequests(func(r *streamRequest) bool { return r.endsAt+reorderAllowance <= sentAt })
	}
}

// finishRequests removes the oldest requests that satisfy hasEnded, and repeats those that have left a gap.
func (s *pullStream) finishRequests(hasEnded func(*streamRequest) bool) {
	for len(s.pending) > 0 && hasEnded(s.pending[0]) {
		r, p := s.pending[0], s.pending[0].phase
		s.pending = slices.Delete(s.pending, 0, 1)
		// A holder sends nothing for a block that has left its window, which is no loss.
		if r.receivedSize > 0 || r.id.sequence >= s.holder.summary.first {
			p.sentSize += r.size
			p.receivedSize += min(r.receivedSize, r.size)
			p.sendDuration += r.getDuration()
		}
		s.scheduleRetry(r.id, s.now)
		if p != s.phase && p.sentSize > 0 && (len(s.pending) == 0 || s.pending[0].phase != p) {
			p.hasQueue = s.inbound.queueingDelay > congestionDelay
			s.link.addPhase(p)
		}
	}
}
