// Package features times each feature of one build through the interfaces that users call, on a small
// and a large input. It uses only the epilog program and the client protocols, so it also runs a release.
package features

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"text/tabwriter"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/cli/devcluster"
)

// Command is `epilog-bench features`.
type Command struct {
	Cases    string `default:"." placeholder:"REGEXP" help:"Time only the cases whose names match."`
	Keys     []int  `default:"100,200000" help:"Keys in each rule set. Each size gets a cluster of its own."`
	Seed     uint64 `default:"1" help:"Selects the data."`
	BasePort int    `default:"7100" help:"The first of 12 ports on loopback."`
	BinDir   string `type:"existingdir" default:"${binary_directory}" placeholder:"DIR" help:"Directory of the epilog program (default: that of this program)."`
	JSON     bool   `help:"Print JSON."`
}

// Help implements kong.HelpProvider.
func (*Command) Help() string {
	return "Runs one voter and one replica. Exits with status 1 if an answer is wrong.\n\n" +
		"Example:\n\n  epilog-bench features --bin-dir old/bin --cases 'render|etcd'"
}

// figure is the cost of one call of a case.
type figure struct {
	Name     string `json:"name"`
	KeyCount int    `json:"key_count"`
	// ElapsedMs is the median. CPUMs is the mean over the cluster's nodes and the commands, without this process.
	ElapsedMs float64 `json:"elapsed_ms"`
	CPUMs     float64 `json:"cpu_ms"`
}

// benchmark is the state of the run for one size. After its first error, every step does nothing.
type benchmark struct {
	*Command
	selection      *regexp.Regexp
	keyCount       int
	directory      string
	cluster        *devcluster.Cluster
	voter, replica *devcluster.Node
	// routes are the items under routePrefix, in key order.
	routes  []item
	figures []figure
	err     error
}

// Run measures the selected cases, and prints what it has measured even if one fails.
func (c *Command) Run(ctx context.Context) error {
	selection, err := regexp.Compile(c.Cases)
	if err != nil {
		return fmt.Errorf("parse --cases: %w", err)
	}
	if len(c.Keys) == 0 || slices.Min(c.Keys) < batchSize || slices.Max(c.Keys) > maxKeyCount {
		return fmt.Errorf("--keys is %v, expected sizes from %d to %d", c.Keys, batchSize, maxKeyCount)
	}
	var figures []figure
	for i := 0; i < len(c.Keys) && err == nil; i++ {
		b := &benchmark{Command: c, selection: selection, keyCount: c.Keys[i]}
		err = b.runCases(ctx)
		figures = append(figures, b.figures...)
	}
	if c.JSON {
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(figures))
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Case\tkeys\tms\tCPU ms")
	for _, f := range figures {
		fmt.Fprintf(table, "%s\t%d\t%.3f\t%.3f\n", f.Name, f.KeyCount, f.ElapsedMs, f.CPUMs)
	}
	return errors.Join(err, table.Flush())
}

func (b *benchmark) runCases(ctx context.Context) (err error) {
	if b.directory, err = os.MkdirTemp("", "epilog-features"); err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	b.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Directory: b.getPath("cluster"), Executable: filepath.Join(b.BinDir, "epilog"),
		VoterCount: new(1), ReplicaCount: new(1), BasePort: b.BasePort,
	})
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	b.voter, b.replica = b.cluster.Nodes[0], b.cluster.Nodes[1]
	for _, step := range []func(context.Context){
		b.storeData, b.measureHTTP, b.measureRedis, b.measureEtcd, b.measureRender, b.measureCopies, b.measureRuleSets,
	} {
		if b.err == nil {
			step(ctx)
		}
	}
	return b.err
}

func (b *benchmark) getPath(name string) string { return filepath.Join(b.directory, name) }

// requestCount is the number of calls of a case whose work does not grow with the data.
const requestCount = 1000

// chooseCount returns the number of calls of a case whose work grows with the data.
func (b *benchmark) chooseCount(maxCount int) int { return min(maxCount, max(3, 200_000/b.keyCount)) }

// measure times count calls, if the case is selected. call must check its answer.
func (b *benchmark) measure(name string, count int, call func(iteration int) error) {
	if b.err != nil || !b.selection.MatchString(name) {
		return
	}
	b.waitUntilIdle()
	times, initialCPU := make([]time.Duration, count), b.readCPUTime()
	for i := range times {
		start := time.Now()
		if err := call(i); err != nil {
			b.err = fmt.Errorf("case %s with %d keys: %w", name, b.keyCount, err)
			return
		}
		times[i] = time.Since(start)
	}
	cpu := (b.readCPUTime() - initialCPU) / time.Duration(count)
	slices.Sort(times)
	b.figures = append(b.figures, figure{name, b.keyCount, 1e3 * times[count/2].Seconds(), 1e3 * cpu.Seconds()})
}

// waitUntilIdle keeps the checkpoints of earlier cases out of the next.
func (b *benchmark) waitUntilIdle() {
	const interval, maxWait = 50 * time.Millisecond, 10 * time.Second
	for start := time.Now(); time.Since(start) < maxWait; {
		initialCPU := b.readCPUTime()
		if time.Sleep(interval); b.readCPUTime()-initialCPU < interval/5 {
			return
		}
	}
}

// readCPUTime adds up the commands that have exited and, on Linux, the nodes.
func (b *benchmark) readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage) // The arguments are valid.
	total := usage.Utime.Nano() + usage.Stime.Nano()
	for _, node := range b.cluster.Nodes {
		// This is the ID that clock_getcpuclockid(3) returns.
		var cpu unix.Timespec
		if unix.ClockGettime(int32(^node.PID<<3|2), &cpu) == nil {
			total += cpu.Nano()
		}
	}
	return time.Duration(total)
}

// checkEqual returns err, or an error if actual differs from expected.
func checkEqual[T comparable](actual, expected T, err error) error {
	if err == nil && actual != expected {
		return fmt.Errorf("the answer is %v, expected %v", actual, expected)
	}
	return err
}
