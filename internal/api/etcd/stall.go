package etcd

import (
	"sync/atomic"
	"time"
)

const (
	// transferTimeout bounds the reading of a request, and any pause in sending a response.
	transferTimeout    = time.Minute
	stallCheckInterval = 100 * time.Millisecond
	// pieceSize is the unit in which the progress of a response is observed.
	pieceSize = 64 << 10
)

var clockOrigin = time.Now()

// progressClock holds when a transfer last advanced. It is safe for concurrent use.
type progressClock struct{ sinceOrigin atomic.Int64 }

func (c *progressClock) recordProgress() { c.sinceOrigin.Store(int64(time.Since(clockOrigin))) }

func (c *progressClock) getIdleDuration() time.Duration {
	return time.Since(clockOrigin) - time.Duration(c.sinceOrigin.Load())
}

// abortOnStall calls abort if the transfer that clock observes stalls before stop is
// called. abort must make the transfer release its share of b.
func (b *memoryBudget) abortOnStall(clock *progressClock, abort func()) (stop func()) {
	clock.recordProgress()
	stopped, finished := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(b.stallTimeout, func() {
		defer close(finished)
		for !b.isStalled(clock.getIdleDuration()) {
			select {
			case <-stopped:
				return
			case <-time.After(stallCheckInterval):
			}
		}
		abort()
	})
	return func() {
		close(stopped)
		if !timer.Stop() {
			<-finished
		}
	}
}

func (b *memoryBudget) isStalled(idleDuration time.Duration) bool {
	return idleDuration >= transferTimeout || idleDuration >= b.stallTimeout && b.hasWaiters()
}
