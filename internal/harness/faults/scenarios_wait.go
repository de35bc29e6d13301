package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

// expectWaitToFail calls `wait` for index at every node throughout action, during which behind lacks that index.
func (r *run) expectWaitToFail(index uint64, behind *node, action func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	nodes, path := r.listNodes(), fmt.Sprint("/v1/fleet/wait?timeout=500ms&index=", index)
	passTimes, answerCounts := make([]time.Duration, len(nodes)), make([]int, len(nodes))
	var group sync.WaitGroup
	for i, n := range nodes {
		group.Go(func() {
			for passTimes[i] == 0 && syncutil.Sleep(ctx, pollInterval) {
				var result struct{ Complete bool }
				if exchangeJSON(ctx, n, http.MethodGet, path, &result) {
					if answerCounts[i]++; result.Complete {
						passTimes[i] = r.workload.GetTime()
					}
				}
			}
		})
	}
	defer func() {
		cancel()
		group.Wait()
		for i, passTime := range passTimes {
			if passTime != 0 {
				r.reportFailure("`wait` passed at %s at %.3f s for index %d, which %s lacks", nodes[i],
					passTime.Seconds(), index, behind)
			}
		}
		if slices.Max(answerCounts) == 0 {
			r.reportFailure("no node has answered `wait` for index %d", index)
		}
	}()
	action()
}

// interruptRegisteredFollowers takes a follower out, and then removes each record of it that a node could have.
func interruptRegisteredFollowers(r *run) {
	heads, tails := r.listChainHeads(), r.listChainTails()
	for _, step := range []struct {
		outage
		follower *node
	}{{pause, heads[0]}, {crash, tails[0]}, {partition, tails[1]}, {crash, heads[1]}} {
		r.waitForPreferredUpstreams(step.follower)
		step.begin(r, step.follower)
		r.runLoad(signalDelay)
		index, upstream := r.waitForCommit(r.replicas[0]), step.follower.upstreams[0]
		r.expectWaitToFail(index, step.follower, func() {
			r.runLoad(time.Second)
			crash.interruptMinority(r, time.Second, upstream)
			gracefulStop.interruptMinority(r, time.Second, upstream)
			r.killNodes(upstream)
			r.emptyData(upstream)
			r.startNodes(upstream)
			r.waitForRecovery(upstream)
			r.runLoad(time.Second)
			crash.interruptMinority(r, 0, r.waitForLeader(), upstream)
			r.runLoad(time.Second)
			restarted := r.listPeers()
			r.killNodes(restarted...)
			r.startNodes(restarted...)
			r.waitForRecovery(restarted...)
			r.runLoad(observationDuration)
		})
		step.end(r, step.follower)
		r.waitForRecovery(r.listNodes()...)
		r.runEpilog("wait", strconv.FormatUint(index, 10))
	}

	// A follower that has left does not block `wait`. Once it is ready again it does,
	// even if its upstream dies at once.
	for _, n := range append(tails, heads[1]) {
		r.stopNodes(n)
		r.runEpilog("wait", strconv.FormatUint(r.waitForCommit(r.replicas[0]), 10))
		r.startNodes(n)
		r.waitUntil(recoveryTimeout, n.Name+" is ready", func() bool { return r.getStatus(n).Ready })
		r.pauseNodes(n)
		r.killNodes(n.upstreams...)
		r.expectWaitToFail(r.waitForCommit(r.voters[0]), n, func() {
			r.startNodes(n.upstreams...)
			r.waitForRecovery(n.upstreams...)
			r.runLoad(observationDuration)
		})
		r.resumeNodes(n)
		r.waitForRecovery(r.listNodes()...)
	}
}
