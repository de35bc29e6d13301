package cluster

import (
	"flag"
	"io"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var searchedCheck = flag.String("search", "", "run seeds until this check fails, as test/mutation does")

// searchViolation fails the test at the first violation of check. A seeded bug may also violate others.
func searchViolation(t *testing.T, check string) {
	// The rarest seeded bug shows in about one seed of 500.
	const maxSeedCount = 5000
	var searches errgroup.Group
	searches.SetLimit(runtime.GOMAXPROCS(0))
	for seed := uint64(0); seed < maxSeedCount && !t.Failed(); seed++ {
		searches.Go(func() error {
			config := Config{Seed: seed, skipsStalenessCheck: check == checkLinearizableRead}
			if violation := Run(config).Violation; violation != nil && violation.Check == check {
				t.Error(violation)
			}
			return nil
		})
	}
	_ = searches.Wait() // A search reports through t.
}

func TestFixedSeedsPass(t *testing.T) {
	t.Parallel()
	if *searchedCheck != "" {
		searchViolation(t, *searchedCheck)
		return
	}
	total := summary{counts: map[string]int{}}
	events := []string{
		"writes acknowledged", "writes refused", "writes with an unknown outcome", "staged transactions committed",
		"keys expired by a ttl", "keys expired by an expires_at", "puts that had expired", "outages of all voters",
		"forward steps of wall time", "outages that a monotonic clock proved",
		"linearizable reads", "snapshots installed", "log ranges fetched", "member changes", "torn WAL writes",
		"crashes with data loss on a voter", "blocks completed from attachments", "blocks that lacked an attachment",
		"runs with the longest block interval",
	}
	// Any change of the messages changes which seeds have a rare event, so further seeds run until each has occurred.
	const minSeedCount, maxSeedCount = 20, 80
	isMissing := func(event string) bool { return total.counts[event] == 0 }
	for seed := uint64(0); seed < maxSeedCount; seed++ {
		if seed >= minSeedCount && !slices.ContainsFunc(events, isMissing) {
			break
		}
		report := Run(Config{Seed: seed})
		total.addReport(report)
		if report.Violation != nil {
			t.Error(report.Violation)
		}
	}
	for _, event := range events {
		if isMissing(event) {
			t.Errorf("the count of %q is 0, expected the seeds to cover it", event)
		}
	}
}

func TestDisasterSeedsPass(t *testing.T) {
	t.Parallel()
	total := summary{counts: map[string]int{}}
	events := []string{"histories started by a vouch", "histories started by a restore", "nodes ahead of a vouch"}
	isUncovered := func(event string) bool { return total.counts[event] == 0 }
	// Any change to the protocols changes what a seed covers.
	for i := uint64(0); i < 10 || i < 100 && slices.ContainsFunc(events, isUncovered); i++ {
		report := Run(Config{Seed: (i+6)*disasterSeedInterval - 1, FaultDuration: time.Second})
		total.addReport(report)
		if report.Violation != nil {
			t.Error(report.Violation)
		}
	}
	for _, event := range events {
		if isUncovered(event) {
			t.Errorf("the count of %q is 0, expected the seeds to cover it", event)
		}
	}
}

func TestFleetWithRelaysPasses(t *testing.T) {
	t.Parallel()
	if report := Run(Config{Seed: 1, ReplicaCount: 40, FaultDuration: 8 * time.Second}); report.Violation != nil {
		t.Error(report.Violation)
	}
}

func TestSeedDeterminesTraceDigest(t *testing.T) {
	t.Parallel()
	var previous uint64
	for seed := range uint64(2) {
		first, second := Run(Config{Seed: seed}).Digest, Run(Config{Seed: seed, Trace: io.Discard}).Digest
		if first != second || first == previous {
			t.Errorf("digests of seed %d = %x and %x, expected them to be equal and not the previous seed's %x", seed,
				first, second, previous)
		}
		previous = first
	}
}
