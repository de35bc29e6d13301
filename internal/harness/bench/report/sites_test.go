package report

import (
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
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
