package sequencer

import (
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
)

// Bounds on the submissions that wait for the loop. The size is what a Core can accept.
const (
	maxQueuedCount = maxUncommittedCount
	maxQueuedSize  = maxJobsSize + maxInFlightSize
)

var errQueueFull = errcode.New(errcode.Overloaded,
	"the leader is at its limit of %d writes or %d bytes waiting for evaluation", maxQueuedCount, maxQueuedSize)

// submissionQueue carries submissions from any goroutine to a Runner's loop.
type submissionQueue struct {
	mutex       sync.Mutex
	submissions []*Submission
	size        int
	isClosed    bool
	// added is signalled while the queue is not empty.
	added chan struct{}
}

func (q *submissionQueue) addSubmission(submission *Submission) error {
	size := submission.measureMemory()
	q.mutex.Lock()
	isClosed, wasEmpty := q.isClosed, len(q.submissions) == 0
	isFull := len(q.submissions) >= maxQueuedCount || q.size+size > maxQueuedSize
	if !isClosed && !isFull {
		q.submissions = append(q.submissions, submission)
		q.size += size
	}
	q.mutex.Unlock() // Waking the loop may take a system call.
	switch {
	case isClosed:
		return ErrNotLeader
	case isFull:
		return errQueueFull
	case wasEmpty:
		syncutil.Notify(q.added)
	}
	return nil
}

// takeSubmissions removes up to maxCount of the oldest submissions.
func (q *submissionQueue) takeSubmissions(maxCount int) []*Submission {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.submissions
	if len(taken) <= maxCount {
		q.submissions, q.size = nil, 0
		return taken
	}
	taken = slices.Clone(taken[:maxCount])
	clear(q.submissions[:maxCount])
	q.submissions = q.submissions[maxCount:]
	for _, submission := range taken {
		q.size -= submission.measureMemory()
	}
	syncutil.Notify(q.added)
	return taken
}

// returnSubmissions puts back taken submissions, after the token with secret has used up a turn of
// the loop. Every other token's submissions then precede its own. It returns those of that token that
// no longer fit, because a quarter of the queue stays free for the others.
func (q *submissionQueue) returnSubmissions(returned []*Submission, secret string) (refused []*Submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var others, own []*Submission
	q.size = 0
	ownSize := 0
	for _, submission := range slices.Concat(returned, q.submissions) {
		size := submission.measureMemory()
		switch {
		case submission.Request.Token != secret:
			others = append(others, submission)
		case len(own) < maxQueuedCount*3/4 && ownSize+size <= maxQueuedSize*3/4:
			own, ownSize = append(own, submission), ownSize+size
		default:
			refused = append(refused, submission)
			continue
		}
		q.size += size
	}
	q.submissions = slices.Concat(others, own)
	syncutil.Notify(q.added)
	return refused
}

// close refuses further submissions. The queued ones can still be taken.
func (q *submissionQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
}
