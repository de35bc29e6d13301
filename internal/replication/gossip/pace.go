package gossip

import (
	"slices"
	"sort"
	"time"
)

const (
	// maxResponseDuration keeps a low pace from delaying a large block.
	maxResponseDuration = 500 * time.Millisecond
	// A holder sends pacedShardCount shards at once, and drops a pull that would wait for over maxPacedBacklog.
	pacedShardCount, maxPacedBacklog = 2, 2 * time.Second
)

func computeResponseDuration(size, bytesPerSecond int) time.Duration {
	return min(time.Duration(size)*time.Second/time.Duration(bytesPerSecond), maxResponseDuration)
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
