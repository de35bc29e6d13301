package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Command is `epilog-bench simulate`.
type Command struct {
	Seed     uint64        `default:"1" help:"First seed."`
	Seeds    uint64        `default:"1" help:"Number of consecutive seeds."`
	Replicas int           `help:"Number of replicas (default: each seed chooses up to 7)."`
	Duration time.Duration `default:"15s" help:"Virtual time for which faults are injected."`
	Trace    bool          `help:"Print the faults and the nodes' logs of one seed."`
}

// Help returns the details for --help.
func (*Command) Help() string {
	return "Runs one seed on each core that GOMAXPROCS allows, and exits with status 1 if a check fails. " +
		"The same program and flags repeat a run exactly.\n\n" +
		"Examples:\n\n  epilog-bench simulate --seeds 10000\n  epilog-bench simulate --seed 42 --trace"
}

// Validate checks the flags.
func (c *Command) Validate() error {
	if c.Seeds == 0 || c.Replicas < 0 || c.Duration <= 0 {
		return fmt.Errorf("--seeds (%d) and --duration (%v) must be positive, and --replicas (%d) must not be negative",
			c.Seeds, c.Duration, c.Replicas)
	}
	if c.Trace && c.Seeds > 1 {
		return errors.New("--trace requires --seeds 1")
	}
	return nil
}

// Run runs the command.
func (c *Command) Run(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	total := summary{counts: map[string]int{}}
	for offset := uint64(0); offset < c.Seeds && ctx.Err() == nil; offset++ {
		group.Go(func() error {
			total.addReport(c.runSeed(c.Seed + offset))
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	for _, name := range slices.Sorted(maps.Keys(total.counts)) {
		fmt.Printf("%12d %s\n", total.counts[name], name)
	}
	fmt.Printf("%d of %d seeds passed in %v of virtual time\n", total.runCount-total.failureCount, total.runCount,
		total.duration.Round(time.Second))
	if total.failureCount > 0 {
		return fmt.Errorf("%d of %d seeds failed", total.failureCount, total.runCount)
	}
	return ctx.Err()
}

func (c *Command) runSeed(seed uint64) Report {
	config := Config{Seed: seed, ReplicaCount: c.Replicas, FaultDuration: c.Duration}
	if c.Trace {
		config.Trace = os.Stdout
	}
	report := Run(config)
	if report.Violation != nil {
		fmt.Printf("%v\n  trace digest %016x; replay: epilog-bench simulate --seed %d --replicas %d "+
			"--duration %v --trace\n",
			report.Violation, report.Digest, seed, c.Replicas, c.Duration)
	} else if c.Seeds == 1 {
		fmt.Printf("trace digest %016x\n", report.Digest)
	}
	return report
}

// summary adds up the Reports of concurrent runs.
type summary struct {
	mutex                  sync.Mutex
	runCount, failureCount int
	duration               time.Duration
	counts                 map[string]int
}

func (s *summary) addReport(report Report) {
	const progressInterval = 1000
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.duration += report.Duration
	for name, count := range report.Counts {
		s.counts[name] += count
	}
	if report.Violation != nil {
		s.failureCount++
	}
	s.runCount++
	if s.runCount%progressInterval == 0 {
		fmt.Fprintf(os.Stderr, "%d seeds run, %d failed\n", s.runCount, s.failureCount)
	}
}
