package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// FreshnessLimit is the highest staleness at which an endpoint counts as
	// current. A connected node stays below it.
	FreshnessLimit = 3 * time.Second
	// probeInterval spaces the probes of all endpoints while none is current.
	probeInterval = time.Second
	// statusPath describes a node, ready or not, and reads no keys.
	statusPath = "/v1/status"
)

// endpointState is what an endpoint last said about its copy of the data.
type endpointState struct {
	// position is the endpoint's position in Client.endpoints.
	position int
	index    uint64
	// stalenessMs is nil if unknown.
	stalenessMs *int64
	// latency is how long the endpoint took to report its status, or 0 for another response.
	latency time.Duration
	// isTokenRefused means that the endpoint has withheld its status for that reason.
	isTokenRefused bool
}

func (s endpointState) isCurrent() bool {
	return s.stalenessMs != nil && *s.stalenessMs <= FreshnessLimit.Milliseconds()
}

func (s endpointState) isFresherThan(stale endpointState) bool {
	return s.position != stale.position && (s.isCurrent() || s.index > stale.index)
}

func (s endpointState) formatStaleness() string {
	if s.stalenessMs == nil {
		return "unknown"
	}
	return (time.Duration(*s.stalenessMs) * time.Millisecond).Round(100 * time.Millisecond).String()
}

// probeResult is the outcome of asking every endpoint for its status.
type probeResult struct {
	// best is a current endpoint, or else the one with the highest index. Its
	// index is 0 if none answered.
	best       endpointState
	finishedAt time.Time
}

// freshnessTracker is the state with which a Client avoids stale endpoints.
type freshnessTracker struct {
	probes    singleflight.Group
	lastProbe atomic.Pointer[probeResult]
	// hasWarned is set from the first stale answer accepted until the next current one.
	hasWarned atomic.Bool
}

// checkResponseFreshness fails if response is stale and another endpoint is
// fresher. A refusal is checked too, because a stale node does not know new keys
// or tokens.
func (c *Client) checkResponseFreshness(
	ctx context.Context, position int, request *call, response *http.Response,
) error {
	status, hasStaleness := response.StatusCode, response.Header.Get(apitypes.HeaderStaleness) != ""
	dependsOnState := status <= http.StatusNotFound || isAnswerFromState(response)
	if request.kind == kindRead && !request.query.Has("consistency") && dependsOnState && hasStaleness {
		state := endpointState{position, parseIndex(response.Header), parseStaleness(response.Header), 0, false}
		return c.checkFreshness(ctx, state)
	}
	isRefused := status == http.StatusUnauthorized || status == http.StatusForbidden
	if len(c.endpoints) > 1 && !request.isProbe && isRefused {
		if state, _ := c.fetchEndpointState(ctx, position); !state.isCurrent() {
			return c.failOverIfFresher(ctx, state)
		}
	}
	return nil
}

// checkEndpointFreshness is checkResponseFreshness for a call whose response does
// not report staleness. An endpoint that gives no status passes: the call itself
// then finds out why.
func (c *Client) checkEndpointFreshness(ctx context.Context, position int) error {
	state, hasAnswered := c.fetchEndpointState(ctx, position)
	if !hasAnswered {
		return nil
	}
	return c.checkFreshness(ctx, state)
}

// checkFreshness returns nil if state is current, or if no endpoint is fresher, in
// which case it logs a warning. A refused token needs none, because the call then fails.
func (c *Client) checkFreshness(ctx context.Context, state endpointState) error {
	endpoint := c.endpoints[state.position]
	if state.isCurrent() {
		if c.freshness.hasWarned.Load() && c.freshness.hasWarned.Swap(false) {
			c.logger.Info("an endpoint is current again", "endpoint", endpoint, "index", state.index)
		}
		return nil
	}
	err := c.failOverIfFresher(ctx, state)
	if err == nil && !state.isTokenRefused && !c.freshness.hasWarned.Swap(true) {
		c.logger.Warn("every reachable endpoint is stale, so the answer may be out of date",
			"endpoint", endpoint, "index", state.index, "staleness", state.formatStaleness())
	}
	return err
}

