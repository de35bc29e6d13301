package report

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
	"github.com/hulvane/epilog/internal/model/system"
)

// newFakeSite returns a run whose second host has a replica, a full follower and a scoped follower.
func newFakeSite(t *testing.T) (run *fakeRun, full, scoped *record.Node) {
	site := plan.Host{ReplicaCount: 1, FollowerCount: 1, ScopedFollowerCount: 1}
	run = newFakeHosts(t, plan.BuildSiteHosts(1, site, 1, 0, strconv.Itoa), 1000)
	return run, &run.hosts[1].Nodes[1], &run.hosts[1].Nodes[2]
}

func delayProgress(node *record.Node, delay time.Duration) {
	for i := range node.Progress {
		node.Progress[i].At += delay
	}
}

func TestFollowersCountInTheHeadlineForTheKeysThatTheyHold(t *testing.T) {
	const fullLag, scopedLag = 10 * time.Millisecond, 500 * time.Millisecond
	run, full, scoped := newFakeSite(t)
	delayProgress(full, fullLag)
	delayProgress(scoped, scopedLag)
	run.hosts[1].Machine[2].Link.Received, run.hosts[2].Machine[2].Link.Received = 3e6, 2e6
	report, text := run.buildReport(t)
	isNear := func(actual Milliseconds, expected time.Duration) bool {
		return (time.Duration(actual) - expected).Abs() <= time.Millisecond
	}
	total := report.Total
	if !report.Passed || !isNear(total.PublishToFleet.P50, fleetLatency+fullLag) ||
		!isNear(total.PublishToFleet.Max, fleetLatency+scopedLag) || !isNear(total.BehindUpstream.P50, fullLag) {
		t.Errorf("expected a pass, the full follower at the median and the scoped one at the maximum:\n%s", text)
	}
	if ratio := total.Links[1].OverSingleReplica.Median; ratio != 1.5 {
		t.Errorf("the site received %v times a single replica's bytes, expected 1.5", ratio)
	}
}

func TestAFollowerWithAWrongFinalStateVoidsTheRun(t *testing.T) {
	run, full, scoped := newFakeSite(t)
	full.Final, scoped.Final = scoped.Final, full.Final
	if report, text := run.buildReport(t); report.Verification.WrongAnswers.Count != 2 {
		t.Errorf("expected two wrong answers:\n%s", text)
	}
}

func TestAFailedOperationHasCommittedWholeOrNotAtAll(t *testing.T) {
	const keyCount = 10
	for name, test := range map[string]struct {
		failedIndex int
		// The full follower holds followerKeyCount keys of the publication, the other full nodes heldKeyCount.
		heldKeyCount, followerKeyCount int
		isWrong                        bool
	}{
		"committed":             {0, keyCount, keyCount, false},
		"not committed":         {0, 0, 0, false},
		"committed in part":     {0, keyCount / 2, keyCount / 2, true},
		"lost on one node":      {0, keyCount, 0, true},
		"only status failed":    {1, keyCount, keyCount, false},
		"lost as status failed": {1, 0, 0, true},
	} {
		run, full, _ := newFakeSite(t)
		run.plan.Operations = []plan.Operation{
			{Kind: plan.Publish, KeyCount: keyCount, Version: 1}, {Kind: plan.Status},
		}
		run.writer.Steps = []record.Step{{OperationIndex: 0}, {OperationIndex: 1}}
		run.writer.Steps[test.failedIndex].HasFailed = true
		for hostIndex, host := range run.hosts {
			for i, planned := range run.plan.GetHostNodes(hostIndex) {
				node, heldKeyCount := &host.Nodes[i], test.heldKeyCount
				if planned.Role.IsScoped() {
					continue
				} else if node == full {
					heldKeyCount = test.followerKeyCount
				}
				for key, value := range run.plan.Dataset.GenerateRuleSet(dataset.PublicationPrefix, heldKeyCount, 1) {
					node.Final.Digest.AddItem(key, value)
				}
			}
		}
		if report, text := run.buildReport(t); report.Verification.WrongAnswers.Count > 0 != test.isWrong {
			t.Errorf("%s: expected wrong answers = %t in:\n%s", name, test.isWrong, text)
		}
	}
}

