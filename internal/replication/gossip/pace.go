package gossip

import (
	"slices"
	"sort"
	"time"
)

// A replica with a full link paces its pulls, and each states the rate at which the holder sends
// the response. A short queue would drop the end of a burst, and then leave the link idle.
const (
	// The pace is pullRateGain times the peak rate at which shards arrive, plus the random loss, until the
	// link queues for maxPullQueueDelay.
	pullRateGain, minPullRate, maxPullQueueDelay = 1.2, 64 << 10, 10 * time.Millisecond
	// drainGain applies instead to a queue of longQueueDelay, which delays every repeated pull, and
	// while the random loss is calibrated.
	drainGain = 0.85
	// Every site's link must carry requiredLinkRate, so the pace returns there with a further recoveryGain.
	requiredLinkRate, recoveryGain = 700_000, 1.4
	// maxResponseDuration keeps a low pace from delaying a large block.
	maxResponseDuration = 500 * time.Millisecond
	// A pull is sent pullLeadTime before the previous response should end. A starved host uses
	// starvedPullLeadTime, so that responses continue during its next pause.
	pullLeadTime, starvedPullLeadTime = 20 * time.Millisecond, 300 * time.Millisecond
	// maxPacedShardInterval is the silence after which a holder has no paced response left to send.
	maxPacedShardInterval = 30 * time.Millisecond
	// retryLoss, which is 5%, is added to the loss of a repeated paced pull, since a full link hides the real one.
	retryLoss = 20

	// A holder sends pacedShardCount shards at once, and drops a pull that would wait for over maxPacedBacklog.
	pacedShardCount, maxPacedBacklog = 2, 2 * time.Second
)

func (e *environment) isPullPaced() bool { return e.now < e.pullsPacedUntil }

// getPullRate returns the bytes a second of paced pulls.
func (e *environment) getPullRate() int {
	rate := e.inbound.peakArrivalRate
	switch {
	case e.inbound.responseLoss.isCalibrating:
		rate = e.inbound.measuredPeakRate * drainGain
	case e.inbound.queueingDelay > longQueueDelay:
		rate *= drainGain
	case e.inbound.queueingDelay <= maxPullQueueDelay:
		// Random loss takes its share of the responses, and then idles the link while pulls are repeated.
		deliveredFraction := 1 - min(e.inbound.loss, maxRandomLoss)
		rate *= pullRateGain / (deliveredFraction * deliveredFraction)
	}
	return int(min(max(rate, min(rate*recoveryGain, requiredLinkRate), minPullRate), maxPullRate))
}

func computeResponseDuration(size, bytesPerSecond int) time.Duration {
	return min(time.Duration(size)*time.Second/time.Duration(bytesPerSecond), maxResponseDuration)
}

// getPacedPullTime returns when the pace allows a pull for g.
func (r *repairer) getPacedPullTime(g *gap) time.Duration {
	at := r.gaps.responsesEndAt - pullLeadTime
	if r.now < r.starvedUntil {
		at = r.gaps.responsesEndAt - starvedPullLeadTime
	}
	// A holder answers in order, so a pull is not lost while the response to it or to an earlier one arrives.
	// The responses of a slow holder that has been replaced are not awaited.
	if n := g.lastHolder; n != nil && g.pulledAt >= n.answeredPullAt && (n == r.latestHolder || !r.isSlowHolder(n)) {
		at = max(at, n.pulledShardAt+maxPacedShardInterval)
	}
	return at
}

// correctAssumedSize moves the next pull, now that the response for g has turned out to be a block of blockSize.
func (t *gapTable) correctAssumedSize(g *gap, blockSize int) {
	request, rate := pull{loss: t.inbound.getLossRate()}, t.getPullRate()
	size := request.measureResponse(blockSize)
	t.responsesEndAt += computeResponseDuration(size, rate) - computeResponseDuration(g.requestedBytes, rate)
	t.repairAt = t.now
	g.requestedBytes, g.isSizeAssumed = size, false
}

// pacedResponse is a response whose next step is due at dueAt. Its size bytes take duration.
type pacedResponse struct {
	response
	size            int
	dueAt, duration time.Duration
}

// pacedQueue is in the order of dueAt.
type pacedQueue []*pacedResponse

func (q *pacedQueue) insertResponse(r *pacedResponse) {
	*q = slices.Insert(*q, sort.Search(len(*q), func(i int) bool { return (*q)[i].dueAt > r.dueAt }), r)
}

func (q *pacedQueue) takeFirst() *pacedResponse {
	first := (*q)[0]
	*q = slices.Delete(*q, 0, 1)
	return first
}

func (q pacedQueue) getDueTime() time.Duration {
	if len(q) == 0 {
		return never
	}
	return q[0].dueAt
}

// enqueuePacedResponse schedules added after the other paced responses for its peer.
func (s *sender) enqueuePacedResponse(added response) {
	peerCount := 0
	for _, queued := range s.paced {
		if queued.to == added.to {
			if queued.block == added.block {
				return
			}
			peerCount++
		}
	}
	startAt := max(added.to.responsesEndAt, s.now)
	if startAt-s.now > maxPacedBacklog || s.now-s.paced.getDueTime() > maxResponseBacklog ||
		len(s.paced) >= maxQueuedResponses || peerCount >= maxQueuedResponsesPerPeer {
		s.counters.PullsDropped++
		return
	}
	size := max(added.request.measureResponse(len(added.block.Bytes())), 1)
	duration := computeResponseDuration(size, added.request.bytesPerSecond)
	added.to.responsesEndAt = startAt + duration
	s.paced.insertResponse(&pacedResponse{response: added, size: size, dueAt: startAt, duration: duration})
}

func (s *sender) sendPacedStep() {
	first := s.paced.takeFirst()
	previousSize := first.sentSize
	if !s.sendResponseStep(&first.response, pacedShardCount) {
		first.dueAt += first.duration * time.Duration(first.sentSize-previousSize) / time.Duration(first.size)
		s.paced.insertResponse(first)
	}
}
