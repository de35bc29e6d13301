package faults

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

// killLeaderAtEachStep requires each command to succeed by its own retries.
func killLeaderAtEachStep(r *run) {
	p, stop := r.startPublisher(nil)
	defer stop()
	killLeader := func(started *publication, step publicationStep) {
		p.waitForStep(started, step, r.replicas[1])
		r.killNodes(started.leader)
		p.expectSuccess(started)
		r.startNodes(started.leader)
		r.waitForRecovery(started.leader)
	}
	for _, step := range publicationSteps {
		killLeader(p.startApply(), step)
	}
	// A repeated rollback would go back two versions.
	for _, step := range []publicationStep{stepSpreading, stepCommitted} {
		p.expectSuccess(p.startApply())
		killLeader(p.startRollback(), step)
	}
}

// killRelaysAtEachStep leaves it to the freshness check that the other nodes do not stall.
func killRelaysAtEachStep(r *run) {
	p, stop := r.startPublisher(nil)
	defer stop()
	r.expectNoElection(func() {
		for _, step := range publicationSteps {
			started := p.startApply()
			// Two replicas remain, and the smallest majority of voters. Any of the others may have been a source.
			nodes := slices.Concat(r.listVotersFromLeader()[quorumSize:], r.replicas[3:], []*node{started.entry})
			p.waitForStep(started, step, r.replicas[1])
			r.killNodes(nodes...)
			p.expectSuccess(started)
			r.startNodes(nodes...)
			r.waitForRecovery(nodes...)
		}
	})
}

// cutPowerAtEachStep also cuts it just after the acknowledgement, and then of the replicas too.
func cutPowerAtEachStep(r *run) {
	p, stop := r.startPublisher(nil)
	defer stop()
	for _, step := range publicationSteps[2:] {
		started := p.startApply()
		p.waitForStep(started, step, r.replicas[1])
		r.cutPower(r.voters...)
		r.startNodes(r.voters...)
		r.waitForRecovery(r.listNodes()...)
		p.expectSuccess(started)
	}
	started := p.startApply()
	started.resumeUpload()
	<-started.isDone
	r.cutPower(r.listNodes()...)
	r.startNodes(r.voters[:quorumSize]...) // Any majority has an acknowledged version, without help.
	r.waitForRecovery(r.voters[:quorumSize]...)
	p.expectSuccess(started)
	r.startNodes(excludeNodes(r.listNodes(), r.voters[:quorumSize]...)...)
}

// disturbSiteHalfway requires the command to succeed without the site, and the site to get the version later.
func disturbSiteHalfway(r *run) {
	const damagedBitCount = 64
	p, stop := r.startPublisher(nil)
	defer stop()
	site, other := r.replicas[1], r.replicas[2]
	expectRecovery := func(started *publication, n *node) {
		index := p.expectSuccess(started)
		r.waitForRecovery(n)
		p.expectVersionAt(n, index, []int{started.version})
	}
	r.expectNoElection(func() {
		for _, o := range []outage{crash, partition} {
			o.begin(r, site)
			started := p.startApply()
			p.waitForStep(started, stepSpreading, other)
			o.end(r, site)
			expectRecovery(started, site)
		}

		started := p.startApply()
		p.waitForStep(started, stepSpreading, site)
		r.killNodes(site)
		r.startNodes(site)
		expectRecovery(started, site)

		for _, n := range []*node{site, r.listVotersFromLeader()[1]} {
			func() {
				started = p.startApply()
				p.waitForStep(started, stepSpreading, site)
				defer r.fillDisk(n)()
				p.expectSuccess(started)
			}()
			expectRecovery(started, n)

			// The node keeps running, and so may pass on what it reads from its damaged files.
			started = p.startApply()
			p.waitForStep(started, stepSpreading, site)
			r.corruptFiles(n, "*", damagedBitCount)
			expectRecovery(started, n)
			crash.interruptMinority(r, 0, n)
			expectRecovery(started, n)
			r.waitForFullMembership()
		}
	})
}

