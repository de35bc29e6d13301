package faults

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/checker"
	"github.com/hulvane/epilog/internal/harness/faults/load"
	"github.com/hulvane/epilog/internal/harness/netem"
)

const (
	// recoveryTimeout only turns a hang into a failure, so it is far above any recovery time.
	recoveryTimeout = time.Minute
	pollInterval    = 50 * time.Millisecond
	// warmUpDuration puts data and requests in flight before the first fault.
	warmUpDuration = 2 * time.Second
	// observationDuration is long enough for reads to be checked for freshness.
	observationDuration = checker.FreshnessBound + 2*time.Second
)

// Options configures RunScenario.
type Options struct {
	// Executable is the path of the epilog binary.
	Executable string
	// PreviousExecutable is that of the previous release, or empty.
	PreviousExecutable string
	// Directory, an absolute path, receives the deployment, the nodes' data and logs, and the history.
	Directory string
	// LoopbackPort, unless 0, puts the nodes on loopback with ports from this one.
	// That needs no privileges, and skips scenarios with network faults.
	LoopbackPort int
	LoadFlags
}

// Result is the outcome of a scenario.
type Result struct {
	// SkipReason says what this machine lacks to run the scenario.
	SkipReason string
	// Failures are the scenario's own expectations that did not hold.
	Failures []string
	// Report is nil if the load never started.
	Report *checker.Report
	// Events lists the faults and recoveries, with wall-clock and history times.
	Events []string
	// LongestWriteGap is the longest time without an acknowledgement while the workload ran.
	LongestWriteGap time.Duration
	// LongestWait is the longest time that the scenario waited for one event, LongestWaitEvent.
	LongestWait      time.Duration
	LongestWaitEvent string
	HostStalls
}

// HasPassed reports whether the scenario ran and every expectation and check held.
func (r *Result) HasPassed() bool {
	return r.SkipReason == "" && len(r.Failures) == 0 && r.Report != nil && r.Report.HasPassed()
}

// String returns all details, on several lines. The causes of a failure come first, so that a truncated log has them.
func (r *Result) String() string {
	var failures, violations, counts string
	for _, failure := range r.Failures {
		failures += "FAILED: " + failure + "\n"
	}
	if r.Report != nil {
		violations, counts = r.Report.FormatViolations(), r.Report.FormatCounts()
	}
	return fmt.Sprintf("%s%slongest stalls of the test host: %s\nevents:\n%s\n%s", failures, violations, r.HostStalls,
		strings.Join(r.Events, "\n"), counts)
}

// run is the state of one scenario. Only the scenario's goroutine may call its
// methods, because abortRun ends the calling goroutine, as testing.T.FailNow does.
type run struct {
	Options
	ctx      context.Context
	result   Result
	random   *rand.Rand
	cleanups []func() error

	// executable creates the cluster and runs commands.
	executable           string
	network              *netem.Network // nil on loopback.
	hostCount            int
	voters, replicas     []*node
	followers            []*node
	hasOverlays          bool
	token                string
	workload             *load.Workload
	feedBatchSize        int
	isRuleSetUnversioned bool
	ruleSetTimeout       time.Duration
	// tlsConfig is nil unless the scenario has followers, which need listeners outside loopback.
	tlsConfig *tls.Config
	// isImpaired is set during a fault that leaves every node healthy, such as a broken link.
	isImpaired bool
}

// RunScenario starts a cluster, runs scenario under load, and checks the history.
func RunScenario(ctx context.Context, scenario Scenario, options Options) *Result {
	r := &run{
		Options: options, ctx: ctx, random: rand.New(rand.NewPCG(options.Seed, 0)), feedBatchSize: defaultFeedBatchSize,
		executable: options.Executable, hasOverlays: scenario.hasOverlays,
	}
	r.reportError(os.MkdirAll(r.Directory, 0o700))
	stopProbes := startStallProbes(r.Directory)
	isComplete := runAbortable(func() {
		r.startCluster(scenario)
		scenario.injectFaults(r)
		r.waitForRecovery(r.listNodes()...)
		r.waitForFullMembership()
		r.setImpaired(false)
		r.runLoad(observationDuration) // Every kind of operation must succeed again.
		r.runEpilog("verify")
		r.runEpilog("verify", "--full")
	})
	var history *checker.History
	if r.workload != nil {
		// Finish writes once more after an idle period, which is no gap of the cluster's.
		r.workload.InspectHistory(func(history *checker.History) {
			r.result.LongestWriteGap = findLongestGap(append(listCommitTimes(history), r.workload.GetTime()))
		})
		r.markDisturbed(r.listNodes()...)
		timeout := recoveryTimeout
		if !isComplete {
			timeout = observationDuration // Faults remain, so some nodes cannot converge.
		}
		history = r.workload.Finish(timeout)
	}
	r.result.HostStalls = stopProbes()
	if r.network != nil {
		stats := r.network.Stats()
		r.result.LatePacketPercent = 100 * stats.Late / max(1, stats.Delivered)
	}
	if isComplete {
		runAbortable(r.checkProcesses)
	}
	for _, cleanup := range slices.Backward(r.cleanups) {
		r.reportError(cleanup())
	}
	if history != nil {
		r.evaluateHistory(history)
	}
	return &r.result
}

