// Package proxies measures how fast and at what cost a change of a large blocklist reaches real proxies, and
// what a lookup costs them. It runs a voter, a replica and the proxy on loopback, and needs Linux and taskset.
package proxies

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/harness/bench/host"
)

const (
	blockPrefix = "block/"
	// conditionTimeout bounds each wait for a program, far above any figure.
	conditionTimeout = time.Minute
	minPollInterval  = 250 * time.Microsecond
	// roundCount is how often each throughput is measured, in turn with those that it is compared with.
	roundCount = 3
	// proxyPortOffset is past the ports of the two nodes.
	proxyPortOffset = 50
)

// Command is `epilog-bench proxies`.
type Command struct {
	Cases            []string      `default:"haproxy,nginx,reads" enum:"haproxy,nginx,reads" help:"Any of ${enum}."`
	Entries          int           `default:"500000" help:"Addresses and networks in the blocklist."`
	ChangesPerSecond int           `default:"20" help:"Of mixed changes, half add an entry, a tenth change a value, and the rest delete one."`
	Duration         time.Duration `default:"20s" help:"How long the changes are timed."`
	LoadDuration     time.Duration `default:"4s" help:"Duration of each of the three rounds of a throughput."`
	Seed             uint64        `default:"1" help:"Selects the blocklist and the changes."`
	BasePort         int           `default:"7100" help:"The first of 60 ports on loopback."`
	BinDir           string        `type:"existingdir" default:"${binary_directory}" placeholder:"DIR" help:"Directory of the epilog program (default: that of this program)."`
	LuaDir           string        `type:"path" default:"lua" placeholder:"DIR" help:"Directory of the Lua module."`
	JSON             bool          `help:"Print JSON."`
}

// Help implements kong.HelpProvider.
func (*Command) Help() string {
	return "Needs at least 4 cores, taskset, haproxy, nginx with its Lua module and lua-cjson, wrk, valkey-server " +
		"and valkey-benchmark. Exits with status 1 if a change does not reach a proxy, or a request fails.\n\n" +
		"Example:\n\n  go build -o bin/ ./cmd/... && bin/epilog-bench proxies --cases haproxy"
}

// figure is one line of the result. Values has an element for each run.
type figure struct {
	Name   string    `json:"name"`
	Unit   string    `json:"unit"`
	Values []float64 `json:"values"`
}

// benchmark is the state of one run.
type benchmark struct {
	*Command
	directory string
	replica   *devcluster.Node
	writer    *client.Client
	random    *rand.Rand
	// addresses are the single addresses in the blocklist, in random order.
	addresses []string
	// serverCore is for the program whose throughput is measured, and loadCores for its clients.
	serverCore, loadCores string
	figures               []figure
}

// Run measures the selected cases, and prints what it has measured even if one fails.
func (c *Command) Run(ctx context.Context) (err error) {
	b := &benchmark{Command: c, random: rand.New(rand.NewPCG(c.Seed, 0))}
	if c.Entries < 1 || c.ChangesPerSecond < 1 || c.LoadDuration < time.Second || c.Duration < time.Second {
		return errors.New("--entries and --changes-per-second must be positive, and each duration at least 1s")
	} else if err := b.assignCores(); err != nil {
		return err
	}
	if b.directory, err = os.MkdirTemp("", "epilog-proxies"); err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: filepath.Join(b.directory, "cluster"), Executable: filepath.Join(c.BinDir, "epilog"),
		VoterCount: new(1), ReplicaCount: new(1), BasePort: c.BasePort,
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	b.replica = cluster.Nodes[1]
	b.writer, err = client.New(client.Config{Endpoints: []string{cluster.Nodes[0].HTTP}, Token: cluster.AdminToken})
	if err != nil {
		return err
	}
	defer b.writer.Close()
	err = b.storeBlocklist(ctx)
	measureFuncs := map[string]func(context.Context) error{
		"haproxy": b.measureHAProxy, "nginx": b.measureNginx, "reads": b.measureReads,
	}
	for i := 0; i < len(c.Cases) && err == nil; i++ {
		err = measureFuncs[c.Cases[i]](ctx)
	}
	return errors.Join(err, b.printFigures(os.Stdout))
}

func (b *benchmark) assignCores() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	cores := status.CpusAllowedList
	if len(cores) < 4 {
		return fmt.Errorf("the process may use %d cores, expected at least 4", len(cores))
	}
	b.serverCore, b.loadCores = fmt.Sprint(cores[0]), fmt.Sprintf("%d,%d,%d", cores[1], cores[2], cores[3])
	return nil
}

