// Package reads measures the reads of one replica while it applies writes, beside
// other systems on as many cores. It verifies the answers. It needs Linux and taskset.
package reads

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/harness/bench/host"
)

// The systems that Run can measure.
const (
	Epilog = "epilog"
	Valkey = "valkey"
	Etcd   = "etcd"
)

// Options configures Run.
type Options struct {
	// CoreCounts lists how many cores the measured node gets in the throughput cases.
	CoreCounts []int
	// Cases selects the cases by name.
	Cases *regexp.Regexp
	// Each case runs RoundCount times for Duration, alternating between the systems.
	RoundCount int
	Duration   time.Duration
	// ChangesPerSecond is the write load during every measurement.
	ChangesPerSecond int
	// InitialChangeCount is the number of changes that Epilog has applied since its
	// checkpoint when the measurements start. Reads of changed keys are slower.
	InitialChangeCount int
}

// cpuSet is count CPUs from first on.
type cpuSet struct{ first, count int }

func (s cpuSet) String() string { return fmt.Sprintf("%d-%d", s.first, s.first+s.count-1) }

// benchmark is one call of Run.
type benchmark struct {
	Options
	targets []*target
	results results
	// Each measured node has maxCoreCount CPUs, because an idle Valkey keeps its I/O
	// threads spinning. The other nodes share the next CPUs, and this process has the rest.
	firstCPU, maxCoreCount       int
	otherNodeCPUs, generatorCPUs cpuSet
	// fail ends the run with a cause, such as a crashed server.
	fail context.CancelCauseFunc
}

// Run preloads and starts each deployment, measures the selected cases, and prints
// what it has measured even if it fails.
func Run(ctx context.Context, deployments []host.Config, options Options, output io.Writer) (err error) {
	b := &benchmark{Options: options}
	ctx, b.fail = context.WithCancelCause(ctx)
	defer b.fail(nil)
	if err := b.divideCPUs(ctx, len(deployments)); err != nil {
		return err
	}
	var preparations errgroup.Group
	for _, deployment := range deployments {
		prepared := newTarget(b, deployment)
		defer prepared.close()
		b.targets = append(b.targets, prepared)
		preparations.Go(func() error { return prepared.prepare(ctx) })
	}
	err = preparations.Wait()
	for _, runStage := range []func(context.Context) error{
		b.measureThroughputs, b.measureEmbedded, b.measureLatencies,
	} {
		if err == nil {
			err = runStage(ctx)
		}
	}
	b.results.print(output)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (b *benchmark) divideCPUs(ctx context.Context, systemCount int) error {
	if len(b.CoreCounts) == 0 || min(slices.Min(b.CoreCounts), b.RoundCount, b.ChangesPerSecond) < 1 ||
		b.Duration <= 0 {
		return fmt.Errorf("options are %+v, expected positive core counts, rounds, duration and change rate", b.Options)
	}
	b.maxCoreCount = max(slices.Max(b.CoreCounts), latencyCoreCount)
	measuredCount := systemCount * b.maxCoreCount
	restCount := runtime.NumCPU() - measuredCount
	if restCount < 2 {
		return fmt.Errorf("the machine has %d CPUs, expected %d for the measured nodes and at least 2 more",
			runtime.NumCPU(), measuredCount)
	}
	b.firstCPU = findFirstAllowedCPU()
	b.otherNodeCPUs = cpuSet{b.firstCPU + measuredCount, max(1, restCount/5)}
	b.generatorCPUs = cpuSet{b.otherNodeCPUs.first + b.otherNodeCPUs.count, restCount - b.otherNodeCPUs.count}
	return pinSelf(ctx, b.generatorCPUs)
}

// findFirstAllowedCPU lets `taskset --cpu-list FIRST-LAST` confine a whole run.
func findFirstAllowedCPU() (first int) {
	status, _ := os.ReadFile("/proc/self/status") // Without it, the first CPU is 0.
	_, list, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	_, _ = fmt.Sscanf(list, "%d", &first)
	return first
}

func pinSelf(ctx context.Context, cpus cpuSet) error {
	runtime.GOMAXPROCS(cpus.count)
	return pinProcess(ctx, os.Getpid(), cpus)
}

func pinProcess(ctx context.Context, pid int, cpus cpuSet) error {
	command := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", cpus.String(),
		strconv.Itoa(pid))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run %s: %w: %s", command, err, output)
	}
	return nil
}

// selectTargets returns the targets among systems, or none if the case is not selected.
func (b *benchmark) selectTargets(caseName string, systems ...string) []*target {
	return slices.DeleteFunc(slices.Clone(b.targets), func(candidate *target) bool {
		return !b.Cases.MatchString(caseName) || !slices.Contains(systems, candidate.Plan.System)
	})
}

// runRounds calls measure under write load for each of targets in turn, RoundCount times.
func (b *benchmark) runRounds(
	ctx context.Context, caseName string, coreCount int, targets []*target, measure measureFunc,
) error {
	for range b.RoundCount {
		for _, measured := range targets {
			result, err := measured.measureDuringWrites(ctx, measure)
			if err != nil {
				return fmt.Errorf("case %s of %s on %d cores: %w", caseName, measured.Plan.System, coreCount, err)
			}
			b.results.addSample(rowKey{caseName, measured.Plan.System, coreCount}, result)
		}
	}
	return nil
}
