package syncutil

import (
	"sync/atomic"
	"time"
)

// LastKnown bounds the wait for a value whose source can hang, as behind a stalled disk. The zero value is ready.
type LastKnown[T any] struct {
	last atomic.Pointer[T]
	// overdueCount counts the reads that have passed their timeout and still run. None starts meanwhile.
	overdueCount atomic.Int64
}

// Get returns the result of read, or the previous result while any read has taken longer than timeout.
func (k *LastKnown[T]) Get(timeout time.Duration, read func() T) (value T, isCurrent bool) {
	if k.overdueCount.Load() == 0 {
		finished := make(chan struct{})
		var current T
		go func() {
			defer close(finished)
			current = read()
			k.last.Store(&current)
		}()
		select {
		case <-finished:
			return current, true
		case <-time.After(timeout):
			k.overdueCount.Add(1)
			go func() {
				<-finished
				k.overdueCount.Add(-1)
			}()
		}
	}
	return k.GetLast(), false
}

// GetLast returns the result of the last read that has finished, or the zero value.
func (k *LastKnown[T]) GetLast() (value T) {
	if last := k.last.Load(); last != nil {
		value = *last
	}
	return value
}