func (b *benchmark) drawAddress() netip.Addr {
	return netip.AddrFrom4([4]byte{
		byte(1 + b.random.IntN(223)), byte(b.random.Uint32()), byte(b.random.Uint32()), byte(b.random.Uint32()),
	})
}

// storeBlocklist stores IPv4 addresses, and for a tenth of the entries networks from /20 to /30.
func (b *benchmark) storeBlocklist(ctx context.Context) error {
	var ops []client.Op
	for isStored := map[string]bool{}; len(ops) < b.Entries; {
		key, isNetwork := b.drawAddress().String(), len(ops)%10 == 9
		if isNetwork {
			key = netip.PrefixFrom(b.drawAddress(), 20+b.random.IntN(11)).Masked().String()
		}
		if isStored[key] {
			continue
		} else if !isNetwork {
			b.addresses = append(b.addresses, key)
		}
		isStored[key], ops = true, append(ops, buildPut(key, "feed-"+strconv.Itoa(len(ops))))
	}
	for batch := range slices.Chunk(ops, 100_000) {
		if _, err := b.writer.Txn(ctx, client.Txn{Ops: batch}); err != nil {
			return err
		}
	}
	return cmp.Or(b.writeFile("addresses", "%s", strings.Join(b.addresses, "\n")), b.waitForSites(ctx))
}

func buildPut(key, value string) client.Op {
	return client.Op{Kind: client.OpPut, Key: blockPrefix + key, Value: []byte(value)}
}

// waitForSites does what --wait does for the last write.
func (b *benchmark) waitForSites(ctx context.Context) error {
	result, err := b.writer.WaitFleet(ctx, b.writer.HighestIndex(), conditionTimeout, client.WithRenderers(blockPrefix))
	if err == nil && !result.Complete {
		return fmt.Errorf("the last write is not confirmed: %+v", result.Behind)
	}
	return err
}

// startProgram returns the process ID, and a function that interrupts the program and waits for its exit.
func (b *benchmark) startProgram(arguments ...string) (pid int, stop func(), err error) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stderr, command.SysProcAttr = b.directory, os.Stderr, host.NewChildAttributes()
	if err := command.Start(); err != nil {
		return 0, nil, err
	}
	return command.Process.Pid, func() {
		_ = command.Process.Signal(syscall.SIGINT) // It fails only after the exit.
		_ = command.Wait()
	}, nil
}

func (b *benchmark) writeFile(name, format string, arguments ...any) error {
	return os.WriteFile(filepath.Join(b.directory, name), fmt.Appendf(nil, format, arguments...), 0o600)
}

func (b *benchmark) formatProxyAddress(offset int) string {
	return fmt.Sprint("127.0.0.1:", b.BasePort+proxyPortOffset+offset)
}

// waitUntil polls condition, and returns how long it took to hold.
func waitUntil(ctx context.Context, description string, condition func() bool) (time.Duration, error) {
	start := time.Now()
	for !condition() {
		// The interval grows, so that it adds little to the result, and a long wait adds little load.
		if time.Since(start) > conditionTimeout || !syncutil.Sleep(ctx, max(minPollInterval, time.Since(start)/10)) {
			return 0, fmt.Errorf("timeout after %s while waiting until %s", time.Since(start), description)
		}
	}
	return time.Since(start), nil
}

// recordValue adds a run to the figure called name.
func (b *benchmark) recordValue(name, unit string, value float64) {
	index := slices.IndexFunc(b.figures, func(f figure) bool { return f.Name == name })
	if index < 0 {
		index, b.figures = len(b.figures), append(b.figures, figure{Name: name, Unit: unit})
	}
	b.figures[index].Values = append(b.figures[index].Values, value)
}

func (b *benchmark) recordDuration(name string, duration time.Duration) {
	b.recordValue(name, "ms", duration.Seconds()*1000)
}

func (b *benchmark) printFigures(output io.Writer) error {
	if b.JSON {
		return json.NewEncoder(output).Encode(b.figures)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, f := range b.figures {
		fmt.Fprintf(table, "%s\t", f.Name)
		for _, value := range f.Values {
			rounded, _ := strconv.ParseFloat(fmt.Sprintf("%.3g", value), 64)
			fmt.Fprintf(table, "%s ", strconv.FormatFloat(rounded, 'f', -1, 64))
		}
		fmt.Fprintln(table, f.Unit)
	}
	return table.Flush()
}
