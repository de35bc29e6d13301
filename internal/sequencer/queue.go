package sequencer

import (
	"sync"

	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/syncutil"
)

// submissionQueue carries submissions from any goroutine to a Runner's loop.
type submissionQueue struct {
	mutex       sync.Mutex
	submissions []*Submission
	isClosed    bool
	// added is signalled when the queue stops being empty.
	added chan struct{}
}

func (q *submissionQueue) addSubmission(submission *Submission) error {
	q.mutex.Lock()
	isClosed, queuedCount := q.isClosed, len(q.submissions)
	if !isClosed && queuedCount < maxWaitingCount {
		q.submissions = append(q.submissions, submission)
	}
	q.mutex.Unlock() // Waking the loop may take a system call.
	switch {
	case isClosed:
		return ErrNotLeader
	case queuedCount >= maxWaitingCount:
		return errcode.New(errcode.Overloaded, "the leader is at its limit of %d writes waiting for evaluation", maxWaitingCount)
	case queuedCount == 0:
		syncutil.Notify(q.added)
	}
	return nil
}

func (q *submissionQueue) takeSubmissions() (taken []*Submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken, q.submissions = q.submissions, nil
	return taken
}

// close refuses further submissions. The queued ones can still be taken.
func (q *submissionQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
}
