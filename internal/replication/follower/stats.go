package follower

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// maxDescribedFailures keeps a status short.
const maxDescribedFailures = 3

// Stats describes a follower's upstreams and its stream.
type Stats struct {
	// Upstream is the name of the node that sends the stream, and RoundTrip the duration of its last poll.
	// They are zero without a stream.
	Upstream  string
	RoundTrip time.Duration
	// Silence is how long no upstream has answered a poll.
	Silence time.Duration
	// Failures names what is wrong with the upstreams. It is empty if nothing is known to be.
	Failures string
	// KnownHead is the highest position that an upstream has reported.
	KnownHead block.Position
	// Progress is nil outside a snapshot.
	Progress                    *Progress
	ReceivedBytes, SessionCount uint64
}

// Stats returns the current counters and gauges.
func (r *Runner) Stats() Stats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stats := Stats{
		Silence: r.clock.ReadTime() - r.heardAt, Failures: r.describeFailures(), KnownHead: r.core.knownHead,
		ReceivedBytes: r.receivedBytes.Load() + r.copiedBytes.Load(), SessionCount: r.sessionCount.Load(),
	}
	if current := r.core.stream; current != nil {
		stats.Upstream, stats.RoundTrip = current.upstream.ID, current.upstream.roundTrip
		if status := cmp.Or(current.status, current.upstream.status); status != nil {
			stats.Upstream = status.Name
		}
		stats.Progress = r.session.progress.Load()
	}
	return stats
}

func (r *Runner) describeFailures() string {
	var failures []string
	for _, known := range r.core.upstreams {
		err := known.failure
		if current := r.core.stream; current == nil || current.upstream != known {
			err = cmp.Or(err, known.streamFailure)
		}
		if err != nil {
			failures = append(failures, fmt.Sprintf("%s: %v", known.ID, err))
		}
	}
	for _, err := range r.resolveErrors {
		if err != nil {
			failures = append(failures, err.Error())
		}
	}
	return strings.Join(failures[:min(len(failures), maxDescribedFailures)], "; ")
}