// failOverIfFresher prefers an endpoint that is fresher than state, if there is one. It then
// returns Unreachable, the code that any other endpoint's refusal overrides.
func (c *Client) failOverIfFresher(ctx context.Context, state endpointState) error {
	endpoint, best := c.endpoints[state.position], c.findFreshestEndpoint(ctx, state)
	switch {
	case ctx.Err() != nil:
		return errcode.New(Unreachable, "%s: %v", endpoint, context.Cause(ctx))
	case best.isFresherThan(state):
		if int(c.preferred.Swap(int64(best.position))) != best.position {
			c.logger.Info("failing over from a stale endpoint",
				"endpoint", endpoint, "staleness", state.formatStaleness(), "next_endpoint", c.endpoints[best.position])
		}
		return errcode.New(Unreachable, "%s is stale at index %d", endpoint, state.index)
	}
	return nil
}

// startEndpointCheck makes later calls start at a current endpoint, if the one at position is hung or stale.
// It runs in the background, because the call that was waiting for that endpoint has ended.
// preferred is the field of c that selected the first endpoint of that call.
// exceededTimeout is the timeout of that call if it passed its deadline, and otherwise 0. Calls for the leader then
// also leave a current endpoint, since it may reach no voter. Other calls leave one whose latency exceeds it.
func (c *Client) startEndpointCheck(
	position int, preferred *atomic.Int64, needsLeader bool, exceededTimeout time.Duration,
) {
	first, hasTimedOut := preferred.Load(), exceededTimeout > 0
	c.freshness.probes.DoChan(c.endpoints[position], func() (any, error) {
		state, _ := c.fetchEndpointState(context.Background(), position)
		if hasTimedOut && !needsLeader && state.latency > exceededTimeout {
			if best := c.probeEndpoints(exceededTimeout); best.index > 0 {
				preferred.CompareAndSwap(first, int64(best.position))
				return state, nil
			}
		}
		if !state.isCurrent() {
			if best := c.findFreshestEndpoint(context.Background(), state); best.isFresherThan(state) {
				preferred.CompareAndSwap(first, int64(best.position))
				c.preferred.CompareAndSwap(int64(position), int64(best.position))
				c.preferredForLeader.CompareAndSwap(int64(position), int64(best.position))
			}
		}
		if hasTimedOut && needsLeader && (state.isCurrent() || c.preferredForLeader.Load() >= 0) {
			c.preferredForLeader.Store(int64(c.findNextCurrentEndpoint(position)))
		}
		return state, nil
	})
}

// findNextCurrentEndpoint returns the first current endpoint after position, or else position.
func (c *Client) findNextCurrentEndpoint(position int) int {
	for offset := 1; offset < len(c.endpoints); offset++ {
		next := (position + offset) % len(c.endpoints)
		if state, _ := c.fetchEndpointState(context.Background(), next); state.isCurrent() {
			return next
		}
	}
	return position
}

