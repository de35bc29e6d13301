package follower

import (
	"context"
	"io"
	"time"
)

// A load balancer may assign each request instead of each connection. The answer to a poll then says nothing about the
// node of the next stream, and in a round robin over two nodes every stream could reach the paused one. So a session
// repeats a request that has no response yet, several times within maxSilence, and keeps the first response. It does
// so only at an address that is known to lead to several nodes, so a single slow node gets no extra load.
const (
	requestHedgeDelay    = 100 * time.Millisecond
	maxRequestHedgeCount = 6
)

// getRequestHedgeDelay returns 0 unless the upstream id is a load balancer.
func (c *Core) getRequestHedgeDelay(id string) time.Duration {
	if u := c.findUpstream(id); u != nil && u.isBalanced {
		return requestHedgeDelay + 2*u.answerDuration
	}
	return 0
}

// attemptOutcome is the result of one copy of a request.
type attemptOutcome struct {
	index int
	body  io.ReadCloser
	err   error
}

// cancelingBody releases the context of its request.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b cancelingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// sendHedgedRequest is Runner.sendRequest for a request that changes nothing.
func (s *Session) sendHedgedRequest(ctx context.Context, method string, request []byte) (io.ReadCloser, error) {
	s.runner.mutex.Lock()
	delay := s.runner.core.getRequestHedgeDelay(s.endpoint.ID)
	s.runner.mutex.Unlock()
	if delay == 0 {
		return s.runner.sendRequest(ctx, s.endpoint, method, request, 0)
	}
	var cancels []context.CancelFunc
	for outcomes := make(chan attemptOutcome); ; {
		attemptContext, cancel := context.WithCancel(ctx)
		index := len(cancels)
		cancels = append(cancels, cancel)
		go func() {
			body, err := s.runner.sendRequest(attemptContext, s.endpoint, method, request, 0)
			outcomes <- attemptOutcome{index, body, err}
		}()
		var nextHedge <-chan time.Time
		if index < maxRequestHedgeCount {
			nextHedge = time.After(delay)
		}
		select {
		case <-nextHedge:
		case first := <-outcomes:
			discardOtherAttempts(first.index, cancels, outcomes)
			if first.err != nil {
				cancels[first.index]()
				return nil, first.err
			}
			return cancelingBody{first.body, cancels[first.index]}, nil
		}
	}
}

func discardOtherAttempts(keptIndex int, cancels []context.CancelFunc, outcomes <-chan attemptOutcome) {
	for index, cancel := range cancels {
		if index != keptIndex {
			cancel()
		}
	}
	for range len(cancels) - 1 {
		if outcome := <-outcomes; outcome.err == nil {
			_ = outcome.body.Close()
		}
	}
}
