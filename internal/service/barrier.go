package service

import (
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// stalenessPollInterval is how often WaitUntilCurrent looks at the node's staleness.
	stalenessPollInterval = 20 * time.Millisecond
	// maxSilence is how long WaitUntilCurrent waits while neither the leader nor gossip confirms
	// anything. It exceeds a round trip with one loss, and is half the timeout of a DNS client.
	maxSilence = time.Second
)

// sharedBarrier lets concurrent reads share one round trip to the leader.
type sharedBarrier struct {
	mutex     sync.Mutex
	isRunning bool
	// next belongs to the round trip that has not started. It is closed if that succeeds.
	next chan struct{}
	// silentSince is the start of the first round trip that the leader has not answered, or zero.
	// It is forgotten after a pause of DefaultReadTimeout from stoppedAt.
	silentSince, stoppedAt time.Time
}

func (b *sharedBarrier) isLeaderSilent() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.silentSince.IsZero() && time.Since(b.silentSince) > maxSilence
}

// startRound returns nil if no read waits for another round trip.
func (b *sharedBarrier) startRound() (reached chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	reached, b.next = b.next, nil
	if reached == nil {
		b.isRunning, b.stoppedAt = false, time.Now()
	} else if b.silentSince.IsZero() {
		b.silentSince = time.Now()
	}
	return reached
}

func (b *sharedBarrier) recordRequest(answeredAt time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.silentSince = answeredAt
}

func (b *sharedBarrier) recordAnswer() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.silentSince = time.Time{}
}

// joinBarrier returns a channel that is closed once the store holds every write that was acknowledged
// before the call. It stays open if the leader does not answer.
func (s *Service) joinBarrier() <-chan struct{} {
	b := &s.barrier
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	if !b.isRunning {
		if b.isRunning = true; time.Since(b.stoppedAt) > DefaultReadTimeout {
			b.silentSince = time.Time{}
		}
		go s.runBarriers()
	}
	return b.next
}

func (s *Service) runBarriers() {
	for reached := s.barrier.startRound(); reached != nil; reached = s.barrier.startRound() {
		ctx, cancel := context.WithTimeout(s.draining, DefaultReadTimeout)
		if s.runBarrier(ctx) {
			close(reached)
		}
		cancel()
	}
}

// runBarrier keeps asking the leader while its blocks are on their way, so that a cut after the first answer shows.
func (s *Service) runBarrier(ctx context.Context) (isReached bool) {
	target, err := s.leader.ReadPosition(ctx)
	for err == nil && ctx.Err() == nil {
		s.barrier.recordAnswer()
		waitContext, cancel := context.WithTimeout(ctx, maxSilence/4)
		err = s.waitForPosition(waitContext, target, DefaultReadTimeout)
		if cancel(); errcode.Of(err) != errcode.IndexNotReached {
			return err == nil
		}
		s.barrier.recordRequest(time.Now().Add(-maxSilence / 4))
		_, err = s.leader.ReadPosition(ctx)
	}
	return false
}

// WaitUntilCurrent returns once the store holds every write that was acknowledged before the call, as the
// leader or the node's staleness proves. It gives up when ctx ends or the node appears to be cut off.
func (s *Service) WaitUntilCurrent(ctx context.Context) {
	start := time.Now()
	mustWait := func() bool {
		elapsed := time.Since(start)
		staleness, isKnown := s.node.Staleness()
		return isKnown && elapsed < staleness && s.IsConnected()
	}
	if !mustWait() {
		return
	}
	reached, ticker := s.joinBarrier(), time.NewTicker(stalenessPollInterval)
	defer ticker.Stop()
	for mustWait() && !s.isUnconfirmed() {
		select {
		case <-ticker.C:
		case <-reached:
			return
		case <-ctx.Done():
			return
		}
	}
}

// isUnconfirmed reports whether neither the leader nor gossip has confirmed anything for maxSilence.
func (s *Service) isUnconfirmed() bool {
	staleness, _ := s.node.Staleness()
	return staleness > maxSilence && s.barrier.isLeaderSilent()
}

// IsConnected reports whether the node is known to be within the freshness promise.
func (s *Service) IsConnected() bool {
	staleness, isKnown := s.node.Staleness()
	return isKnown && staleness <= DefaultReadTimeout
}

// ReadLeaderPosition returns a position that includes every block that was committed before the call.
func (s *Service) ReadLeaderPosition(ctx context.Context) (block.Position, error) {
	return s.leader.ReadPosition(ctx)
}