// findFreshestEndpoint probes the endpoints. While a recent probe has found none
// current, it returns that result and repeats the probe in the background, so that
// a site that is cut off does not wait for unreachable endpoints in every read.
// It returns none once the probe has taken three quarters of the time to the deadline of ctx, so that the
// caller can still use its response. Later calls then start at the probe's result, if that is fresher than stale.
// An endpoint whose latency exceeds the time to that deadline counts as none, since such calls would all fail there.
func (c *Client) findFreshestEndpoint(ctx context.Context, stale endpointState) endpointState {
	if len(c.endpoints) == 1 {
		return endpointState{}
	}
	deadline, hasDeadline := ctx.Deadline()
	timeout := time.Until(deadline)
	excludeSlowEndpoint := func(best endpointState) endpointState {
		if hasDeadline && best.latency > timeout {
			return endpointState{}
		}
		return best
	}
	if last := c.freshness.lastProbe.Load(); last != nil && !last.best.isCurrent() {
		age := time.Since(last.finishedAt)
		if age >= probeInterval {
			c.startProbe()
		}
		if age < probeInterval+2*c.probeTimeout {
			return excludeSlowEndpoint(last.best)
		}
	}
	var expired <-chan time.Time
	if hasDeadline {
		expired = time.After(timeout / 4 * 3)
	}
	probe := c.startProbe()
	select {
	case result := <-probe:
		return excludeSlowEndpoint(result.Val.(endpointState))
	case <-expired:
		go func() {
			if best := excludeSlowEndpoint((<-probe).Val.(endpointState)); best.isFresherThan(stale) {
				c.preferred.CompareAndSwap(int64(stale.position), int64(best.position))
			}
		}()
	case <-ctx.Done():
	}
	return endpointState{}
}

// startProbe runs probeEndpoints, unless it is running already.
func (c *Client) startProbe() <-chan singleflight.Result {
	return c.freshness.probes.DoChan("", func() (any, error) {
		best := c.probeEndpoints(c.probeTimeout)
		c.freshness.lastProbe.Store(&probeResult{best: best, finishedAt: time.Now()})
		return best, nil
	})
}

// probeEndpoints asks all endpoints at once. Of those that answer within timeout, it returns the first that is
// current, or else the one with the highest index.
func (c *Client) probeEndpoints(timeout time.Duration) endpointState {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	states := make(chan endpointState, len(c.endpoints))
	for position := range c.endpoints {
		go func() {
			state, _ := c.fetchEndpointState(ctx, position) // Without an answer, its index is 0.
			states <- state
		}()
	}
	var best endpointState
	for range c.endpoints {
		state := <-states
		if state.isCurrent() {
			return state
		}
		if state.index > best.index {
			best = state
		}
	}
	return best
}

// fetchEndpointState asks one endpoint for its status. An endpoint that is not ready, or does
// not know the token, has no data to offer, so it gets index 0 and an unknown staleness.
func (c *Client) fetchEndpointState(ctx context.Context, position int) (state endpointState, hasAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, c.probeTimeout)
	defer cancel()
	var status Status
	request := newCall(kindQuery, http.MethodGet, statusPath, nil)
	request.isProbe = true
	receiveJSON(request, &status)
	startTime := time.Now()
	if err := c.sendAttempt(ctx, position, request); err != nil || !status.Ready {
		isTokenRefused := CodeOf(err) == Unauthenticated
		return endpointState{position: position, isTokenRefused: isTokenRefused}, err == nil || isTokenRefused
	}
	return endpointState{position, status.AppliedIndex, status.StalenessMs, time.Since(startTime), false}, true
}

// streamMonitor ends a stream once its endpoint is stale and another is fresher.
// It asks the endpoint only while the stream itself does not prove it current.
type streamMonitor struct{ timer *time.Timer }

// startStreamMonitor monitors response, which came from the endpoint at position,
// until its request ends.
func (c *Client) startStreamMonitor(position int, response *http.Response) streamMonitor {
	ctx, timer := response.Request.Context(), time.NewTimer(FreshnessLimit)
	go func() {
		for {
			if !syncutil.Wait(ctx, timer.C) {
				return
			}
			if c.checkEndpointFreshness(ctx, position) != nil {
				response.Body.Close()
				return
			}
			timer.Reset(FreshnessLimit)
		}
	}()
	return streamMonitor{timer}
}

// observeStaleness schedules the next check for when stalenessMs, which is nil if
// unknown, will exceed FreshnessLimit.
func (m streamMonitor) observeStaleness(stalenessMs *int64) {
	if stalenessMs != nil {
		m.timer.Reset(FreshnessLimit - time.Duration(*stalenessMs)*time.Millisecond)
	}
}
