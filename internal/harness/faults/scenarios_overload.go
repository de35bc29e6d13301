package faults

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/checker"
	"github.com/hulvane/epilog/internal/harness/faults/load"
)

const (
	admittedMegabits = 4
	// overloadPaddingSize random letters carry 4.7 bits each, so they compress to no less than overloadWriteBits.
	overloadPaddingSize = 16 << 10
	overloadWriteBits   = overloadPaddingSize * 47 / 10
	overloadRate        = 10 * admittedMegabits * 1_000_000 / overloadWriteBits
	overloadDuration    = 30 * time.Second
	// maxMemoryGrowth is below the 250 MB that the overload offers, so a node that queues it all exceeds it.
	maxMemoryGrowth = 200 << 20
)

func (r *run) limitWriteRate() {
	appendFlags(r.voters, "--max-log-mbit", strconv.Itoa(admittedMegabits))
}

// With its previous version, a rule set has more bytes than admittedMegabits allows in the
// workload's timeout of 1 s. So it gets either no versions or a longer timeout.
func (r *run) disableRuleSetVersions() { r.isRuleSetUnversioned = true }
func (r *run) extendRuleSetTimeout()   { r.ruleSetTimeout = 3 * time.Second }

func exceedWriteRate(r *run) {
	r.setImpaired(true)
	nodes := r.listNodes()
	initialSizes := make([]int, len(nodes))
	for i, n := range nodes {
		initialSizes[i] = r.measureResidentSize(n)
	}
	defer r.startOtherTokensRuleSets(nodes)()
	start, waitForAttempts := time.Now(), r.startLargeWrites(nodes, overloadRate)
	defer waitForAttempts()
	highestGrowth, workloadStart := 0, r.workload.GetTime()
	for ; time.Since(start) < overloadDuration; r.runLoad(time.Second) {
		for i, n := range nodes {
			highestGrowth = max(highestGrowth, r.measureResidentSize(n)-initialSizes[i])
		}
	}
	attempts := waitForAttempts()
	r.logEvent("resident memory grew by at most %d MiB", highestGrowth>>20)
	if highestGrowth > maxMemoryGrowth {
		r.reportFailure("a node's resident memory grew by %d MiB, expected at most %d", highestGrowth>>20,
			maxMemoryGrowth>>20)
	}
	r.expectClearOutcomes(attempts)
	r.expectClearRuleSetOutcomes(r.workload.ListRuleSetAttempts(workloadStart))
}

// expectClearRuleSetOutcomes takes the rule sets that have the overload's token, so most are refused. One that is
// admitted may get only staging's third of the limit, which is too little for its timeout. The checker would accept a
// timeout of each, because its check of availability needs more calls in a period than they make.
func (r *run) expectClearRuleSetOutcomes(attempts []checker.Attempt) {
	counts := countErrorCodes(attempts)
	r.logEvent("the first attempts of %d rule sets had the error codes %v", len(attempts), counts)
	if 2*(counts[""]+counts["overloaded"]) <= len(attempts) {
		r.reportFailure("the rule sets' error codes were %v, expected mostly commits and overloaded", counts)
	}
}

// startOtherTokensRuleSets sends a large transaction every few seconds, at each node in turn, with a token that has
// no part in the overload. They need an eighth of the limit, so each must commit.
func (r *run) startOtherTokensRuleSets(nodes []*node) (waitForCommits func()) {
	const keyCount, valueSize, interval, timeout = 400, 1 << 10, 4 * time.Second, 5 * time.Second
	output, err := r.captureEpilog("token", "create", "other", "--write", "epilog-check/", "--json")
	r.requireNoError(err)
	var created struct{ Secret string }
	r.requireNoError(json.NewDecoder(strings.NewReader(output)).Decode(&created))
	var group sync.WaitGroup
	calls := make([]checker.Call, overloadDuration/interval)
	group.Go(func() {
		for i := range calls {
			start, n := time.Now(), nodes[i%len(nodes)]
			endpoint := load.Endpoint{Node: n.Name, Client: n.http.WithToken(created.Secret)}
			calls[i] = r.workload.PutValues(endpoint, 0, keyCount, valueSize, 100, timeout)
			syncutil.Sleep(r.ctx, time.Until(start.Add(interval)))
		}
	})
	return func() {
		group.Wait()
		for _, call := range calls {
			r.logEvent("another token's rule set took %s at %s", call.End-call.Start, call.Node)
			if call.ErrorCode != "" {
				r.reportFailure("another token's rule set gave %s: %s", call.ErrorCode, call.ErrorMessage)
			}
		}
	}
}