func killUpstreamsHalfway(r *run) {
	p, stop := r.startPublisher(nil)
	defer stop()
	middle, last := r.followers[0], r.followers[1]
	r.expectNoElection(func() {
		for _, step := range []publicationStep{stepSpreading, stepCommitted} {
			for _, n := range []*node{middle.upstreams[0], middle, last} {
				started := p.startApply()
				p.waitForStep(started, step, r.replicas[1])
				r.killNodes(n)
				r.startNodes(n)
				index := p.expectSuccess(started)
				r.waitForRecovery(n, middle, last)
				p.expectVersionAt(last, index, []int{started.version})
			}
		}
	})
}

// measureUsedSpace includes the files that have no name.
func (r *run) measureUsedSpace(n *node) int64 {
	var stats unix.Statfs_t
	r.requireNoError(unix.Statfs(n.volume.mountPoint, &stats))
	return int64(stats.Blocks-stats.Bfree) * int64(stats.Bsize) //nolint:unconvert // The type differs by system.
}

// abandonPublications requires that a stalled upload delays no other, and that abandoned ones leave nothing behind.
func abandonPublications(r *run) {
	// A node that kept the abandoned versions would grow by twice maxGrowth, even if it compressed them.
	const abandonedCount = 16
	const maxGrowth = abandonedCount * publishedSize / 2
	p, stop := r.startPublisher(nil)
	defer stop()
	r.expectNoElection(func() {
		stalled := p.startApply()
		p.waitForStep(stalled, stepUploading, nil)
		p.expectSuccess(p.startApply())
		p.abandonPublication(stalled)
		p.expectVersion(p.current)
		// The leader waits for a retry, so these may commit.
		for _, step := range []publicationStep{stepForwarding, stepEvaluating, stepSpreading} {
			started := p.startApply()
			p.waitForStep(started, step, r.replicas[1])
			p.abandonPublication(started)
			p.waitForLastAttempt()
			p.expectVersion(p.current, started.version)
		}
	})
	r.overflowRaftLog(r.replicas[0]) // It grows no further from now on.
	r.runLoad(gossipWindowDuration)
	limits := map[*node]int64{}
	for _, n := range r.listNodes() {
		limits[n] = r.measureUsedSpace(n) + maxGrowth
	}
	for range abandonedCount {
		started, previous := p.startApply(), p.current
		p.waitForStep(started, stepSpread, r.replicas[1])
		p.abandonPublication(started)
		crash.interruptMinority(r, 0, started.leader) // No node then knows that the command has gone.
		if p.expectVersion(previous, started.version); p.current != previous {
			r.logEvent("version %d has committed, so the previous one is kept", p.current)
			for n := range limits {
				limits[n] += publishedKeyCount * publishedValueSize
			}
		}
	}
	for _, n := range r.listNodes() {
		r.logEvent("%s uses %d MB, expected at most %d", n, r.measureUsedSpace(n)/1e6, limits[n]/1e6)
		r.waitUntil(recoveryTimeout, n.Name+" has freed the space of the abandoned versions",
			func() bool { return r.measureUsedSpace(n) <= limits[n] })
	}
	p.expectSuccess(p.startApply())
}

func (p *publisher) abandonPublication(started *publication) {
	p.logEvent("SIGKILL of the command of version %d", started.version)
	_ = started.command.Process.Kill() // It may have ended.
	<-started.isDone
}

// waitForLastAttempt returns once the leader has committed or dropped each large transaction.
func (p *publisher) waitForLastAttempt() {
	leader := p.waitForLeader()
	p.waitUntil(recoveryTimeout, "the leader has no publication in progress", func() bool {
		var current struct {
			Admission *struct {
				StagingBytes int `json:"staging_bytes"`
			}
		}
		_, err := p.fetchJSON(leader, "/v1/status", &current)
		return err == nil && (current.Admission == nil || current.Admission.StagingBytes < publishedSize)
	})
}