// runAbortable reports whether action returned without calling runtime.Goexit.
func runAbortable(action func()) (hasReturned bool) {
	var group sync.WaitGroup
	group.Go(func() {
		action()
		hasReturned = true
	})
	group.Wait()
	return hasReturned
}

func (r *run) startCluster(scenario Scenario) {
	if scenario.startsAsPreviousRelease {
		r.usePreviousRelease()
	}
	r.createCluster(scenario)
	for _, prepare := range scenario.preparations {
		prepare(r)
	}
	endpoints := r.installNodes(r.listPeers()...)
	r.foundCluster()
	r.startNodes(r.listPeers()...)
	r.waitForFullMembership()
	r.workload = r.startWorkload(r.ctx,
		load.Config{Endpoints: endpoints, FeedBatchSize: r.feedBatchSize, RuleSetTimeout: r.ruleSetTimeout})
	r.waitForRecovery(r.listPeers()...)
	r.enableVersions()
	if scenario.hasFollowers {
		r.joinFollowers()
	}
	if scenario.hasOverlays {
		r.startOverlays()
	}
	r.runLoad(warmUpDuration)
}

func (r *run) foundCluster() {
	for _, voter := range r.voters {
		r.runEpilog(append([]string{"member", "found"}, voter.listStateFlags()...)...)
	}
}

func (r *run) enableVersions() {
	for _, prefix := range r.workload.ListVersionedPrefixes(!r.isRuleSetUnversioned) {
		r.waitUntil(recoveryTimeout, prefix+" is versioned", func() bool {
			input := map[string]string{"prefix": prefix}
			_, err := r.replicas[0].http.ExchangeJSON(r.ctx, http.MethodPost, "/v1/versioned", input, new(any))
			return err == nil
		})
	}
}

func (r *run) evaluateHistory(history *checker.History) {
	r.result.Report = checker.CheckHistory(history)
	if !r.result.HasPassed() {
		r.reportError(history.Save(filepath.Join(r.Directory, "history.json.gz")))
		r.reportError(os.WriteFile(filepath.Join(r.Directory, "result.txt"), []byte(r.result.String()), 0o600))
	}
}

// addCleanup registers a function to run after the scenario, before those added earlier.
func (r *run) addCleanup(cleanup func() error) { r.cleanups = append(r.cleanups, cleanup) }

func (r *run) logEvent(format string, arguments ...any) {
	var historyTime time.Duration
	if r.workload != nil {
		historyTime = r.workload.GetTime()
	}
	r.result.Events = append(r.result.Events,
		fmt.Sprintf("%s %7.3f s  %s", time.Now().Format("15:04:05.000"), historyTime.Seconds(),
			fmt.Sprintf(format, arguments...)))
}

// reportFailure fails the scenario and lets it continue.
func (r *run) reportFailure(format string, arguments ...any) {
	r.result.Failures = append(r.result.Failures, fmt.Sprintf(format, arguments...))
	r.logEvent("FAILED: "+format, arguments...)
}

func (r *run) reportError(err error) {
	if err != nil {
		r.reportFailure("%v", err)
	}
}

func (r *run) abortRun(format string, arguments ...any) {
	r.reportFailure(format, arguments...)
	runtime.Goexit()
}

func (r *run) requireNoError(err error) {
	if err != nil {
		r.abortRun("%v", err)
	}
}

// skipOnError skips the scenario if the machine cannot provide one of its faults.
func (r *run) skipOnError(err error) {
	if err != nil {
		r.result.SkipReason = err.Error()
		r.logEvent("SKIPPED: %v", err)
		runtime.Goexit()
	}
}

// runLoad lets the workload run for duration.
func (r *run) runLoad(duration time.Duration) {
	syncutil.Sleep(r.ctx, duration)
	r.requireNoError(r.ctx.Err())
	r.checkProcesses()
}

// startToggling calls set with true for onDuration and with false for offDuration, in turn. It ends with false.
func (r *run) startToggling(onDuration, offDuration time.Duration, set func(isOn bool)) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; syncutil.Sleep(ctx, offDuration) {
			set(true)
			syncutil.Sleep(ctx, onDuration)
			set(false)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (r *run) waitUntil(timeout time.Duration, description string, condition func() bool) {
	start := time.Now()
	for ; !condition(); r.runLoad(pollInterval) {
		if time.Since(start) > timeout {
			r.abortRun("timeout of %s while waiting until %s", timeout, description)
		}
	}
	if duration := time.Since(start); duration > r.result.LongestWait {
		r.result.LongestWait, r.result.LongestWaitEvent = duration, description
	}
	r.logEvent("%s", description)
}
