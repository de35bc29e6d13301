// Package features times each feature of some builds through the interfaces that users call, on a small
// and a large input. It uses only the epilog program and the client protocols, so it also runs a release.
package features

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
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
	Cases    string   `default:"." placeholder:"REGEXP" help:"Time only the cases whose names match."`
	Keys     []int    `default:"100,200000" help:"Keys in each rule set. Each size gets a cluster of its own."`
	Seed     uint64   `default:"1" help:"Selects the data."`
	BasePort int      `default:"7100" help:"First port on loopback. Each build takes 12."`
	BinDir   []string `type:"existingdir" default:"${binary_directory}" placeholder:"DIR" help:"Directory of the epilog program (default: that of this program). Repeat it to compare builds."`
	JSON     bool     `help:"Print JSON."`
}

// Help implements kong.HelpProvider.
func (*Command) Help() string {
	return "Runs one voter and one replica of each build. The builds take turns, call by call. Exits with status 1 " +
		"if an answer is wrong.\n\n" +
		"Example:\n\n  epilog-bench features --bin-dir old/bin --bin-dir bin --cases 'render|etcd'"
}

// figure is the cost of one call of a case. Its lists have one element for each build.
type figure struct {
	Name     string `json:"name"`
	KeyCount int    `json:"key_count"`
	// ElapsedMs is the median. CPUMs is the mean over the cluster's nodes and the commands, without this process.
	ElapsedMs []float64 `json:"elapsed_ms"`
	CPUMs     []float64 `json:"cpu_ms"`
}

// benchmark is the run of one build with one size. After its first error, every step does nothing.
type benchmark struct {
	seed       uint64
	selection  *regexp.Regexp
	keyCount   int
	executable string
	basePort   int
	// endTurn returns once each other build has had a turn.
	endTurn        func()
	directory      string
	httpClient     *http.Client
	cluster        *devcluster.Cluster
	voter, replica *devcluster.Node
	// routes are the items under routePrefix, in key order.
	routes []item
	// figures is shared by the builds, which reach each case in the same order.
	figures   *[]figure
	caseCount int
	err       error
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
		var measured []figure
		measured, err = c.runBuilds(ctx, selection, c.Keys[i])
		figures = append(figures, measured...)
	}
	if c.JSON {
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(figures))
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Case\tkeys\tms of each build\tlast over first\tCPU ms\tlast over first")
	for _, f := range figures {
		last := len(f.CPUMs) - 1
		fmt.Fprintf(table, "%s\t%d\t%.3f\t%.2f\t%.3f\t%.2f\n", f.Name, f.KeyCount, f.ElapsedMs,
			f.ElapsedMs[last]/f.ElapsedMs[0], f.CPUMs, f.CPUMs[last]/f.CPUMs[0])
	}
	return errors.Join(err, table.Flush())
}

// runBuilds runs the builds as coroutines. A machine's speed drifts by more within seconds than most builds
// differ, so only calls that alternate can be compared.
func (c *Command) runBuilds(ctx context.Context, selection *regexp.Regexp, keyCount int) (figures []figure, err error) {
	const portsPerBuild = 4 * devcluster.PortsPerNode
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var turns []func() (struct{}, bool)
	for i, directory := range c.BinDir {
		takeTurn, stop := iter.Pull(func(yield func(struct{}) bool) {
			b := &benchmark{
				seed: c.Seed, selection: selection, keyCount: keyCount, executable: filepath.Join(directory, "epilog"),
				basePort: c.BasePort + i*portsPerBuild, endTurn: func() { yield(struct{}{}) }, figures: &figures,
			}
			if runErr := b.runCases(ctx); runErr != nil && err == nil {
				err = fmt.Errorf("%s: %w", b.executable, runErr)
				cancel()
			}
		})
		defer stop()
		turns = append(turns, takeTurn)
	}
	for len(turns) > 0 {
		turns = slices.DeleteFunc(turns, func(takeTurn func() (struct{}, bool)) bool {
			_, isRunning := takeTurn()
			return !isRunning
		})
	}
	return figures, err
}

func (b *benchmark) runCases(ctx context.Context) (err error) {
	if b.directory, err = os.MkdirTemp("", "epilog-features"); err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	b.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Directory: b.getPath("cluster"), Executable: b.executable,
		VoterCount: new(1), ReplicaCount: new(1), BasePort: b.basePort,
	})
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	defer b.endTurn() // The others read their last figures before a cluster stops.
	b.httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: concurrentScanCount}}
	defer b.httpClient.CloseIdleConnections()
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

// chooseScanCount returns the number of calls of a scan.
func (b *benchmark) chooseScanCount() int { return min(maxScanCount, max(5, maxKeyCount/b.keyCount)) }

// measure times count calls, if the case is selected. call must check its answer.
func (b *benchmark) measure(name string, count int, call func(iteration int) error) {
	if b.err != nil || !b.selection.MatchString(name) {
		return
	}
	b.endTurn()
	b.waitUntilIdle()
	b.endTurn()
	times, cpu := make([]time.Duration, count), -b.readNodeCPUTime()
	for i := range times {
		initialCPU, start := readCommandCPUTime(), time.Now()
		if err := call(i); err != nil {
			b.err = fmt.Errorf("case %s with %d keys: %w", name, b.keyCount, err)
			return
		}
		times[i] = time.Since(start)
		cpu += readCommandCPUTime() - initialCPU
		b.endTurn()
	}
	cpu += b.readNodeCPUTime()
	slices.Sort(times)
	if b.caseCount++; b.caseCount > len(*b.figures) {
		*b.figures = append(*b.figures, figure{Name: name, KeyCount: b.keyCount})
	}
	f := &(*b.figures)[b.caseCount-1]
	f.ElapsedMs = append(f.ElapsedMs, 1e3*times[count/2].Seconds())
	f.CPUMs = append(f.CPUMs, 1e3*cpu.Seconds()/float64(count))
}

// waitUntilIdle keeps the checkpoints of earlier cases out of the next.
func (b *benchmark) waitUntilIdle() {
	const interval, maxWait = 50 * time.Millisecond, 10 * time.Second
	for start := time.Now(); time.Since(start) < maxWait; {
		initialCPU := b.readNodeCPUTime()
		if time.Sleep(interval); b.readNodeCPUTime()-initialCPU < interval/5 {
			return
		}
	}
}

// readCommandCPUTime adds up the commands that have exited.
func readCommandCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readNodeCPUTime returns 0 except on Linux.
func (b *benchmark) readNodeCPUTime() time.Duration {
	var total int64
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