// startLargeWrites sends rate writes a second for overloadDuration. The load is open-loop:
// a slow response does not lower the offered rate.
func (r *run) startLargeWrites(nodes []*node, rate int) (waitForAttempts func() []checker.Attempt) {
	attempts := make([]checker.Attempt, rate*int(overloadDuration.Seconds()))
	var group sync.WaitGroup
	start := time.Now()
	group.Go(func() {
		for i := range attempts {
			syncutil.Sleep(r.ctx, time.Until(start.Add(time.Duration(i)*time.Second/time.Duration(rate))))
			group.Go(func() {
				attempts[i] = r.workload.WriteOnce(nodes[i%len(nodes)].getEndpoint(), fmt.Sprint("overload/", i%100),
					overloadPaddingSize)
			})
		}
	})
	return func() []checker.Attempt {
		group.Wait()
		return attempts
	}
}

// writeAtFloor requires the leader to admit the floor although a site's link carries only half of its log.
func writeAtFloor(r *run) {
	const floorBytesPerSecond, linkRate = 2_500_000, 6_000_000
	// The rest is for keys and markers.
	const rate = floorBytesPerSecond * 98 / 100 / overloadPaddingSize
	defer r.workload.PauseWrites()()
	r.runLoad(observationDuration) // The feed's keys expire.
	slow := r.replicas[1]
	r.beginFault("limit the link of", slow)
	r.network.Host(slow.hostIndex).SetLinkRate(linkRate)
	attempts := r.startLargeWrites(excludeNodes(r.listNodes(), slow), rate)()
	if counts := countErrorCodes(attempts); counts[""] < len(attempts) {
		r.reportFailure("the writes' error codes were %v, expected only commits", counts)
	}
	r.logEvent("%s gave %s", slow, describeStaleness(r.readProbe(slow, checker.Query{})))
	r.network.Host(slow.hostIndex).SetLinkRate(0)
}

func countErrorCodes(attempts []checker.Attempt) map[string]int {
	counts := map[string]int{}
	for _, attempt := range attempts {
		counts[attempt.ErrorCode]++
	}
	return counts
}

func (r *run) expectClearOutcomes(attempts []checker.Attempt) {
	counts := countErrorCodes(attempts)
	var slowestCommit time.Duration
	for _, attempt := range attempts {
		if attempt.Outcome == checker.Committed {
			slowestCommit = max(slowestCommit, attempt.End-attempt.Start)
		}
	}
	committedCount, refusedCount := counts[""], counts["overloaded"]
	r.logEvent("of %d writes, %d committed within %s and %d got overloaded", len(attempts), committedCount,
		slowestCommit, refusedCount)
	if committedCount == 0 || refusedCount < len(attempts)/2 || committedCount+refusedCount < len(attempts) {
		r.reportFailure("the writes' error codes were %v, expected some commits, mostly overloaded, and nothing else",
			counts)
	}
}

func (r *run) measureResidentSize(n *node) int {
	output, err := exec.Command("ps", "-o", "rss=", "-p", strconv.Itoa(n.PID)).Output()
	r.requireNoError(err)
	kibibytes, err := strconv.Atoi(strings.TrimSpace(string(output)))
	r.requireNoError(err)
	return kibibytes << 10
}
