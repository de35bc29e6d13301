package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

const fleetCheckInterval = 500 * time.Millisecond

// fleetChecker calls `wait` and `verify` beside a scenario, and compares each verdict with the servers' own status.
type fleetChecker struct {
	// servers are the replicas and the followers.
	servers []*node
	// passCounts and failures belong to the goroutine until it has ended.
	passCounts map[string]int
	failures   []string
}

// appliedPosition is the part of a node's status that only advances while its process runs.
type appliedPosition struct {
	StartedAt    time.Time `json:"started_at"`
	Ready        bool
	History      uint64
	AppliedIndex uint64 `json:"applied_index"`
}

// startFleetChecks runs the checks at each server in turn, until stop is called.
func (r *run) startFleetChecks() (stop func()) {
	checker := &fleetChecker{servers: slices.Concat(r.replicas, r.followers), passCounts: map[string]int{}}
	ctx, cancel := context.WithCancel(r.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for turn := 0; syncutil.Sleep(ctx, fleetCheckInterval); turn++ {
			checker.checkAt(ctx, checker.servers[turn%len(checker.servers)])
		}
	})
	return func() {
		cancel()
		group.Wait()
		r.logEvent("`wait` passed %d times and `verify` %d times beside the faults",
			checker.passCounts["wait"], checker.passCounts["verify"])
		for _, failure := range checker.failures {
			r.reportFailure("%s", failure)
		}
	}
}

// exchangeJSON reports whether the node has answered with output. Any request may fail during a fault.
func exchangeJSON(ctx context.Context, n *node, method, path string, output any) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*statusTimeout)
	defer cancel()
	_, err := n.http.ExchangeJSON(ctx, method, path, nil, output)
	return err == nil
}

func (c *fleetChecker) checkAt(ctx context.Context, asked *node) {
	before := map[*node]appliedPosition{}
	for _, server := range c.servers {
		var position appliedPosition
		// A replica is on the roster from the start, but a follower registers itself before it serves reads.
		if exchangeJSON(ctx, server, http.MethodGet, "/v1/status", &position) &&
			(position.Ready || !server.isFollower()) {
			before[server] = position
		}
	}
	expected, isRunning := before[asked]
	if !isRunning {
		return
	}
	var result struct {
		Complete bool
		Verdict  string
	}
	path := fmt.Sprint("/v1/fleet/wait?timeout=500ms&index=", expected.AppliedIndex)
	if exchangeJSON(ctx, asked, http.MethodGet, path, &result) && result.Complete {
		c.checkPassed(ctx, "wait", before, expected)
	}
	exchangeJSON(ctx, asked, http.MethodPost, "/v1/fleet/verify?timeout=500ms", &result)
	switch result.Verdict {
	case "equal":
		c.checkPassed(ctx, "verify", before, expected)
	case "different":
		c.failures = append(c.failures, fmt.Sprintf("`verify` at %s has found nodes with different data", asked.Name))
	}
}

// checkPassed requires each server that has run throughout the command to have reached expected.
func (c *fleetChecker) checkPassed(
	ctx context.Context, command string, before map[*node]appliedPosition, expected appliedPosition,
) {
	c.passCounts[command]++
	for server, previous := range before {
		var actual appliedPosition
		if exchangeJSON(ctx, server, http.MethodGet, "/v1/status", &actual) &&
			actual.StartedAt.Equal(previous.StartedAt) &&
			(actual.History < expected.History || actual.AppliedIndex < expected.AppliedIndex) {
			c.failures = append(c.failures, fmt.Sprintf(
				"`%s` passed for index %d of history %d, but %s is at index %d of history %d", command,
				expected.AppliedIndex, expected.History, server.Name, actual.AppliedIndex, actual.History))
		}
	}
}
