package service

import (
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// stalenessPollInterval is how often WaitUntilCurrent looks at the node's staleness.
const stalenessPollInterval = 20 * time.Millisecond

// sharedBarrier lets concurrent reads share one round trip to the leader.
type sharedBarrier struct {
	mutex     sync.Mutex
	isRunning bool
	// next belongs to the round trip that has not started. It is closed if that succeeds.
	next chan struct{}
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
		b.isRunning = true
		go s.runBarriers()
	}
	return b.next
}

func (s *Service) runBarriers() {
	for b := &s.barrier; ; {
		b.mutex.Lock()
		reached := b.next
		b.next, b.isRunning = nil, reached != nil
		b.mutex.Unlock()
		if reached == nil {
			return
		}
		if s.syncWithLeader(s.draining, DefaultReadTimeout) == nil {
			close(reached)
		}
	}
}

// WaitUntilCurrent returns once the store holds every write that was acknowledged before the call, as the
// leader or the node's staleness proves. It gives up when ctx ends or the node is not connected.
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
	for mustWait() {
		select {
		case <-ticker.C:
		case <-reached:
			return
		case <-ctx.Done():
			return
		}
	}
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