func TestAnOpenRolloutIsExpectedAtExactlyItsSites(t *testing.T) {
	const keyCount, siteCount = 10, 8
	// Each returns whether a node of the site has the operation's version.
	type selection func(p *plan.Plan, site plan.Node) bool
	inRegion := func(p *plan.Plan, site plan.Node) bool {
		return site.Role != plan.Voter && site.Region == p.Nodes[len(p.Nodes)-1].Region
	}
	inHalf := func(_ *plan.Plan, site plan.Node) bool {
		return site.Role != plan.Voter && system.ComputePercentile(site.Name) < 50
	}
	inBoth := func(p *plan.Plan, site plan.Node) bool { return inRegion(p, site) || inHalf(p, site) }
	inSites := func(_ *plan.Plan, site plan.Node) bool { return site.Role != plan.Voter }
	everywhere := func(*plan.Plan, plan.Node) bool { return true }
	nowhere := func(*plan.Plan, plan.Node) bool { return false }
	host := plan.Host{ReplicaCount: 1, FollowerCount: 1, ScopedFollowerCount: 1}
	run := newFakeHosts(t, plan.BuildSiteHosts(1, host, siteCount, 0, strconv.Itoa), 1000)
	outcomes := run.writer.Outcomes
	loadStates := map[bool]record.FinalState{
		false: *run.replayTransactions(plan.Replica), true: *run.replayTransactions(plan.ScopedFollower),
	}
	for name, test := range map[string]struct {
		kind plan.OperationKind
		// failures has an element for each step.
		failures   []bool
		hasVersion selection
		isWrong    bool
	}{
		"not aborted":                 {plan.Abort, []bool{true, true}, inBoth, false},
		"aborted unnoticed":           {plan.Abort, []bool{false, true}, nowhere, false},
		"aborted after a failed wait": {plan.Abort, []bool{true, false}, nowhere, false},
		"left by an abort":            {plan.Abort, []bool{true, false}, inBoth, true},
		"applied by an abort":         {plan.Abort, []bool{true, true}, everywhere, true},
		"only one of two selectors":   {plan.Abort, []bool{true, true}, inRegion, true},
		"first stage":                 {plan.Rollout, []bool{true}, inRegion, false},
		"second stage":                {plan.Rollout, []bool{true}, inBoth, false},
		"second stage alone":          {plan.Rollout, []bool{true}, inHalf, true},
		"finishing":                   {plan.Rollout, []bool{true}, inSites, false},
		"finished unnoticed":          {plan.Rollout, []bool{true}, everywhere, false},
		"open after its success":      {plan.Rollout, []bool{false}, inBoth, true},
	} {
		for _, hasUnknownWrite := range []bool{false, true} {
			run.writer.Steps, run.writer.Outcomes = nil, slices.Clone(outcomes)
			run.plan.Operations = []plan.Operation{{Kind: test.kind, KeyCount: keyCount, Version: 1}}
			for _, hasFailed := range test.failures {
				run.writer.Steps = append(run.writer.Steps, record.Step{HasFailed: hasFailed})
			}
			if hasUnknownWrite {
				run.writer.Outcomes[len(run.writer.Outcomes)-1].Index = 0
			}
			for hostIndex, host := range run.hosts {
				for i, planned := range run.plan.GetHostNodes(hostIndex) {
					host.Nodes[i].Final = new(loadStates[planned.Role.IsScoped()])
					for key, value := range run.plan.Dataset.GenerateRuleSet(dataset.RolloutPrefix, keyCount, 1) {
						if test.hasVersion(run.plan, run.plan.GetSite(planned)) {
							host.Nodes[i].Final.Digest.AddItem(key, value)
						}
					}
				}
			}
			// After an unknown write the nodes are compared only with each other.
			isWrong := test.isWrong && (!hasUnknownWrite || name != "applied by an abort")
			if report, text := run.buildReport(t); report.Verification.WrongAnswers.Count > 0 != isWrong {
				t.Errorf("%s, unknown write %t: expected wrong answers = %t in:\n%s", name, hasUnknownWrite,
					isWrong, text)
			}
		}
	}
}
