// Package ownership compares real processes with a model of docs/ownership.md.
//
// Workers run seeded commands concurrently, through the command line and HTTP, while leaders are killed. The test then
// reads back the state at every index, and replays the commits in the model in that order. A command that committed
// must have the model's effect, counts and history. Any other must have the model's response at an index while it ran.
//
// The first segment of a key is its root. Each root has a model of its own, so most mismatches come with a short trace.
//
//	go test ./test/ownership -seeds 20 -clock-faults -timeout 1h
package ownership

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/harness/faults"
	"github.com/hulvane/epilog/test/testcluster"
)

var (
	firstSeed      = flag.Uint64("seed", 1, "first seed")
	seedCount      = flag.Uint64("seeds", 1, "number of seeds, each with a cluster of its own")
	versionCount   = flag.Int("versions", 210, "least number of versions of the long-lived rule set")
	rootCount      = flag.Uint64("roots", 9, "number of short-lived roots")
	httpPercent    = flag.Int("http-percent", 80, "share of the commands with an HTTP form that use it")
	hasClockFaults = flag.Bool("clock-faults", false, "also step wall clocks, which needs a rebuild of every package")
	otherBinary    = flag.String("binary", "", "test this epilog binary instead of the working tree's")
	traceLength    = flag.Int("trace-length", 12, "number of commits that a mismatch prints")
)

const (
	longLivedRoot = "long"
	// longLivedWorkerCount workers share longLivedRoot. Each of shortLivedWorkerCount others uses one root at a time.
	longLivedWorkerCount, shortLivedWorkerCount = 3, 3
	commandsPerShortLivedRoot                   = 60
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func TestClusterMatchesOwnershipModel(t *testing.T) {
	var movableClockBinary string
	if *hasClockFaults {
		var err error
		movableClockBinary, err = faults.BuildMovableClock(t.TempDir())
		testutil.RequireNoError(t, err)
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			observed := recordRun(t, seed, movableClockBinary)
			result := checkRecord(observed)
			for _, mismatch := range result.mismatches {
				t.Error(mismatch)
			}
			longLivedCount := result.versionCounts[longLivedRoot+"/"]
			t.Logf("%d commands, %d commits, %d versions of one prefix", len(observed.executions),
				len(observed.commits), longLivedCount)
			if t.Failed() {
				return
			}
			if longLivedCount < *versionCount {
				t.Errorf("%d versions of one prefix, expected at least %d", longLivedCount, *versionCount)
			}
			for _, required := range allRules {
				if result.coverage[required] == 0 {
					t.Errorf("no command exercised the rule %q", required)
				}
			}
			checkExemptCommands(t, observed)
			requireTamperingIsDetected(t, observed)
		})
	}
}

// checkExemptCommands bounds the commands of which the model checks less: one without a definite outcome may have done
// nothing, and one that was retried may lack its counts. Otherwise a kind of command that always times out would pass.
func checkExemptCommands(t *testing.T, observed *record) {
	totalCounts, indefiniteCounts, exemptCounts := map[commandKind]int{}, map[commandKind]int{}, map[commandKind]int{}
	for _, executed := range observed.executions {
		totalCounts[executed.Kind]++
		isIndefinite := executed.exitCode == exitUnavailable || executed.exitCode == exitOutcomeUnknown
		if isIndefinite {
			indefiniteCounts[executed.Kind]++
		}
		if isIndefinite || executed.mayBeRetried {
			exemptCounts[executed.Kind]++
		}
	}
	t.Logf("commands: %v; without a definite outcome: %v; those or retried: %v", totalCounts, indefiniteCounts,
		exemptCounts)
	indefiniteCount := 0
	for _, count := range indefiniteCounts {
		indefiniteCount += count
	}
	if maxCount := len(observed.executions) / 100; indefiniteCount > maxCount {
		t.Errorf("%d commands had no definite outcome, expected at most %d", indefiniteCount, maxCount)
	}
	for kind, totalCount := range totalCounts {
		// A leader kill can strike a few commands of a rare kind.
		if maxCount := 3 + totalCount/10; indefiniteCounts[kind] > maxCount {
			t.Errorf("%d commands of kind %v had no definite outcome, expected at most %d", indefiniteCounts[kind],
				kind, maxCount)
		}
		if exemptCounts[kind] == totalCount {
			t.Errorf("every command of kind %v may have been retried", kind)
		}
	}
}

