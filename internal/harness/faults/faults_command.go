package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Command is "epilog-bench faults".
type Command struct {
	Scenarios []string `arg:"" optional:"" help:"Scenarios to run (default: all)."`
	List      bool     `help:"List the scenarios."`
	Sample    bool     `help:"Keep only the first scenario of each family of faults, as CI does."`
	Parallel  int      `default:"1" help:"Scenarios to run at once. Allow eight cores for each."`
	Repeat    int      `default:"1" help:"Runs of each scenario, with consecutive seeds."`
	BinDir    string   `type:"existingdir" default:"${binary_directory}" placeholder:"DIR" help:"Directory of the epilog program (default: that of this program)."`
	Previous  string   `type:"existingfile" placeholder:"FILE" help:"The epilog program of the previous release, for the upgrade scenarios."`
	Output    string   `type:"existingdir" placeholder:"DIR" help:"Where to create each run's directory, which is kept if the run fails (default: the temporary directory)."`
	Verbose   bool     `short:"v" help:"Print the events and counts of passing runs too."`
	Keep      bool     `help:"Keep the directories of passing runs too."`
	LoadFlags
}

// Help returns the details for --help.
func (*Command) Help() string {
	return "Each scenario starts its own cluster in private network namespaces, which needs Linux and root. " +
		"Exits with status 1 unless every run passed; a skipped run has not.\n\n" +
		"Example:\n\n  go build -o bin/ ./cmd/... && sudo bin/epilog-bench faults kill-leader power-loss"
}

// Run runs the command.
func (c *Command) Run(ctx context.Context) error {
	scenarios, err := c.selectScenarios()
	if err != nil {
		return err
	}
	if c.List {
		for _, scenario := range scenarios {
			fmt.Printf("%-24s %-18s %s\n", scenario.Name, scenario.Family, scenario.Description)
		}
		return nil
	}
	var group errgroup.Group
	var mutex sync.Mutex
	counts := map[string]int{}
	group.SetLimit(c.Parallel)
	for repetition := range c.Repeat {
		for _, scenario := range scenarios {
			group.Go(func() error {
				verdict, err := c.runOnce(ctx, scenario, c.Seed+uint64(repetition))
				mutex.Lock()
				defer mutex.Unlock()
				counts[verdict]++
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if counts["FAIL"]+counts["SKIP"] > 0 {
		return fmt.Errorf("%d runs passed, %d failed and %d were skipped", counts["PASS"], counts["FAIL"],
			counts["SKIP"])
	}
	fmt.Printf("all %d runs passed\n", counts["PASS"])
	return nil
}

func (c *Command) selectScenarios() (scenarios []Scenario, err error) {
	if c.Parallel < 1 || c.Repeat < 1 {
		return nil, fmt.Errorf("--parallel is %d and --repeat is %d, expected at least 1 each", c.Parallel, c.Repeat)
	}
	for _, name := range c.Scenarios {
		scenario, err := FindScenario(name)
		if err != nil {
			return nil, err
		}
		scenarios = append(scenarios, scenario)
	}
	if scenarios == nil {
		scenarios = ListScenarios()
	}
	if c.Sample {
		scenarios = slices.CompactFunc(scenarios, func(a, b Scenario) bool { return a.Family == b.Family })
	}
	return scenarios, c.checkRates()
}

func (c *Command) runOnce(ctx context.Context, scenario Scenario, seed uint64) (verdict string, err error) {
	if ctx.Err() != nil {
		return "", ctx.Err()
	}
	options := Options{
		Executable: filepath.Join(c.BinDir, "epilog"), PreviousExecutable: c.Previous, LoadFlags: c.LoadFlags,
	}
	options.Seed = seed
	if options.Directory, err = os.MkdirTemp(c.Output, fmt.Sprintf("epilog-%s-%d-", scenario.Name, seed)); err != nil {
		return "", err
	}
	start := time.Now()
	result := RunScenario(ctx, scenario, options)
	details := fmt.Sprintf("longest write gap %.2f s; longest wait %.1f s, until %s; host stalls: %s",
		result.LongestWriteGap.Seconds(), result.LongestWait.Seconds(), result.LongestWaitEvent, result.HostStalls)
	switch {
	case result.SkipReason != "" && len(result.Failures) == 0:
		verdict, details, err = "SKIP", result.SkipReason, os.RemoveAll(options.Directory)
	case !result.HasPassed():
		verdict, details = "FAIL", fmt.Sprintf("see %s\n%s", options.Directory, result)
	default:
		verdict = "PASS"
		if c.Verbose {
			details += "\n" + result.String()
		}
		if !c.Keep {
			err = os.RemoveAll(options.Directory)
		}
	}
	fmt.Printf("%s %-24s seed %d, %3.0f s: %s\n", verdict, scenario.Name, seed, time.Since(start).Seconds(), details)
	return verdict, err
}
