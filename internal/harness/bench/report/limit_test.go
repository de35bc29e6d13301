package report

import (
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/clocksync"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/probe"
)

func TestLimitIsTheFloorAndTheProbesDelayOfEligibleHosts(t *testing.T) {
	const probeDelay, clockOffset = 700 * time.Millisecond, 5 * time.Second
	for _, isKilled := range []bool{false, true} {
		run := newFakeFleet(t, 4)
		if report, _ := run.buildReport(t); report.Total.Limit != nil {
			t.Fatalf("limit = %+v without a probe, expected none", report.Total.Limit)
		}
		var greatestFloor time.Duration
		for i, host := range run.hosts {
			host.ProbeDelays = make([]time.Duration, run.plan.End()/probe.Interval)
			floor := plan.ComputeMinLatency(run.plan.GetVoters(), run.plan.GetHostNodes(i)[0])
			greatestFloor = max(greatestFloor, floor)
		}
		// On the writer's clock, the replica stalls from 11 s to 14 s, and its probe is slow around that time.
		run.stallReplica(11, 14)
		if isKilled {
			run.addOutage(plan.Kill, false)
		}
		slowHost := run.hosts[1]
		slowHost.SharesClock, slowHost.ClockSamples = false, []clocksync.Sample{{Offset: -clockOffset}}
		for at := 10500 * time.Millisecond; at < 14*time.Second; at += probe.Interval {
			slowHost.ProbeDelays[(at+clockOffset)/probe.Interval] = probeDelay
		}
		for i := range run.replica.Progress {
			run.replica.Progress[i].At += clockOffset
		}
		for i := range run.replica.Outages {
			run.replica.Outages[i].Start += clockOffset
			run.replica.Outages[i].End += clockOffset
		}

		report, text := run.buildReport(t)
		limit, expectedP99 := report.Total.Limit, greatestFloor
		if !isKilled {
			expectedP99 = plan.ComputeMinLatency(run.plan.GetVoters(), run.plan.GetHostNodes(1)[0]) + probeDelay
		}
		if time.Duration(limit.LastHost.P50) != greatestFloor || time.Duration(limit.LastHost.P99) != expectedP99 ||
			limit.P99Ratio != float64(report.Total.PublishToFleet.P99)/float64(expectedP99) ||
			!strings.Contains(text, "limit: the probe's last host") {
			t.Fatalf("isKilled=%t: expected a limit of %v at p50 and %v at p99 in:\n%s", isKilled, greatestFloor,
				expectedP99, text)
		}
		if host := limit.Hosts[0]; !isKilled && (host.Name != "host 1 (us-west)" || host.Probe.P50 != 0 ||
			time.Duration(host.ProbeTailMean) != probeDelay || time.Duration(host.ServerTailMean) < 2*time.Second) {
			t.Errorf("host = %+v, expected host 1 with a stall of 3 s and a probe delay of %v", host, probeDelay)
		}
	}
}
