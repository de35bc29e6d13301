package budget

import (
	"io"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// TransferTimeout bounds the arrival of a request that holds a Reservation.
	TransferTimeout = time.Minute
	// PauseTimeout bounds any pause of a transfer.
	PauseTimeout = 30 * time.Second
	// RequestStallTimeout bounds a pause in a request while another client waits for its memory. It is
	// long, because a disconnection leaves the outcome of the client's other writes unknown.
	RequestStallTimeout = 9 * time.Second
	// ResponseStallTimeout is the same for a response. Watches wait meanwhile, so it is a few round trips.
	ResponseStallTimeout = time.Second
	// PieceSize is the unit in which the progress of a response is observed.
	PieceSize          = 64 << 10
	stallCheckInterval = 250 * time.Millisecond
)

var clockOrigin = time.Now()

// ProgressClock holds when a transfer last advanced. It is safe for concurrent use.
type ProgressClock struct{ sinceOrigin atomic.Int64 }

// RecordProgress sets c to now.
func (c *ProgressClock) RecordProgress() { c.sinceOrigin.Store(int64(time.Since(clockOrigin))) }

// AbortOnStall calls abort if, before stop is called, the transfer that clock observes pauses for
// PauseTimeout, or for stallTimeout while the memory of r is needed. It also does so if the transfer
// has lasted for stallTimeout, and its token holds more than its share beside a token that waits.
func (r *Reservation) AbortOnStall(clock *ProgressClock, stallTimeout time.Duration, abort func()) (stop func()) {
	if r.size == 0 {
		return func() {}
	}
	clock.RecordProgress()
	held, stopped, finished := r.Share.tiers[r.tierIndex], make(chan struct{}), make(chan struct{})
	limit := r.Share.limit
	isStalled := func() bool {
		pause := time.Since(clockOrigin) - time.Duration(clock.sinceOrigin.Load())
		isNeeded := held.hasWaiter() || limit.HasPressure()
		return pause >= PauseTimeout || pause >= stallTimeout && isNeeded || held.exceedsFairShare()
	}
	timer := time.AfterFunc(stallTimeout, func() {
		defer close(finished)
		for !isStalled() {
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

// WriteResponse writes parts, whose memory r covers, under AbortOnStall.
func (r *Reservation) WriteResponse(writer io.Writer, abort func(), parts ...[]byte) error {
	var clock ProgressClock
	defer r.AbortOnStall(&clock, ResponseStallTimeout, abort)()
	for _, part := range parts {
		for piece := range slices.Chunk(part, PieceSize) {
			if _, err := writer.Write(piece); err != nil {
				return err
			}
			clock.RecordProgress()
		}
	}
	return nil
}