// recordRun runs the workload of seed and the faults on a new cluster.
func recordRun(t *testing.T, seed uint64, movableClockBinary string) *record {
	executable := cmp.Or(*otherBinary, testcluster.GetExecutable())
	cluster := testcluster.Start(t, 3, 0, func(options *devcluster.Options) { options.Executable = executable })
	d := newDriver(t, cluster, executable)
	if movableClockBinary != "" {
		d.useMovableClocks(movableClockBinary)
	}
	startTime := time.Now()
	testutil.RequireNoError(t, d.runWorkload(t.Context(), seed))
	if err := d.waitForExpiry(t.Context(), ""); err != nil {
		t.Error(err)
	}
	workloadDuration := time.Since(startTime)
	observed, err := d.fetchRecord(t.Context())
	testutil.RequireNoError(t, err)
	t.Logf("the workload took %s, and reading it back %s", workloadDuration, time.Since(startTime)-workloadDuration)
	return observed
}

// runWorkload runs commands until the faults are over, and the long-lived rule set has enough versions.
func (d *driver) runWorkload(ctx context.Context, seed uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	var areFaultsOver atomic.Bool
	// certainVersionCount is a lower bound, because it counts only applies and rollbacks.
	var certainVersionCount atomic.Int64
	isFinished := func(int) bool { return areFaultsOver.Load() && certainVersionCount.Load() >= int64(*versionCount) }
	runCommands := func(g *generator, isDone func(count int) bool) error {
		for count := 0; !isDone(count); count++ {
			for _, c := range g.drawCommands() {
				executed, err := d.executeCommand(ctx, c)
				if err != nil {
					return err
				}
				isPublication := c.Kind == kindApply || c.Kind == kindRollback
				if isPublication && executed.isCommitted && c.Prefix == longLivedRoot+"/" {
					certainVersionCount.Add(1)
				}
			}
		}
		return nil
	}
	for worker := range uint64(longLivedWorkerCount) {
		group.Go(func() error { return runCommands(newGenerator(seed, worker, longLivedRoot, true), isFinished) })
	}
	var lastRoot atomic.Uint64
	for range shortLivedWorkerCount {
		group.Go(func() (err error) {
			for number := lastRoot.Add(1); err == nil && number <= *rootCount; number = lastRoot.Add(1) {
				g := newGenerator(seed, longLivedWorkerCount+number, fmt.Sprintf("r%d", number), false)
				err = runCommands(g, func(count int) bool { return count == commandsPerShortLivedRoot })
			}
			return err
		})
	}
	for number, script := range scripts {
		group.Go(func() error { return d.runScript(ctx, script, fmt.Sprint(scriptRootPrefix, number), 0) })
	}
	group.Go(func() error {
		defer areFaultsOver.Store(true)
		for _, inject := range d.listFaults() {
			if err := d.waitForCommits(ctx, 100); err != nil {
				return err
			}
			if err := inject(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// waitForExpiry waits until no visible value under prefix has a short lifetime.
func (d *driver) waitForExpiry(ctx context.Context, prefix string) error {
	var cause error
	err := waitUntil(ctx, "every short lifetime has ended", func() bool {
		var current keysByRoot
		current, cause = d.fetchKeys(ctx, prefix, client.WithLinearizable())
		for _, keys := range current {
			for key, stored := range keys {
				if stored.getVisible().isShortLived() {
					cause = fmt.Errorf("key %s is %s", key, stored)
				}
			}
		}
		return cause == nil
	})
	return errors.Join(err, cause)
}