// edit is an acknowledged put under publishedPrefix.
type edit struct {
	key, value               string
	isTemporary, isInVersion bool
	index                    uint64
	duration                 time.Duration
}

// writeDuringPublications requires the result of some serial order, and that no write waits for long.
func writeDuringPublications(r *run) {
	edited := map[string]bool{}
	for offset := range editedKeyCount {
		edited[formatEditedKey(offset, true)], edited[formatEditedKey(offset, false)] = true, true
	}
	p, stop := r.startPublisher(edited)
	defer stop()
	r.expectNoElection(func() {
		// Each input is based on the same version, so the second to arrive must fail.
		first, second := p.startApply(), p.startApply()
		p.waitForStep(first, stepUploading, nil)
		p.waitForStep(second, stepUploading, nil)
		second.resumeUpload()
		firstIndex, secondIndex := p.waitForExit(first), p.waitForExit(second)
		if (firstIndex == 0) == (secondIndex == 0) {
			r.abortRun("concurrent applies gave the indexes %d and %d, expected one failure", firstIndex, secondIndex)
		} else if firstIndex == 0 {
			first = second
		}
		p.expectSuccess(first)

		var edits []edit
		for _, start := range []func() *publication{p.startApply, p.startApply, p.startRollback, p.startApply} {
			stopEdits := p.startEdits(&edits)
			started := start()
			index := p.waitForExit(started)
			stopEdits()
			p.expectSuccess(started)
			p.expectEdits(edits, index)
		}
	})
}

// startEdits appends to edits until stop is called. Each put has a key of its own.
func (p *publisher) startEdits(edits *[]edit) (stop func()) {
	ctx, cancel := context.WithCancel(p.ctx)
	var group sync.WaitGroup
	var err error
	group.Go(func() {
		for err == nil && len(*edits) < editedKeyCount && syncutil.Sleep(ctx, 2*pollInterval) {
			offset, start := len(*edits), time.Now()
			next := edit{value: fmt.Sprint(editMarker, offset), isInVersion: offset%3 == 0, isTemporary: offset%3 == 1}
			next.key = formatEditedKey(offset, next.isInVersion)
			op := map[string]string{"op": "put", "key": next.key, "value": next.value}
			if next.isTemporary {
				op["ttl"] = "1h"
			}
			var result struct{ Index uint64 }
			_, err = p.replicas[1].http.ExchangeJSON(p.ctx, http.MethodPost, "/v1/txn",
				map[string]any{"ops": []any{op}}, &result)
			next.index, next.duration = result.Index, time.Since(start)
			*edits = append(*edits, next)
		}
	})
	return func() {
		cancel()
		group.Wait()
		p.requireNoError(err)
	}
}

// expectEdits requires the publication at index to have replaced exactly the permanent edits before it. A rollback
// restores a version as it was published, and so without edits too.
func (p *publisher) expectEdits(edits []edit, index uint64) {
	expected, actual := map[string]string{}, map[string]string{}
	for _, item := range listPublishedItems(p.current) {
		expected[item.Key] = item.Value
	}
	var longest time.Duration
	for _, next := range edits {
		if longest = max(longest, next.duration); next.isTemporary || next.index > index {
			expected[next.key] = next.value
		}
	}
	p.logEvent("the slowest of %d conflicting writes took %s", len(edits), longest)
	if longest > maxWriteDelay {
		p.reportFailure("a conflicting write took %s, expected at most %s", longest, maxWriteDelay)
	}
	for _, item := range p.expectVersion(p.current) {
		actual[item.Key] = item.Value
	}
	for _, key := range slices.Concat(slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual))) {
		if actual[key] != expected[key] {
			p.abortRun("%s is %.20q after the publication at index %d, expected %.20q", key, actual[key], index,
				expected[key])
		}
	}
}
